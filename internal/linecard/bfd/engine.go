// Package bfd implements single-hop Bidirectional Forwarding Detection in
// asynchronous mode (RFC 5880, 5881 and 5882), without authentication. Package linecard sends the echo packets.
//
// Packet is the codec, Machine is the pure state machine of one session, and
// Engine runs many sessions on UDP sockets, in the fast path of its owner.
//
// An Engine wakes on a timer only, about once per transmit interval whatever
// the number of sessions. Each cycle reads all sockets, then checks the
// detection deadlines, then sends all due packets. Because reading
// comes first and its own stall does not count, a process that was descheduled
// declares no false timeout.
// Deadlines count from the kernel's receive timestamps, so the deferred read
// does not delay detection.
package bfd

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
	"nsfr/internal/platform/udpbatch"
)

// Engine runs BFD sessions. Its methods and those of its sessions are safe for
// concurrent use.
type Engine struct {
	requestCycle func()
	active       rcu.Pointer[sessionSet]
	exchange     exchangeLock
	cycleState

	// mutex guards the fields below. A cycle never takes it.
	mutex       sync.Mutex
	sessions    []*Session
	key         discriminatorKey
	unconnected map[netip.AddrPort]*udpbatch.Conn
	isSuspended bool
}

// sessionSet is the copy of an engine's sessions that cycles use.
type sessionSet struct {
	sessions    []*Session
	timers      []*transmitTimer
	unconnected []endpointSessions
	// isSuspended leaves the received packets to a successor.
	isSuspended bool
}

// NewEngine returns an Engine without sessions. Its owner calls RunCycle,
// ReportChanges and Close. The engine calls requestCycle when a cycle is due at once.
func NewEngine(requestCycle func()) *Engine {
	e := &Engine{requestCycle: requestCycle, cycleState: cycleState{
		schedule:      transmitSchedule{random: *rand.NewPCG(rand.Uint64(), rand.Uint64())},
		reader:        udpbatch.NewReader(udpbatch.AllocateBuffers(batchSize, maxDatagramSize)),
		cycleInterval: maxCycleInterval,
	}}
	e.reader.Truncates = true // RFC 9764 pads a datagram beyond its packet.
	e.key, e.unconnected = drawDiscriminatorKey(), map[netip.AddrPort]*udpbatch.Conn{}
	e.publishSessions()
	return e
}

// ReportChanges calls SessionConfig.OnChange for each session that has changed.
// Calls must not overlap.
func (e *Engine) ReportChanges() {
	for _, session := range e.listSessions() {
		status := session.GetStatus()
		if state := status.getReportedState(); state != session.reported && session.config.OnChange != nil {
			session.reported = state
			session.config.OnChange(status)
		}
	}
}

// SignalStop tells each neighbor that forwarding ends on purpose. No cycle may overlap with it or follow it.
func (e *Engine) SignalStop() {
	const repeatCount = 3 // A neighbor that receives none of the packets times out, as after a crash.
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for range repeatCount {
		for _, session := range e.sessions {
			if session.applied.mode != Disabled {
				session.machine.SetMode(Stopped, monotonic.Now())
				session.sendPacket()
			}
		}
	}
}

// Close closes all sessions without telling their neighbors.
func (e *Engine) Close() {
	for _, session := range e.listSessions() {
		session.Close()
	}
}

func (e *Engine) listSessions() []*Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.sessions)
}

// publishSessions returns once cycles use only the current sessions. The caller holds mutex.
func (e *Engine) publishSessions() {
	active := &sessionSet{sessions: slices.Clone(e.sessions), unconnected: e.listUnconnectedSockets(), isSuspended: e.isSuspended}
	for _, session := range e.sessions {
		active.timers = append(active.timers, &session.timer)
	}
	e.active.Replace(active)
	e.requestCycle()
}
