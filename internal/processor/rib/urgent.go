package rib

import (
	"time"

	"nsfr/internal/processor/rib/fairqueue"
)

const (
	// maxUrgentCount is the size of one turn of the urgent prefixes, and the number that each source may queue.
	// Further prefixes wait for the next pass, so that the running one advances.
	maxUrgentCount = fairqueue.Capacity
	// minTransferBatchSize is the number of routes from which a batch may be part of a table transfer.
	minTransferBatchSize = importBatchSize / 4
)

// isUrgentChange excludes what table transfers consist of: large batches with an
// additional path for a prefix that has a best and a backup path, or that is pinned.
func isUrgentChange(filter, oldCell, cell uint32, batchSize int) bool {
	return filter == 0 || oldCell != 0 || cell == 0 || batchSize < minTransferBatchSize
}

// pruneUrgent leaves only dirty prefixes in t.urgent, because other IDs may be freed between passes.
func (t *table) pruneUrgent() {
	t.urgent.Filter(t.isDirty)
}

func (t *table) isDirty(id uint32) bool { return t.dirty.At(id/64).Load()&(1<<(id%64)) != 0 }

// selectUrgent gives a turn to the urgent prefixes of both families, if t is in a long pass.
// The next pass then skips them.
func (t *table) selectUrgent() {
	if !t.urgent.IsOpen() {
		return
	}
	t.urgent.SetTurn(true)
	defer t.urgent.SetTurn(false)
	for _, served := range t.rib.tables {
		if served != t {
			served.pruneUrgent()
		}
		served.selectUrgentTurn()
	}
	t.rib.interruptForPromotion()
}

// selectUrgentTurn ends after maxUrgentCount prefixes or maxRoundTime. Its steps double in size,
// and the sources share each of them, so the costly paths of one delay another by one step.
func (t *table) selectUrgentTurn() {
	start, remainingCount := time.Now(), maxUrgentCount
	for stepSize := t.getBatchSize() * t.rib.coreCount; remainingCount > 0; stepSize *= 2 {
		ids, isFull := t.urgent.Take(min(stepSize, remainingCount))
		for _, id := range ids {
			t.dirty.At(id / 64).And(^(1 << (id % 64)))
		}
		t.selectAtOnce(ids)
		if !isFull || time.Since(start) > maxRoundTime {
			return
		}
		remainingCount -= stepSize
	}
}
