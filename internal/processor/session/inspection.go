package session

import (
	"context"
	"net"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A socket is a relay through a line card, so its end need not be the neighbor's act, and
// it is not ordered with the link states. Before the session acts on such an end, or on
// a BFD failure that a restart of the neighbor could explain, it asks the card.

// Inspection is the card's account of a connection and of the latest BFD failure.
type Inspection struct {
	// IsOpen is set while the neighbor's TCP connection is open, and IsResetLocally if
	// the card has ended it. Neither is set if the neighbor has.
	IsOpen, IsResetLocally bool
	// HasTimedOut is set instead if the send hold timer has ended it.
	HasTimedOut bool
	// HasUnreadInput is set while input waits on the card, as it does behind pacing.
	HasUnreadInput bool
	// WasClosedAtBFDFailure is set if no established connection was open when BFD failed.
	WasClosedAtBFDFailure bool
	// MayRestart is Negotiated.MayRestart of the last established connection before that failure.
	MayRestart bool
	// HasNeighborEndedSession is set after a Hard Reset, or another end that retains no
	// routes, which no processor may have read.
	HasNeighborEndedSession bool
	// CloseAge is the time since the card read the end of the connection, or 0.
	CloseAge time.Duration
}

// Inspector returns the Inspection of socket, which is nil for a session without a
// connection. It returns once the BFD failures so far have been passed to Peer.SetLink. If
// the card does not answer, the result is the zero value.
type Inspector func(ctx context.Context, socket net.Conn) Inspection

// failureOrder tracks whether a BFD failure without the C bit followed the end of the connection.
type failureOrder struct {
	// pendingID names the inspection that the session waits for, or is 0.
	pendingID uint64
	// isResetDeferred is set if the failure would have ended the session during that wait.
	isResetDeferred bool
	// deferredEnd is the end of the connection, if that was reported during the wait.
	deferredEnd *termination
	// followsClose is the result. The failure is then part of a restart (RFC 5882 section 4.3.2).
	followsClose bool
}

// inspectFailure is the effect that leads to finishFailureInspection. connection may be 0.
type inspectFailure struct {
	id         uint64
	connection connectionID
}

func (e inspectFailure) perform(peer *Peer) {
	var socket net.Conn
	if connection := peer.connections[e.connection]; connection != nil {
		socket = connection.relay
	}
	peer.goroutines.Go(func() {
		result := peer.inspect(peer.ctx, socket)
		peer.post(func(m *machine) { m.finishFailureInspection(e.id, result) })
	})
}

// startFailureInspection is called when BFD fails without the C bit.
func (m *machine) startFailureInspection() {
	if !m.canInspect || !m.isUp() {
		return
	}
	m.inspectionCount++
	m.failureOrder.pendingID, m.failureOrder.followsClose = m.inspectionCount, false
	request := inspectFailure{id: m.inspectionCount}
	if m.isEstablished() {
		request.connection = m.selected.id
	}
	m.emit(request)
}

// finishFailureInspection applies the failure and the end of the connection in their true order.
func (m *machine) finishFailureInspection(id uint64, result Inspection) {
	pending := m.failureOrder
	if id != pending.pendingID {
		return
	}
	m.failureOrder = failureOrder{followsClose: result.WasClosedAtBFDFailure && !result.IsOpen && (result.MayRestart || result.IsResetLocally)}
	switch {
	case pending.isResetDeferred && !m.failureOrder.followsClose:
		m.resetSession(bgp.BFDDown, bfdDownReason)
	case pending.deferredEnd != nil && m.isEstablished():
		m.endConnection(m.selected, *pending.deferredEnd)
	}
}

// loseConnection handles the end of an established connection without a NOTIFICATION.
func (m *machine) loseConnection(id connectionID, end termination) {
	switch handshake := m.findHandshake(id); {
	case handshake == nil:
	case m.failureOrder.pendingID != 0:
		m.failureOrder.deferredEnd = &end
	default:
		m.endConnection(handshake, end)
	}
}

// localReset is the end of a connection whose card has lost its contact with this processor.
var localReset = termination{reason: "connection lost between the card and the processor", isLocal: true}

// inspectEnd also dates the end of the connection, which a slow processor or its successor learns late.
func (c *connection) inspectEnd() Inspection {
	result := c.peer.inspect(c.ctx, c.relay)
	if result.CloseAge > 0 {
		closeTime := time.Now().Add(-result.CloseAge)
		c.peer.post(func(m *machine) {
			if handshake := m.findHandshake(c.id); handshake != nil {
				handshake.closeTime = closeTime
			}
		})
	}
	return result
}

// reportLoss reports that the socket of an established connection has failed with err.
func (c *connection) reportLoss(err error) {
	end, result := termination{reason: err.Error()}, c.inspectEnd()
	if result.HasTimedOut {
		end.reason = "send hold timer expired"
	}
	c.peer.post(func(m *machine) {
		end.isHard = result.HasNeighborEndedSession && m.checkpoint.Negotiated.MayRestart() // Otherwise getRefusal names the cause.
		if result.IsOpen || result.IsResetLocally {
			end = localReset
		}
		m.loseConnection(c.id, end)
	})
}

// waitForEarlierEnd precedes each new connection. That passes for a restart of the neighbor, so the machine
// must learn first if the previous one has ended in another way.
func (p *Peer) waitForEarlierEnd() {
	if p.missedEndReported != nil {
		select {
		case <-p.missedEndReported:
		case <-p.ctx.Done():
		}
	}
	c := p.snapshot.Load().established
	if c == nil {
		return
	}
	switch result := c.inspectEnd(); {
	case result.IsResetLocally:
		p.post(func(m *machine) { m.loseConnection(c.id, localReset) })
	case result.HasNeighborEndedSession && !result.IsOpen:
		<-c.ctx.Done() // Its reader is on the way to that end.
	}
}

// reportMissedEnd ends an adopted session that the neighbor has ended while no processor read its connection.
func (p *Peer) reportMissedEnd() {
	defer close(p.missedEndReported)
	if !p.inspect(p.ctx, nil).HasNeighborEndedSession {
		return
	}
	p.post(func(m *machine) {
		for _, family := range route.Families {
			if !m.hasBeenEstablished {
				m.checkpoint.LastError = "neighbor ended the session during a takeover"
				m.flushFamily(family, m.checkpoint.LastError)
			}
		}
	})
}
