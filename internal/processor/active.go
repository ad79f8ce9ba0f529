package processor

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/api"
	"nsfr/internal/chassis/bandwidth"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/monitoring"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// active is the state of this processor during one epoch.
type active struct {
	// ctx ends with the epoch.
	ctx        context.Context
	epoch      fabric.Epoch
	logger     *slog.Logger
	endpoint   *fabric.Endpoint
	programmer *cardlink.Programmer
	// rib is that of tables, which mutex guards.
	rib         *rib.RIB
	guard       *importguard.Guard
	tables      *tables
	replication *replication.Sender
	node        *redundancy.Node
	takeover    *takeover
	reporter    *monitoring.Reporter
	igp         *igp
	priority    *priority
	// exportHistory is nil while it is unknown, and after the recovery. processor.configMutex guards it.
	exportHistory *exportHistory
	// endExpiry is set by runAfterExpiry, and may be called repeatedly.
	endExpiry func()
	bandwidth bandwidth.Limiter

	// mutex serializes the changes of topology and of the RIB's ports. Readers of
	// topology do not need it.
	mutex    sync.Mutex
	topology atomic.Pointer[topology]
	// linkMutex keeps the link states that the sessions get in order.
	linkMutex     sync.Mutex
	portsChanged  wait.Signal
	configApplied wait.Signal
	// igpInputChanged wakes igp.run.
	igpInputChanged wait.Signal
	expirySwept     wait.Signal
	// settled is closed by watchSettling.
	settled chan struct{}
}

// runActive is the life of one epoch.
func (p *processor) runActive(ctx context.Context, term redundancy.Term) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	epochContext, cancel := context.WithCancel(ctx)
	defer cancel()

	logger := p.logger.With("epoch", term.Epoch.String())
	a := &active{
		ctx: epochContext, epoch: term.Epoch, logger: logger, endpoint: p.endpoint, node: p.node, guard: p.guard, bandwidth: bandwidth.NewLimiter(),
		programmer: cardlink.NewProgrammer(epochContext, p.endpoint, term.Epoch, logger), portsChanged: wait.NewSignal(),
		configApplied: wait.NewSignal(), igpInputChanged: wait.NewSignal(), expirySwept: wait.NewSignal(), settled: make(chan struct{}),
	}
	a.takeover, a.priority = newTakeover(a), &p.priority
	a.reporter = monitoring.NewReporter(epochContext, monitoredRouter{a}, logger)
	defer a.reporter.Wait()
	tasks.Go(func() { p.forwardReachability(a) })

	defer p.stopActive(a)
	if err := p.startActive(a); err != nil {
		cancel()
		if ctx.Err() == nil {
			return fmt.Errorf("take over in epoch %s: %w", term.Epoch, err)
		}
	} else {
		tasks.Go(a.watchCards)
		tasks.Go(a.watchPorts)
		tasks.Go(a.confirmExpiries)
		tasks.Go(a.takeover.run)
		tasks.Go(a.igp.run)
		tasks.Go(func() { p.publishSelectedRevisions(a) })
		tasks.Go(func() { p.loadHistory(a) })
		tasks.Go(a.replication.RunRetention)
		tasks.Go(func() { p.priority.followEpoch(a) })
		tasks.Go(a.publishCheckpoints)
		tasks.Go(a.watchSettling)
		tasks.Go(func() { p.rpki.RunActive(a.ctx, a.settled) })
		tasks.Go(func() { a.rib.EnforceLimits(a.ctx) })
	}
	<-epochContext.Done()
	return nil
}

