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
	"nsfr/internal/platform/wait"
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
	rib        *rib.RIB
	takeover   *takeover
	bandwidth  bandwidth.Limiter

	// mutex serializes the changes of topology and of the RIB's ports. Readers of
	// topology do not need it.
	mutex    sync.Mutex
	topology atomic.Pointer[topology]
	// linkMutex keeps the link states that the sessions get in order.
	linkMutex    sync.Mutex
	portsChanged wait.Signal
}

// topology is one applied config with its IDs and sessions. It is immutable.
type topology struct {
	config         compiledConfig
	ports          map[string]cardlink.Port
	neighbors      map[netip.Addr]*neighbor
	pacedNeighbors map[netip.Addr]bool
}

// runActive is the life of one epoch.
func (p *processor) runActive(ctx context.Context, term redundancy.Term) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	epochContext, cancel := context.WithCancel(ctx)
	defer cancel()

	logger := p.logger.With("epoch", term.Epoch.String())
	a := &active{
		ctx: epochContext, epoch: term.Epoch, logger: logger, endpoint: p.endpoint, bandwidth: bandwidth.NewLimiter(),
		programmer: cardlink.NewProgrammer(epochContext, p.endpoint, term.Epoch, logger), portsChanged: wait.NewSignal(),
	}
	a.takeover = newTakeover(a)
	a.rib = rib.New(rib.Options{FIB: a.programmer, SetInputDelay: a.programmer.SetInputDelay, Recovering: true})
	defer a.rib.Close()
	inherited := readCheckpoint(p.node, logger)
	a.rib.Prefault(inherited[routerKey].TableBytes)
	tasks.Go(func() { p.forwardReachability(a) })

	defer p.stopActive(a)
	if err := p.startActive(a, inherited); err != nil {
		cancel()
		if ctx.Err() == nil {
			return fmt.Errorf("take over in epoch %s: %w", term.Epoch, err)
		}
	} else {
		tasks.Go(a.watchCards)
		tasks.Go(a.watchPorts)
		tasks.Go(a.takeover.run)
		tasks.Go(func() { p.lowerPriorityAfterRecovery(a) })
		tasks.Go(func() { a.publishCheckpoints(p.node) })
	}
	<-ctx.Done()
	return nil
}

// startActive reads the FIB back and starts the sessions, which import while
// the RIB loads the entries.
func (p *processor) startActive(a *active, inherited checkpoint) error {
	snapshot, err := a.programmer.ReadBack()
	if err != nil {
		return err
	}
	a.takeover.recordEvent(api.EventFIBReadBack)

	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	if p.configError != nil {
		return p.configError
	}
	a.rib.SetSettings(getRIBSettings(p.config))
	for _, family := range route.Families {
		a.rib.HoldWithdrawals(family, true)
	}
	a.replaceTopology(p.config, inheritance{directory: snapshot.Directory, checkpoint: inherited})
	a.takeover.begin(snapshot)
	p.active.Store(a)
	return a.loadSnapshot(snapshot)
}

// stopActive closes the sessions without a NOTIFICATION, so that the neighbors
// keep the routes for the next epoch.
func (p *processor) stopActive(a *active) {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	if !p.active.CompareAndSwap(a, nil) {
		return
	}
	a.endSessions((*session.Peer).Stop)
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
		view := p.node.GetView()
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
