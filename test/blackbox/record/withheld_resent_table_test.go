//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: a commit of a source's import and another neighbor's export costs a slow reader,
// whose own export is unchanged, no route that the source had resent before that commit.
func TestCommitAfterResendKeepsSlowReaderRoutes(t *testing.T)        { runCommitAfterResend(t, true) }
func TestCommitAfterResendKeepsSlowReaderRoutesControl(t *testing.T) { runCommitAfterResend(t, false) }

func runCommitAfterResend(t *testing.T, changesExport bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount, unrelatedCount = 40_000, 4000
	r := newRouter(t, false, 20*time.Second, prefixCount+unrelatedCount)
	source, receiver, slow := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, prefixCount, 1)
	slow.addStableRoutes(prefixCount, unrelatedCount, 1)
	r.startConverged()

	receiver.readBytesPerSecond.Store(70_000)
	slow.prefixesPerSecond.Store(300) // The transfer takes about 13 s.
	receiver.offlineCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.killBothProcessors()()
	r.waitUntil(10*time.Second, "a standby", func() bool { return r.getRedundancy().StandbySynchronized })
	time.Sleep(1500 * time.Millisecond) // The source resends its table.
	r.commitUntilAcknowledged(func(next *settings) {
		if next.Neighbors[source.index].Import = importPreferred; changesExport {
			next.Neighbors[slow.index].Export = exportTagged
		}
	})
	time.Sleep(time.Second)
	receiver.offlineCount.Add(-1)
	time.Sleep(time.Until(deadline) + time.Second)

	events, _ := receiver.takeEvents()
	deletionCount := 0
	for _, event := range events {
		if event.prefixIndex < prefixCount {
			deletionCount++
		}
	}
	if deletionCount > 0 {
		t.Errorf("the receiver lost %d unchanged routes that their source had resent, expected 0", deletionCount)
	}
}
