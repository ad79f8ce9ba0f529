package rib

import (
	"slices"
	"sync"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
)

// compactor is the queue of the Adj-RIBs-In that have unreferenced attribute
// sets. A compaction pauses the import of its neighbor, but not selection.
type compactor struct {
	wake  wait.Signal
	mutex sync.Mutex
	queue []*adjRIBIn
}

func (c *compactor) request(in *adjRIBIn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.queue, in) {
		c.queue = append(c.queue, in)
		c.wake.Notify()
	}
}

// takeRequest returns nil if the queue is empty.
func (c *compactor) takeRequest() *adjRIBIn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == 0 {
		return nil
	}
	in := c.queue[0]
	c.queue = slices.Delete(c.queue, 0, 1)
	c.wake.Notify()
	return in
}

// pinSets keeps every set ID and every view valid until unpin is called.
func (in *adjRIBIn) pinSets() (unpin func()) {
	in.modify(func() { in.setPinCount++ })
	return func() { in.modify(func() { in.setPinCount-- }) }
}

func (in *adjRIBIn) compact() {
	var previousSets intern.View
	var previousOriginators paged.Array[uint32]
	in.table.rib.runShared(func() {
		in.writerMutex.Lock()
		defer in.writerMutex.Unlock()
		if in.setPinCount > 0 {
			return
		}
		isLive := make([]bool, in.sets.GetIDLimit())
		for _, cell := range in.paths.All() {
			isLive[getSetID(cell)] = true
		}
		previousSets = in.sets.Compact(isLive)
		previousOriginators, in.originators = in.originators, paged.NewArray[uint32](&in.table.rib.pool, 0)
		if in.sets.Len() > 0 {
			in.originators = previousOriginators.Clone()
		}
		in.replacedCount, in.receivedSetCount, in.hasRepeatedSets = 0, 0, in.sets.Len() > 0
		in.excludeReaders(func() {
			in.view.generation++
			in.paths.Shrink(in.table.index.GetIDLimit())
		})
		in.scheduleWork()
	})
	in.table.rib.runBetweenBatches(func() {
		previousSets.Release()
		previousOriginators.Release()
	})
}
