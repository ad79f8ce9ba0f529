package wait

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewReadableWaiter returns a function that calls prepare with the descriptor of source, and then waits until that becomes
// readable or its read deadline passes. The function reads nothing, allocates only for an error, and may return early.
func NewReadableWaiter(source syscall.Conn, prepare func(descriptor uintptr)) func() error {
	raw, err := source.SyscallConn()
	if err != nil {
		return func() error { return err }
	}
	var hasWaited bool
	attempt := func(descriptor uintptr) (isDone bool) {
		if !hasWaited {
			prepare(descriptor)
		}
		isDone, hasWaited = hasWaited, true
		return isDone
	}
	return func() error {
		hasWaited = false
		return raw.Read(attempt)
	}
}

// PreciseTimer sleeps with one wakeup. A timer of the Go runtime is rounded to milliseconds, is late by
// the timer slack, and also wakes the monitor thread. It is not safe for concurrent use.
type PreciseTimer struct {
	file    *os.File
	setting unix.ItimerSpec
	wait    func() error
}

// NewPreciseTimer returns a timer that the caller must close.
func NewPreciseTimer() (*PreciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	t := &PreciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.wait = NewReadableWaiter(t.file, func(descriptor uintptr) {
		// It cannot fail for a positive delay, and it resets the expiry of the previous sleep.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	})
	return t, nil
}

// Sleep returns after duration.
func (t *PreciseTimer) Sleep(duration time.Duration) {
	t.setting.Value = unix.NsecToTimespec(int64(max(duration, time.Nanosecond)))
	if t.wait() != nil {
		time.Sleep(duration)
	}
}

// Close releases the timer.
func (t *PreciseTimer) Close() error { return t.file.Close() }
