// Package heartbeat repeats fabric heartbeats from a fastpath.Loop.
//
// The goroutines of a router run at a low priority, and on a saturated machine
// can wait longer than the heartbeat timeout. Failing over would only add load.
// A Sender therefore repeats each connection's last frame while the goroutines
// are late. A process that is stopped or dead still falls silent at once
// (journal/heartbeats-under-load.md).
//
// The caller and the loop write without a lock, so that neither can delay the
// other. The receiver must therefore discard a repetition that a newer frame has
// overtaken, and close the connection after a frame that a full socket has truncated.
package heartbeat

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
	"nsfr/internal/platform/tcp"
)

// Timers says when a Sender repeats a frame.
type Timers struct {
	// Interval is the time without a write after which the last frame is repeated.
	Interval time.Duration
	// MaxAge ends the repetition, so that peers detect a process that hangs.
	MaxAge time.Duration
	// MaxCPUTime extends the repetition while a thread is runnable, until the process
	// has used that much CPU time without a new frame.
	MaxCPUTime time.Duration
}

// Sender is the fastpath.Handler that repeats the frames of all streams.
type Sender struct {
	timers Timers
	wake   func()
	// mutex serializes the replacement of streams.
	mutex   sync.Mutex
	members map[*Stream]struct{}
	streams rcu.Pointer[[]*Stream]
}

// NewSender returns a sender without streams. wake requests a call of RunTimers.
func NewSender(timers Timers, wake func()) *Sender {
	s := &Sender{timers: timers, wake: wake, members: map[*Stream]struct{}{}}
	s.streams.Replace(new([]*Stream))
	return s
}

// Open makes the sender the only writer of connection, which stays open at least
// until the stream is closed.
func (s *Sender) Open(connection syscall.Conn) (*Stream, error) {
	socket, err := tcp.DuplicateSocket(connection)
	if err != nil {
		return nil, fmt.Errorf("duplicate heartbeat socket: %w", err)
	}
	stream := &Stream{sender: s, socket: socket}
	s.updateStreams(func() { s.members[stream] = struct{}{} })
	s.wake()
	return stream, nil
}

func (s *Sender) updateStreams(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.streams.Replace(new(slices.Collect(maps.Keys(s.members))))
}

// ReadInput implements fastpath.Handler. A sender has no input.
func (s *Sender) ReadInput([]int) (packetCount int, hasBacklog bool) { return 0, false }

// RunTimers implements fastpath.Handler.
func (s *Sender) RunTimers() (next monotonic.Time) {
	now := monotonic.Now()
	for _, stream := range *s.streams.Acquire() {
		next = monotonic.GetEarlierDeadline(next, stream.advance(now))
	}
	s.streams.Release()
	return next
}
