package emulator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Speaker is an emulated BGP neighbor. Its methods are safe for concurrent use.
type Speaker struct {
	config     Config
	listener   *net.TCPListener
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	behavior   atomic.Pointer[behaviorState]
	sentBytes  atomic.Int64
	tableBytes atomic.Int64
	announced  *adjRIBOut

	mutex    sync.Mutex
	received *adjRIBIn
	events   []Event
	// watch is nil until ExpectRoutes.
	watch *tableWatch
	// session is the established connection, and confirming the one in OpenConfirm.
	session, confirming *connection
	// unanswered is the latest connection that the behavior delays.
	unanswered      *connection
	connectionCount int
	// staleTimers holds a timer for each family that has a running deadline.
	staleTimers [route.FamilyCount]*staleTimer
	// isUp stays true while routes are retained without a connection.
	isUp bool
	// isRestarting lasts from Restart until the next session. Until downUntil the speaker is absent.
	isRestarting            bool
	lostAt, downUntil       time.Time
	sessionCount, flapCount int
}

// behaviorState is immutable. SetBehavior closes replaced.
type behaviorState struct {
	Behavior
	replaced chan struct{}
}

// pause waits for duration, or until the behavior is replaced or ctx ends.
func (b *behaviorState) pause(ctx context.Context, duration time.Duration) {
	select {
	case <-b.replaced:
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// Start returns a speaker that listens on config.Local.
func Start(config Config) (*Speaker, error) {
	if err := config.complete(); err != nil {
		return nil, fmt.Errorf("emulated neighbor %s: %w", config.RouterID, err)
	}
	listenConfig := net.ListenConfig{Control: config.configureSocket}
	listenConfig.SetMultipathTCP(false) // Multipath TCP has no MD5 option.
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.Local.String())
	if err != nil {
		return nil, fmt.Errorf("start emulated neighbor %s: %w", config.RouterID, err)
	}
	config.Local = listener.Addr().(*net.TCPAddr).AddrPort()
	speaker := &Speaker{config: config, listener: listener.(*net.TCPListener), announced: newAdjRIBOut(&config), received: newAdjRIBIn(&config)}
	speaker.context, speaker.cancel = context.WithCancel(context.Background())
	speaker.behavior.Store(&behaviorState{config.Behavior, make(chan struct{})})
	speaker.goroutines.Go(speaker.acceptConnections)
	if config.Remote.IsValid() {
		speaker.goroutines.Go(speaker.dialConnections)
	}
	return speaker, nil
}

// Close stops the speaker without a NOTIFICATION or a log entry. Its status,
// snapshot and log stay readable.
func (s *Speaker) Close() {
	s.mutex.Lock()
	s.cancel()
	s.session = nil
	for _, family := range route.Families {
		s.stopStaleTimer(family)
	}
	s.mutex.Unlock()
	s.listener.Close()
	s.goroutines.Wait()
}

// GetConfig returns the config with its defaults and the port that the speaker listens on.
func (s *Speaker) GetConfig() Config {
	return s.config
}

// GetBehavior returns the current behavior.
func (s *Speaker) GetBehavior() Behavior {
	return s.behavior.Load().Behavior
}

// SetBehavior replaces the behavior.
func (s *Speaker) SetBehavior(behavior Behavior) {
	close(s.behavior.Swap(&behaviorState{behavior, make(chan struct{})}).replaced)
}

// Apply changes routes of the speaker's feed and logs each change with the
// current time. It does not wait for the socket.
func (s *Speaker) Apply(changes []workload.Change) {
	s.announced.apply(changes)
}

// ApplyAfterTable makes changes the last routes of the next session's table: each is applied
// when the transfer of its family ends, directly before End-of-RIB. A call replaces the last one.
func (s *Speaker) ApplyAfterTable(changes []workload.Change) {
	s.announced.setFinalChanges(changes)
}

// IsAnnouncing reports whether the speaker's feed now has a route for the prefix with index.
func (s *Speaker) IsAnnouncing(index uint32) bool {
	s.announced.mutex.Lock()
	defer s.announced.mutex.Unlock()
	return s.config.Feed.Announces(index, s.announced.table.GetVariant(index))
}

// GetBacklogCount returns Status.BacklogCount, and does not wait for the reader.
func (s *Speaker) GetBacklogCount() int {
	return s.announced.getBacklogCount()
}

// Prepare encodes the table transfer of the next session in advance, at about
// 20 bytes a route. It blocks Apply meanwhile.
func (s *Speaker) Prepare() {
	s.announced.prepare()
}

// WatchStableRoutes starts the logging of RouteAdded and RouteChanged.
func (s *Speaker) WatchStableRoutes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.received.isWatching = true
}

