// Package bfd implements single-hop Bidirectional Forwarding Detection in
// asynchronous mode (RFC 5880, 5881 and 5882), without echo or authentication.
//
// Packet is the codec, Machine is the pure state machine of one session, and
// Engine runs many sessions on UDP sockets in one goroutine.
//
// An Engine wakes on a timer only, about once per transmit interval whatever
// the number of sessions. Each cycle reads all sockets, then checks the
// detection deadlines, then sends all due packets in one batch. Because reading
// comes first, a process that was descheduled declares no false timeout.
// Deadlines count from the kernel's receive timestamps, so the deferred read
// does not delay detection.
package bfd

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"nsfr/internal/udpbatch"
	"nsfr/internal/wait"
	"nsfr/internal/wakeup"
)

const (
	// maxCycleInterval bounds how long a received packet waits in its socket.
	maxCycleInterval = 50 * time.Millisecond
	// handshakeInterval is the first delay after a change of state, when a reply
	// is expected. It doubles with each cycle.
	handshakeInterval = 4 * time.Millisecond
	// batchSize is the number of packets in one system call.
	batchSize = 32
	// maxDatagramSize is the largest value of a packet's length field.
	maxDatagramSize = 255
)

// Engine runs BFD sessions. Its methods and those of its sessions are safe for
// concurrent use. One Engine suits a few hundred sessions, since a socket must
// buffer the packets of one cycle; use several for more.
type Engine struct {
	// wakeup requests a cycle.
	wakeup wakeup.Signal

	// mutex guards the fields below and all fields of the sessions.
	mutex         sync.Mutex
	sessions      []*Session
	endpoints     map[netip.AddrPort]*endpoint
	schedule      transmitSchedule
	reader        *udpbatch.Reader
	writer        *udpbatch.Writer
	previousCycle time.Time
	cycleInterval time.Duration
	changes       []change
}

// change is a call of SessionConfig.OnChange that has not been made yet.
type change struct {
	notify func(Status)
	status Status
}

// NewEngine returns an Engine without sessions.
func NewEngine() *Engine {
	return &Engine{
		wakeup:        wakeup.New(),
		endpoints:     map[netip.AddrPort]*endpoint{},
		schedule:      transmitSchedule{drawRandom: rand.Float64},
		reader:        udpbatch.NewReader(udpbatch.AllocateBuffers(batchSize, maxDatagramSize)),
		writer:        udpbatch.NewWriter(batchSize),
		cycleInterval: maxCycleInterval,
	}
}

// Run drives the sessions until ctx is done, then closes them without telling
// their neighbors. Call it once.
func (e *Engine) Run(ctx context.Context) {
	defer e.closeSessions()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-e.wakeup:
		}
		next, changes := e.runCycle()
		for _, change := range changes {
			change.notify(change.status)
		}
		if !next.IsZero() {
			timer.Reset(time.Until(next))
		}
	}
}

// runCycle returns the time of the next cycle, which is zero without sessions,
// and the changes to report.
func (e *Engine) runCycle() (next time.Time, changes []change) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The clock is read before the sockets, so that every packet that arrived
	// before now is seen, however long this thread is descheduled in between.
	now := time.Now()
	for _, endpoint := range e.endpoints {
		e.receivePackets(endpoint, now)
	}
	for _, session := range e.sessions {
		session.machine.Expire(now)
		session.recordChange()
		isDue := e.schedule.isDue(session.machine.GetTransmitInterval(), session.machine.parameters.Multiplier, now)
		if isDue || session.machine.HasUrgentPacket() {
			session.queuePacket()
		}
		next = wait.GetEarlierDeadline(next, session.machine.GetDetectionDeadline())
	}
	e.writer.Flush()
	next = wait.GetEarlierDeadline(next, e.schedule.advance(now))
	if len(e.sessions) > 0 {
		next = wait.GetEarlierDeadline(next, now.Add(e.cycleInterval))
	}
	e.previousCycle, e.cycleInterval = now, min(2*e.cycleInterval, maxCycleInterval)
	changes, e.changes = e.changes, nil
	return next, changes
}

// receivePackets reads the packets that reached endpoint before now. It stops
// there, so that a flood cannot keep the engine from transmitting.
func (e *Engine) receivePackets(endpoint *endpoint, now time.Time) {
	for {
		messages, _ := e.reader.TryRead(endpoint.receiver) // A registered endpoint is never closed.
		for index := range messages {
			message := &messages[index]
			session := endpoint.findSession(message)
			packet, err := ParsePacket(message.Payload)
			if session == nil || session.isCut || err != nil {
				continue
			}
			// The timestamp is wall-clock time. Clamping the age confines the
			// effect of a clock step to one cycle.
			age := max(0, min(now.Sub(message.ReceivedAt), now.Sub(e.previousCycle)))
			session.machine.Receive(packet, now.Add(-age))
			session.recordChange()
		}
		if len(messages) < batchSize || messages[batchSize-1].ReceivedAt.After(now) {
			return
		}
	}
}

func (e *Engine) closeSessions() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for len(e.sessions) > 0 {
		e.sessions[0].remove()
	}
}
