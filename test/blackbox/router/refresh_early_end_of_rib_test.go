//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkRefreshDuringChangedTransfer restarts a paced neighbor gracefully. At the start of its transfer, the feed changes
// the AS path of every prefix. With requestsRefresh, the neighbor then sends a ROUTE-REFRESH. Each prefix always has a route.
func checkRefreshDuringChangedTransfer(t *testing.T, requestsRefresh bool) {
	const tableSize = 100_000 // The transfer must take several batches, which it does above 65,536 prefixes.
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	target, feed, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(routerAS, speakerOptions{})
	prefixes := generatePrefixes(0, tableSize)
	sendTable := func(firstAS uint32) {
		feed.sendGroups(prefixes, 2, func(index int) wire.AttributeSet { return feed.buildAttributes(wire.AFIIPv4, firstAS+uint32(index)) })
	}
	feed.neighbor["export"] = "reject" // The target is alone in its update group, so the changes stay pending.
	r.startRouter()
	sendTable(100_000)
	waitForValue(t, "the target's route count", target.countRoutes, tableSize)
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	target.port["bgp_bandwidth_mbps"] = 0.5
	r.commitConfig()
	r.waitUntilReady()

	target.disconnectSession()
	target.setOffline(false)
	waitUntil(t, defaultTimeout, "a new transfer", func() bool { return target.countOpens() > 1 && target.countNonStaleRoutes() > 0 })
	sendTable(200_000)
	waitUntil(t, defaultTimeout, "the changes at the observer", func() bool {
		return readState(observer, func(state *speakerState) bool { return state.announcedCount >= 2*tableSize })
	})
	if requestsRefresh {
		target.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, wire.AFIIPv4, 0, wire.SAFIUnicast}))
		time.Sleep(200 * time.Millisecond)
	}
	delete(target.port, "bgp_bandwidth_mbps")
	r.commitConfig()
	waitUntil(t, time.Minute, "the second End-of-RIB", func() bool { return target.countEndOfRIBs() > 1 })
	assertEqual(t, "the number of routes that the neighbor deleted at End-of-RIB", target.countDeletions(), 0)
}

// P2: a route refresh during a transfer does not move End-of-RIB ahead of the prefixes that have changed meanwhile.
func TestRefreshDuringChangedTransfer(t *testing.T) { checkRefreshDuringChangedTransfer(t, true) }
func TestRefreshDuringChangedTransferControl(t *testing.T) {
	checkRefreshDuringChangedTransfer(t, false)
}
