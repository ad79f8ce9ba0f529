package session

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// eventQueueCapacity is far above the one event that each connection can have
// pending, so the methods of Peer block only while a Handler call is stuck.
const eventQueueCapacity = 64

// Peer runs the session with one neighbor. Its methods are safe for concurrent
// use. Except for Accept, Stop and Shutdown they are asynchronous.
type Peer struct {
	handler     Handler
	dial        func(ctx context.Context) (net.Conn, error)
	logger      *slog.Logger
	isFenced    func() bool
	save        func(fib.SessionState)
	inspect     Inspector
	confirm     func(Negotiated, net.Conn, uint64) Confirmation
	countRoutes func() RouteCounts
	// onSweeps is Options.AnnounceSweeps.
	onSweeps func(route.FamilySet)
	// continued is the connection that Start continues.
	continued *Continuation
	// missedEndReported is nil, or is closed by reportMissedEnd.
	missedEndReported chan struct{}

	// ctx ends the event loop and a dial in progress.
	ctx    context.Context
	cancel context.CancelFunc
	// events is never closed.
	events     chan event
	goroutines sync.WaitGroup

	// The event loop owns these fields.
	machine          *machine
	connections      map[connectionID]*connection
	lastConnectionID connectionID
	savedState       fib.SessionState
	bfdFailureCount  uint64

	linkMutex      sync.Mutex
	link           LinkState
	snapshot       atomic.Pointer[snapshot]
	received, sent messageCounter
	isImporting    atomic.Bool
}

type event struct {
	apply func(*machine)
	// The event loop closes done, if set, once it has performed the effects.
	done chan struct{}
}

// snapshot is what the event loop publishes for GetStatus.
type snapshot struct {
	status Status
	// established may be nil.
	established *connection
}

type messageCounter struct {
	messageCount, updateCount atomic.Uint64
}

func (c *messageCounter) add(messageCount, updateCount uint64) {
	c.messageCount.Add(messageCount)
	c.updateCount.Add(updateCount)
}

func (c *messageCounter) addTo(counts *MessageCounts) {
	counts.MessageCount += c.messageCount.Load()
	counts.UpdateCount += c.updateCount.Load()
}

// NewPeer returns a session that queues its events, and calls no function of options, until Start.
func NewPeer(options Options) *Peer {
	peer := &Peer{
		continued:       options.Adopted.Continued,
		handler:         options.Handler,
		isFenced:        options.IsFenced,
		countRoutes:     options.CountRoutes,
		dial:            options.Dial,
		confirm:         options.Confirm,
		logger:          cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		events:          make(chan event, eventQueueCapacity),
		machine:         newMachine(options.Config, options.Adopted, time.Now()),
		connections:     map[connectionID]*connection{},
		link:            options.Link,
		save:            options.SaveState,
		onSweeps:        options.AnnounceSweeps,
		savedState:      options.Adopted.State,
		bfdFailureCount: options.Adopted.State.BFDFailureCount,
	}
	peer.ctx, peer.cancel = context.WithCancel(context.Background())
	if peer.inspect, peer.machine.canInspect = options.Inspect, options.Inspect != nil; options.Inspect == nil {
		peer.inspect = func(context.Context, net.Conn) Inspection { return Inspection{} }
	}
	if peer.continued == nil && peer.machine.isUp() {
		peer.missedEndReported = make(chan struct{})
	}
	peer.post(func(m *machine) { m.setLink(options.Link) })
	peer.publishSnapshot()
	return peer
}

// Start starts the session, which dials at once unless it is passive, and returns p.
// The caller ends it with Stop or Shutdown.
func (p *Peer) Start() *Peer {
	if continued := p.continued; continued != nil {
		p.continued = nil
		p.continueConnection(continued)
	} else if p.missedEndReported != nil {
		p.goroutines.Go(p.reportMissedEnd)
	}
	p.publishSnapshot()
	p.goroutines.Go(p.runEventLoop)
	return p
}

// continueConnection gives an established connection its stream before the reader starts.
func (p *Peer) continueConnection(continued *Continuation) {
	p.lastConnectionID = continuedConnectionID
	c := newConnection(p, continuedConnectionID, continued.Socket)
	p.connections[continuedConnectionID], c.input = c, continued.Input
	if continued.IsHandshake {
		c.openEndOffset.Store(c.input.Offset)
		c.confirm(continued.Negotiated)
		c.start()
		return
	}
	c.confirmation = cmp.Or(continued.Confirmation, c.confirmation)
	if continued.NeedsKeepalive {
		c.send(bgp.AppendKeepalive(nil))
	}
	for _, family := range route.Families {
		c.refreshCounts[family].Store(c.input.RefreshCounts[family])
	}
	c.recordEndOfRIB(continued.IsEndOfRIBSent)
	c.holdTime.Store(int64(continued.Negotiated.HoldTime))
	c.inheritedInputAge = continued.InputAge
	c.keepaliveTicks = time.Tick(continued.Negotiated.HoldTime / 3)
	c.startStream(p.handler.Establish(continued.Negotiated, continued.Socket))
	c.start()
}

// ReportEndOfRIBSent adds families to Continuation.IsEndOfRIBSent.
func (p *Peer) ReportEndOfRIBSent(families route.FamilySet) {
	p.post(func(*machine) {
		if c := p.connections[continuedConnectionID]; c != nil {
			c.recordEndOfRIB(families)
		}
	})
}

