package rib

import (
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/workload"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/locks"
	"nsfr/internal/processor/rib/pacing"
	"nsfr/internal/wire/route"
)

const (
	// selectionBatchSize is the number of prefixes that a worker selects together.
	selectionBatchSize = 1024
	// minWorkerShare is the number of prefixes that is worth another worker.
	// A promotion's pass has every core to itself, and finds none of its paths in a cache.
	minWorkerShare, minPromotionWorkerShare = 256, 64
	// flushSize is the number of prefixes whose changes a worker programs together.
	flushSize = 32 * selectionBatchSize
	// maxRoundTime ends a round of a pass, and a turn of the urgent prefixes, whatever their paths cost.
	maxRoundTime = 200 * time.Millisecond
	// Batches shrink, down to minCostlyBatchSize prefixes, while one takes longer than maxRoundTime.
	minCostlyBatchSize = 32
	// coresPerBackgroundWorker limits the workers of a pass that runs in the background.
	coresPerBackgroundWorker = 8
)

// selector is the state of the goroutine that runs selection passes.
type selector struct {
	rib *RIB
	// wake requests a pass, and expedite one that must not be delayed.
	wake, expedite wait.Signal
	// isRunning is set from the receipt of wake until the end of the pass.
	isRunning atomic.Bool
	// passCount and batchCount count what has finished.
	passCount, batchCount atomic.Uint64
	// prefixCost is the time in nanoseconds that each prefix of the last batch took, if it had minCostlyBatchSize.
	prefixCost atomic.Int64
	// trimmedSequence is the last argument of TrimJournal.
	trimmedSequence atomic.Uint64

	// lock is the selection lock. A pass holds it except between its batches, and it
	// guards this group.
	lock          locks.YieldingMutex
	setInputDelay func(time.Duration)
	isLoading     atomic.Bool // A query reads it without the lock.
	// programsAttributes is Settings.NonstopRouting as of the start of the pass.
	programsAttributes bool
	// promotionEnded is closed when isPromoting ends.
	promotionEnded chan struct{}
	// endsWithBarrier is set if the running pass has taken a barrier.
	endsWithBarrier bool
	// reclamationTime keeps a compaction, which stops the encoders, behind End-of-RIB.
	reclamationTime time.Time
	ids             []uint32

	// resumeTime, unless nil, delays the passes that no barrier has requested.
	resumeTime atomic.Pointer[time.Time]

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

func (s *selector) hasBarrier() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.barriers) > 0
}

func (s *selector) waitForResumeTime() {
	resumeTime := s.resumeTime.Load()
	for resumeTime != nil && time.Now().Before(*resumeTime) && !s.hasBarrier() {
		select {
		case <-s.expedite:
		case <-s.rib.done:
			return
		case <-time.After(time.Until(*resumeTime)):
		}
	}
}

// mayRunInBackground reports whether nothing waits for the running pass. A standby then
// leaves the cores to the active processor, which is programming the same change.
func (s *selector) mayRunInBackground() bool {
	return s.rib.isStandby.Load() && !s.endsWithBarrier && !s.hasBarrier()
}

func (s *selector) run() {
	r := s.rib
	var bulkBatchCount uint64
	var schedule pacing.PassSchedule
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-r.done:
			return
		case <-s.wake:
		}
		s.isRunning.Store(true)
		if now := time.Now(); !s.waitForTurn(timer, schedule.GetDelay(now, r.isStandby.Load() || r.pacer.IsSuspended(now))) {
			return
		}
		s.waitForResumeTime()
		select {
		case <-s.wake: // The pass serves the requests so far.
		default:
		}
		start, minInterval := time.Now(), pacing.MinPassInterval
		if r.isStandby.Load() {
			minInterval = pacing.StandbyPassInterval
		}
		// While a session has a backlog, large passes leave it more of the CPU.
		if count := r.importer.bulkBatchCount.Load(); count != bulkBatchCount {
			bulkBatchCount, minInterval = count, pacing.MaxPassInterval
		}
		interval := r.pacer.GetPassInterval(start, minInterval)
		schedule.RecordPass(start, interval)
		s.runPass(interval)
		s.passCount.Add(1)
	}
}

// waitForTurn waits for delay unless the pass is expedited. It reports false if the RIB closes.
func (s *selector) waitForTurn(timer *time.Timer, delay time.Duration) bool {
	select {
	case <-s.expedite:
		return true
	default:
	}
	if delay <= 0 {
		return true
	}
	timer.Reset(delay)
	defer timer.Stop()
	select {
	case <-s.rib.done:
		return false
	case <-s.expedite:
	case <-timer.C:
	}
	return true
}

