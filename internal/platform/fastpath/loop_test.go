package fastpath

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/testutil"
)

// countingHandler reads eventfds, and runs its timer every interval unless that is 0.
type countingHandler struct {
	interval               time.Duration
	inputCount, timerCount atomic.Uint64
}

func (h *countingHandler) ReadInput(descriptors []int) (int, bool) {
	for _, descriptor := range descriptors {
		var count uint64
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
		h.inputCount.Add(count)
	}
	return len(descriptors), false
}

func (h *countingHandler) RunTimers() monotonic.Time {
	if h.timerCount.Add(1); h.interval == 0 {
		return 0
	}
	return monotonic.Now().Add(h.interval)
}

func startLoop(t *testing.T, handler Handler) (_ *Loop, threadID int) {
	loop, err := NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	result, started := make(chan error, 1), make(chan int, 1)
	go func() {
		result <- loop.RunDetached(t.Context(), handler, scheduling.SelectCPU(0), func(threadID int) { started <- threadID })
	}()
	t.Cleanup(func() {
		if err := errors.Join(<-result, loop.Close()); err != nil {
			t.Error(err)
		}
	})
	return loop, <-started
}

func newTestSignal(t *testing.T) *Signal {
	signal, err := NewSignal()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = signal.Close() })
	return signal
}

func TestLoopMissesNoInputAndNoWakeRequest(t *testing.T) {
	handler, input := &countingHandler{}, newTestSignal(t)
	loop, _ := startLoop(t, handler)
	if err := loop.Watch(input.descriptor); err != nil {
		t.Fatal(err)
	}
	const roundCount = 300
	for range roundCount {
		previousCount := handler.timerCount.Load()
		input.Notify()
		loop.Wake()
		// Without a sleep, the next request overlaps with the end of RunTimers.
		for deadline := time.Now().Add(10 * time.Second); handler.timerCount.Load() == previousCount; runtime.Gosched() {
			if time.Now().After(deadline) {
				t.Fatalf("a Wake after %d timer runs was lost", previousCount)
			}
		}
	}
	testutil.WaitUntil(t, "all input is read", func() bool { return handler.inputCount.Load() == roundCount })
}

func TestLoopHasRealTimePriorityInEveryBuild(t *testing.T) {
	runtime.LockOSThread() // The thread exits with the test.
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0); err != nil {
		t.Skipf("this process may not use SCHED_FIFO: %v", err)
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0); err != nil {
		t.Fatal(err)
	}
	_, threadID := startLoop(t, &countingHandler{})
	if policy := scheduling.DescribePolicy(threadID); policy != "SCHED_FIFO 1" {
		t.Errorf("the loop's thread has the policy %s", policy)
	}
}

func TestDetachedLoopRunsWhileNoGoroutineCan(t *testing.T) {
	if !CanDetach {
		t.Skip("this build runs the loop on a locked thread")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	handler := &countingHandler{interval: time.Millisecond}
	startLoop(t, handler)
	testutil.WaitUntil(t, "the loop runs", func() bool { return handler.timerCount.Load() > 0 })
	for range 10 {
		runtime.GC()
		runtime.Stack(make([]byte, 1<<16), true)
	}

	// With the preemption signal blocked, a raw system call keeps the only P.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, original unix.Sigset_t
	blocked.Val[0] = 1 << (unix.SIGURG - 1)
	err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &original)
	previousCount := handler.timerCount.Load()
	sleepUntil(monotonic.Now().Add(500 * time.Millisecond))
	runCount := handler.timerCount.Load() - previousCount
	if err := errors.Join(err, unix.PthreadSigmask(unix.SIG_SETMASK, &original, nil)); err != nil || runCount < 5 {
		t.Errorf("the timer ran %d times in 500 ms, error %v", runCount, err)
	}
}

func TestSignalCoalescesNotifications(t *testing.T) {
	signal, callCount := newTestSignal(t), 0
	signal.Notify()
	signal.Notify()
	ctx, cancel := context.WithCancel(t.Context())
	signal.Serve(ctx, func() {
		callCount++
		cancel()
	})
	if callCount != 1 {
		t.Errorf("two notifications caused %d calls, expected 1", callCount)
	}
}
