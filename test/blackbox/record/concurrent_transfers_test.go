//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P1, P2: an absent neighbor moves no prefix of another neighbor whose transfer ends before the deadline.
func TestAbsentNeighborSparesOtherTransfer(t *testing.T) { runTransferWithAbsentNeighbor(t, true) }
func TestAbsentNeighborSparesOtherTransferControl(t *testing.T) {
	runTransferWithAbsentNeighbor(t, false)
}

func runTransferWithAbsentNeighbor(t *testing.T, isAbsent bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount, unrelatedCount = 4000, 10
	r := newRouter(t, false, 20*time.Second, prefixCount+unrelatedCount)
	best, alternative := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	receiver, unrelated := r.addSpeaker(speakerOptions{card: 2}), r.addSpeaker(speakerOptions{card: 3})
	best.addStableRoutes(0, prefixCount, 1)
	alternative.addStableRoutes(0, prefixCount, 3)
	unrelated.addStableRoutes(prefixCount, unrelatedCount, 1)
	r.startConverged()
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: prefixCount - 1}})

	best.prefixesPerSecond.Store(240) // The transfer takes about 17 s.
	if isAbsent {
		unrelated.offlineCount.Add(1)
	}
	r.forceTakeoverWithoutTables()
	time.Sleep(time.Second)
	r.waitUntil(18*time.Second, "the end of the transfer", best.isIdle)
	time.Sleep(500 * time.Millisecond)
	r.assertNoRouteEvents(alternative, receiver)
	r.assertNoProbeLoss(best)
}
