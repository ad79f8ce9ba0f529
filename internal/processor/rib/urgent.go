package rib

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/wire/route"
)

const (
	// maxUrgentCount is the capacity of an urgentQueue for each source, and the size of one of its
	// turns. Further prefixes wait for the next pass, so that the running one advances.
	maxUrgentCount = flushSize
	// minTransferBatchSize is the number of routes from which a batch may be part of a table transfer.
	minTransferBatchSize = importBatchSize / 4
)

// urgentQueue collects dirty prefixes that overtake a long selection pass. Without it, a
// withdrawal or a new prefix could wait for two passes over the whole table. The sources
// share each turn max-min fairly, so the changes of one never displace those of another.
type urgentQueue struct {
	// isOpen is set during a long pass of the queue's table, and hasTurn while that pass selects urgent prefixes.
	isOpen, hasTurn atomic.Bool
	mutex           sync.Mutex
	// ids is indexed by SourceID, and each element is in the order of arrival.
	ids [][]uint32
}

// open starts a long pass. A source that has filled its queue has caused that pass, and does not overtake it.
func (q *urgentQueue) open() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen.Store(true)
	for source, ids := range q.ids {
		if len(ids) == maxUrgentCount {
			q.ids[source] = nil
		}
	}
}

// isInRound reports whether a long pass is selecting its own prefixes.
func (q *urgentQueue) isInRound() bool { return q.isOpen.Load() && !q.hasTurn.Load() }

func (q *urgentQueue) add(source route.SourceID, ids []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if int(source) >= len(q.ids) {
		q.ids = setElement(q.ids, int(source), nil)
	}
	q.ids[source] = append(q.ids[source], ids[:min(len(ids), maxUrgentCount-len(q.ids[source]))]...)
}

// retain removes the IDs for which isKept is false.
func (q *urgentQueue) retain(isKept func(id uint32) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for source, ids := range q.ids {
		if q.ids[source] = slices.DeleteFunc(ids, func(id uint32) bool { return !isKept(id) }); len(q.ids[source]) == 0 {
			q.ids[source] = nil
		}
	}
}

// take removes up to maxCount IDs from the queue, and returns the distinct ones in ascending order.
// isFull reports whether it has reached maxCount.
func (q *urgentQueue) take(maxCount int) (ids []uint32, isFull bool) {
	q.mutex.Lock()
	var waiting []*[]uint32
	for source := range q.ids {
		if len(q.ids[source]) > 0 {
			waiting = append(waiting, &q.ids[source])
		}
	}
	slices.SortFunc(waiting, func(a, b *[]uint32) int { return cmp.Compare(len(*a), len(*b)) })
	for index, queued := range waiting {
		share := min(len(*queued), (maxCount-len(ids)+len(waiting)-index-1)/(len(waiting)-index))
		ids, *queued = append(ids, (*queued)[:share]...), (*queued)[share:]
	}
	q.mutex.Unlock()
	slices.Sort(ids)
	return slices.Compact(ids), len(ids) == maxCount
}

// isUrgentChange excludes what table transfers consist of: large batches with an
// additional path for a prefix that has a best and a backup path, or that is pinned.
func isUrgentChange(filter, oldCell, cell uint32, batchSize int) bool {
	return filter == 0 || oldCell != 0 || cell == 0 || batchSize < minTransferBatchSize
}

// pruneUrgent leaves only dirty prefixes in t.urgent, because other IDs may be freed between passes.
func (t *table) pruneUrgent() {
	t.urgent.retain(t.isDirty)
}

func (t *table) isDirty(id uint32) bool { return t.dirty.At(id/64).Load()&(1<<(id%64)) != 0 }

// selectUrgent gives a turn to the urgent prefixes of both families, if t is in a long pass.
// The next pass then skips them.
func (t *table) selectUrgent() {
	if !t.urgent.isOpen.Load() {
		return
	}
	t.urgent.hasTurn.Store(true)
	defer t.urgent.hasTurn.Store(false)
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
		ids, isFull := t.urgent.take(min(stepSize, remainingCount))
		for _, id := range ids {
			t.dirty.At(id / 64).And(^(1 << (id % 64)))
		}
		if t.selectAtOnce(ids); !isFull || time.Since(start) > maxRoundTime {
			return
		}
		remainingCount -= stepSize
	}
}
