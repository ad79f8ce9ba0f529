// Package linecard is the process of one line card. It owns the card's ports
// and keeps them working with or without a route processor.
//
//	redundancy.Node --view------+                  +--> dataplane.Plane  (fast path)
//	cardlink.Server --settings--+--> control loop -+--> bfd.Engine       (fast path)
//	bfd.Engine      --state-----+                  +--> relay.Relay      (BGP connections)
//	kernelnet.Manager --links---+                  +--> port states, to the processor
//
// The sources on the left only store their latest value and wake the control
// loop, so none of them waits for another. The loop derives everything on the
// right from those values. Fencing alone bypasses it: a new view reaches the
// relay and the FIB server before the node votes.
//
// Forwarding and BFD run on one thread that waits for no other (package fastpath).
// Everything else is the slow path: goroutines at a lower priority.
package linecard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/linecard/handover"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/collector"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
)

// Options configure a line card process.
type Options struct {
	Slot           int
	StateDirectory string
	ConfigHistory  redundancy.ConfigHistory
	Chassis        config.Chassis
	Credentials    fabric.Credentials
	Logger         *slog.Logger
	// Shutdown is closed, before the context of Run ends, if the whole router stops. It may be nil.
	Shutdown <-chan struct{}
	// OnEthernet is called whenever the card applies settings that give it an Ethernet interface. It may be nil.
	// The kernel takes tens of milliseconds to release each packet socket of a process that has exited.
	OnEthernet func()
	// StartSuccessor, unless nil, starts a process that has channel as its Predecessor.
	StartSuccessor func(channel *os.File) (*os.Process, error)
	// Predecessor is nil, or the channel of the process whose work this one continues. OnSuccession is called once it does.
	Predecessor  *os.File
	OnSuccession func()

	// replica is nil, or the FIB of the predecessor.
	replica *fib.Replica
}

// card joins the components of a line card.
type card struct {
	*fastPath
	slot       int
	logger     *slog.Logger
	endpoint   *fabric.Endpoint
	node       *redundancy.Node
	replica    *fib.Replica
	server     *cardlink.Server
	relay      *relay.Relay
	interfaces *kernelnet.Manager
	onEthernet func()
	circuits   circuits
	// kernelRoutesDue wakes maintainKernelRoutes.
	kernelRoutesDue wait.Signal
	// setStandbyTimeout is the node's method, which only the control loop may call.
	setStandbyTimeout func(time.Duration)

	// These belong to HandOver, which keeps handoverMutex if it succeeds. lifetime ends when the card begins to stop.
	startSuccessor func(channel *os.File) (*os.Process, error)
	stopFastPath   context.CancelFunc
	lifetime       context.Context
	handoverMutex  sync.Mutex
	handedOver     chan struct{}

	// The inputs of the control loop.
	view           atomic.Pointer[redundancy.View]
	settings       atomic.Pointer[cardlink.Settings]
	devices        atomic.Pointer[kernelnet.Links]
	anchors        atomic.Pointer[fib.Anchors]
	isSynchronized atomic.Bool
	wakeup         wait.Signal

	// mutex guards the control loop's state, which the API reads.
	mutex        sync.Mutex
	applied      appliedSettings
	ports        []*port
	availability availability
	portStates   []cardlink.PortState
}

// Run makes this process the line card in options.Slot until ctx is done. It tunes the Go runtime of the whole
// process. The process must exit once it returns, since a handover leaves the card's sockets open and its goroutines blocked.
func Run(ctx context.Context, options Options) error {
	tuneRuntime(options.Logger)
	failpoint.SetDirectory(options.StateDirectory)
	inherit.Enable()
	group, groupContext := errgroup.WithContext(ctx)
	c, err := startCard(options, func(c *card) { c.launchFastPath(groupContext, group) })
	if options.Predecessor != nil && handover.IsClosed(err) {
		options.Logger.Warn("the predecessor has abandoned the handover, or has exited", "error", err)
		return nil // This process has not failed.
	} else if err != nil {
		return err
	}
	c.startSuccessor, c.lifetime, c.handedOver = options.StartSuccessor, groupContext, make(chan struct{})
	serverOptions := api.ServerOptions{
		Chassis: options.Chassis, Member: c.endpoint.Self(), Credentials: options.Credentials, Logger: options.Logger,
		StateDirectory: options.StateDirectory,
	}
	group.Go(func() error { return c.node.Run(groupContext) })
	group.Go(func() error { return api.Serve(groupContext, serverOptions, api.NewCardHandler(c)) })
	group.Go(func() error { return c.interfaces.Run(groupContext) })
	group.Go(func() error {
		c.maintainKernelRoutes(groupContext)
		return nil
	})
	result := make(chan error, 1)
	go func() {
		c.runControlLoop(groupContext)
		c.handoverMutex.Lock() // After a handover, the neighbors must be told nothing.
		if ctx.Err() != nil {  // Otherwise the card has failed, which its neighbors must count against the link.
			<-c.stopped
			c.engine.SignalStop()
		}
		err := group.Wait()
		c.close()
		c.clearKernelAfter(options.Shutdown)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-c.handedOver:
		return nil
	}
}

// startCard opens or inherits the card, and calls startFastPath.
func startCard(options Options, startFastPath func(*card)) (*card, error) {
	if options.Predecessor != nil {
		return inheritCard(options, startFastPath)
	}
	c, err := openCard(options)
	if err != nil {
		return nil, err
	}
	if err := c.openNode(options, redundancy.View{}); err != nil {
		c.close()
		return nil, err
	}
	startFastPath(c)
	return c, nil
}