// Restart emulates a crash of the speaker's control plane: it closes the
// connection without a NOTIFICATION, closes new ones for downtime, and then
// opens with the R bit. It keeps forwarding on the routes that it holds.
func (s *Speaker) Restart(downtime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRestarting, s.downUntil = true, time.Now().Add(downtime)
	if s.session != nil {
		s.detachSession(ReasonOwnRestart)
	}
	for _, family := range route.Families {
		// A family that is not negotiated would never get the End-of-RIB that ends this state.
		if s.received.countRoutes(family) > 0 {
			s.received.markStale(family)
		}
	}
}

// Reset ends the session with an administrative reset, which is a Hard Reset
// if isHard is set and the router supports that (RFC 8538).
func (s *Speaker) Reset(isHard bool) {
	s.mutex.Lock()
	session := s.session
	s.mutex.Unlock()
	if session == nil {
		return
	}
	notification := bgp.NewNotification(bgp.AdministrativeReset)
	if isHard && session.hasNotificationBit() {
		notification = notification.WrapInHardReset()
	}
	s.sendNotification(session, notification, ReasonOwnReset)
}

// RequestRefresh asks the router for all its routes again (RFC 2918), and reports whether there is a session.
func (s *Speaker) RequestRefresh() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		return false
	}
	var requests []byte
	for _, family := range route.Families {
		if s.session.families[family] {
			requests = bgp.RouteRefresh{Family: family}.Append(requests)
			s.logEvent(Event{Kind: RefreshSent, Family: family})
		}
	}
	s.announced.sendMessages(requests)
	return true
}

// ReportBFDDown closes the session and deletes its routes, stale ones included.
func (s *Speaker) ReportBFDDown() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session != nil {
		s.detachSession(ReasonBFDDown)
	}
	s.flush(ReasonBFDDown)
}

// GetStatus returns the current state.
func (s *Speaker) GetStatus() Status {
	backlogCount := s.announced.getBacklogCount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{
		SessionCount:    s.sessionCount,
		FlapCount:       s.flapCount,
		LastUpdateAt:    s.received.lastUpdateAt,
		RouteCount:      s.received.countRoutes(route.IPv4) + s.received.countRoutes(route.IPv6),
		StaleCount:      s.received.countStale(),
		BacklogCount:    backlogCount,
		SentBytes:       s.sentBytes.Load(),
		SentTableBytes:  s.tableBytes.Load(),
		ReceiveCounters: s.received.counters,
	}
	if session := s.session; session != nil {
		status.Established, status.EstablishedAt = true, session.establishedAt
		status.TableSentAt, status.EndOfRIBReceivedAt = session.tableSentAt, session.endOfRIBReceivedAt
		status.HasGracefulRestart = session.localOpen.GracefulRestart.Present
		status.UnacknowledgedBytes = session.getUnacknowledgedBytes()
		status.Synchronized = !session.tableSentAt.IsZero() && !session.endOfRIBReceivedAt.IsZero()
	}
	return status
}

// GetSnapshot returns a copy of the received routes.
func (s *Speaker) GetSnapshot() Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.received.getSnapshot()
}

// TakeLog returns and removes everything logged since the last call.
func (s *Speaker) TakeLog() Log {
	changes := s.announced.takeChanges()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := Log{Events: s.events, Changes: changes, Routes: s.received.events, DroppedRouteCount: s.received.droppedEventCount}
	s.events, s.received.events, s.received.droppedEventCount = nil, nil, 0
	slices.SortStableFunc(log.Events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return log
}

// logEvent requires the mutex. An event without a time gets the current one.
func (s *Speaker) logEvent(event Event) {
	event.Time = cmp.Or(event.Time, time.Now().UnixNano())
	s.events = append(s.events, event)
}

func (s *Speaker) lockAndLogEvent(event Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logEvent(event)
}
