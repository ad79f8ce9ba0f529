package cardlink

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/collector"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	// grantTimeout bounds the wait for the grant of a connection's epoch.
	grantTimeout = 5 * time.Second
	// sweepTimeout is how long after a deadline the card only hides the expired paths,
	// and leaves the sweep to a connected processor. Its own sweep ends the stream.
	sweepTimeout = 30 * time.Second
	// For takeoverTimeout after it loses a processor, the card leaves the sweep to
	// the successor, which would have to restore a card that differs. If it knows of
	// none after candidateTimeout, it waits only until takeoverSweepTimeout after a deadline.
	candidateTimeout     = 100 * time.Millisecond
	takeoverTimeout      = 500 * time.Millisecond
	takeoverSweepTimeout = 1200 * time.Millisecond
)

// ServerOptions connects a Server to its card. The callbacks run one at a time,
// and may call only ReportPorts and GetRejectedCount on the server.
type ServerOptions struct {
	Replica *fib.Replica
	Logger  *slog.Logger
	// Configure applies new settings. Its first call comes after the replica
	// has received the active processor's FIB.
	Configure func(Settings)
	// SetSynchronized reports whether the replica follows a processor's stream.
	SetSynchronized func(bool)
	// SendPDU sends a PDU of the processor on one of the card's ports.
	SendPDU func(PDU)
	// SetAnchors, if set, receives those of the directory after each change, and before SetSynchronized(true).
	SetAnchors func(fib.Anchors)
	Relay      Relay
	// Endpoint reaches the other cards. With nil, the server queries none.
	Endpoint *fabric.Endpoint
	// OnApply, if set, follows each frame that may have changed the replica. The simulator checks the FIB in it.
	OnApply func()
}

// Relay is the part of a card that owns its BGP connections.
type Relay interface {
	// SetInputDelay receives the value of Programmer.SetInputDelay, and 0 when the stream ends.
	SetInputDelay(time.Duration)
	// Retain applies Retention.InputOffsets and Unprotected, and returns the states of those connections.
	Retain(epoch fabric.Epoch, inputOffsets map[ConnectionID]uint64, unprotected ...ConnectionID) []RelayStatus
	// GetSentSequences is the argument of fib.Replica.StartChangeLog.
	GetSentSequences() fib.SentSequences
}

// Server is a card's end of the control connection. It fences by epoch and
// enforces the grace deadlines, with or without a processor.
type Server struct {
	options        ServerOptions
	ports          atomic.Pointer[[]PortState]
	portsChanged   wait.Signal
	pdus           chan []byte
	portChangeTime atomic.Pointer[time.Time]
	rejectedCount  atomic.Uint64
	isAttached     atomic.Bool
	sequence       atomic.Uint64
	releaser       collector.Releaser

	// mutex is held while a frame is applied, so no frame applies after its fence.
	mutex   sync.Mutex
	epoch   fabric.Epoch
	live    bool
	changed chan struct{} // Closed and replaced when epoch or live changes.
	// current is the only connection that may program the replica, or nil.
	current net.Conn
	// stream is the latest that has been synchronized. transfer is nil except during a handover.
	stream   *serverStream
	transfer *Transfer
	// hasCandidate is the argument of SetCandidate.
	hasCandidate bool
	// attachedEpoch is that of the latest current connection.
	attachedEpoch fabric.Epoch
	// settings is nil until a processor has sent them.
	settings       *Settings
	settingsDigest uint64
	// journal is nil unless the card retains route batches for a standby. It records the stream, and so outlasts the card's own expiries.
	journal                  *journal
	expiryTimer, filterTimer *time.Timer
	// isExpiryOutdated is set from a change of the directory until scheduleExpiry.
	isExpiryOutdated bool
	// pauses belongs to current.
	pauses *pauseTracker
	// loss belongs to the latest stream that has ended.
	loss lossInterval
	// takeoverDeadline ends the wait for a successor while current is nil.
	takeoverDeadline time.Time
	// candidateDeadline is when the card knows whether the lost processor has a successor.
	candidateDeadline time.Time
}

// NewServer returns a server that accepts no processor until SetEpoch names one.
func NewServer(options ServerOptions) *Server {
	server := &Server{options: options, portsChanged: wait.NewSignal(), changed: make(chan struct{})}
	server.pdus = make(chan []byte, pduQueueCapacity)
	server.ports.Store(new([]PortState))
	options.Replica.StartChangeLog(options.Relay.GetSentSequences)
	return server
}

