package session

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Collision resolution (RFC 4271 section 6.8) must never close a connection that
// the neighbor regards as established. A helper would count that as a second
// restart and delete every stale route. Two rules ensure it:
//
//   - The KEEPALIVE that completes a handshake goes out on one connection only,
//     after every concurrent connection has delivered its OPEN or closed.
//   - A later connection replaces that one only when the neighbor has sent both
//     OPEN and KEEPALIVE on it, which proves that it gave up the earlier one.

const (
	// collisionTimeout bounds the wait for a concurrent connection.
	collisionTimeout = time.Second
	// maxConnectionCount bounds the simultaneous connections of one session.
	maxConnectionCount = 8
)

// handshake is the machine's view of one connection.
type handshake struct {
	id         connectionID
	isOutbound bool
	isOpenSent bool
	// omitsCapabilities describes the OPEN that was sent.
	omitsCapabilities bool
	// negotiated is nil until a valid OPEN has arrived.
	negotiated          *Negotiated
	isKeepaliveReceived bool
	selectionTime       time.Time
	isOnTrial           bool
	isEstablished       bool
	// closeTime is when the card read the end of the connection, or zero if that is unknown.
	closeTime time.Time
}

func (h *handshake) hasOpen() bool   { return h.negotiated != nil }
func (h *handshake) lacksOpen() bool { return h.negotiated == nil }

// findHandshake returns nil for a connection that is closed.
func (m *machine) findHandshake(id connectionID) *handshake {
	for _, handshake := range m.handshakes {
		if handshake.id == id {
			return handshake
		}
	}
	return nil
}

func (m *machine) acceptConnection(id connectionID) {
	if m.now.Before(m.retry.idleUntil) {
		m.emit(closeConnection{id, bgp.NewNotification(bgp.ConnectionRejected), "session is idle after an error"})
		return
	}
	if len(m.handshakes) >= maxConnectionCount || len(m.handshakes) > 0 && m.selected == nil && m.isBlockedByLink() {
		oldest := slices.IndexFunc(m.handshakes, func(h *handshake) bool { return h != m.selected })
		m.closeCollided(m.handshakes[oldest])
	}
	m.handshakes = append(m.handshakes, &handshake{id: id})
}

func (m *machine) finishDial(id connectionID) {
	m.retry.isDialing = false
	if m.now.Before(m.retry.idleUntil) { // The idle time began during the dial.
		m.emit(closeConnection{id, bgp.NewNotification(bgp.ConnectionRejected), "session is idle after an error"})
		return
	}
	if m.selected != nil {
		m.emit(closeConnection{id: id, reason: "another connection is already selected"})
		return
	}
	m.handshakes = append(m.handshakes, &handshake{id: id, isOutbound: true})
}

// BuildOpen returns this router's OPEN, without the R and F bits.
func (c Config) BuildOpen() bgp.Open {
	open := bgp.Open{
		AS: c.LocalAS, HoldTime: c.HoldTime, RouterID: c.RouterID, Families: c.Families,
		FourByteAS: true, RouteRefresh: true, ExtendedMessage: true, Role: c.Role,
	}
	if c.GracefulRestart {
		open.GracefulRestart = bgp.GracefulRestart{Present: true, Notification: true, RestartTime: c.GracePeriod, Families: c.Families}
	}
	return open
}

func (m *machine) sendOpenOnce(handshake *handshake) {
	if handshake.isOpenSent || m.isBlockedByLink() {
		return
	}
	open := m.config.BuildOpen()
	if m.hasBeenEstablished {
		open.GracefulRestart.Forwarding = open.GracefulRestart.Families
	}
	if m.omitsCapabilities {
		open = bgp.Open{AS: open.AS, HoldTime: open.HoldTime, RouterID: open.RouterID}
	}
	handshake.isOpenSent, handshake.omitsCapabilities = true, m.omitsCapabilities
	m.emit(sendOpen{handshake.id, open})
}