// runPass needs the time until the next pass.
func (s *selector) runPass(interval time.Duration) {
	defer s.isRunning.Store(false)
	s.lock.Lock()
	defer s.lock.Unlock()
	if s.setInputDelay != nil {
		s.setInputDelay(pacing.GetInputDelay(interval))
	}
	failpoint.BlockWhileEnabled("stall-selection")
	s.rib.importer.scheduler.StartPass()
	defer s.rib.importer.finishPass()
	if s.isLoading.Load() {
		s.applyNonstopRouting()
		s.selectAbandonedEntries()
		return
	}
	barriers := s.takeBarriers()
	s.endsWithBarrier = len(barriers) > 0
	s.selectPending()
	for _, barrier := range barriers {
		barrier()
	}
	if s.rib.hasOutdatedPrefixes() {
		s.rib.reselector.wake.Notify()
	}
	if now := time.Now(); s.rib.pacer.IsSuspended(now) || now.Before(s.reclamationTime) {
		time.AfterFunc(pacing.Suspension, s.wake.Notify) // Reclamation can wait.
		return
	}
	for _, table := range s.rib.tables {
		table.limitRecords()
		table.scheduleCompaction()
		table.scheduleReclamation()
		table.reclaimMemory()
		table.limitReferencedPrefixes()
		table.recordPathCounts()
	}
}

// applyNonstopRouting starts or stops the watermarks behind the changes that were
// selected under the previous setting.
func (s *selector) applyNonstopRouting() {
	r := s.rib
	isEnabled := r.topology.Load().settings.NonstopRouting
	if s.programsAttributes == isEnabled {
		return
	}
	s.programsAttributes = isEnabled
	if isEnabled {
		r.publisher.closeSharedSequence()
	}
	r.publisher.addBarrier(func() {
		r.publisher.tracksSequences.Store(isEnabled)
		for _, table := range r.tables {
			table.export.WakeMembers()
		}
	})
}

func (s *selector) selectPending() {
	s.applyNonstopRouting()
	s.selectAbandonedEntries()
	for _, table := range s.rib.tables {
		table.selectPending()
	}
	for _, table := range s.rib.tables {
		if table.mirror != nil {
			table.updateMirror()
		}
	}
}

// selectAbandonedEntries precedes all other selection, in either family, because
// the cards forward to a source that has no route.
func (s *selector) selectAbandonedEntries() {
	for _, table := range s.rib.tables {
		if table.hasAbandonedEntries.Swap(false) {
			table.selectAtOnce(table.findAbandonedEntries())
		}
	}
}

// mustInterrupt reports whether more urgent work waits for the running pass.
func (s *selector) mustInterrupt() bool {
	r := s.rib
	return s.lock.HasWaiter() || r.tables[route.IPv4].hasAbandonedEntries.Load() || r.tables[route.IPv6].hasAbandonedEntries.Load()
}

func (t *table) selectPending() {
	selector := &t.rib.selector
	t.pruneUrgent()
	defer t.pruneUrgent()
	selector.ids = t.takeDirty(selector.ids[:0])
	defer t.urgent.Close()
	if len(selector.ids) > t.getRoundSize() || t.needsSelectAll {
		t.urgent.Open()
	}
	for _, ids := range t.splitByPriority(selector.ids) {
		t.selectInterruptibly(ids, true)
	}
	if t.needsSelectAll {
		t.needsSelectAll = false
		selector.ids = hotloop.Resize(selector.ids, int(t.index.GetIDLimit()))
		for id := range selector.ids {
			selector.ids[id] = uint32(id)
		}
		t.selectInterruptibly(selector.ids, false)
		selector.reclamationTime = time.Now().Add(pacing.Suspension)
	}
	t.isRestarting.Store(t.isRecovering || t.unresolvedCount > 0)
}

