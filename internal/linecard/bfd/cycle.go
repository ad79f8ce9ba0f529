package bfd

import (
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/udpbatch"
)

const (
	// maxCycleInterval bounds how long a received packet waits in its socket.
	maxCycleInterval = 50 * time.Millisecond
	// handshakeInterval is the first delay after a change of state, when a reply
	// is expected. It doubles with each cycle.
	handshakeInterval = 4 * time.Millisecond
	// minStallDuration is the lateness from which a cycle was stalled. The machine's
	// network may have stalled with it, so silence meanwhile proves nothing.
	minStallDuration = 25 * time.Millisecond
	// batchSize is the number of packets in one system call.
	batchSize = 8
	// maxDatagramSize is the largest value of a packet's length field.
	maxDatagramSize = 255
)

// cycleState is the part of an Engine that only RunCycle uses.
type cycleState struct {
	schedule      transmitSchedule
	reader        *udpbatch.Reader
	previousCycle monotonic.Time
	nextCycle     monotonic.Time
	cycleInterval time.Duration
}

// RunCycle receives, checks the deadlines and transmits. It returns the time of
// the next cycle, which is zero without sessions, and whether ReportChanges is
// due. It follows the rules of package fastpath, and calls must not overlap.
func (e *Engine) RunCycle() (next monotonic.Time, hasChanges bool) {
	active := e.active.Acquire()
	// The clock is read before the sockets, so that every packet that arrived
	// before now is seen, however long this thread is descheduled in between.
	wallClock := time.Now()
	now := monotonic.FromTime(wallClock)
	if active.isSuspended {
		next = repeatPackets(active.sessions, now)
		e.active.Release()
		return next, false
	}
	for index, session := range active.sessions {
		e.receivePackets(endpointSessions{session.receiver, active.sessions[index : index+1]}, wallClock)
	}
	for _, socket := range active.unconnected {
		e.receivePackets(socket, wallClock)
	}
	for _, session := range active.sessions {
		if session.repeatAt != 0 { // A successor that has failed may have read the packets since.
			session.repeatAt = 0
			session.machine.DiscountStall(0, now)
		} else if e.nextCycle != 0 && now.Sub(e.nextCycle) >= minStallDuration {
			session.machine.DiscountStall(e.nextCycle, now)
		}
		session.machine.Expire(now)
	}
	hasChanges = e.exchangeStates(active.sessions, now)
	next = e.transmitPackets(active, now)
	e.active.Release()
	e.previousCycle, e.nextCycle, e.cycleInterval = now, next, min(2*e.cycleInterval, maxCycleInterval)
	return next, hasChanges
}

// receivePackets reads the packets that reached socket before wallClock. It
// stops there, so that a flood cannot keep the engine from transmitting.
func (e *Engine) receivePackets(socket endpointSessions, wallClock time.Time) {
	now := monotonic.FromTime(wallClock)
	for hasMore := true; hasMore; {
		count := e.reader.Receive(socket.conn)
		hasMore = count == batchSize
		for index := range count {
			message := e.reader.GetMessage(index)
			age := time.Duration(wallClock.UnixNano() - message.ReceivedAt.UnixNano())
			hasMore = hasMore && age >= 0
			packet, err := ParsePacket(message.Payload)
			if err != nil {
				continue
			}
			// Clamping the age confines the effect of a clock step to one cycle.
			arrival := now.Add(-max(0, min(age, now.Sub(e.previousCycle))))
			for _, session := range socket.sessions {
				if session.isAddressed(&packet, message.Source.Addr()) {
					session.receivePacket(packet, arrival)
				}
			}
		}
	}
}

func (e *Engine) exchangeStates(sessions []*Session, now monotonic.Time) (hasChanges bool) {
	if !e.exchange.tryLock() {
		e.cycleInterval = handshakeInterval
		return false
	}
	for _, session := range sessions {
		hasChanges = session.exchangeState(now) || hasChanges
	}
	e.exchange.unlock()
	return hasChanges
}

func (e *Engine) transmitPackets(active *sessionSet, now monotonic.Time) (next monotonic.Time) {
	for _, session := range active.sessions {
		machine := session.machine
		session.setPathFailed(machine.GetStatus().HasPathFailed())
		if machine.HasUrgentPacket() {
			e.cycleInterval = handshakeInterval
		}
		isDue := e.schedule.advance(&session.timer, active.timers, machine.GetTransmitInterval(), machine.parameters.Multiplier, now)
		if isDue || machine.HasUrgentPacket() {
			session.sendPacket()
		}
		for _, deadline := range [...]monotonic.Time{machine.GetDetectionDeadline(), session.timer.dueAt, now.Add(e.cycleInterval)} {
			next = monotonic.GetEarlierDeadline(next, deadline)
		}
	}
	return next
}
