//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: a commit for one neighbor during a recovery costs another neighbor no unchanged route.
func TestCommitDuringRecoveryKeepsRoutes(t *testing.T)        { runCommitDuringRecovery(t, true) }
func TestCommitDuringRecoveryKeepsRoutesControl(t *testing.T) { runCommitDuringRecovery(t, false) }

func runCommitDuringRecovery(t *testing.T, commits bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount, unrelatedCount = 40_000, 10
	r := newRouter(t, false, 20*time.Second, prefixCount+unrelatedCount)
	source, receiver, absent := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, prefixCount, 1)
	absent.addStableRoutes(prefixCount, unrelatedCount, 1)
	r.startConverged()

	receiver.readBytesPerSecond.Store(100_000) // The table takes about 9 s.
	absent.offlineCount.Add(1)
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.forceTakeoverWithoutTables()
	if commits {
		r.commitUntilAcknowledged(func(next *settings) {
			next.Neighbors[absent.index].Import, next.Neighbors[absent.index].Export = importPreferred, exportTagged
		})
	}
	time.Sleep(500 * time.Millisecond)
	source.sendPauseCount.Add(-1)
	time.Sleep(time.Until(deadline) + time.Second)

	events, _ := receiver.takeEvents()
	deletionCounts := map[string]int{}
	for _, event := range events {
		if event.prefixIndex < prefixCount {
			deletionCounts[event.cause]++
		}
	}
	if len(deletionCounts) > 0 {
		t.Errorf("the receiver lost unchanged routes that their source had resent, by cause %v, expected none", deletionCounts)
	}
}
