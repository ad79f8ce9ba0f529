package replication

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
)

// resumeTimeout is how long the active processor and the cards keep what a standby lacks
// after its stream has ended. Its tables can take over or resume until then.
const resumeTimeout = 5 * time.Second

// CopyObserver is told whether the FIB or sessions are being copied to a standby. It
// may be nil, and a call may repeat the previous value.
type CopyObserver func(isCopying bool)

func (o CopyObserver) report(isCopying bool) {
	if o != nil {
		o(isCopying)
	}
}

// Sender is the active processor's end of replication, for one epoch. It is safe
// for concurrent use, and only a table transfer and a handshake wait for the standby, within a timeout.
type Sender struct {
	// OnCopy may be set before the first request.
	OnCopy CopyObserver

	ctx        context.Context
	rib        *rib.RIB
	programmer *cardlink.Programmer
	logger     *slog.Logger
	// changed wakes the feed after its interval and batchNeeded at once. retentionChanged wakes the goroutine of RunRetention.
	changed, batchNeeded, retentionChanged wait.Signal
	// inputAdded makes the feed measure the unsent input.
	inputAdded wait.Signal
	// feedMutex is held while a feed runs.
	feedMutex sync.Mutex
	// retentionMutex keeps the calls of Programmer.Retain in order.
	retentionMutex sync.Mutex
	// users counts the calls of serve, which use rib.
	users sync.WaitGroup

	mutex    sync.Mutex
	isClosed bool
	// isNonstop is set if a successor continues the connections.
	isNonstop bool
	layout    *Layout
	ports     *[]rib.Port
	logs      map[LogID]*Log
	lastLogID LogID
	// batchTaken is closed and replaced when the feed starts a batch or ends.
	batchTaken chan struct{}
	// cancelFeed ends the latest feed.
	cancelFeed context.CancelFunc
	// resumeTimer runs while no feed does.
	resumeTimer *time.Timer
	coldStart   coldStart
	// progressTime is when the standby last acknowledged something, reported progress, or read the end of a copy.
	progressTime time.Time

	// The remaining fields describe the standby, and are zero without one.
	// hasStandby outlasts isConnected by resumeTimeout.
	hasStandby, isConnected, hasMirror bool
	// mirrored is the last position that the standby has acknowledged, except that
	// its JournalStart is the last one that was sent.
	mirrored position
	// minWatermark is the lowest that the cards have reported for a held session.
	minWatermark uint64
	// exportRevision is the next position.ExportRevision.
	exportRevision uint64
	// lastRouteSequence is the highest sent one that a watermark is certain to reach.
	lastRouteSequence uint64
	flushed           []LogID
	// backlogSize and unsentSize are the sums over all logs.
	backlogSize, unsentSize int
	// round is set only by the running feed, which reads it without the mutex.
	round *round
}

// NewSender returns a sender. The caller calls SetLayout before the first request,
// runs RunRetention, and calls Close before it closes table.
func NewSender(ctx context.Context, table *rib.RIB, programmer *cardlink.Programmer, logger *slog.Logger) *Sender {
	s := &Sender{
		ctx: ctx, rib: table, programmer: programmer, logger: logger, changed: wait.NewSignal(), retentionChanged: wait.NewSignal(),
		batchNeeded: wait.NewSignal(), inputAdded: wait.NewSignal(), batchTaken: make(chan struct{}), logs: map[LogID]*Log{},
		ports: new([]rib.Port), cancelFeed: func() {},
	}
	s.resumeTimer = time.AfterFunc(resumeTimeout, s.forgetAbsentStandby)
	return s
}

// SetLayout passes on the config that the RIB runs, and whether that enables nonstop routing.
func (s *Sender) SetLayout(layout Layout, isNonstop bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNonstop != s.isNonstop {
		s.retentionChanged.Notify()
	}
	s.layout, s.isNonstop = &layout, isNonstop
	s.changed.Notify()
}

// SetPorts passes on the RIB's ports.
func (s *Sender) SetPorts(ports []rib.Port) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(ports, *s.ports) {
		s.ports = &ports
		s.changed.Notify()
	}
}

// Close returns when no request is being served. The sender's context must have ended.
func (s *Sender) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.resumeTimer.Stop()
	s.mutex.Unlock()
	s.users.Wait()
}

// ServeRequest reads a standby's request from connection, and serves it from the
// sender that findSender returns for its epoch.
func ServeRequest(connection net.Conn, findSender func(epoch fabric.Epoch, fatalNeighbor netip.Addr) (*Sender, error)) error {
	defer tcp.Unwrap(connection).Close()
	var received request
	if err := fabric.ReadJSONFrame(connection, frameRequest, &received); err != nil {
		return err
	}
	sender, err := findSender(received.Epoch, received.FatalNeighbor)
	if err != nil {
		return err
	}
	return sender.serve(connection, received)
}

func (s *Sender) serve(connection net.Conn, received request) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })

	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return fmt.Errorf("epoch %s has ended", received.Epoch)
	}
	s.users.Add(1)
	defer s.users.Done()
	current := s.round
	if received.Paths == 0 {
		s.cancelFeed()
		s.cancelFeed = cancel
	}
	s.mutex.Unlock()

	if received.Paths != 0 {
		return current.writePaths(connection, received.Paths)
	}
	s.feedMutex.Lock()
	defer s.feedMutex.Unlock()
	if err := s.waitForColdStart(ctx); err != nil {
		return err
	}
	defer s.awaitStandby()
	err := newFeed(s, connection).run(ctx, received)
	if s.ctx.Err() == nil {
		s.logger.Info("replication to the standby ended", "reason", err)
	}
	return nil
}

func (s *Sender) awaitStandby() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConnected = false
	s.wakeImports()
	s.resumeTimer.Reset(resumeTimeout)
}

func (s *Sender) forgetAbsentStandby() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isConnected {
		return
	}
	for _, l := range s.logs {
		l.forget()
	}
	s.hasStandby, s.hasMirror, s.mirrored, s.minWatermark = false, false, position{}, 0
	s.retentionChanged.Notify()
}

// connectStandby decides what the standby of received keeps.
func (s *Sender) connectStandby(received request) (started start) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	started.KeepsTables = received.Mirror == nil
	if received.Mirror != nil && s.hasMirror {
		_, _, started.KeepsTables = s.programmer.ReadJournal(received.Mirror.Sequence)
	}
	for id, l := range s.logs {
		isLoaded := started.KeepsTables && l.state >= stateLoaded
		switch {
		case isLoaded && slices.Contains(received.Logs, id):
			l.state = stateHeld // The standby selects before it acknowledges the first batch.
		case isLoaded && slices.Contains(received.Sessions, l.acknowledged.ID):
			started.Resumed = append(started.Resumed, l.acknowledged)
		default:
			l.forget()
		}
		started.Logs = append(started.Logs, id)
	}
	if received.Mirror == nil || !started.KeepsTables {
		s.mirrored, s.minWatermark, s.lastRouteSequence = position{}, 0, 0
	}
	s.hasStandby, s.isConnected, s.hasMirror, s.flushed = true, true, false, nil
	s.resumeTimer.Stop()
	return started
}