// startActive takes the tables over and starts the sessions. Without loaded
// tables, those import while the RIB loads the FIB.
func (p *processor) startActive(a *active) error {
	inherited, err := p.inherit(a, *p.compiled.Load())
	a.replication = replication.NewSender(a.ctx, a.rib, a.programmer, a.logger)
	a.replication.OnCopy = p.priority.setCopying
	p.priority.startEpoch()
	if err != nil {
		return err
	}
	a.takeover.recordEvent(api.EventFIBReadBack)
	if inherited.snapshot.Position.Epoch.IsZero() {
		a.replication.BeginColdStart(a.rib.IsImportSaturated)
	}
	a.igp = newIGP(a)
	lostHistories := a.findLostHistories(inherited)

	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	if p.configError != nil {
		return p.configError
	}
	current := assignLayout(*p.compiled.Load(), inherited.snapshot.Directory, a.tables.layout)
	if len(lostHistories) > 0 {
		a.programmer.RestoreHistories(current.cardSettings, lostHistories)
	}
	a.mutex.Lock()
	a.applyLayout(current, inherited.snapshot.Directory)
	if inherited.isLoaded {
		a.checkContinued(current, &inherited)
		a.promoteTables(current, inherited)
	} else {
		for _, family := range route.Families {
			a.rib.HoldWithdrawals(family, true)
		}
	}
	a.restrictExport(*p.compiled.Load(), inherited.snapshot.Directory.SelectedRevision)
	a.startSessions(current, inherited)
	a.mutex.Unlock()
	for address, failure := range inherited.failures {
		a.getNeighbors()[address].peer.Fail(failure)
	}
	failpoint.CrashIfEnabled("takeover-sessions-started")
	a.takeover.begin(inherited)
	a.holdDown(p.getFatalNeighbor())
	a.reporter.Configure(current.config.BMP.Stations)
	p.active.Store(a)
	if len(inherited.snapshot.Expired) > 0 {
		a.expirySwept.Notify()
	}
	if inherited.isLoaded {
		return a.loadExpired(inherited.snapshot)
	}
	return a.loadSnapshot(inherited.snapshot)
}

// stopActive closes the sessions without a NOTIFICATION, so that the neighbors
// keep the routes for the next epoch. With nonstop routing the tables
// become those of the standby, and otherwise they are freed.
func (p *processor) stopActive(a *active) {
	a.finishExpiry()
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	hasStarted := p.active.CompareAndSwap(a, nil)
	if hasStarted {
		a.endSessions((*session.Peer).Stop)
	}
	a.replication.Close()
	established := map[cardlink.ConnectionID]*rib.Neighbor{}
	if hasStarted && a.topology.Load().config.BGP.HasNonstopRouting() {
		for _, neighbor := range a.getNeighbors() {
			// A fenced session ignores a reset, and the successor may continue its connection.
			if neighbor.peer.GetStatus().State == session.StateEstablished && neighbor.isSteady() && !neighbor.routes.NeedsReset() {
				established[neighbor.connectionID] = neighbor.routes
			}
		}
	}
	if len(established) == 0 {
		a.rib.Close()
		return
	}
	a.rib.Demote()
	for _, neighbor := range a.getNeighbors() {
		for _, family := range route.Families {
			if established[neighbor.connectionID] == nil {
				neighbor.routes.Flush(family)
			}
		}
	}
	p.standby.Keep(a.tables, established)
}

func (a *active) endSessions(end func(*session.Peer)) {
	var calls sync.WaitGroup
	for _, neighbor := range a.getNeighbors() {
		calls.Go(func() { end(neighbor.peer) })
	}
	calls.Wait()
}

// forwardReachability tells the programmer which cards have stopped sending heartbeats.
func (p *processor) forwardReachability(a *active) {
	for {
		view := p.view.Load()
		a.programmer.SetReachability(view.Reachable, view.Reachable|view.ReachableByCards)
		select {
		case <-p.viewChanged:
		case <-a.ctx.Done():
			return
		}
	}
}

func (a *active) getNeighbors() map[netip.Addr]*neighbor {
	return a.topology.Load().neighbors
}

func (a *active) findNeighbor(address netip.Addr) (*neighbor, error) {
	neighbor := a.getNeighbors()[address]
	if neighbor == nil {
		return nil, api.Errorf(api.ErrNotFound, "neighbor %s is not configured", address)
	}
	return neighbor, nil
}
