package schedule

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/workload"
	"nsfr/test/simulator/model"
	"nsfr/test/simulator/virtual"
)

const minLockDelay = 10 * time.Microsecond

// costModel makes work take virtual time: at the marks of package workload, and at random locks. It draws from
// the runtime's generator, and takes no lock, so that it hides no data race.
type costModel struct {
	getTime    func() model.Time
	maxCosts   [workload.StageCount]time.Duration
	batchSizes [workload.StageCount]int
	// One in lockInterval locks is preceded by a delay of up to maxLockDelay. 0 stands for none.
	lockInterval int
	maxLockDelay time.Duration
	// busyTime sums the intervals with any delay in progress, the last of which ends at busyEnd.
	busyTime, busyEnd atomic.Int64
	// While remainingLockCount is positive, the locks of the routing code count it down. The last one
	// signals lockReached, and waits for reachedLockDelay.
	remainingLockCount, reachedLockDelay atomic.Int64
	lockReached                          chan struct{}
	// starved is nil, or a process that lacks CPU time for all but its heartbeats.
	starved atomic.Pointer[virtual.Process]
}

func (s *schedule) startCostModel() {
	c := &costModel{getTime: s.getTime, lockReached: make(chan struct{})}
	for stage := range workload.StageCount {
		c.batchSizes[stage] = drawOne(s, 1, 2, 5, math.MaxInt16) * (1 + s.paddingCount/s.prefixCount)
		c.maxCosts[stage] = drawOne(s, 0, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond)
	}
	c.maxCosts[workload.Reevaluation] *= 8
	c.lockInterval, c.maxLockDelay = drawOne(s, 0, 30, 100, 1000), drawOne(s, time.Millisecond, 20*time.Millisecond)
	if !virtual.HasOverlay() {
		c.maxCosts = [workload.StageCount]time.Duration{}
	}
	s.costs = c
	s.trace("costs %v, batch sizes %v, lock delays of up to %s in %d", c.maxCosts, c.batchSizes, c.maxLockDelay, c.lockInterval)
	workload.SetModel(c)
	virtual.SeedRuntime(s.random.Uint64(), drawOne[uint32](s, 0, 32, 256), c.delayLock)
}

func (c *costModel) GetMaxBatchSize(stage workload.Stage) int { return c.batchSizes[stage] }

func (c *costModel) Spend(stage workload.Stage, itemCount int) {
	if limit := c.maxCosts[stage]; limit > 0 && itemCount > 0 {
		c.sleep(rand.N(limit))
	}
}

func (c *costModel) delayLock() {
	const starvedLockInterval, maxStarvedDelay = 8, 400 * time.Millisecond
	switch {
	case !virtual.IsInProcess():
	case c.remainingLockCount.Load() > 0 && isRoutingCode(findLockCaller()) && c.remainingLockCount.Add(-1) == 0:
		select {
		case c.lockReached <- struct{}{}:
		default:
		}
		c.sleep(time.Duration(c.reachedLockDelay.Load()))
	case c.starved.Load().IsCaller() && rand.IntN(starvedLockInterval) == 0:
		if isRoutingCode(findLockCaller()) {
			c.sleep(rand.N(maxStarvedDelay))
		}
	case c.lockInterval > 0 && rand.IntN(c.lockInterval) == 0 && findLockCaller() != "":
		c.sleep(time.Duration(float64(minLockDelay) * math.Pow(float64(c.maxLockDelay/minLockDelay), rand.Float64())))
	}
}

func (c *costModel) waitForLocks(lockCount int64, delay, timeout time.Duration) {
	c.reachedLockDelay.Store(int64(delay))
	c.remainingLockCount.Store(lockCount)
	defer c.remainingLockCount.Store(0)
	select {
	case <-c.lockReached:
	case <-time.After(timeout):
	}
}

func isRoutingCode(function string) bool {
	return strings.HasPrefix(function, "nsfr/internal/processor") || strings.HasPrefix(function, "nsfr/internal/chassis/cardlink")
}

// findLockCaller returns the router's function that takes the lock, or "". A process must not stop with a lock that the
// standard library or the simulator shares between processes.
func findLockCaller() string {
	var stack [32]uintptr
	depth := runtime.Callers(2, stack[:])
	if caller, isCached := lockCallers.Load(stack); isCached {
		return caller.(string)
	}
	caller := resolveLockCaller(slices.Clone(stack[:depth]))
	lockCallers.Store(stack, caller)
	return caller
}

// lockCallers holds the result of findLockCaller for each stack.
var lockCallers sync.Map

func resolveLockCaller(stack []uintptr) (caller string) {
	frames := runtime.CallersFrames(stack)
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		switch name := frame.Function; {
		case strings.HasPrefix(name, "sync.(*Once)"):
			return ""
		case caller != "" || strings.Contains(name, "(*costModel)."):
		case strings.HasPrefix(name, "sync.simulator") || strings.Contains(name, "Mutex)."):
		case strings.HasPrefix(name, "nsfr/internal/"):
			caller = name
		default:
			return ""
		}
	}
	return caller
}

func (c *costModel) sleep(duration time.Duration) {
	now, busyEnd := int64(c.getTime()), c.busyEnd.Load()
	if end := now + int64(duration); end > busyEnd {
		c.busyTime.Add(end - max(busyEnd, now))
		c.busyEnd.Store(end)
	}
	time.Sleep(duration)
}

// getIdleTime returns the time so far in which no delay was in progress.
func (c *costModel) getIdleTime() time.Duration {
	return max(c.getTime(), time.Duration(c.busyEnd.Load())) - time.Duration(c.busyTime.Load())
}
