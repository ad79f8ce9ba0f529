package fastpath

import (
	"context"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/scheduling"
)

// timerSlack is Linux's default.
const timerSlack = 50 * time.Microsecond

// thread is the state of a running loop.
type thread struct {
	loop      *Loop
	handler   Handler
	priority  *scheduling.ThreadPriority
	budget    priorityBudget
	moderator wakeupModerator
}

// RunDetached runs the loop on a thread of its own until ctx is done: outside the Go
// scheduler if CanDetach, and otherwise locked to a goroutine. Call it once.
//
// It calls onStart with the ID of that thread, which sets its own priority. While
// that is a real-time priority, the thread runs only on realTimeCPU.
func (l *Loop) RunDetached(ctx context.Context, handler Handler, realTimeCPU int, onStart func(threadID int)) error {
	defer context.AfterFunc(ctx, l.stop)()
	t := &thread{loop: l, handler: handler, priority: scheduling.NewThreadPriority(realTimeCPU)}
	var group sync.WaitGroup
	group.Go(func() { runOnOwnThread(t) })
	for l.threadID.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	onStart(int(l.threadID.Load()))
	group.Wait()
	runtime.KeepAlive(t)
	return nil
}

// GetPinnedCPU returns the CPU of the thread of RunDetached, if it may run on only one.
func (l *Loop) GetPinnedCPU() (cpu int, isPinned bool) {
	if threadID := int(l.threadID.Load()); threadID != 0 {
		if cpus, err := scheduling.GetThreadAffinity(threadID); err == nil && len(cpus) == 1 {
			return cpus[0], true
		}
	}
	return 0, false
}

func (t *thread) run() {
	t.setPriority(true)
	t.loop.threadID.Store(int64(unix.Gettid()))
	for !t.loop.isStopRequested.Load() {
		eventCount := t.loop.waitForEvents()
		start := monotonic.Now()
		packetCount, hasBacklog := t.loop.handleEvents(t.handler, eventCount, start)
		// An iteration without packets counts too, so that no busy loop keeps the priority.
		if t.budget.charge(start, max(packetCount, 1)) {
			t.setPriority(!t.budget.isExhausted)
		}
		next := t.moderator.recordIteration(start, packetCount)
		if !hasBacklog && eventCount < maxEventCount && next > monotonic.Now() {
			sleepUntil(monotonic.GetEarlierDeadline(next, t.loop.deadline))
		}
	}
	t.priority.SetElevated(false) // The thread returns to the runtime's pool.
}

func (t *thread) setPriority(isElevated bool) {
	t.priority.SetElevated(isElevated)
	// Leaving SCHED_FIFO restores the process's timer slack, which would lengthen sleepUntil.
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// sleepUntil returns early after a signal.
func sleepUntil(deadline monotonic.Time) {
	delay := unix.NsecToTimespec(int64(max(deadline.Sub(monotonic.Now()), 0)))
	if CanDetach {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
	} else {
		_ = unix.Nanosleep(&delay, nil)
	}
}
