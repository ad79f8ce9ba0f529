package heartbeat

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
)

// MaxFrameSize bounds the argument of Stream.Send, in bytes.
const MaxFrameSize = 256

// frame has no pointer, so the loop can keep a copy.
type frame struct {
	createdAt monotonic.Time
	size      int
	data      [MaxFrameSize]byte
}

// Stream is the sending half of one connection.
type Stream struct {
	sender *Sender
	socket int
	latest rcu.Pointer[frame]

	// The fields below belong to the loop.
	current    frame
	repeatedAt monotonic.Time
	// startCPUTime is getOtherCPUTime at the first repetition of current.
	startCPUTime time.Duration
}

// Send writes data unless the socket is full, so a peer that does not read blocks
// nobody. The caller serializes its calls of Send and Close.
func (s *Stream) Send(data []byte) {
	next := newFrame(data)
	s.write(next)
	s.latest.Replace(next)
}

// SetRepetition is Send for a caller that writes to the connection itself: data is
// written only as a repetition.
func (s *Stream) SetRepetition(data []byte) { s.latest.Replace(newFrame(data)) }

func newFrame(data []byte) *frame {
	next := &frame{createdAt: monotonic.Now(), size: len(data)}
	copy(next.data[:len(data)], data)
	return next
}

// Close ends all writes. Call it once.
func (s *Stream) Close() error {
	s.sender.updateStreams(func() { delete(s.sender.members, s) })
	return unix.Close(s.socket)
}

// advance repeats the latest frame if that is due, and returns the time of the next call.
func (s *Stream) advance(now monotonic.Time) monotonic.Time {
	if latest := s.latest.Acquire(); latest != nil && latest.createdAt != s.current.createdAt {
		s.current = *latest
	}
	s.latest.Release()
	timers := s.sender.timers
	if repeatAt := max(s.current.createdAt, s.repeatedAt).Add(timers.Interval); now < repeatAt {
		return repeatAt
	}
	if s.repeatedAt <= s.current.createdAt {
		s.startCPUTime = getOtherCPUTime()
	}
	if s.current.size > 0 && (now.Sub(s.current.createdAt) <= timers.MaxAge || s.isStarved()) {
		s.write(&s.current)
	} else {
		s.current.size = 0
	}
	s.repeatedAt = now
	return now.Add(timers.Interval)
}

// isStarved reports whether only a shortage of CPU time delays the next frame. A
// process that hangs either has no runnable thread or uses its CPU time.
func (s *Stream) isStarved() bool {
	return getOtherCPUTime()-s.startCPUTime < s.sender.timers.MaxCPUTime && hasRunnableThread()
}

// write passes MSG_EOR, with which the kernel takes a frame whole or not at all,
// unless it lacks memory. It leaves the report of a broken connection to that connection's reader.
func (s *Stream) write(f *frame) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO,
		uintptr(s.socket), uintptr(unsafe.Pointer(&f.data[0])), uintptr(f.size), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL|unix.MSG_EOR, 0, 0)
}
