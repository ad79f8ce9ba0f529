package rib

import (
	"sync/atomic"
	"time"

	"nsfr/internal/processor/rib/paged"
)

// While table transfers wait for cores, the best path of a prefix changes several times within seconds, and each change costs
// more than the import of ten paths. The prefixes that only have a further path beside a best and a backup path are
// then selected once, after the transfers (journal/cold-start.md). Any other change of such a prefix selects all of its paths.
const (
	// saturationTimeout is how long import counts as saturated after a table transfer has waited for a core.
	saturationTimeout = 150 * time.Millisecond
	// maxTransferDelay bounds the time for which a prefix is in a transferSet.
	maxTransferDelay = 5 * time.Second
)

// transferSet has one bit for each prefix that becomes dirty when import is no longer saturated.
type transferSet struct {
	words paged.Array[atomic.Uint64]
	// startTime is nil while the set is empty. It is stored after a bit, and cleared before the bits are read.
	startTime atomic.Pointer[time.Time]
}

// markImported schedules the selection of ids, which include urgentIDs. scratch is as long as ids.
func (t *table) markImported(ids, urgentIDs, scratch []uint32) {
	if len(urgentIDs) < len(ids) && !t.export.isRestarting.Load() && t.rib.importer.scheduler.isSaturated() {
		setEachBit(&t.transferred.words, ids, scratch)
		if t.transferred.startTime.Load() == nil && t.transferred.startTime.CompareAndSwap(nil, new(time.Now())) {
			t.rib.selector.wake.Notify()
		}
		ids = urgentIDs
	}
	t.markEachDirty(ids, scratch)
}

// updateTransferred precedes a pass. It empties the transferSet, or requests a later pass.
func (t *table) updateTransferred() {
	startTime, selector := t.transferred.startTime.Load(), &t.rib.selector
	switch {
	case startTime == nil:
	case !selector.endsWithBarrier && t.rib.importer.scheduler.isSaturated() && time.Since(*startTime) < maxTransferDelay:
		selector.wake.Notify() // The next pass waits for its interval.
	default:
		t.markTransferredDirty()
	}
}

// markTransferredDirty empties the transferSet. The caller holds the selection lock.
func (t *table) markTransferredDirty() {
	if t.transferred.startTime.Swap(nil) == nil {
		return
	}
	for index := range (t.index.GetIDLimit() + 63) / 64 {
		if word := t.transferred.words.At(index); word.Load() != 0 {
			t.setDirtyBits(index, word.Swap(0))
		}
	}
}

func (t *table) awaitsSelection() bool {
	return t.transferred.startTime.Load() != nil || t.hasDirty.Load()
}
