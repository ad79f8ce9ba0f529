package rib

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxUrgentCount is the capacity of an urgentQueue. Further prefixes wait for the
// next pass, so that the running one advances.
const maxUrgentCount = flushSize

// urgentQueue collects dirty prefixes that overtake a long selection pass. Without
// it, a withdrawal or a new prefix could wait for two passes over the whole table.
type urgentQueue struct {
	// isOpen is written with mutex held.
	isOpen atomic.Bool
	mutex  sync.Mutex
	ids    []uint32
}

// setOpen also empties the queue, because IDs may be freed between passes.
func (q *urgentQueue) setOpen(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen.Store(isOpen)
	q.ids = nil
}

func (q *urgentQueue) add(ids []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isOpen.Load() {
		q.ids = append(q.ids, ids[:min(len(ids), maxUrgentCount-len(q.ids))]...)
	}
}

// take empties the queue and returns its distinct IDs in ascending order.
func (q *urgentQueue) take() []uint32 {
	q.mutex.Lock()
	ids := q.ids
	q.ids = nil
	q.mutex.Unlock()
	slices.Sort(ids)
	return slices.Compact(ids)
}

// isUrgentChange excludes what table transfers consist of: an additional path
// for a prefix that has a best and a backup path, or that is pinned.
func isUrgentChange(filter, oldCell, cell uint32) bool {
	return filter == 0 || oldCell != 0 || cell == 0
}

// selectUrgent selects the prefixes of t.urgent, which the next pass then skips.
func (t *table) selectUrgent() {
	ids := t.urgent.take()
	for _, id := range ids {
		t.dirty.At(id / 64).And(^(1 << (id % 64)))
	}
	t.selectAtOnce(ids)
}