// SetEpoch names the highest granted epoch and tells whether its processor is
// live. When it returns, no other processor can change the replica.
func (s *Server) SetEpoch(epoch fabric.Epoch, live bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch == s.epoch && live == s.live {
		return
	}
	s.detach()
	s.epoch, s.live = epoch, live
	s.scheduleExpiry()
	close(s.changed)
	s.changed = make(chan struct{})
}

// SetCandidate tells whether a live processor could win the next epoch.
func (s *Server) SetCandidate(hasCandidate bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasCandidate = hasCandidate
	s.scheduleExpiry()
}

// ReportPorts publishes the states of all of the card's own ports. It keeps
// the slice and never blocks.
func (s *Server) ReportPorts(ports []PortState) {
	s.ports.Store(&ports)
	s.portChangeTime.Store(new(time.Now()))
	s.portsChanged.Notify()
}

// HavePortsChangedSince reports whether ReportPorts was called after startTime.
func (s *Server) HavePortsChangedSince(startTime time.Time) bool {
	changeTime := s.portChangeTime.Load()
	return changeTime != nil && changeTime.After(startTime)
}

// GetRejectedCount returns the number of messages refused for their epoch.
func (s *Server) GetRejectedCount() uint64 { return s.rejectedCount.Load() }

// IsAttached reports whether a processor is connected, even if the replica does not
// follow its stream yet. SetSynchronized is called when that ends.
func (s *Server) IsAttached() bool { return s.isAttached.Load() }

// GetSequence returns the sequence of the replica's last batch, without waiting for a change in progress.
func (s *Server) GetSequence() uint64 { return s.sequence.Load() }

// Serve is the fabric.Handler of fabric.ServiceCardControl.
func (s *Server) Serve(connection net.Conn, from fabric.Member) {
	socket := connection
	connection = tcp.WrapRaw(socket)
	defer connection.Close()
	stream := serverStream{server: s, socket: socket, connection: connection, writer: bufio.NewWriter(connection)}
	err := stream.run(from)
	s.options.Logger.Info("control connection closed", "processor", from, "epoch", stream.epoch, "reason", err)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == connection {
		s.detach()
	}
}

// attach waits until epoch is granted and makes connection the current one.
func (s *Server) attach(connection net.Conn, epoch fabric.Epoch, pauses *pauseTracker) error {
	timeout, cancel := wait.WithRunningTimeout(context.Background(), grantTimeout)
	defer cancel()
	for {
		s.mutex.Lock()
		granted, changed := s.epoch, s.changed
		isGranted := granted == epoch && s.live
		if isGranted {
			s.detach()
			s.current, s.attachedEpoch, s.pauses = connection, epoch, pauses
			s.isAttached.Store(true)
			s.scheduleExpiry()
		}
		s.mutex.Unlock()

		if isGranted {
			return nil
		}
		if epoch.Compare(granted) >= 0 {
			select {
			case <-changed:
				continue
			case <-timeout.Done():
			}
		}
		s.rejectedCount.Add(1)
		return fmt.Errorf("epoch %s is not live, the granted epoch is %s", epoch, granted)
	}
}

// detach closes the current connection and starts the recovery deadlines. The
// caller holds mutex.
func (s *Server) detach() {
	if s.current == nil {
		return
	}
	s.current.Close()
	s.current = nil
	s.isAttached.Store(false)
	var gracePeriod time.Duration
	if s.settings != nil && !failpoint.IsEnabled("flush-fib-on-processor-loss") {
		gracePeriod = s.settings.GracePeriod
	}
	now := time.Now()
	if loss, isTracked := s.pauses.getLossInterval(now); isTracked {
		s.loss = loss
		// Without graceful restart, the neighbors of other cards run no timers.
		if loss.PauseDuration > 0 && gracePeriod > ContinuationTimeout {
			s.queryOtherCards(gracePeriod)
		}
	}
	s.options.Replica.StartRecoveryDeadlines(now.Add(gracePeriod))
	s.takeoverDeadline = time.Now().Add(min(takeoverTimeout, gracePeriod))
	s.candidateDeadline = time.Now().Add(min(candidateTimeout, gracePeriod))
	s.expireRoutes()
	s.options.SetSynchronized(false)
	s.options.Relay.SetInputDelay(0)
}

