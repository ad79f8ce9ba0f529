//go:build blackbox

package router

import (
	"testing"
	"time"
)

// runDetourWithCuts sends probes from card 0 to card 1 of cardCount cards. The last card reaches both.
func runDetourWithCuts(t *testing.T, cardCount int, cuts ...[2]int) {
	r := newRouter(t)
	r.setCardCount(cardCount)
	ingress, egress := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefix := generatePrefixes(0, 1)[0]
	egress.announcePrefixes(prefix)
	r.startRouter()
	ingress.waitForRoute(prefix)
	for _, cut := range cuts {
		r.cutFabricPackets(cut[0], cut[1])
	}
	probes := r.startProber(ingress, 20*time.Millisecond, prefix)
	time.Sleep(5 * time.Second)
	if flow := probes.getStatistics(prefix); time.Since(flow.lastReceiveTime) > time.Second {
		t.Errorf("%d of %d probes arrived within 5 s of the cuts %v\n%s", flow.receivedCount, flow.sentCount, cuts, r.describeCommand("show", "cards"))
	}
}

func TestDetourAroundThreeCuts(t *testing.T) {
	runDetourWithCuts(t, 4, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3})
}

func TestDetourAroundThreeCutsControl(t *testing.T) {
	runDetourWithCuts(t, 4, [2]int{0, 1}, [2]int{1, 2})
}

// In ring order, cards 0, 2 and 3 would pass each packet to each other.
func TestDetourAroundFourCuts(t *testing.T) {
	runDetourWithCuts(t, 5, [2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3}, [2]int{3, 4})
}
