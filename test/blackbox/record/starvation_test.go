//go:build blackbox

package record

import (
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// idleDuration lets the cards see that the processor has applied the tables. A starved one with recent input is replaced.
const idleDuration = 5 * time.Second

// A processor that lacks CPU time keeps its lease on a fabric with TLS.
func TestStarvedProcessorWithTLS(t *testing.T)        { runStarvedProcessorWithTLS(t, true) }
func TestStarvedProcessorWithTLSControl(t *testing.T) { runStarvedProcessorWithTLS(t, false) }

func runStarvedProcessorWithTLS(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	r.initialSettings.FabricAddress = "192.0.2.200"
	if output, err := exec.Command("ip", "address", "add", r.initialSettings.FabricAddress+"/32", "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, 1000, 1)
	r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	time.Sleep(idleDuration)
	expectedEpoch, stop := r.getRedundancy().Epoch, func() {}
	if isStarved {
		stop = r.starveMember(expectedEpoch.Slot, -20, 15*time.Second)
	}
	time.Sleep(8 * time.Second)
	stop()
	r.waitUntil(20*time.Second, "readiness", r.isReady)
	if epoch := r.getRedundancy().Epoch; epoch != expectedEpoch {
		t.Errorf("the epoch is %v, expected %v", epoch, expectedEpoch)
	}
	r.assertHitless()
}

// A card whose slow path lacks CPU time still forwards, so the routes through it stay.
func TestStarvedCard(t *testing.T)        { runStarvedCard(t, true) }
func TestStarvedCardControl(t *testing.T) { runStarvedCard(t, false) }

func runStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	const stableCount, changeCount = 1000, 140
	r := newRouter(t, true, 120*time.Second, stableCount+changeCount)
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, stableCount, 1)
	source := r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	stop := func() {}
	if isStarved {
		stop = r.starveMember(2, -20, 20*time.Second)
	}
	for index := range changeCount {
		source.addStableRoutes(stableCount+index, 1, 1)
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	r.requireConvergence("the starvation")
	r.assertHitless()
}

// Without a privilege to raise its priority, a router still recovers within the grace period beside busy processes.
func TestBusyHostWithoutPrivilege(t *testing.T)        { runBusyHostWithoutPrivilege(t, 12) }
func TestBusyHostWithoutPrivilegeControl(t *testing.T) { runBusyHostWithoutPrivilege(t, 0) }

func runBusyHostWithoutPrivilege(t *testing.T, loopCount int) {
	if !runInNamespace(t) {
		return
	}
	const gracePeriod, prefixCount = 12 * time.Second, 600000
	r := newRouter(t, false, gracePeriod, prefixCount)
	r.commandPrefix = []string{"taskset", "-c", strconv.Itoa(getLastCPU()), "setpriv", "--bounding-set", "-sys_nice"}
	r.minRequestTimeout = 20 * time.Second
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, prefixCount, 1)
	r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	var stops []func()
	for range loopCount {
		stops = append(stops, r.startBusyLoop(0, 2*gracePeriod))
	}
	r.killActive()
	time.Sleep(gracePeriod + time.Second)
	for _, stop := range stops {
		stop()
	}
	r.requireConvergence("the takeover")
	r.assertNoRouteEvents(r.speakers...)
}
