//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: the import policy of a neighbor whose transfer is slow costs a slow reader no route of another source.
func TestImportCommitDuringSlowTransfer(t *testing.T) {
	runImportCommitDuringTransfer(t, preferSlowNeighbor)
}
func TestImportCommitDuringSlowTransferControl(t *testing.T) { runImportCommitDuringTransfer(t, nil) }

func TestImportAndExportCommitDuringSlowTransfer(t *testing.T) {
	runImportCommitDuringTransfer(t, func(next *settings, slowIndex int) {
		preferSlowNeighbor(next, slowIndex)
		next.Neighbors[slowIndex].Export = exportTagged
	})
}

// TestImportAndReceiverCommitDuringSlowTransfer changes the export of the slow reader itself, which then rejects a few routes.
func TestImportAndReceiverCommitDuringSlowTransfer(t *testing.T) {
	runImportCommitDuringTransfer(t, preferSlowNeighborAndFilterReceiver)
}

// TestTakeoverInImportAndReceiverCommit kills the active processor before the commit's selection is complete.
func TestTakeoverInImportAndReceiverCommit(t *testing.T) {
	runCommitDuringTransfer(t, preferSlowNeighborAndFilterReceiver, killActiveProcessor)
}

func TestTakeoverInImportAndReceiverCommitControl(t *testing.T) {
	runCommitDuringTransfer(t, preferSlowNeighbor, killActiveProcessor)
}

// TestTakeoverInImportAndTaggingCommit changes every route of the slow reader, which both configs send it.
func TestTakeoverInImportAndTaggingCommit(t *testing.T) {
	runCommitDuringTransfer(t, func(next *settings, slowIndex int) {
		preferSlowNeighbor(next, slowIndex)
		next.Neighbors[slowIndex-1].Export = exportTagged
	}, killActiveProcessor)
}

// TestLossOfBothProcessorsInImportCommit has a successor that never ran the earlier config.
func TestLossOfBothProcessorsInImportCommit(t *testing.T) {
	runCommitDuringTransfer(t, preferSlowNeighbor, restartBothProcessors)
}

func TestLossOfBothProcessorsInImportCommitControl(t *testing.T) {
	runCommitDuringTransfer(t, nil, restartBothProcessors)
}

func killActiveProcessor(r *router)   { r.signalMember(r.findActive(), syscall.SIGKILL) }
func restartBothProcessors(r *router) { r.killBothProcessors()() }

func preferSlowNeighborAndFilterReceiver(next *settings, slowIndex int) {
	preferSlowNeighbor(next, slowIndex)
	next.Neighbors[slowIndex-1].Export = exportFiltered
}

func preferSlowNeighbor(next *settings, slowIndex int) {
	next.Neighbors[slowIndex].Import = importPreferred
}

func runImportCommitDuringTransfer(t *testing.T, edit func(next *settings, slowIndex int)) {
	runCommitDuringTransfer(t, edit, nil)
}

// runCommitDuringTransfer commits edit during a recovery, and then calls crash. Either may be nil.
func runCommitDuringTransfer(t *testing.T, edit func(next *settings, slowIndex int), crash func(*router)) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount, unrelatedCount = 40_000, 4000
	r := newRouter(t, false, 20*time.Second, prefixCount+unrelatedCount)
	source, receiver, slow := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, prefixCount, 1)
	slow.addStableRoutes(prefixCount, unrelatedCount, 1)
	r.startConverged()

	receiver.readBytesPerSecond.Store(80_000) // The table takes about 13 s.
	slow.prefixesPerSecond.Store(300)         // The transfer takes about 13 s.
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.killBothProcessors()()
	if crash != nil {
		r.waitUntil(10*time.Second, "a standby", func() bool { return r.getRedundancy().StandbySynchronized })
	}
	rejectedCount, isTagged := 0, false
	if edit != nil {
		r.commitUntilAcknowledged(func(next *settings) {
			if edit(next, slow.index); next.Neighbors[receiver.index].Export == exportFiltered {
				rejectedCount = filteredPrefixCount
			}
			isTagged = next.Neighbors[receiver.index].Export == exportTagged
		})
	}
	if crash != nil {
		deadline = time.Now().Add(r.gracePeriod)
		crash(r)
	}
	time.Sleep(500 * time.Millisecond)
	source.sendPauseCount.Add(-1)
	time.Sleep(time.Until(deadline) + time.Second)

	events, _ := receiver.takeEvents()
	deletionCount := 0
	for _, event := range events {
		if rejectedCount <= event.prefixIndex && event.prefixIndex < prefixCount && (!isTagged || event.cause != "change") {
			deletionCount++
		}
	}
	if deletionCount > 0 {
		t.Errorf("the receiver lost %d unchanged routes that their source had resent, expected 0", deletionCount)
	}
}