func (m *machine) receiveOpen(id connectionID, open bgp.Open) {
	handshake := m.findHandshake(id)
	if handshake == nil {
		return
	}
	negotiated, err := negotiate(m.config, open)
	if handshake.hasOpen() {
		// An OPEN in OpenConfirm is no error in RFC 4271 section 8.2.2, but is one in RFC 6608.
		// OpenBGPD repeats one that it had queued for a closed connection, and a NOTIFICATION
		// would end the graceful restart. So one that changes nothing is ignored.
		if err != nil || handshake.isEstablished || handshake.isOnTrial || !reflect.DeepEqual(negotiated, handshake.negotiated) {
			m.rejectUnexpectedMessage(handshake, bgp.TypeOpen)
		}
		return
	}
	if err != nil {
		m.failConnection(id, err)
		return
	}
	if m.omitsCapabilities = m.omitsCapabilities && !open.HasExtensions(); handshake.omitsCapabilities && open.HasExtensions() {
		m.failConnection(id, fmt.Errorf("%w: the neighbor has capabilities, so the next OPEN offers them again", bgp.NewNotification(bgp.ConfigurationChange)))
		return
	}
	handshake.negotiated = negotiated
	if m.selected != nil && !m.isSelectedReplaceable() {
		m.closeCollided(handshake)
		return
	}
	m.sendOpenOnce(handshake)
}

// isSelectedReplaceable reports whether a further connection can mean that the
// neighbor restarted (RFC 4724 section 4.2) rather than a collision.
func (m *machine) isSelectedReplaceable() bool {
	if !m.selected.isEstablished {
		return m.hasExpired(m.selected.selectionTime.Add(collisionTimeout))
	}
	negotiated := m.selected.negotiated
	return negotiated.GracefulRestart && negotiated.Open.GracefulRestart.Families != route.FamilySet{}
}

// negotiate checks the neighbor's OPEN (RFC 4271 section 6.2, RFC 6286).
func negotiate(config Config, open bgp.Open) (*Negotiated, error) {
	negotiated := &Negotiated{
		Open:                 open,
		HoldTime:             min(config.HoldTime, open.HoldTime),
		MaxMessageLength:     bgp.MaxMessageLength,
		GracefulRestart:      config.GracefulRestart && open.GracefulRestart.Present,
		GracefulNotification: config.GracefulRestart && open.GracefulRestart.Notification,
		SettingsHash:         config.SettingsHash,
	}
	if open.ExtendedMessage {
		negotiated.MaxMessageLength = bgp.MaxExtendedMessageLength
	}
	for _, family := range route.Families {
		negotiated.Families[family] = config.Families[family] && open.Families[family]
	}
	switch {
	case open.AS != config.NeighborAS:
		return nil, fmt.Errorf("%w: OPEN has AS %d, expected %d", bgp.NewNotification(bgp.BadPeerAS), open.AS, config.NeighborAS)
	case open.AS == config.LocalAS && open.RouterID == config.RouterID:
		return nil, fmt.Errorf("%w: OPEN has the local router ID %s", bgp.NewNotification(bgp.BadIdentifier), open.RouterID)
	case config.Role != bgp.NoRole && open.Role != config.Role.GetCounterpart() && (open.Role != bgp.NoRole || config.RequiresRole):
		return nil, fmt.Errorf("%w: the role in the OPEN is %s, expected %s",
			bgp.NewNotification(bgp.RoleMismatch), open.Role, config.Role.GetCounterpart())
	case negotiated.Families == route.FamilySet{}:
		return nil, fmt.Errorf("%w: OPEN has none of the configured address families", bgp.NewUnsupportedFamilies(config.Families))
	}
	return negotiated, nil
}

// receiveKeepalive handles a KEEPALIVE that may complete a handshake.
func (m *machine) receiveKeepalive(id connectionID) {
	handshake := m.findHandshake(id)
	switch {
	case handshake == nil || handshake.isEstablished:
	case handshake.lacksOpen():
		m.rejectUnexpectedMessage(handshake, bgp.TypeKeepalive)
	case handshake == m.selected:
		m.completeHandshake()
	default:
		handshake.isKeepaliveReceived = true
		if m.selected != nil {
			m.endConnection(m.selected, termination{reason: "neighbor opened a new connection"})
		}
	}
}

