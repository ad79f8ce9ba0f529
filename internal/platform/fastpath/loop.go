// Package fastpath is the event loop in which a line card forwards packets and
// runs BFD: one thread, one epoll instance and one timer.
//
// A goroutine on a locked thread has that thread's scheduling priority, but still
// waits for other threads: for a P after each preemption, for the
// scheduler's lock, and for the end of each stop-the-world pause. RunDetached
// therefore runs the loop in the state of a blocking system call, as cgo runs C
// code. The runtime neither stops that thread nor wakes another on its behalf
// (journal/fast-path.md).
//
// Code that a detached loop calls has no P, and the garbage collector does not
// see its stack. It must not
//
//   - allocate, or store a pointer outside its stack frames (a write barrier);
//   - use a channel, a mutex, a timer, or a system call other than a raw one;
//   - use more than StackSize bytes of stack;
//   - hold the last reference to an object. Package rcu prevents that.
//
// cmd/nsfr/fast_path_test.go checks the first three rules on the machine code of
// everything that a loop can reach.
//
// A build that cannot detach runs each loop on a locked thread. That has the same
// priority, but also waits for the runtime. The build tag nodetach selects it for a
// debugger, since unoptimized code may break the rules.
package fastpath

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
)

// StackSize is the stack that a detached loop and its handler may use, in bytes.
const StackSize = 8 << 10

// maxEventCount bounds the descriptors that one iteration serves.
const maxEventCount = 16

// noTimeout is -1, for epoll_pwait.
const noTimeout = ^uintptr(0)

// Handler is the work of a Loop. Its methods follow the rules of this package.
type Handler interface {
	// ReadInput reads at most one batch from each of descriptors, which have
	// input. It returns the number of packets, and whether any batch was full.
	ReadInput(descriptors []int) (packetCount int, hasBacklog bool)
	// RunTimers is called at the start, after Loop.Wake, and at the time that it
	// last returned, unless that is zero.
	RunTimers() (next monotonic.Time)
}

// Loop waits for input and for a deadline. Its methods are safe for concurrent use.
type Loop struct {
	epoll int
	timer *timer
	// isWakeRequested and isStopRequested are set before timer is fired.
	isWakeRequested, isStopRequested atomic.Bool
	// threadID is the kernel's ID of the thread of RunDetached. It is 0 until that thread has its priority.
	threadID atomic.Int64

	// The fields below belong to the thread that runs the loop.
	deadline    monotonic.Time
	events      [maxEventCount]unix.EpollEvent
	descriptors [maxEventCount]int
}

// NewLoop returns a loop that watches no descriptor.
func NewLoop() (*Loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	timer, err := newTimer()
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	l := &Loop{epoll: epoll, timer: timer}
	if err := l.Watch(timer.descriptor); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.Wake()
	return l, nil
}

// Watch reports the input of descriptor to the handler, which must read it or
// else is called again at once.
func (l *Loop) Watch(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// Unwatch undoes Watch. The handler may call it, and may get descriptor once more.
func (l *Loop) Unwatch(descriptor int) {
	// It fails only for a descriptor that is not watched.
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(l.epoll), unix.EPOLL_CTL_DEL, uintptr(descriptor), 0, 0, 0)
}

// Wake requests a call of Handler.RunTimers. After Close it has no effect.
func (l *Loop) Wake() {
	l.isWakeRequested.Store(true)
	l.timer.fire()
}

// Close releases a loop that is not running.
func (l *Loop) Close() error {
	return errors.Join(l.timer.close(), unix.Close(l.epoll))
}

func (l *Loop) stop() {
	l.isStopRequested.Store(true)
	l.Wake()
}

// waitForEvents fills l.events and returns their number.
func (l *Loop) waitForEvents() int {
	var count uintptr
	var errno unix.Errno
	if CanDetach {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxEventCount, noTimeout, 0, 0)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxEventCount, noTimeout, 0, 0)
	}
	if errno != 0 {
		return 0 // A signal has interrupted the call.
	}
	return int(count)
}

// handleEvents is one iteration. It goes by the clock and not by the timer's
// event, which may be queued behind those of many busy sockets.
func (l *Loop) handleEvents(handler Handler, eventCount int, now monotonic.Time) (packetCount int, hasBacklog bool) {
	descriptors, isDue := l.descriptors[:0], l.deadline != 0 && now >= l.deadline
	for _, event := range l.events[:eventCount] {
		if int(event.Fd) == l.timer.descriptor {
			isDue = true
		} else {
			descriptors = descriptors[:len(descriptors)+1]
			descriptors[len(descriptors)-1] = int(event.Fd)
		}
	}
	if isDue {
		l.runTimers(handler)
	}
	if len(descriptors) == 0 {
		return 0, false
	}
	return handler.ReadInput(descriptors)
}

func (l *Loop) runTimers(handler Handler) {
	l.isWakeRequested.Store(false)
	l.SetDeadline(handler.RunTimers())
}

// SetDeadline replaces the last result of Handler.RunTimers. Only the handler may call it.
func (l *Loop) SetDeadline(deadline monotonic.Time) {
	l.deadline = deadline
	l.timer.set(l.deadline)
	if l.isWakeRequested.Load() {
		l.timer.set(monotonic.Now()) // The deadline may have overwritten that request.
	}
}
