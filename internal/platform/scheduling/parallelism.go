package scheduling

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The Go runtime starts a thread for each goroutine that a socket wakes, on a core with cold caches. A process that is
// woken thousands of times a second for little work uses two fifths less CPU time on narrowThreadCount (journal/cost-of-a-change.md).
const (
	narrowThreadCount = 2
	// The process narrows after a wideCheckInterval in which it has used between minNarrowLoad and maxInitialLoad cores.
	wideCheckInterval             = 500 * time.Millisecond
	minNarrowLoad, maxInitialLoad = 0.1, 0.9
	// It widens after a narrowCheckInterval in which it has used maxNarrowLoad cores, or that has ended maxCheckDelay late.
	narrowCheckInterval = 25 * time.Millisecond
	maxNarrowLoad       = 1.5
	maxCheckDelay       = 15 * time.Millisecond
)

// parallelismPolicy decides from samples of the CPU time whether a process runs on narrowThreadCount threads.
type parallelismPolicy struct {
	isNarrow bool
	// lowLoadTime is how long the load has been below minNarrowLoad / 2.
	lowLoadTime time.Duration
}

func (p *parallelismPolicy) getInterval() time.Duration {
	if p.isNarrow {
		return narrowCheckInterval
	}
	return wideCheckInterval
}

// addSample takes the duration of one interval, and the CPU time that the process has used in it.
func (p *parallelismPolicy) addSample(elapsed, cpuTime time.Duration) {
	load, isLate := cpuTime.Seconds()/elapsed.Seconds(), elapsed > p.getInterval()+maxCheckDelay
	p.lowLoadTime += elapsed
	if load >= minNarrowLoad/2 {
		p.lowLoadTime = 0
	}
	if p.isNarrow {
		p.isNarrow = !isLate && load < maxNarrowLoad && p.lowLoadTime < wideCheckInterval
	} else {
		p.isNarrow = !isLate && load >= minNarrowLoad && load <= maxInitialLoad
	}
}

// ParallelismLimiter lowers GOMAXPROCS while the process has a light, steady load. It is safe for concurrent
// use, and a nil one does nothing.
type ParallelismLimiter struct {
	wideThreadCount int

	mutex     sync.Mutex
	isEnabled bool
	policy    parallelismPolicy
	timer     *time.Timer
	// The running interval began at startTime, after startCPUTime.
	startTime    time.Time
	startCPUTime time.Duration
}

// NewParallelismLimiter returns a disabled limiter, or nil if GOMAXPROCS is too low for any gain. Nothing else may change that afterwards.
func NewParallelismLimiter() *ParallelismLimiter {
	l := &ParallelismLimiter{wideThreadCount: runtime.GOMAXPROCS(0)}
	if l.wideThreadCount <= 2*narrowThreadCount {
		return nil
	}
	l.timer = time.AfterFunc(wideCheckInterval, l.checkLoad)
	return l
}

// SetEnabled with false returns once the process has all of its threads.
func (l *ParallelismLimiter) SetEnabled(isEnabled bool) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isEnabled != l.isEnabled {
		l.isEnabled = isEnabled
		l.startInterval(parallelismPolicy{}, getProcessCPUTime())
	}
}

func (l *ParallelismLimiter) checkLoad() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isEnabled {
		policy, cpuTime := l.policy, getProcessCPUTime()
		policy.addSample(time.Since(l.startTime), cpuTime-l.startCPUTime)
		l.startInterval(policy, cpuTime)
	}
}

// startInterval requires mutex.
func (l *ParallelismLimiter) startInterval(policy parallelismPolicy, cpuTime time.Duration) {
	switch {
	case policy.isNarrow && !l.policy.isNarrow:
		runtime.GOMAXPROCS(narrowThreadCount)
	case !policy.isNarrow && l.policy.isNarrow:
		runtime.GOMAXPROCS(l.wideThreadCount)
	}
	l.policy, l.startTime, l.startCPUTime = policy, time.Now(), cpuTime
	l.timer.Reset(policy.getInterval())
}

func getProcessCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // It cannot fail for this clock.
	return time.Duration(reading.Nano())
}
