//go:build blackbox

// Package bgp is the BGP speaker of the black-box tests. It shares no code with the router.
//
// An Endpoint makes TCP connections. A Speaker runs one session at a time on them (RFC 4271), and stores the
// router's routes in a Table, as a graceful restart helper without timers (RFC 4724, RFC 8538).
// What a speaker announces and what it records belong to each test package, which supplies them as a Session.
package bgp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"nsfr/test/blackbox/wire"
)

// Status is what a Speaker knows about its sessions.
type Status struct {
	IsEstablished   bool
	EstablishedOpen wire.OpenMessage // the router's OPEN in the last established session
	HasEndOfRIB     [2]bool          // for IPv4 and IPv6, in that session
	UpdateCount     int
	DisconnectCount int // established sessions that have ended
}

// Speaker is a neighbor of the router. Set AdjRIBIn before the first session.
type Speaker struct {
	// Mutex guards the other fields and the content of AdjRIBIn.
	Mutex sync.Mutex
	Status
	Connection net.Conn // of the last session, which may have ended
	AdjRIBIn   Table
}

// Session describes one connection. Only OnAnnouncement and OnRouteRefresh are required among its functions.
// Those named On run with the speaker's Mutex held. Their context is canceled when the session ends.
type Session struct {
	Connection net.Conn
	Reader     io.Reader // reads from Connection
	Open       wire.OpenOptions
	// ClosesOnNotification is false if the speaker leaves it to the router to close the connection.
	ClosesOnNotification bool

	// WaitToRead runs before each message is read.
	WaitToRead func(context.Context)
	// OnMessage runs before each message takes effect.
	OnMessage func(messageType byte, body []byte)
	// OnOpen runs after the speaker has answered the router's OPEN. All further KEEPALIVEs are the caller's.
	OnOpen        func(context.Context, wire.OpenMessage)
	OnEstablished func(context.Context)
	// OnUpdate runs before an UPDATE changes the table.
	OnUpdate func(wire.UpdateMessage)
	// OnAnnouncement decodes the attributes of an UPDATE with announced prefixes, and stores the routes in the table.
	OnAnnouncement func(wire.UpdateMessage)
	OnRouteRefresh func(family uint16)
	// OnDisconnect runs at the end of an established session, after the routes have been marked stale or deleted.
	OnDisconnect func(retainsRoutes bool, cause error)
}

// RunSession returns when the connection has ended or ctx is canceled. It panics if the router sends an invalid header.
func (s *Speaker) RunSession(ctx context.Context, session Session) (wasEstablished bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { session.Connection.Close() })
	s.Mutex.Lock()
	s.Connection = session.Connection
	s.Mutex.Unlock()
	_, _ = session.Connection.Write(wire.EncodeOpen(session.Open)) // The next read reports a broken connection.
	run := sessionRun{Speaker: s, session: session, retainsRoutes: !session.Open.NoGracefulRestart}
	for {
		if err := run.receiveMessage(ctx); err != nil {
			return run.endSession(err)
		}
	}
}

// sessionRun is the state of one call of RunSession.
type sessionRun struct {
	*Speaker
	session       Session
	receivedOpen  wire.OpenMessage
	retainsRoutes bool
}

func (r *sessionRun) receiveMessage(ctx context.Context) error {
	if r.session.WaitToRead != nil {
		r.session.WaitToRead(ctx)
	}
	messageType, body, err := wire.ReadMessage(r.session.Reader)
	if errors.Is(err, wire.ErrInvalidHeader) {
		panic(fmt.Sprintf("the speaker at %v: %v", r.session.Connection.LocalAddr(), err))
	}
	if err != nil {
		return err
	}
	r.Mutex.Lock()
	defer r.Mutex.Unlock()
	if r.session.OnMessage != nil {
		r.session.OnMessage(messageType, body)
	}
	switch messageType {
	case wire.MessageOpen:
		r.receivedOpen = wire.ParseOpen(body)
		_, _ = r.session.Connection.Write(wire.EncodeKeepalive())
		if r.session.OnOpen != nil {
			r.session.OnOpen(ctx, r.receivedOpen)
		}
	case wire.MessageKeepalive:
		if !r.IsEstablished {
			r.IsEstablished, r.EstablishedOpen, r.HasEndOfRIB = true, r.receivedOpen, [2]bool{}
			if r.session.OnEstablished != nil {
				r.session.OnEstablished(ctx)
			}
		}
	case wire.MessageUpdate:
		r.applyUpdate(wire.ParseUpdate(body))
	case wire.MessageRouteRefresh:
		r.session.OnRouteRefresh(wire.NetworkOrder.Uint16(body))
	case wire.MessageNotification:
		r.retainsRoutes = r.retainsRoutes && !r.session.Open.NoNotificationBit && !wire.IsHardReset(body)
		if r.session.ClosesOnNotification {
			return fmt.Errorf("NOTIFICATION %v", body[:min(len(body), 4)])
		}
	}
	return nil
}

func (r *sessionRun) applyUpdate(update wire.UpdateMessage) {
	r.UpdateCount++
	family := update.EndOfRIBFamily
	if family != 0 {
		r.HasEndOfRIB[family-wire.AFIIPv4] = true
	}
	if r.session.OnUpdate != nil {
		r.session.OnUpdate(update)
	}
	if family != 0 {
		r.AdjRIBIn.SweepFamily(family, "End-of-RIB")
	}
	for _, prefix := range update.Withdrawn {
		r.AdjRIBIn.DeleteRoute(prefix, "withdrawal")
	}
	if len(update.Announced) > 0 {
		r.session.OnAnnouncement(update)
	}
}

func (r *sessionRun) endSession(cause error) (wasEstablished bool) {
	r.Mutex.Lock()
	defer r.Mutex.Unlock()
	if !r.IsEstablished {
		return false
	}
	r.IsEstablished = false
	r.DisconnectCount++
	if r.session.Open.NoNotificationBit {
		r.SweepStaleRoutes("second restart") // RFC 4724 section 4.2. RFC 8538 drops this rule.
	}
	r.AdjRIBIn.MarkStale()
	if !r.retainsRoutes {
		r.SweepStaleRoutes("session reset")
	}
	if r.session.OnDisconnect != nil {
		r.session.OnDisconnect(r.retainsRoutes, cause)
	}
	return true
}

// SweepStaleRoutes deletes the stale routes of both families. The caller holds the Mutex.
func (s *Speaker) SweepStaleRoutes(cause string) {
	s.AdjRIBIn.SweepFamily(wire.AFIIPv4, cause)
	s.AdjRIBIn.SweepFamily(wire.AFIIPv6, cause)
}

// CloseConnection closes the connection without a NOTIFICATION. The caller holds the Mutex.
func (s *Speaker) CloseConnection() {
	if s.Connection != nil {
		s.Connection.Close()
	}
}

// SendMessage discards message if the session is not established. The caller does not hold the Mutex.
func (s *Speaker) SendMessage(message []byte) (isSent bool) {
	s.Mutex.Lock()
	connection, isEstablished := s.Connection, s.IsEstablished
	s.Mutex.Unlock()
	if !isEstablished {
		return false
	}
	_, err := connection.Write(message)
	return err == nil
}

// SendKeepalives sends a KEEPALIVE after each interval until ctx is canceled. An interval of 0 sends none.
func SendKeepalives(ctx context.Context, connection net.Conn, interval time.Duration) {
	for interval > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			_, _ = connection.Write(wire.EncodeKeepalive())
		}
	}
}
