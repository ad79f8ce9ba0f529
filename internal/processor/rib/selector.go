package rib

import (
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

const (
	// selectionBatchSize is the number of prefixes that a worker selects together.
	selectionBatchSize = 1024
	// flushSize is the number of prefixes whose changes a worker programs together.
	flushSize = 32 * selectionBatchSize
)

// selector is the state of the goroutine that runs selection passes.
type selector struct {
	// wake requests a pass, and expedite one that must not be delayed.
	wake, expedite wait.Signal
	// isInterrupted makes the pass select the abandoned entries before it continues.
	isInterrupted atomic.Bool
	isRunning     atomic.Bool
	setInputDelay func(time.Duration)

	// The selection lock guards this group.
	isLoading bool
	ids       []uint32

	mutex    sync.Mutex
	barriers []func()
}

// addBarrier calls action, which must not block, at the end of the next pass.
func (s *selector) addBarrier(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.barriers = append(s.barriers, action)
	s.wake.Notify()
	s.expedite.Notify()
}

func (s *selector) takeBarriers() (barriers []func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	barriers, s.barriers = s.barriers, nil
	return barriers
}

func (r *RIB) runSelector() {
	var bulkBatchCount uint64
	for {
		select {
		case <-r.done:
			return
		case <-r.selector.wake:
		}
		start := time.Now()
		interval := r.publisher.pacer.getPassInterval(start)
		// While a session has a backlog, large passes leave it more of the CPU.
		if count := r.bulkBatchCount.Load(); count != bulkBatchCount {
			bulkBatchCount, interval = count, maxPassInterval
		}
		if r.selector.setInputDelay != nil {
			r.selector.setInputDelay(getInputDelay(interval))
		}
		r.runPass()
		select {
		case <-r.done:
		case <-r.selector.expedite:
		case <-time.After(interval - time.Since(start)):
		}
	}
}

func (r *RIB) runPass() {
	r.pass.Lock()
	defer r.pass.Unlock()
	r.selector.isRunning.Store(true)
	defer r.selector.isRunning.Store(false)
	r.selection.Lock()
	defer r.selection.Unlock()
	if r.selector.isInterrupted.Swap(false) {
		r.selectExpired()
	}
	if r.selector.isLoading {
		return
	}
	barriers := r.selector.takeBarriers()
	for _, table := range r.tables {
		table.selectPending()
	}
	for _, barrier := range barriers {
		barrier()
	}
	for _, table := range r.tables {
		table.reclaimMemory()
	}
}

func (t *table) selectPending() {
	selector := &t.rib.selector
	t.markAbandonedEntries()
	selector.ids = t.takeDirty(selector.ids[:0])
	if len(selector.ids) > t.getRoundSize() || t.needsSelectAll {
		t.urgent.setOpen(true)
		defer t.urgent.setOpen(false)
	}
	for _, ids := range t.splitByPriority(selector.ids) {
		t.selectInterruptibly(ids, true)
	}
	if t.needsSelectAll {
		t.needsSelectAll = false
		selector.ids = resize(selector.ids, int(t.index.GetIDLimit()))
		for id := range selector.ids {
			selector.ids[id] = uint32(id)
		}
		t.selectInterruptibly(selector.ids, false)
	}
	t.export.isRestarting.Store(t.isRecovering || t.unresolvedCount > 0)
}

// splitByPriority divides a large pass into the installed prefixes without a
// backup path, the new prefixes and the others. Neighbors must learn of a lost
// destination first, and a changed path still delivers packets. Each list keeps
// the ascending order that selectPrefixes requires.
func (t *table) splitByPriority(ids []uint32) [3][]uint32 {
	if len(ids) <= selectionBatchSize {
		return [3][]uint32{ids}
	}
	var unprotected, added []uint32
	others := ids[:0]
	for _, id := range ids {
		switch entry := t.states.At(id).entry; {
		case entry.Source == route.NoSource:
			added = append(added, id)
		case entry.Backup == route.NoPort:
			unprotected = append(unprotected, id)
		default:
			others = append(others, id)
		}
	}
	return [3][]uint32{unprotected, added, others}
}

// getRoundSize returns the number of prefixes that a pass selects between two
// turns of the urgent ones.
func (t *table) getRoundSize() int {
	return flushSize * t.rib.coreCount
}

// selectInterruptibly selects ids, and gives way to each call of ExpediteSweeps,
// to the urgent prefixes and to each waiter for the selection lock.
func (t *table) selectInterruptibly(ids []uint32, isDirty bool) {
	isInterrupted := &t.rib.selector.isInterrupted
	defer t.rib.importQuota.removeLimit()
	for len(ids) > 0 {
		if isInterrupted.Swap(false) {
			t.rib.selectExpired()
		}
		t.selectUrgent()
		round := ids[:min(len(ids), t.getRoundSize())]
		remaining := t.selectPrefixes(round, isDirty, func() bool { return isInterrupted.Load() || t.rib.selection.hasWaiter.Load() })
		selectedCount := len(round) - len(remaining)
		if ids = ids[selectedCount:]; len(ids) > 0 && !t.isRecovering {
			t.rib.importQuota.grant(selectedCount)
		}
		t.rib.selection.yield()
	}
}

// selectPrefixes selects ids, which must ascend strictly, in parallel if there are
// many, until mustStop is true after a batch. isDirty states that the attributes
// of their best paths may have changed.
func (t *table) selectPrefixes(ids []uint32, isDirty bool, mustStop func() bool) (remaining []uint32) {
	var takenCount atomic.Int64
	selectBatches := func() {
		w := workerPool.Get().(*worker)
		defer workerPool.Put(w)
		w.startPass(t, isDirty)
		defer w.finishPass()
		for isStopped := false; !isStopped; isStopped = mustStop() {
			start := int(takenCount.Add(selectionBatchSize)) - selectionBatchSize
			if start >= len(ids) {
				return
			}
			w.selectBatch(ids[start:min(start+selectionBatchSize, len(ids))])
		}
	}
	var helpers sync.WaitGroup
	for range min(t.rib.coreCount, len(ids)/selectionBatchSize) - 1 {
		helpers.Go(selectBatches)
	}
	selectBatches()
	helpers.Wait()
	t.publishCounts()
	return ids[min(int(takenCount.Load()), len(ids)):]
}
