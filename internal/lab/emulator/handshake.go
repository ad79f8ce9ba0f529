package emulator

import (
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func (s *Speaker) buildOpen() bgp.Open {
	open := bgp.Open{AS: s.config.Feed.Spec.AS, HoldTime: s.config.HoldTime, RouterID: s.config.RouterID, FourByteAS: true, RouteRefresh: true}
	for family, nextHop := range s.config.NextHops {
		open.Families[family] = nextHop.IsValid()
	}
	behavior := s.GetBehavior()
	if behavior.NoGracefulRestart {
		return open
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open.GracefulRestart = bgp.GracefulRestart{
		Present:      true,
		Restarted:    s.isRestarting || behavior.AlwaysRestartBit,
		Notification: !behavior.NoNotificationBit,
		RestartTime:  s.config.RestartTime,
		Families:     open.Families,
	}
	if !behavior.NoForwardingBit {
		open.GracefulRestart.Forwarding = open.Families
	}
	return open
}

func getOpenFlags(open *bgp.Open) *OpenFlags {
	restart := open.GracefulRestart
	return &OpenFlags{restart.Present, restart.Restarted, restart.Notification, restart.RestartTime, restart.Families, restart.Forwarding}
}

// exchangeOpens takes a connection through OpenSent and OpenConfirm.
func (s *Speaker) exchangeOpens(current *connection) error {
	if err := current.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	current.localOpen = s.buildOpen()
	s.lockAndLogEvent(Event{Kind: OpenSent, Open: getOpenFlags(&current.localOpen)})
	message, err := current.exchange(current.localOpen.Append(nil), bgp.UnexpectedInOpenSent)
	if err != nil {
		return err
	}
	if current.peerOpen, err = bgp.ParseOpen(message); err != nil {
		return err
	}
	if err := s.acceptOpen(current); err != nil {
		return err
	}
	if _, err := current.exchange(bgp.AppendKeepalive(nil), bgp.UnexpectedInOpenConfirm); err != nil {
		return err
	}
	return current.socket.SetDeadline(time.Time{})
}

// exchange sends a message and reads one of the same type.
func (c *connection) exchange(sent []byte, unexpectedCode bgp.ErrorCode) ([]byte, error) {
	if _, err := c.socket.Write(sent); err != nil {
		return nil, err
	}
	messageType, received, err := bgp.ReadMessage(c.socket, nil, bgp.MaxMessageLength)
	switch {
	case err != nil:
		return nil, err
	case messageType == bgp.TypeNotification:
		return nil, parsePeerNotification(received)
	case messageType != bgp.GetMessageType(sent):
		return nil, bgp.NewNotification(unexpectedCode)
	}
	return received, nil
}

// acceptOpen validates the router's OPEN and resolves collisions (RFC 4271 section 6.8).
func (s *Speaker) acceptOpen(current *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logEvent(Event{Kind: OpenReceived, Open: getOpenFlags(&current.peerOpen)})
	for family, isOffered := range current.localOpen.Families {
		current.families[family] = isOffered && current.peerOpen.Families[family]
	}
	isPreferred := current.isInbound == s.config.RouterID.Less(current.peerOpen.RouterID)
	switch {
	case current.peerOpen.AS != s.config.PeerAS:
		return bgp.NewNotification(bgp.BadPeerAS)
	case !current.peerOpen.FourByteAS || current.families == route.FamilySet{}:
		return bgp.NewNotification(bgp.UnsupportedCapability)
	case s.session != nil && !current.isInbound,
		s.confirming != nil && s.confirming.isInbound != current.isInbound && !isPreferred:
		return bgp.NewNotification(bgp.ConnectionCollision)
	case s.confirming != nil:
		s.confirming.cancel()
	}
	s.confirming = current
	return nil
}
