package rib

import (
	"errors"
	"slices"
	"sync"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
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

var errPinRevoked = errors.New("a limit has freed the attribute sets or prefix IDs that the copy needs")

// setPin keeps every set ID and every view of an Adj-RIB-In valid, until it is released or revoked.
type setPin struct {
	in         *adjRIBIn
	generation int
}

func (in *adjRIBIn) pinSets() setPin {
	pin := setPin{in: in}
	in.modify(func() { in.setPinCount, pin.generation = in.setPinCount+1, in.pinGeneration })
	return pin
}

// isRevoked is called inside runShared. Its result holds until that returns.
func (p setPin) isRevoked() bool {
	return p.generation != p.in.pinGeneration
}

func (p setPin) release() {
	p.in.modify(func() { p.in.setPinCount -= hotloop.CountTrue(!p.isRevoked()) })
}

// revokePins ends the running copies, so that a standby that does not read pins no garbage.
func (in *adjRIBIn) revokePins() {
	var isPinned bool
	in.modify(func() { isPinned = in.setPinCount > 0 })
	if !isPinned {
		return
	}
	r := in.table.rib
	r.access.Lock()
	defer r.access.Unlock()
	in.writerMutex.Lock()
	defer in.writerMutex.Unlock()
	if !r.isStandby.Load() { // A CopyLoader does not test its pin.
		in.setPinCount, in.pinGeneration = 0, in.pinGeneration+1
	}
}

// mergeDuplicateSets makes the paths with equal attribute sets share one, and reports whether
// there may have been any. The caller holds in.writerMutex.
func (in *adjRIBIn) mergeDuplicateSets() bool {
	canonicalIDs := in.sets.FindCanonicalIDs()
	if canonicalIDs == nil {
		return false
	}
	var ids, cells []uint32
	var evaluator pathEvaluator
	for id, cell := range in.paths.All() {
		if setID := canonicalIDs[pathclass.GetSetID(cell)]; setID != pathclass.GetSetID(cell) {
			ids, cells = append(ids, id), append(cells, pathclass.MakeCell(pathclass.GetIndex(cell), setID))
			in.copyDetails(&evaluator, id, cell, setID)
		}
	}
	in.excludeReaders(func() { in.paths.Swap(ids, cells, make([]uint32, len(ids)), in.table.index.GetIDLimit()) })
	return true
}

// compact frees the unreferenced attribute sets, unless they are pinned. With isForLimit
// it also frees the duplicates, and does nothing if there is neither.
func (in *adjRIBIn) compact(isForLimit bool) (isPinned bool) {
	var previousSets intern.View
	var previousDetails paged.Array[setDetails]
	in.table.rib.runShared(func() {
		in.writerMutex.Lock()
		defer in.writerMutex.Unlock()
		isPinned = in.setPinCount > 0
		if isPinned || isForLimit && !in.mergeDuplicateSets() && in.replacedCount == 0 {
			return
		}
		isLive := make([]bool, in.sets.GetIDLimit())
		for _, cell := range in.paths.All() {
			isLive[pathclass.GetSetID(cell)] = true
		}
		previousDetails = in.compactDetails(isLive)
		previousSets = in.sets.Compact(isLive)
		in.replacedCount, in.receivedSetCount, in.hasRepeatedSets = 0, 0, in.sets.Len() > 0
		in.excludeReaders(func() {
			in.view.generation++
			in.paths.Shrink(in.table.index.GetIDLimit())
		})
		in.scheduleWork()
	})
	in.table.rib.runBetweenBatches(func() {
		previousSets.Release()
		previousDetails.Release()
	})
	return isPinned
}
