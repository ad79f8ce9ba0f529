package session

import (
	"cmp"
	"errors"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// termination describes the end of a connection.
type termination struct {
	reason string
	// At most one of sent and received is set. Neither is for a TCP loss.
	sent, received *bgp.Notification
	// isHard deletes the routes on both sides whatever was negotiated.
	isHard bool
	// isLocal retains the routes whatever was negotiated: this router has ended the
	// connection for a reason of its own, and the neighbor still forwards.
	isLocal bool
}

// failConnection handles a transport or protocol error, and sends the
// *bgp.Notification that err wraps, if any.
func (m *machine) failConnection(id connectionID, err error) {
	handshake := m.findHandshake(id)
	if handshake == nil {
		return
	}
	notification, isProtocolError := errors.AsType[*bgp.Notification](err)
	if !isProtocolError {
		m.endConnection(handshake, termination{reason: err.Error()})
		return
	}
	isOverLimit := notification.Code == bgp.MaximumPrefixesReached || errors.Is(err, ErrHoldDown) // RFC 8538 section 5.1
	m.endConnection(handshake, termination{reason: "sent " + err.Error(), sent: notification, isHard: isOverLimit})
	switch {
	case isOverLimit:
		m.retry.idleUntil, m.retry.isOverLimit = m.now.Add(maxErrorDelay), true
	case handshake.isEstablished && isLikelyToRecur(notification.Code):
		m.retry.idleUntil, m.retry.isOverLimit = m.now.Add(m.retry.countError()), false
	}
}

func (m *machine) failSession(err error) {
	if m.isEstablished() {
		m.failConnection(m.selected.id, err)
	} else {
		m.flushSession(err.Error())
	}
}

func (m *machine) receiveNotification(id connectionID, notification *bgp.Notification) {
	handshake := m.findHandshake(id)
	if handshake == nil {
		return
	}
	if notification.Code == bgp.UnsupportedParameter && !handshake.isEstablished {
		// An OPEN without capabilities offers only IPv4.
		m.omitsCapabilities = !handshake.omitsCapabilities && m.config.Families[route.IPv4] && (handshake.lacksOpen() || !handshake.negotiated.Open.HasExtensions())
	}
	end := termination{reason: "received " + notification.Error(), received: notification, isHard: notification.Code == bgp.HardReset}
	m.endConnection(handshake, end)
	if handshake.isEstablished && isLikelyToRecur(notification.Code) {
		m.retry.dialTime = m.now.Add(m.retry.countError())
	}
}

// isLikelyToRecur reports whether a new connection would probably end with the
// same NOTIFICATION, after another table transfer.
func isLikelyToRecur(code bgp.ErrorCode) bool {
	if code.IsCease() {
		return code == bgp.MaximumPrefixesReached || code == bgp.OutOfResources || code == bgp.HardReset
	}
	return code != bgp.HoldTimerExpired && code != bgp.SendHoldTimerExpired
}

// restartConnection closes the established connection so that both sides retain
// routes. Without the N bit, only a plain TCP close does that.
func (m *machine) restartConnection(reason string) {
	if !m.isEstablished() {
		return
	}
	end := termination{reason: reason, isLocal: m.selected.negotiated.GracefulRestart}
	if negotiated := m.selected.negotiated; negotiated.GracefulNotification || !negotiated.GracefulRestart {
		end.sent = bgp.NewNotification(bgp.AdministrativeReset)
	}
	m.endConnection(m.selected, end)
}

// resetSession closes every connection with a Cease and deletes all routes.
func (m *machine) resetSession(code bgp.ErrorCode, reason string, data ...byte) {
	for len(m.handshakes) > 0 {
		m.endConnection(m.handshakes[0], termination{reason: reason, sent: bgp.NewNotification(code, data...), isHard: true})
	}
	m.flushSession(reason)
}

// flushSession deletes the routes of a session without an established connection.
func (m *machine) flushSession(reason string) {
	if m.isUp() {
		m.checkpoint.LastError = reason
	}
	for _, family := range route.Families {
		m.flushFamily(family, reason)
	}
}

func (m *machine) endConnection(handshake *handshake, end termination) {
	notification := end.sent
	if notification != nil && end.isHard && handshake.hasOpen() && handshake.negotiated.GracefulNotification {
		notification = notification.WrapInHardReset()
	}
	m.removeConnection(handshake, notification, end.reason)
	if handshake.isEstablished {
		m.checkpoint.LastError = end.reason
		m.lastEnding = Ending{Sent: notification, Received: end.received, IsLocal: end.isLocal || end.isHard}
		m.suspendFamilies(handshake.negotiated, end, cmp.Or(handshake.closeTime, m.now))
		m.retry.scheduleAfterLoss(m.now, m.now.Sub(handshake.selectionTime))
	} else if len(m.handshakes) == 0 {
		m.recordFailedAttempt(end)
	}
}

func (m *machine) removeConnection(removed *handshake, notification *bgp.Notification, reason string) {
	m.handshakes = slices.DeleteFunc(m.handshakes, func(h *handshake) bool { return h == removed })
	if m.selected == removed {
		m.selected = nil
	}
	m.emit(closeConnection{removed.id, notification, reason})
}
