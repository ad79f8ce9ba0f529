package rib

import "time"

// reclamationRetryInterval is the time after which reclamation looks again at
// many prefixes whose withdrawals were still on their way.
const reclamationRetryInterval = time.Second

// scheduleReclamation precedes reclaimMemory. A large reclamation is followed by another, however few prefixes
// it leaves, so that a table does not hold them until its next change. The caller holds the selection lock.
func (t *table) scheduleReclamation() {
	if t.isReclamationScheduled || t.unused.Len() <= minUnusedCount+t.index.Len()/32 {
		return
	}
	t.isReclamationScheduled = true
	time.AfterFunc(reclamationRetryInterval, func() {
		t.rib.runBetweenBatches(func() {
			t.isReclamationScheduled = false
			if t.unused.Len() > 0 {
				t.newUnusedCount = max(t.unused.Len(), t.getReclamationThreshold()+1)
			}
		})
	})
}

// scheduleCompaction frees the large records that were replaced, once their
// replacements are published. The caller holds the selection lock.
func (t *table) scheduleCompaction() {
	if t.attributes.HasLargeGarbage() && !t.isCompactionDue.Load() && !t.isCompactionScheduled.Swap(true) {
		t.rib.publisher.addBarrier(func() {
			t.isCompactionDue.Store(true)
			t.isCompactionScheduled.Store(false)
			t.rib.selector.wake.Notify()
		})
	}
}

// releaseFreeIDs returns the memory of long ranges of free prefix IDs to the
// operating system. The caller holds the selection lock and exclusive access.
func (t *table) releaseFreeIDs() {
	t.index.Shrink(func(start, end uint32) {
		t.rib.selector.ids = nil // It has held these IDs.
		t.filters.Discard(start, end)
		t.minTieBreaks.Discard(start, end)
		t.states.Discard(start, end)
		t.export.DiscardRange(start, end)
		if t.mirror != nil {
			t.mirror.DiscardEntries(start, end)
		}
	})
}