func (c *card) openNode(options Options, inheritedView redundancy.View) (err error) {
	c.node, err = redundancy.NewNode(redundancy.Options{
		Endpoint: c.endpoint, StateDirectory: options.StateDirectory, Logger: options.Logger, OnView: c.setView,
		HeartbeatSender: c.heartbeats, ConfigHistory: options.ConfigHistory, JudgeStarvation: c.judgeStarvation,
		InheritedView: inheritedView,
	})
	if err == nil {
		c.setStandbyTimeout = c.node.SetStandbyTimeout
	}
	return err
}

// launchFastPath returns once the fast path runs.
func (c *card) launchFastPath(ctx context.Context, group *errgroup.Group) {
	ctx, c.stopFastPath = context.WithCancel(ctx)
	started := make(chan struct{})
	c.startFastPath(ctx, group, scheduling.SelectCPU(int(c.endpoint.Self())), func(threadID, heartbeatThreadID int) {
		close(started)
		lowerSlowPathPriority(threadID, heartbeatThreadID, c.logger)
	})
	<-started
}

func openCard(options Options) (*card, error) {
	self := fabric.CardMember(options.Slot)
	endpoint, err := fabric.Listen(options.Chassis, self, options.Credentials)
	if err != nil {
		return nil, err
	}
	c := &card{
		slot: options.Slot, logger: options.Logger, endpoint: endpoint, replica: cmp.Or(options.replica, fib.NewReplica()),
		relay: relay.New(endpoint, options.Logger), wakeup: wait.NewSignal(), kernelRoutesDue: wait.NewSignal(),
		availability: availability{reason: reasonStarting}, setStandbyTimeout: func(time.Duration) {},
	}
	c.relay.SetRemovalSource(c.replica.ListRemovals)
	c.view.Store(&redundancy.View{})
	c.fastPath, err = openFastPath(dataplane.Options{
		Slot: options.Slot, Replica: c.replica, Token: options.Credentials.Token,
		Local: fabric.GetListenAddress(options.Chassis, self), Cards: getCardAddresses(endpoint),
	})
	if err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	c.interfaces, c.onEthernet = c.newInterfaceManager(options.StateDirectory), options.OnEthernet
	c.server = cardlink.NewServer(cardlink.ServerOptions{
		Replica: c.replica, Logger: options.Logger, Configure: c.setSettings, SetSynchronized: c.setSynchronized,
		Relay: c.relay, Endpoint: endpoint, SendPDU: c.sendPDU, SetAnchors: c.setAnchors,
	})
	endpoint.Handle(fabric.ServiceCardControl, c.server.Serve)
	endpoint.Handle(fabric.ServiceProcessorLoss, c.server.ServeLossInterval)
	endpoint.Handle(fabric.ServiceRelay, c.relay.Serve)
	return c, nil
}

func getCardAddresses(endpoint *fabric.Endpoint) []netip.AddrPort {
	addresses := make([]netip.AddrPort, endpoint.MemberCount()-fabric.ProcessorCount)
	for slot := range addresses {
		addresses[slot] = endpoint.GetAddress(fabric.CardMember(slot))
	}
	return addresses
}

func (c *card) close() {
	c.server.SetEpoch(c.view.Load().Epoch, false)
	if err := errors.Join(c.endpoint.Close(), c.relay.Close(), c.closeCircuits(), c.fastPath.close()); err != nil {
		c.logger.Warn("cannot close all sockets", "error", err)
	}
}

// setView fences every epoch but the view's before it returns.
func (c *card) setView(view redundancy.View) {
	previous := c.view.Load()
	c.relay.SetLiveElsewhere(view.ProcessorLiveElsewhere)
	if view.ConfigRevision != previous.ConfigRevision {
		c.relay.SetConfigRevision(view.ConfigRevision)
	}
	if view.Epoch != previous.Epoch || view.ProcessorLive != previous.ProcessorLive {
		if previous.ProcessorLive {
			collector.Postpone(garbagePercent) // The successor waits for the slowest card.
		}
		c.relay.SetEpoch(view.Epoch, view.ProcessorLive)
		c.server.SetEpoch(view.Epoch, view.ProcessorLive)
	}
	if view.HasCandidate != previous.HasCandidate {
		c.setCandidate(view.HasCandidate)
	}
	c.view.Store(&view) // The status must not show an epoch before its fence.
	if view.Reachable != previous.Reachable {
		c.kernelRoutesDue.Notify()
	}
	c.wakeup.Notify()
}

func (c *card) setCandidate(hasCandidate bool) {
	c.relay.SetCandidate(hasCandidate)
	c.server.SetCandidate(hasCandidate)
}

func (c *card) setSettings(settings cardlink.Settings) {
	c.relay.SetRouterNeighbors(listEnabledNeighbors(&settings))
	c.relay.SetSettingsHashes(settings.Revision, settings.SettingsHashes)
	c.settings.Store(&settings)
	c.kernelRoutesDue.Notify()
	c.wakeup.Notify()
}

// listEnabledNeighbors returns the neighbors on the enabled ports of all cards.
func listEnabledNeighbors(settings *cardlink.Settings) []config.Neighbor {
	isDisabled := map[string]bool{}
	for _, port := range settings.Ports {
		isDisabled[port.Name] = port.Disabled
	}
	return slices.DeleteFunc(slices.Clone(settings.Neighbors), func(n config.Neighbor) bool { return isDisabled[n.Port] })
}

func (c *card) setSynchronized(isSynchronized bool) {
	c.isSynchronized.Store(isSynchronized)
	c.wakeup.Notify()
}
