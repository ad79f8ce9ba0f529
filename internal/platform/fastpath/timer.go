package fastpath

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
)

// timer is a timerfd. A timeout of epoll_wait would be armed and canceled for
// every packet, which is slow in a virtual machine.
type timer struct {
	descriptor int
	// mutex orders fire and close. The loop's thread never takes it.
	mutex    sync.Mutex
	isClosed bool
}

func newTimer() (*timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &timer{descriptor: descriptor}, nil
}

// set makes the descriptor readable from deadline on, or never if that is zero.
func (t *timer) set(deadline monotonic.Time) {
	var setting unix.ItimerSpec
	if deadline != 0 {
		setting.Value = unix.NsecToTimespec(int64(max(deadline.Sub(monotonic.Now()), time.Nanosecond)))
	}
	// It cannot fail for an open timerfd and a positive delay.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// fire makes the descriptor readable now, unless it is closed.
func (t *timer) fire() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isClosed {
		t.set(monotonic.Now())
	}
}

func (t *timer) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	return unix.Close(t.descriptor)
}
