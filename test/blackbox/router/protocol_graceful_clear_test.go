//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkGracefulClear requires that `clear bgp ADDRESS graceful` withdraws none of the neighbor's routes.
// The router may refuse the command only if allowsRefusal is set.
func checkGracefulClear(t *testing.T, allowsRefusal bool, startDaemon func(*daemon, []netip.Prefix)) {
	const routeCount = 100
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	startDaemon(d, generatePrefixes(0, routeCount))
	r.startRouter()
	d.waitUntilEstablished(40 * time.Second)
	waitForValue(t, "the observer's route count", observer.countRoutes, routeCount)
	time.Sleep(2 * time.Second)

	output, err := r.tryCommand("clear", "bgp", d.peerIPv4.String(), "graceful")
	if err != nil {
		if !allowsRefusal {
			t.Fatalf("the clear failed, expected success: %v", err)
		}
		t.Logf("the clear was refused: %v", err)
		return
	}
	clearTime := time.Now()
	time.Sleep(200 * time.Millisecond)
	d.waitUntilEstablished(100 * time.Second)
	waitForValue(t, "the observer's route count", observer.countRoutes, routeCount)
	recoveryDuration := time.Since(clearTime)
	time.Sleep(3 * time.Second)
	if deletionCount := observer.countDeletions(); deletionCount > 0 {
		t.Errorf("the command printed %q, but %d of %d routes were withdrawn from another neighbor and were back after %v, expected no withdrawal\n%s",
			output, deletionCount, routeCount, recoveryDuration.Round(100*time.Millisecond), d.describeNeighbor())
	}
}

const documentedFRROptions = " bgp graceful-restart\n bgp graceful-restart preserve-fw-state\n bgp graceful-restart stalepath-time 120\n"

func TestGracefulClearKeepsRoutes(t *testing.T) {
	for name, startDaemon := range map[string]func(*daemon, []netip.Prefix){
		"OpenBGPDAsDocumented": func(d *daemon, prefixes []netip.Prefix) { d.startOpenBGPD(prefixes, "") },
		"BIRDWithDefaults":     func(d *daemon, prefixes []netip.Prefix) { d.startBIRD(prefixes, "", "") },
		"FRRWithDefaults":      func(d *daemon, prefixes []netip.Prefix) { d.startFRR(prefixes, "") },
	} {
		t.Run(name, func(t *testing.T) { checkGracefulClear(t, true, startDaemon) })
	}
}

// In the control, the neighbor's capability lists the family.
func TestGracefulClearKeepsRoutesControl(t *testing.T) {
	for name, startDaemon := range map[string]func(*daemon, []netip.Prefix){
		"BIRD":  func(d *daemon, prefixes []netip.Prefix) { d.startBIRD(prefixes, "graceful restart on;", "") },
		"FRR":   func(d *daemon, prefixes []netip.Prefix) { d.startFRR(prefixes, documentedFRROptions) },
		"GoBGP": func(d *daemon, prefixes []netip.Prefix) { d.startGoBGP(prefixes, "ipv4") },
	} {
		t.Run(name, func(t *testing.T) { checkGracefulClear(t, false, startDaemon) })
	}
}