func (s *Server) getSummary() summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return summary{
		Loss:           s.loss,
		Retained:       s.describeJournal(),
		GracePeriod:    cmp.Or(s.settings, &Settings{}).GracePeriod,
		HasFIB:         s.settings != nil,
		SettingsDigest: s.settingsDigest,
		Status:         s.options.Replica.GetStatus(),
		NextDeadline:   fib.Deadline{Time: s.options.Replica.GetNextDeadline()},
		Ports:          *s.ports.Load(),
	}
}

// describeJournal requires mutex.
func (s *Server) describeJournal() Retained {
	if s.journal == nil {
		return Retained{}
	}
	return Retained{HasJournal: true, JournalStart: s.journal.start}
}

// runIfCurrent calls apply unless connection has been fenced or replaced.
func (s *Server) runIfCurrent(connection net.Conn, apply func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != connection {
		s.rejectedCount.Add(1)
		return fmt.Errorf("connection is fenced, the granted epoch is %s", s.epoch)
	}
	if s.options.OnApply != nil {
		defer s.options.OnApply()
	}
	return apply()
}

func (s *Server) hasSuccessor() bool { return s.hasCandidate || s.live && s.epoch != s.attachedEpoch }

// getSuccessorExtension returns how long after their deadline the routes of a router
// without graceful restart wait for a live successor to continue their connections.
func (s *Server) getSuccessorExtension() time.Duration {
	if s.current == nil && !s.hasSuccessor() || s.settings == nil {
		return 0
	}
	return max(s.settings.SuccessorTimeout-s.settings.GracePeriod, 0)
}

func (s *Server) getSweepTimeout() time.Duration {
	switch now := time.Now(); {
	case s.current != nil || now.Before(s.candidateDeadline) || now.Before(s.takeoverDeadline) && s.hasSuccessor():
		return sweepTimeout
	case now.Before(s.takeoverDeadline):
		return takeoverSweepTimeout
	default:
		return s.getSuccessorExtension()
	}
}

// runAfter calls callback after delay, with mutex held.
func (s *Server) runAfter(delay time.Duration, callback func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		callback()
	})
}

// hideExpired takes each path out of forwarding at its deadline. The caller holds mutex.
func (s *Server) hideExpired() {
	if s.filterTimer != nil {
		s.filterTimer.Stop()
	}
	if failpoint.IsEnabled("keep-stale-routes") {
		return
	}
	if next := s.options.Replica.HideExpired(time.Now(), s.getSuccessorExtension()); !next.IsZero() {
		s.filterTimer = s.runAfter(time.Until(next), s.hideExpired)
	}
}

// invalidateExpiry follows a change of the directory. scheduleExpiry visits every neighbor, so one call
// serves a run of such changes: it precedes the next route batch, or follows at once in the background. The caller holds mutex.
func (s *Server) invalidateExpiry() {
	if !s.isExpiryOutdated {
		s.isExpiryOutdated = true
		s.runAfter(0, s.updateExpiry)
	}
}

// updateExpiry does the work that invalidateExpiry has deferred. The caller holds mutex.
func (s *Server) updateExpiry() {
	if s.isExpiryOutdated {
		s.scheduleExpiry()
	}
}

// scheduleExpiry arms the timers for the earliest deadline. The caller holds mutex.
func (s *Server) scheduleExpiry() {
	s.isExpiryOutdated = false
	s.hideExpired()
	if s.expiryTimer != nil {
		s.expiryTimer.Stop()
	}
	if deadline := s.options.Replica.GetNextDeadline(); !deadline.IsZero() {
		candidateDelay := time.Until(s.candidateDeadline)
		delay := time.Until(deadline) + s.getSweepTimeout()
		if candidateDelay > 0 {
			delay = min(delay, candidateDelay)
		}
		if s.current == nil {
			delay = min(delay, max(time.Until(deadline)+s.getSuccessorExtension(), time.Until(s.takeoverDeadline)))
		}
		s.expiryTimer = s.runAfter(delay, s.expireRoutes)
	}
}

// expireRoutes removes the routes that are past their deadline. The caller
// holds mutex.
func (s *Server) expireRoutes() {
	if failpoint.IsEnabled("keep-stale-routes") {
		return
	}
	if routeCount := s.options.Replica.Expire(time.Now().Add(-s.getSweepTimeout())); routeCount > 0 {
		s.options.Logger.Warn("grace period expired, routes removed", "route_count", routeCount)
		s.detach() // The replica has left the stream, so the processor must reconcile it.
	}
	s.scheduleExpiry()
}
