//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkTransitShutdown takes a transit out of service, and deletes the export filter for its routes.
// Neither the old nor the new config sends a route of that transit to the peer.
func checkTransitShutdown(t *testing.T, usesTwoCommits bool, editConfig func(transit, other *speaker)) {
	const tableSize = 200_000
	r := newSerialRouter(t)
	transit, peer, other := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": "^(64503|64504)_"}, "action": "reject"}, {"action": "accept"}}}
	peer.neighbor["export"] = "to-peer"
	r.startRouter()
	transit.announceTable(generatePrefixes(0, tableSize))
	waitForValue(t, "the other neighbor's route count", other.countRoutes, tableSize)
	other.announceTable(generatePrefixes(0, tableSize))
	waitForValue(t, "the path count", r.countPaths, 2*tableSize)
	r.waitUntilReady()

	leakCount := peer.startAnnouncementCounter(func(netip.Prefix) bool { return true })
	if editConfig(transit, other); usesTwoCommits {
		r.commitConfig()
		time.Sleep(2 * time.Second)
	}
	peer.neighbor["export"] = "accept"
	r.commitConfig()
	time.Sleep(2 * time.Second)
	assertEqual(t, "the peer's final route count", peer.countRoutes(), 0)
	assertEqual(t, "the number of transit routes announced to the peer", leakCount.Load(), 0)
}

func checkTransitShutdowns(t *testing.T, usesTwoCommits bool) {
	for name, editConfig := range map[string]func(transit, other *speaker){
		"port": func(transit, other *speaker) { transit.port["disabled"], other.port["disabled"] = true, true },
		"family": func(transit, other *speaker) {
			transit.neighbor["families"], other.neighbor["families"] = []string{"ipv6"}, []string{"ipv6"}
		},
		"familyAndRemoval": func(transit, other *speaker) { transit.neighbor["families"], other.neighbor = []string{"ipv6"}, nil },
		"removal":          func(transit, other *speaker) { transit.neighbor, other.neighbor = nil, nil },
	} {
		t.Run(name, func(t *testing.T) { checkTransitShutdown(t, usesTwoCommits, editConfig) })
	}
}

func TestCommitDoesNotLeakDisabledTransit(t *testing.T)        { checkTransitShutdowns(t, false) }
func TestCommitDoesNotLeakDisabledTransitControl(t *testing.T) { checkTransitShutdowns(t, true) }
