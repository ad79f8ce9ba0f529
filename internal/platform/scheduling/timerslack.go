package scheduling

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// BulkTimerSlack is the time by which the sleeps of a bulk process may end late.
// Without it, the 20 µs sleeps of the Go runtime's monitor thread cause a third
// of a router's context switches (journal/fleet-density.md). It affects neither
// a timerfd nor a real-time thread.
const BulkTimerSlack = time.Millisecond

// ParallelTimerSlack is Linux's default, for a process that has idle cores to use. An
// idle Go thread sleeps 3 µs before it takes a goroutine that another has just woken, and
// no third thread starts meanwhile. Each handoff of a lock thus takes as long as the slack.
const ParallelTimerSlack = 50 * time.Microsecond

// RunWithTimerSlack calls function on a thread with the given timer slack. Every
// thread of a process that function starts inherits it.
func RunWithTimerSlack(slack time.Duration, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := setTimerSlack(slack); err != nil {
		return err
	}
	return errors.Join(function(), setTimerSlack(0))
}

// SetGoroutineTimerSlack gives slack to the threads that run goroutines, and starts further ones until threadCount have it.
// The runtime's monitor thread keeps the slack of the process. threadCount must exceed the number of idle threads.
func SetGoroutineTimerSlack(slack time.Duration, threadCount int) {
	var locked, finished sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = setTimerSlack(slack) // The thread is only slower to wake without it.
			locked.Done()
			locked.Wait()
		})
	}
	finished.Wait()
}

// setTimerSlack applies to the calling thread. Zero restores its initial value.
func setTimerSlack(slack time.Duration) error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0))
}
