//go:build interop

package interop

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

const (
	speakerRetryInterval     = 50 * time.Millisecond
	speakerKeepaliveInterval = 3 * time.Second
)

// runSessions keeps a session with remote until ctx ends. It has no hold timer
// and no restart timer, so only the neighbor's actions make it lose routes.
func (s *speaker) runSessions(ctx context.Context, n *testbed.Namespace, remote netip.AddrPort) {
	for ; ctx.Err() == nil; time.Sleep(speakerRetryInterval) {
		connection, err := n.Dial(ctx, "tcp", remote)
		if err != nil {
			continue
		}
		err = s.runConnection(ctx, connection)
		if notification, isReset := errors.AsType[*bgp.Notification](err); isReset {
			n.T.Logf("AS %d ended its %s session: %v", s.as, s.family, notification)
			s.flush()
		}
	}
}

// runConnection returns a *bgp.Notification if an established session ends
// without a graceful restart.
func (s *speaker) runConnection(ctx context.Context, connection net.Conn) error {
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	reader := bufio.NewReader(connection)
	open, isEstablished := s.exchangeOpens(connection, reader)
	if !isEstablished {
		return nil
	}
	if !open.GracefulRestart.Forwarding[s.family] { // RFC 4724 section 4.2
		s.flush()
	}
	writers.Go(func() { s.writeMessages(ctx, connection) })
	err := s.readMessages(reader, open.GracefulRestart.Notification)
	if s.retainStale(); !open.GracefulRestart.Families[s.family] {
		s.flush()
	}
	return err
}

func (s *speaker) exchangeOpens(connection net.Conn, reader *bufio.Reader) (open bgp.Open, isEstablished bool) {
	families := route.NewFamilySet(s.family)
	local := bgp.Open{
		AS: s.as, HoldTime: 90 * time.Second, RouterID: s.routerAddress, Families: families, FourByteAS: true,
		GracefulRestart: bgp.GracefulRestart{Present: true, Notification: true, RestartTime: 120 * time.Second, Families: families, Forwarding: families},
	}
	exchange := func(request []byte, expectedType bgp.MessageType) []byte {
		if _, err := connection.Write(request); err != nil {
			return nil
		}
		if messageType, message, err := bgp.ReadMessage(reader, nil, bgp.MaxMessageLength); err == nil && messageType == expectedType {
			return message
		}
		return nil
	}
	message := exchange(local.Append(nil), bgp.TypeOpen)
	if message == nil {
		return open, false
	}
	open, err := bgp.ParseOpen(message)
	return open, err == nil && exchange(bgp.AppendKeepalive(nil), bgp.TypeKeepalive) != nil
}

func (s *speaker) readMessages(reader *bufio.Reader, retainsOnNotification bool) error {
	for {
		messageType, message, err := bgp.ReadMessage(reader, nil, bgp.MaxMessageLength)
		if err == nil && messageType == bgp.TypeUpdate {
			err = s.importUpdate(message)
		}
		if err != nil {
			return err
		}
		if messageType == bgp.TypeNotification {
			if notification := bgp.ParseNotification(message); notification.Code == bgp.HardReset || !retainsOnNotification {
				return notification
			}
			return nil
		}
	}
}

// writeMessages sends KEEPALIVEs, the feed once it is released, and then later UPDATEs.
func (s *speaker) writeMessages(ctx context.Context, connection net.Conn) {
	s.mutex.Lock()
	gate := s.transferGate
	s.mutex.Unlock()
	var updates chan []byte
	keepalives := time.NewTicker(speakerKeepaliveInterval)
	defer keepalives.Stop()
	for {
		var messages []byte
		select {
		case <-ctx.Done():
			return
		case <-keepalives.C:
			messages = bgp.AppendKeepalive(nil)
		case messages = <-updates:
		case <-gate:
			s.mutex.Lock()
			messages, gate, updates = s.feed, nil, s.updates
			s.mutex.Unlock()
		}
		if _, err := connection.Write(messages); err != nil {
			return
		}
	}
}
