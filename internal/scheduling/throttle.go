package scheduling

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pauseFactor is the ratio of a pause to the preceding wait for a CPU. Of many
	// throttled processes, about one in pauseFactor+1 is then in a run queue.
	pauseFactor = 8
	// Shorter pauses are carried over, since each costs a wakeup.
	minPause = 2 * time.Millisecond
	maxPause = 100 * time.Millisecond
)

// Throttle makes bulk work in a timing-critical process yield while the CPUs are
// contended, and costs nothing while they are not. A Go program cannot use a nice
// value for that: a goroutine on a starved thread would stall the whole runtime.
// The zero value is ready for use by one goroutine.
type Throttle struct {
	owedPause time.Duration
}

// Run calls work, which must not block, and then pauses in proportion to the time
// that it waited for a CPU. The caller must hold no lock.
func (t *Throttle) Run(work func() error) error {
	start, startCPUTime := time.Now(), getProcessCPUTime()
	err := work()
	time.Sleep(t.addWait(time.Since(start) - (getProcessCPUTime() - startCPUTime)))
	return err
}

// addWait returns the pause that is due after wait.
func (t *Throttle) addWait(wait time.Duration) (pause time.Duration) {
	if t.owedPause += pauseFactor * max(wait, 0); t.owedPause >= minPause {
		pause, t.owedPause = min(t.owedPause, maxPause), 0
	}
	return pause
}

func getProcessCPUTime() time.Duration {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &clock) // Every Linux has this clock.
	return time.Duration(clock.Nano())
}