// selectConnection confirms the winner of the concurrent handshakes, once known.
func (m *machine) selectConnection() {
	if m.selected != nil {
		return
	}
	if m.isBlockedByLink() {
		m.collisionDeadline = time.Time{}
		return
	}
	for _, handshake := range m.handshakes {
		m.sendOpenOnce(handshake)
	}
	winner := m.findWinner()
	if winner == nil {
		m.collisionDeadline = time.Time{}
		return
	}
	if m.collisionDeadline.IsZero() {
		m.collisionDeadline = m.now.Add(collisionTimeout)
	}
	isUndecided := m.retry.isDialing || slices.ContainsFunc(m.handshakes, (*handshake).lacksOpen)
	if isUndecided && !m.hasExpired(m.collisionDeadline) {
		return
	}
	m.selected, m.collisionDeadline, winner.selectionTime = winner, time.Time{}, m.now
	m.closeUnselected((*handshake).hasOpen)
	m.emit(startKeepalives{winner.id, *winner.negotiated})
	if winner.isKeepaliveReceived {
		m.completeHandshake()
	}
}

// findWinner returns the newest connection with an OPEN that the speaker with
// the higher identifier (RFC 4271 section 6.8) or AS (RFC 6286) initiated, else
// the newest with an OPEN, else nil.
func (m *machine) findWinner() *handshake {
	var winner *handshake
	for _, handshake := range slices.Backward(m.handshakes) {
		if handshake.lacksOpen() {
			continue
		}
		open := &handshake.negotiated.Open
		isLocalHigher := cmp.Or(m.config.RouterID.Compare(open.RouterID), cmp.Compare(m.config.LocalAS, open.AS)) > 0
		if handshake.isOutbound == isLocalHigher {
			return handshake
		}
		winner = cmp.Or(winner, handshake)
	}
	return winner
}

func (m *machine) enterEstablished() {
	m.closeUnselected(func(h *handshake) bool { return h.isOpenSent })
	m.selected.isEstablished, m.hasBeenEstablished = true, true
	m.selected.isOnTrial, m.omitsCapabilities = false, false
	m.checkpoint.Negotiated = *m.selected.negotiated
	m.startLinkTolerance()
	m.resumeFamilies(m.selected.negotiated)
	m.emit(establish{m.selected.id, *m.selected.negotiated})
}

func (m *machine) closeUnselected(shouldClose func(*handshake) bool) {
	for _, handshake := range slices.Clone(m.handshakes) {
		if handshake != m.selected && shouldClose(handshake) {
			m.closeCollided(handshake)
		}
	}
}

func (m *machine) closeCollided(handshake *handshake) {
	m.removeConnection(handshake, bgp.NewNotification(bgp.ConnectionCollision), "connection collision")
}

// requireEstablished reports whether an UPDATE or a ROUTE-REFRESH is valid on
// the connection, and closes the connection otherwise.
func (m *machine) requireEstablished(id connectionID, messageType bgp.MessageType) bool {
	handshake := m.findHandshake(id)
	if handshake != nil && !handshake.isEstablished {
		m.rejectUnexpectedMessage(handshake, messageType)
	}
	return handshake != nil && handshake.isEstablished
}

// rejectUnexpectedMessage sends a finite state machine error (RFC 6608).
func (m *machine) rejectUnexpectedMessage(handshake *handshake, messageType bgp.MessageType) {
	code := bgp.UnexpectedInOpenSent
	if handshake.isEstablished {
		code = bgp.UnexpectedInEstablished
	} else if handshake.hasOpen() {
		code = bgp.UnexpectedInOpenConfirm
	}
	m.failConnection(handshake.id, bgp.NewNotification(code, byte(messageType)))
}