// Accept takes ownership of a connection that the neighbor opened. It may wait for Options.Inspect.
func (p *Peer) Accept(socket net.Conn) {
	p.postConnection(socket, (*machine).acceptConnection)
}

// SetLink reports the state of the path to the neighbor. Repeating a state has
// no effect.
func (p *Peer) SetLink(link LinkState) {
	p.linkMutex.Lock()
	defer p.linkMutex.Unlock()
	if p.link != link {
		p.link = link
		p.post(func(m *machine) { m.setLink(link) })
	}
}

// Clear resets the session. Unless mode is ClearSoft, it also ends the idle
// period that follows an error.
func (p *Peer) Clear(mode ClearMode) {
	p.post(func(m *machine) { m.clear(mode) })
}

// Reconfigure applies config. It resets the session if resetReason is not empty,
// or if a setting other than Passive and GracePeriod changes.
func (p *Peer) Reconfigure(config Config, resetReason string) {
	p.post(func(m *machine) { m.reconfigure(config, resetReason) })
}

// HoldDown resets the session, and keeps it down until deadline or a clear.
func (p *Peer) HoldDown(deadline time.Time) {
	p.post(func(m *machine) { m.holdDown(deadline) })
}

// Fail ends the established connection as if Stream.Import had returned err, which
// reports an exceeded limit. Without one, it ends a restart and deletes the retained routes.
func (p *Peer) Fail(err error) {
	p.post(func(m *machine) { m.failSession(err) })
}

// FailAndWait is Fail, and returns after the Handler's calls.
func (p *Peer) FailAndWait(err error) {
	p.postAndWait(func(m *machine) { m.failSession(err) })
}

// Stop closes every connection without a NOTIFICATION and without a Handler
// call, so the neighbor sees a restart, unless another processor continues the connection. It returns when all goroutines have ended.
func (p *Peer) Stop() {
	p.cancel()
	p.goroutines.Wait()
}

// Shutdown is like Stop, but first sends a Cease with code, as a Hard Reset
// where negotiated, and flushes the neighbor's routes.
func (p *Peer) Shutdown(code bgp.ErrorCode) {
	p.post(func(m *machine) {
		m.config.Passive = true
		m.resetSession(code, "shutdown with "+code.String())
		p.cancel()
	})
	p.goroutines.Wait()
}

// GetStatus returns a snapshot of the session without blocking.
func (p *Peer) GetStatus() Status {
	snapshot := p.snapshot.Load()
	status := snapshot.status
	p.received.addTo(&status.Received)
	p.sent.addTo(&status.Sent)
	for _, family := range route.Families {
		status.Families[family].EndOfRIBSent = snapshot.established != nil && snapshot.established.isEndOfRIBSent[family].Load()
	}
	return status
}

func (p *Peer) post(apply func(*machine)) { p.enqueue(event{apply: apply}) }

// postAndWait returns once the event's effects are performed or the peer stops.
func (p *Peer) postAndWait(apply func(*machine)) {
	done := make(chan struct{})
	p.enqueue(event{apply, done})
	select {
	case <-done:
	case <-p.ctx.Done():
	}
}

func (p *Peer) enqueue(queued event) {
	select {
	case p.events <- queued:
	case <-p.ctx.Done():
	}
}

// postConnection passes socket to the event loop, or closes it if the peer stops first.
func (p *Peer) postConnection(socket net.Conn, register func(*machine, connectionID)) {
	p.waitForEarlierEnd()
	cancelClose := context.AfterFunc(p.ctx, func() { socket.Close() })
	p.post(func(m *machine) {
		if cancelClose() {
			p.lastConnectionID++
			p.connections[p.lastConnectionID] = newConnection(p, p.lastConnectionID, socket)
			p.connections[p.lastConnectionID].start()
			register(m, p.lastConnectionID)
		}
	})
}

func (p *Peer) runDialer(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	socket, err := p.dial(ctx)
	if err != nil {
		p.post(func(m *machine) { m.failDial(err) })
		return
	}
	p.postConnection(socket, (*machine).finishDial)
}

func (p *Peer) runEventLoop() {
	var timeout <-chan time.Time
	for {
		var next event
		select {
		case next = <-p.events:
		case <-timeout:
		case <-p.ctx.Done():
		}
		if p.isFenced != nil && p.isFenced() {
			p.cancel()
		}
		if p.ctx.Err() != nil {
			break
		}
		p.handleEvent(next)
		timeout = nil
		if deadline := p.machine.getNextDeadline(); !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
	}
	for _, connection := range p.connections {
		connection.close(nil)
	}
}

func (p *Peer) handleEvent(next event) {
	now := time.Now()
	effects := p.machine.step(now, p.pollTransfer(now, next.apply))
	// A successor must find a timer no later than its cause, and a failure counted only after its effects.
	p.saveState(p.savedState.BFDFailureCount)
	p.performEffects(effects)
	if p.machine.failureOrder.pendingID == 0 {
		p.saveState(p.bfdFailureCount)
	}
	p.publishSnapshot()
	if next.done != nil {
		close(next.done)
	}
}

func (p *Peer) publishSnapshot() {
	current := &snapshot{status: p.machine.getStatus()}
	if p.machine.isEstablished() {
		current.established = p.connections[p.machine.selected.id]
	}
	p.snapshot.Store(current)
}
