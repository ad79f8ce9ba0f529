//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkLaggingFilteredPeer has a peer on a paced port that is sent only customer routes. While it lags behind those, a transit
// provider withdraws its table. The peer has never held these prefixes, so it must be sent no withdrawal, also with hasCrash.
func checkLaggingFilteredPeer(t *testing.T, hasCrash bool) {
	const transitCount, customerCount = 20_000, 10_000
	r := newRouter(t)
	withdrawnCount := 0
	transit, customer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	peer := r.addSpeaker(64503, speakerOptions{onUpdate: func(update wire.UpdateMessage) { withdrawnCount += len(update.Withdrawn) }})
	r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": "^64502_"}, "action": "accept"}}}
	peer.neighbor["export"], peer.port["bgp_bandwidth_mbps"] = "to-peer", 1
	table := generatePrefixes(0, transitCount)
	transit.announcePrefixes(table...)
	r.startRouter()
	waitForValue(t, "the customer's route count", customer.countRoutes, transitCount)
	r.waitUntilReady()
	previous := r.getRedundancy()

	for index, prefix := range generatePrefixes(transitCount, customerCount) {
		customer.sendMessage(wire.EncodeAnnouncement(customer.buildAttributes(wire.AFIIPv4, uint32(200_000+index)), []netip.Prefix{prefix}))
	}
	waitForValue(t, "the provider's route count", transit.countRoutes, customerCount)
	transit.sendWithdrawals(table)
	waitForValue(t, "the customer's route count", customer.countRoutes, 0)
	r.waitUntilReady()
	if hasCrash {
		if peer.countRoutes() == customerCount {
			t.Fatal("the peer has all routes before the crash, expected it to lag")
		}
		r.killProcesses(processorNames[previous.Slot])
		r.waitForTakeover(previous)
	}
	waitUntil(t, time.Minute, "the customer's routes at the peer", func() bool { return peer.countRoutes() == customerCount })
	peer.requireFirstSession()
	assertEqual(t, "the number of withdrawals sent to the peer", readState(peer, func(*speakerState) int { return withdrawnCount }), 0)
}

func TestCrashWithLaggingFilteredPeer(t *testing.T)        { checkLaggingFilteredPeer(t, true) }
func TestCrashWithLaggingFilteredPeerControl(t *testing.T) { checkLaggingFilteredPeer(t, false) }
