//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: the routes that a reconnected neighbor has not resent end at their deadline, even if the processor is starved before it has marked them.
func TestStarvedProcessorDelaysNoExpiry(t *testing.T)        { runExpiryBeforeMarks(t, true) }
func TestStarvedProcessorDelaysNoExpiryControl(t *testing.T) { runExpiryBeforeMarks(t, false) }

func runExpiryBeforeMarks(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 12*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	source.sendPauseCount.Add(1)
	r.forceTakeover()
	deadline := time.Now().Add(r.gracePeriod)
	r.waitUntil(5*time.Second, "the new session", func() bool {
		status, err := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+source.peerIPv4.String())
		return err == nil && status.State == "Established"
	})
	if time.Sleep(300 * time.Millisecond); isStarved {
		defer r.starveMember(r.findActive(), getIntegerVariable("RECORD_BUSY_NICE", -20), 20*time.Second)()
	}
	time.Sleep(time.Until(deadline) + 500*time.Millisecond)
	if entryCount := r.countFIBEntries(1, source); entryCount > 0 {
		t.Errorf("card 1 has %d stale routes 0.5 s after the deadline, expected 0", entryCount)
	}
}

// P3: 5 s after the grace period, no card has a route that its neighbor has resent and then withdrawn, even if the processor is starved.
func TestStarvedRecoveryLeavesNoWithdrawnRoute(t *testing.T) { runWithdrawalBeforeDeadline(t, true) }
func TestStarvedRecoveryLeavesNoWithdrawnRouteControl(t *testing.T) {
	runWithdrawalBeforeDeadline(t, false)
}

func runWithdrawalBeforeDeadline(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	const routeCount = 100000
	r := newRouter(t, false, 8*time.Second, routeCount)
	source := r.addSpeaker(speakerOptions{})
	source.addStableRoutes(0, routeCount, 1)
	r.startConverged()
	source.markerPauseCount.Add(1)
	r.forceTakeover()
	deadline := time.Now().Add(r.gracePeriod)
	if time.Sleep(time.Until(deadline) - time.Second); isStarved {
		defer r.starveMember(r.findActive(), getIntegerVariable("RECORD_BUSY_NICE", -20), 20*time.Second)()
	}
	for prefixIndex := range routeCount {
		source.setRoute(prefixIndex, route{})
	}
	time.Sleep(time.Until(deadline) + 5*time.Second)
	if entryCount := r.countFIBEntries(1, source); entryCount > 0 {
		t.Errorf("card 1 has %d withdrawn routes 5 s after the deadline, expected 0", entryCount)
	}
}
