package rib

import (
	"sync/atomic"
	"time"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/workload"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

const (
	// reselectionStepTime is how long a step may occupy the selection lock, and then the publisher.
	reselectionStepTime = 20 * time.Millisecond
	// outdatedBatchSize replaces selectionBatchSize while a prefix may need the import
	// policy of every neighbor. It is also the size of the smallest step.
	outdatedBatchSize = 128
)

// reselector is the state of the goroutine that selects the outdated prefixes which no
// route change has made dirty. It selects one short step while the cards and the publisher
// handle the previous one, so another change waits for two steps at most, whatever the policies cost.
type reselector struct {
	rib  *RIB
	wake wait.Signal
	// rounds hold the prefixes that precede those of later commits, so that repeated commits starve none.
	rounds [route.FamilyCount]bitset.Set
	// stepSizes hold the number of prefixes that the publisher handles in reselectionStepTime.
	stepSizes [route.FamilyCount]int
	// routeCosts receives the publisher's time for each route once the last step is published. It is nil between passes.
	routeCosts chan time.Duration
	// isSelecting is set during a step. The selection lock guards it.
	isSelecting bool
	// waitForStandby is nil, or the argument of SetReselectionWait.
	waitForStandby atomic.Pointer[func()]
	// beforeStep is nil except in tests.
	beforeStep func()
}

// SetReselectionWait makes wait precede each step of a commit's work. No lock is held meanwhile, so route changes continue.
func (r *RIB) SetReselectionWait(wait func()) { r.reselector.waitForStandby.Store(&wait) }

func (s *reselector) run() {
	r := s.rib
	for {
		select {
		case <-r.done:
			return
		case <-s.wake:
		}
		for hasSelected := true; hasSelected; {
			hasSelected = false
			for _, t := range r.tables {
				hasSelected = t.export.HasOutdatedPrefixes() && s.runStep(t) || hasSelected
			}
		}
		s.rounds, s.stepSizes, s.routeCosts = [route.FamilyCount]bitset.Set{}, [route.FamilyCount]int{}, nil
	}
}

// runStep reports whether it has selected any prefix.
func (s *reselector) runStep(t *table) bool {
	r := s.rib
	failpoint.BlockWhileEnabled("stall-reselection")
	if s.beforeStep != nil {
		s.beforeStep()
	}
	if wait := s.waitForStandby.Load(); wait != nil {
		(*wait)()
	}
	workload.Spend(workload.Reevaluation, 1)
	select {
	case <-r.done:
		return false
	default:
	}
	var selectedCount int
	var duration time.Duration
	r.runBetweenBatches(func() {
		start := time.Now()
		if !r.selector.isLoading.Load() && !t.isPromoting { // The pass that ends either state wakes the reselector.
			selectedCount = s.selectNextPrefixes(t, start.Add(reselectionStepTime))
		}
		duration = time.Since(start)
	})
	if selectedCount == 0 {
		return false
	}
	previousCosts, routeCosts := s.routeCosts, make(chan time.Duration, 1)
	s.routeCosts = routeCosts
	r.publisher.addBarrier(func() { routeCosts <- r.publisher.takeRouteCost() })
	r.selector.lock.WaitWhileBusy(duration)
	if previousCosts == nil {
		return true
	}
	select {
	case cost := <-previousCosts:
		s.stepSizes[t.family] = min(int(reselectionStepTime/max(cost, 1)), 4*selectedCount, flushSize)
		return true
	case <-r.done:
		return false
	}
}

// selectNextPrefixes needs the selection lock. It starts no batch after deadline, except each worker's first.
func (s *reselector) selectNextPrefixes(t *table, deadline time.Time) (selectedCount int) {
	round := &s.rounds[t.family]
	round.IntersectSet(&t.outdated)
	if round.Len() == 0 {
		round.AddSet(&t.outdated)
	}
	ids := make([]uint32, 0, workload.LimitBatchSize(workload.Reevaluation, max(s.stepSizes[t.family], outdatedBatchSize)))
	for id := range round.All() {
		ids = append(ids, id)
		if len(ids) == cap(ids) {
			break
		}
	}
	s.isSelecting = true
	defer func() { s.isSelecting = false }()
	workerCount := s.rib.coreCount
	if s.rib.isStandby.Load() { // Neither the cards nor the neighbors wait for it.
		workerCount = max(workerCount/coresPerBackgroundWorker, 1)
	}
	return len(ids) - len(t.selectPrefixes(ids, true, workerCount, func() bool { return time.Now().After(deadline) }))
}
