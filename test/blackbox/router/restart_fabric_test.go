//go:build blackbox

package router

import (
	"testing"
	"time"
)

// runFabricStallScenario stalls the fabric between the active processor and its first stalledCardCount cards.
func runFabricStallScenario(t *testing.T, stalledCardCount int, duration time.Duration) {
	r := newRouter(t)
	r.setCardCount(8)
	proxy := r.addFabricProxy(0, listIndexes(len(processorNames), len(processorNames)+stalledCardCount)...)
	source, observer := r.addSpeaker(64501, speakerOptions{noForwardingBit: true}), r.addSpeaker(64502, speakerOptions{})
	observer.port["card"] = 7
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilReady()
	assertEqual(t, "the active processor", r.getActiveProcessorName(), processorNames[0])
	source.setOptions(func(options *speakerOptions) {
		options.onEstablished = func() { time.Sleep(time.Second); source.sendTable() }
	})
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])

	proxy.stallTraffic(duration)
	time.Sleep(4 * time.Second)

	probes.stopProbes()
	t.Logf("epoch %d, %d disconnects", r.getRedundancy().Epoch.Counter, source.countDisconnects())
	if flow := probes.getStatistics(prefixes[0]); observer.countDeletions() > 0 || flow.receivedCount != flow.sentCount {
		t.Errorf("%d routes were withdrawn and %d probes lost, with a gap of %v, expected none; restart refusal: %q",
			observer.countDeletions(), flow.sentCount-flow.receivedCount, flow.maxGap, r.getNeighbor(source).RestartRefusal)
	}
}

func TestFabricStallOfOneCard(t *testing.T) { runFabricStallScenario(t, 1, 1200*time.Millisecond) }

func TestFabricStallOfOneCardControl(t *testing.T) {
	runFabricStallScenario(t, 1, 500*time.Millisecond)
}

func TestFabricStallOfHalfTheCardsControl(t *testing.T) { runFabricStallScenario(t, 4, 8*time.Second) }

func TestFabricStallOfAllCardsControl(t *testing.T) {
	runFabricStallScenario(t, 8, 1200*time.Millisecond)
}
