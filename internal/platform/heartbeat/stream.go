package heartbeat

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
)

// MaxFrameSize bounds the argument of Stream.Send, in bytes.
const MaxFrameSize = 256

// frame has no pointer, so the loop can keep a copy.
type frame struct {
	sequence  uint64
	createdAt monotonic.Time
	size      int
	data      [MaxFrameSize]byte
}

// Stream is the sending half of one connection.
type Stream struct {
	sender       *Sender
	socket       int
	lastSequence uint64
	latest       rcu.Pointer[frame]

	// The fields below belong to the loop.
	current     frame
	writtenSize int
	repeatAt    monotonic.Time
}

// Send queues data until Sender.Flush. It replaces an unsent predecessor, so a
// peer that does not read blocks nobody. The caller serializes its calls.
func (s *Stream) Send(data []byte) {
	s.lastSequence++
	next := &frame{sequence: s.lastSequence, createdAt: monotonic.Now(), size: len(data)}
	copy(next.data[:len(data)], data)
	s.latest.Replace(next)
}

// Close ends all writes. Call it once.
func (s *Stream) Close() error {
	s.sender.updateStreams(func() { delete(s.sender.members, s) })
	return unix.Close(s.socket)
}

// advance writes what is due, and returns the time of the next write or zero.
func (s *Stream) advance(now monotonic.Time) monotonic.Time {
	timers := s.sender.timers
	if !s.finishFrame() {
		return now.Add(timers.Interval)
	}
	isNew := s.loadLatest()
	if !isNew && (s.current.size == 0 || now.Sub(s.current.createdAt) > timers.MaxAge) {
		return 0
	}
	if isNew || now >= s.repeatAt {
		s.writtenSize, s.repeatAt = 0, now.Add(timers.Interval)
		s.finishFrame()
	}
	return s.repeatAt
}

// loadLatest reports whether it has replaced the current frame.
func (s *Stream) loadLatest() (isNew bool) {
	latest := s.latest.Acquire()
	if isNew = latest != nil && latest.sequence != s.current.sequence; isNew {
		s.current = *latest
	}
	s.latest.Release()
	return isNew
}

// finishFrame reports whether the socket has taken all of the current frame. It
// leaves the report of a broken connection to that connection's reader.
func (s *Stream) finishFrame() bool {
	if rest := s.current.data[s.writtenSize:s.current.size]; len(rest) > 0 {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO,
			uintptr(s.socket), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			s.writtenSize += int(count)
		}
	}
	return s.writtenSize == s.current.size
}
