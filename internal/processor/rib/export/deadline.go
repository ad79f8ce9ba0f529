package export

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// workDeadline bounds the CPU time of a loop whose steps are usually cheaper than a reading of
// the clock. Waiting for a CPU does not count, because the work that a timeout leaves must be prepared again.
type workDeadline struct {
	// timeout starts at the first reading, so a short loop takes none.
	timeout time.Duration
	// checkTime is the earliest time at which the thread can have used timeout since startCPUTime.
	checkTime    time.Time
	startCPUTime time.Duration
	stepCount    int
	isExpired    bool
}

const stepsPerReading = 64

// hasPassed is called before each step. It may lock the goroutine to its thread until stop.
func (d *workDeadline) hasPassed() bool {
	d.stepCount++
	if d.stepCount == stepsPerReading {
		runtime.LockOSThread()
		d.checkTime, d.startCPUTime = time.Now().Add(d.timeout), getThreadCPUTime()
	} else if d.stepCount%stepsPerReading == 0 && !d.isExpired && time.Now().After(d.checkTime) {
		remaining := d.timeout - (getThreadCPUTime() - d.startCPUTime)
		d.checkTime, d.isExpired = time.Now().Add(remaining), remaining <= 0
	}
	return d.isExpired
}

// stop follows the loop, on the same goroutine.
func (d *workDeadline) stop() {
	if d.stepCount >= stepsPerReading {
		runtime.UnlockOSThread()
	}
}

func getThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It cannot fail for this clock.
	return time.Duration(reading.Nano())
}
