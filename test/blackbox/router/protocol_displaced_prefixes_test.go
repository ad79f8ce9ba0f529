//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkTransferAfterEarlierWithdrawals resets a paced neighbor's session gracefully, after it has received
// the withdrawals of 200,000 prefixes. With hasRestartingNeighbor, an unrelated neighbor is absent meanwhile.
func checkTransferAfterEarlierWithdrawals(t *testing.T, hasRestartingNeighbor bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target, absent := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	isolated := r.addSpeaker(64504, speakerOptions{})
	isolated.neighbor["export"] = "reject"
	transient, stable := generatePrefixes(0, 200_000), generatePrefixes(200_000, 100)
	source.announcePrefixes(stable...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(stable))
	source.sendFullTable(transient)
	waitForValue(t, "the route count", target.countRoutes, len(stable)+len(transient))
	if hasRestartingNeighbor {
		absent.disconnectSession()
		waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(absent).State }, "Restarting")
	}
	source.sendWithdrawals(transient)
	waitForValue(t, "the route count", target.countRoutes, len(stable))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	time.Sleep(2 * time.Second)
	updateCount, isolatedCount, markerCount := target.countUpdates(), isolated.countUpdates(), target.countEndOfRIBs()
	r.runCommand("clear", "bgp", isolated.link.peerIPv4.String(), "graceful")
	r.runCommand("clear", "bgp", target.link.peerIPv4.String(), "graceful")
	waitUntil(t, defaultTimeout, "a new connection", func() bool { return target.countOpens() > 1 && target.isEstablished() })
	startTime := time.Now()
	time.Sleep(500 * time.Millisecond)
	source.withdrawPrefixes(stable[99])
	pollCondition(time.Minute, func() bool { return target.getRoute(stable[99]) == nil })
	withdrawalDelay := time.Since(startTime) - 500*time.Millisecond
	pollCondition(time.Minute, func() bool { return target.countEndOfRIBs() > markerCount })
	t.Logf("withdrawal after %v, End-of-RIB after %v, %d UPDATEs, and %d to the neighbor with export: reject",
		withdrawalDelay, time.Since(startTime), target.countUpdates()-updateCount, isolated.countUpdates()-isolatedCount)
	if withdrawalDelay > 2*time.Second {
		t.Errorf("the withdrawal took %v, expected less than 2 s", withdrawalDelay)
	}
	if count := target.countUpdates() - updateCount; count > 10 {
		t.Errorf("a transfer of %d routes took %d UPDATEs, expected at most 10", len(stable), count)
	}
}

func TestTransferRepeatsNoEarlierWithdrawal(t *testing.T) {
	checkTransferAfterEarlierWithdrawals(t, true)
}
func TestTransferRepeatsNoEarlierWithdrawalControl(t *testing.T) {
	checkTransferAfterEarlierWithdrawals(t, false)
}

// checkWithdrawalWhileDisconnected withdraws a route while a paced neighbor that retains it is disconnected.
func checkWithdrawalWhileDisconnected(t *testing.T, options speakerOptions) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, options)
	prefixes := generatePrefixes(0, 50_000)
	source.sendRoutes = func() { source.sendFullTable(prefixes) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()
	target.disconnectSession()
	time.Sleep(300 * time.Millisecond)
	prefix := prefixes[100]
	source.withdrawPrefixes(prefix)
	time.Sleep(300 * time.Millisecond)
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	startTime := time.Now()
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the withdrawn route for %v of the transfer, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
}

func TestWithdrawalWhileHelperIsDisconnected(t *testing.T) {
	checkWithdrawalWhileDisconnected(t, speakerOptions{isHelperOnly: true})
}

func TestWithdrawalWhileHelperIsDisconnectedControl(t *testing.T) {
	checkWithdrawalWhileDisconnected(t, speakerOptions{})
}

// checkWithdrawalAfterFlap withdraws a route 2 s into a paced transfer of about 10 s. Every prefix
// was withdrawn and announced again before that connection. With hasRestartingNeighbor, an unrelated neighbor was absent then.
func checkWithdrawalAfterFlap(t *testing.T, hasRestartingNeighbor bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target, absent := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	prefixes := generatePrefixes(0, 50_000)
	source.sendRoutes = func() { source.sendFullTable(prefixes) }
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	if hasRestartingNeighbor {
		absent.disconnectSession()
		waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(absent).State }, "Restarting")
	}
	source.sendWithdrawals(prefixes)
	waitForValue(t, "the route count", target.countRoutes, 0)
	source.sendFullTable(prefixes)
	waitForValue(t, "the route count", target.countRoutes, len(prefixes))
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.runCommand("clear", "bgp", target.link.peerIPv4.String(), "graceful")
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	time.Sleep(2 * time.Second)
	prefix := readState(target, func(state *speakerState) (chosen netip.Prefix) {
		for _, prefix := range prefixes {
			if !state.StalePrefixes[prefix] {
				chosen = prefix
			}
		}
		return chosen
	})
	startTime := time.Now()
	source.withdrawPrefixes(prefix)
	pollCondition(time.Minute, func() bool { return target.getRoute(prefix) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the neighbor kept the withdrawn route for %v, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
}

func TestWithdrawalOvertakesTransferAfterFlap(t *testing.T) { checkWithdrawalAfterFlap(t, true) }
func TestWithdrawalOvertakesTransferAfterFlapControl(t *testing.T) {
	checkWithdrawalAfterFlap(t, false)
}
