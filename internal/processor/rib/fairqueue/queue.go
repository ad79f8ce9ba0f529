// Package fairqueue holds the queue of the urgent prefixes of one table.
//
// The sessions add prefix IDs, and the selector takes them between the rounds of a long pass. The queue's mutex is a leaf.
package fairqueue

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// Capacity is the number of IDs that a Queue holds for each source. It drops further ones.
const Capacity = 1 << 15

// Queue collects dirty prefixes that preempt a long selection pass. Without it, a
// withdrawal or a new prefix could wait for two passes over the whole table. The sources
// share each turn max-min fairly, so the changes of one never displace those of another.
type Queue struct {
	// isOpen is set during a long pass of the queue's table, and hasTurn while that pass selects urgent prefixes.
	isOpen, hasTurn atomic.Bool
	mutex           sync.Mutex
	// ids is indexed by SourceID, and each element is in the order of arrival.
	ids [][]uint32
}

// Open starts a long pass. A source that has filled its queue has caused that pass, and does not preempt it.
func (q *Queue) Open() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen.Store(true)
	for source, ids := range q.ids {
		if len(ids) == Capacity {
			q.ids[source] = nil
		}
	}
}

// Close ends a long pass.
func (q *Queue) Close() { q.isOpen.Store(false) }

// IsOpen reports whether a long pass is running.
func (q *Queue) IsOpen() bool { return q.isOpen.Load() }

// SetTurn states whether the long pass is selecting urgent prefixes.
func (q *Queue) SetTurn(hasTurn bool) { q.hasTurn.Store(hasTurn) }

// Len returns the number of queued IDs, including repeated ones.
func (q *Queue) Len() (length int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, ids := range q.ids {
		length += len(ids)
	}
	return length
}

// IsInRound reports whether a long pass is selecting its own prefixes.
func (q *Queue) IsInRound() bool { return q.isOpen.Load() && !q.hasTurn.Load() }

// Add appends as many of ids as the capacity of source allows.
func (q *Queue) Add(source route.SourceID, ids []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if int(source) >= len(q.ids) {
		q.ids = hotloop.SetElement(q.ids, int(source), nil)
	}
	q.ids[source] = append(q.ids[source], ids[:min(len(ids), Capacity-len(q.ids[source]))]...)
}

// Filter removes the IDs for which isKept is false.
func (q *Queue) Filter(isKept func(id uint32) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for source, ids := range q.ids {
		q.ids[source] = slices.DeleteFunc(ids, func(id uint32) bool { return !isKept(id) })
		if len(q.ids[source]) == 0 {
			q.ids[source] = nil
		}
	}
}

// Take removes up to maxCount IDs from the queue, and returns the distinct ones in ascending order.
// isFull reports whether it has reached maxCount.
func (q *Queue) Take(maxCount int) (ids []uint32, isFull bool) {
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