// splitByPriority divides a large pass into the installed prefixes without a
// backup path, the new prefixes and the others. Neighbors must learn of a lost
// destination first, and a changed path still delivers packets. Each list keeps
// the ascending order that selectPrefixes requires.
func (t *table) splitByPriority(ids []uint32) [3][]uint32 {
	// Neighbors get the first pass of a promotion at once, so only its duration matters.
	if len(ids) <= selectionBatchSize || t.isPromoting && len(ids) <= flushSize {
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
	if t.outdated.Len() > 0 {
		return selectionBatchSize * t.rib.coreCount
	}
	return flushSize * t.rib.coreCount
}

// getBatchSize needs the selection lock.
func (t *table) getBatchSize() int {
	size := selectionBatchSize
	if t.outdated.Len() > 0 {
		size = outdatedBatchSize
	}
	return min(size, t.getCostlyBatchSize())
}

// getCostlyBatchSize returns the number of prefixes that take maxRoundTime at the cost of the last batch.
func (t *table) getCostlyBatchSize() int {
	return max(int(int64(maxRoundTime)/max(t.rib.selector.prefixCost.Load(), 1)), minCostlyBatchSize)
}

// selectInterruptibly selects ids, and yields to the abandoned entries, to the
// urgent prefixes and to each waiter for the selection lock.
func (t *table) selectInterruptibly(ids []uint32, isDirty bool) {
	selector, scheduler := &t.rib.selector, &t.rib.importer.scheduler
	defer scheduler.ReportSelection(0, 0)
	for isLong, start := len(ids) > t.getRoundSize(), time.Now(); len(ids) > 0; {
		selector.selectAbandonedEntries()
		t.selectUrgent()
		roundStart := time.Now()
		round, maxWorkerCount, mustStop := ids[:min(len(ids), t.getRoundSize())], t.rib.coreCount, selector.mustInterrupt
		isInBackground := isLong && selector.mayRunInBackground()
		if isInBackground {
			maxWorkerCount = max(maxWorkerCount/coresPerBackgroundWorker, 1)
			mustStop = func() bool { return selector.mustInterrupt() || !selector.mayRunInBackground() }
		}
		remaining := t.selectPrefixes(round, isDirty, maxWorkerCount, func() bool {
			return mustStop() || time.Since(roundStart) > maxRoundTime
		})
		if !t.urgent.IsOpen() && time.Since(start) > maxRoundTime && len(round)-len(remaining) < len(ids) {
			t.urgent.Open() // Costly paths make a pass long too.
		}
		if selector.setInputDelay != nil && time.Since(start) > pacing.MaxPassInterval {
			selector.setInputDelay(pacing.GetInputDelay(pacing.MaxPassInterval))
		}
		selectedCount := len(round) - len(remaining)
		ids = ids[selectedCount:]
		switch {
		case isInBackground:
			scheduler.ReportSelection(0, 0) // The active processor's import waits for the standby's.
		case len(ids) > 0 && !t.isRecovering:
			scheduler.ReportSelection(selectedCount, len(ids))
		}
		selector.lock.Yield()
	}
}

// selectAtOnce selects ids, which must ascend strictly, without interruption.
func (t *table) selectAtOnce(ids []uint32) {
	if scheduler := &t.rib.importer.scheduler; len(ids) > selectionBatchSize {
		scheduler.ReportUrgentBacklog(len(ids))
		defer scheduler.ReportUrgentBacklog(0)
	}
	for len(ids) > 0 {
		ids = t.selectPrefixes(ids, true, t.rib.coreCount, func() bool { return false })
	}
}

// selectPrefixes selects ids, which must ascend strictly, in parallel if there are
// many, until mustStop is true or limitRecords is due after a batch. isDirty states that the attributes
// of their best paths may have changed. It first gives the paths of outdated prefixes their current classes.
func (t *table) selectPrefixes(ids []uint32, isDirty bool, maxWorkerCount int, mustStop func() bool) (remaining []uint32) {
	var takenCount atomic.Int64
	needsRecordCheck := &t.rib.importer.limiter.tables[t.family].needsRecordCheck
	share := minWorkerShare
	if t.isPromoting {
		share = minPromotionWorkerShare
	}
	workerCount := min(maxWorkerCount, max(len(ids)/min(share, t.getCostlyBatchSize()), 1))
	batchSize := workload.LimitBatchSize(workload.Selection, min(t.getBatchSize(), len(ids)/workerCount+1))
	hasOutdated := t.outdated.Len() > 0
	t.rib.runInParallel(workerCount, func(int) {
		w := workerPool.Get().(*worker)
		defer workerPool.Put(w)
		w.startPass(t, isDirty || hasOutdated)
		defer w.finishPass()
		for isStopped := false; !isStopped; isStopped = mustStop() || needsRecordCheck.Load() {
			start := int(takenCount.Add(int64(batchSize))) - batchSize
			if start >= len(ids) {
				return
			}
			batch := ids[start:min(start+batchSize, len(ids))]
			workload.Spend(workload.Selection, len(batch))
			if hasOutdated {
				w.reclassifier.reclassifyPrefixes(t, batch)
			}
			if batchStart := time.Now(); len(batch) > 0 {
				w.selectBatch(batch)
				if len(batch) >= minCostlyBatchSize {
					t.rib.selector.prefixCost.Store(int64(time.Since(batchStart)) / int64(len(batch)))
				}
			}
			t.rib.selector.batchCount.Add(1)
		}
	})
	t.publishCounts()
	if needsRecordCheck.Load() {
		t.limitRecords()
	}
	return ids[min(int(takenCount.Load()), len(ids)):]
}
