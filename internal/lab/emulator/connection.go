package emulator

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	connectTimeout      = 2 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// handshakeTimeout is the hold time of OpenSent (RFC 4271 section 8.2.2).
	handshakeTimeout    = 4 * time.Minute
	notificationTimeout = time.Second
)

// connection is one TCP connection to the router. Canceling its context closes
// the socket.
type connection struct {
	socket    *net.TCPConn
	isInbound bool
	context   context.Context
	cancel    context.CancelFunc

	// The handshake sets these fields.
	localOpen, peerOpen bgp.Open
	families            route.FamilySet

	// writeMutex guards unsent, the rest of a message whose start has been written.
	writeMutex sync.Mutex
	unsent     []byte

	// Speaker.mutex guards these fields.
	endOfRIBReceived                               route.FamilySet
	establishedAt, tableSentAt, endOfRIBReceivedAt time.Time
}

func (c *connection) getHoldTime() time.Duration {
	return min(c.localOpen.HoldTime, c.peerOpen.HoldTime)
}

// write completes a partly written message, and then writes data up to end. It keeps the rest for the next call.
func (c *connection) write(data []byte, end int) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for _, part := range [...][]byte{c.unsent, data[:end]} {
		if len(part) == 0 {
			continue
		}
		if _, err := c.socket.Write(part); err != nil {
			return err
		}
	}
	c.unsent = append(c.unsent[:0], data[end:]...)
	return nil
}

// getUnacknowledgedBytes returns 0 for a closed socket.
func (c *connection) getUnacknowledgedBytes() (size int) {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return size
}

func (c *connection) hasNotificationBit() bool {
	return c.localOpen.GracefulRestart.Notification && c.peerOpen.GracefulRestart.Notification
}

// peerNotification is the error for a NOTIFICATION that the router sent.
type peerNotification struct {
	received *bgp.Notification
}

func parsePeerNotification(message []byte) peerNotification {
	return peerNotification{bgp.ParseNotification(slices.Clone(message))} // The reader reuses message.
}

func (p peerNotification) Error() string {
	return "received NOTIFICATION " + p.received.Code.String()
}

func (s *Speaker) acceptConnections() {
	for {
		socket, err := s.listener.AcceptTCP()
		if err == nil {
			s.goroutines.Go(func() { s.serve(socket, true) })
		} else if wait.Sleep(s.context, acceptRetryInterval) != nil {
			return
		}
	}
}

func (s *Speaker) dialConnections() {
	dialer := net.Dialer{Timeout: connectTimeout, Control: s.config.configureSocket, LocalAddr: &net.TCPAddr{IP: s.config.Local.Addr().AsSlice()}}
	for isRunning := true; isRunning; isRunning = wait.Sleep(s.context, s.config.ConnectRetryInterval) == nil {
		s.mutex.Lock()
		decision, _ := s.decideAdmission(s.GetBehavior())
		isNeeded := s.connectionCount == 0 && decision == answerConnection
		s.mutex.Unlock()
		if !isNeeded {
			continue
		}
		if socket, err := dialer.DialContext(s.context, "tcp", s.config.Remote.String()); err == nil {
			s.serve(socket.(*net.TCPConn), false)
		}
	}
}

// serve runs a connection until it ends.
func (s *Speaker) serve(socket *net.TCPConn, isInbound bool) {
	current := &connection{socket: socket, isInbound: isInbound}
	current.context, current.cancel = context.WithCancel(s.context)
	context.AfterFunc(current.context, func() { socket.Close() })
	s.mutex.Lock()
	s.connectionCount++
	s.mutex.Unlock()
	defer s.release(current)

	if isInbound && s.config.RefusesInbound || !s.admit(current) {
		return
	}
	err := s.exchangeOpens(current)
	if err == nil {
		err = s.establish(current)
	}
	if err == nil {
		err = s.readMessages(current)
	}
	s.handleError(current, err)
}

func (s *Speaker) release(ended *connection) {
	ended.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount--
	if s.confirming == ended {
		s.confirming = nil
	}
}

type admission int

const (
	answerConnection admission = iota
	delayConnection
	closeConnection
)

// decideAdmission requires the mutex. A delay ends at the latest after timeout.
func (s *Speaker) decideAdmission(behavior Behavior) (decision admission, timeout time.Duration) {
	sinceLoss := time.Since(s.lostAt)
	switch {
	case behavior.LinkCut || behavior.NeverReconnect && s.sessionCount > 0:
		return delayConnection, handshakeTimeout
	case time.Now().Before(s.downUntil) || sinceLoss < behavior.AcceptAndClose:
		return closeConnection, 0
	case sinceLoss < behavior.ReconnectDelay:
		return delayConnection, behavior.ReconnectDelay - sinceLoss
	case s.session != nil && behavior.AcceptAndClose+behavior.ReconnectDelay > 0:
		// The new connection overtook the end of the old one, which starts the delay.
		return delayConnection, acceptRetryInterval
	default:
		return answerConnection, 0
	}
}

// admit waits as long as the behavior requires, and reports whether to answer the connection.
func (s *Speaker) admit(current *connection) bool {
	for {
		behavior := s.behavior.Load()
		s.mutex.Lock()
		decision, timeout := s.decideAdmission(behavior.Behavior)
		// The router has abandoned an older connection, whose OPEN must not be answered.
		if s.unanswered != nil && s.unanswered != current {
			s.unanswered.cancel()
		}
		s.unanswered = nil
		if decision == delayConnection {
			s.unanswered = current
		}
		s.mutex.Unlock()
		if decision != delayConnection {
			return decision == answerConnection
		}
		if behavior.pause(current.context, timeout); current.context.Err() != nil {
			return false
		}
	}
}

// handleError ends a connection as err requires.
func (s *Speaker) handleError(failed *connection, err error) {
	if notification, isLocal := errors.AsType[*bgp.Notification](err); isLocal {
		reason := ReasonNotification
		if notification.Code == bgp.HoldTimerExpired {
			reason = ReasonHoldExpired
		}
		s.sendNotification(failed, notification, reason)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if notification, isReceived := errors.AsType[peerNotification](err); isReceived {
		s.endByNotification(failed, NotificationReceived, notification.received, ReasonNotification)
	} else {
		s.endSession(failed, ReasonClosed, true)
	}
}

// sendNotification holds the mutex while it writes, so that the reader cannot
// take the router's reaction for a plain connection loss.
func (s *Speaker) sendNotification(failed *connection, notification *bgp.Notification, reason Reason) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failed.socket.SetWriteDeadline(time.Now().Add(notificationTimeout)) == nil {
		message := notification.Append(nil)
		_ = failed.write(message, len(message)) // The session ends in any case.
	}
	s.endByNotification(failed, NotificationSent, notification, reason)
}
