//go:build blackbox

package router

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkTransitActivation puts a transit into service, and adds the export filter for its routes in the same
// commit. Neither the old nor the new config sends a route of that transit to the peer. A costly import policy
// of termCount terms stands in for a full table. With isPortDisabled, the old config has the transit on a disabled
// port, and otherwise omits it.
func checkTransitActivation(t *testing.T, isPortDisabled bool) {
	const transitAS = 64503
	tableSize, termCount := getIntegerSetting("TABLE_SIZE", 50_000), getIntegerSetting("TERM_COUNT", 200)
	r, prefixes := newUnindexedRouter(t), generatePrefixes(0, tableSize)
	transit, peer, customer := r.addSpeaker(transitAS, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	customer.sendRoutes = func() { customer.sendFullFeed(prefixes) }
	r.startRouter()
	waitForValue(t, "the peer's route count", peer.countRoutes, tableSize)
	transitNeighbor := transit.neighbor
	if isPortDisabled {
		transit.port["disabled"] = true
	} else {
		transit.neighbor = nil
	}
	r.commitConfig()
	time.Sleep(time.Second)
	transit.announcePrefixes(prefixes...)
	r.waitUntilReady()

	var leakCount atomic.Int64
	peer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			if bytes.Contains(update.Attributes[wire.AttributeASPath].Value, wire.NetworkOrder.AppendUint32(nil, transitAS)) {
				leakCount.Add(int64(len(update.Announced)))
			}
		}
	})
	r.config["policies"] = fields{
		"to-peer":       []fields{{"match": fields{"as_path": "^64503_"}, "action": "reject"}, {"action": "accept"}},
		"from-customer": append(buildCostlyTerms(termCount), fields{"action": "accept"}),
	}
	if peer.neighbor["export"] = "to-peer"; termCount > 0 {
		customer.neighbor["import"] = "from-customer"
	}
	transit.port["disabled"], transit.neighbor = false, transitNeighbor
	r.commitConfig()
	waitForValue(t, "the path count", r.countPaths, 2*tableSize)
	waitForValue(t, "the peer's final route count", peer.countRoutes, 0)
	assertEqual(t, "the number of transit routes announced to the peer", leakCount.Load(), 0)
}

func TestCommitDoesNotLeakEnabledTransit(t *testing.T)        { checkTransitActivation(t, true) }
func TestCommitDoesNotLeakEnabledTransitControl(t *testing.T) { checkTransitActivation(t, false) }
