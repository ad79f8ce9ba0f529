package linecard

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/isis"
)

// VirtualHooks connect a VirtualCard to the simulator.
type VirtualHooks struct {
	// OnView precedes the card's reaction to a view.
	OnView func(redundancy.View)
	// OnApply is that of cardlink.ServerOptions.
	OnApply func()
	// IsLinkDown stands for the link watcher.
	IsLinkDown func(portName string) bool
	// GetAdjacency and SendPDU stand for the circuits of the ports with IS-IS.
	GetAdjacency func(portName string) isis.Adjacency
	SendPDU      func(cardlink.PDU)
}

// VirtualCard is a line card for the simulator (docs/simulator.md). It has the real node, FIB server and relay.
// It lacks the fast path, and so BFD, forwarding and the probes by which a card leaves service.
type VirtualCard struct {
	card  *card
	node  *redundancy.Node
	hooks VirtualHooks
}

// VirtualStatus is what the simulator checks on a card.
type VirtualStatus struct {
	// HasSettings is false until the card has been given a FIB and its ports.
	HasSettings bool
	// FenceEpoch is an epoch whose predecessors the card has fenced.
	FenceEpoch fabric.Epoch
	Position   fib.Position
	Entries    []api.FIBEntry
	// Resolutions lists the recursive next hops that have a path.
	Resolutions []api.ISISRoute
	Anchors     fib.Anchors
}

// OpenVirtual opens the card's fabric endpoint.
func OpenVirtual(options Options, hooks VirtualHooks) (*VirtualCard, error) {
	endpoint, err := fabric.Listen(options.Chassis, fabric.CardMember(options.Slot), options.Credentials)
	if err != nil {
		return nil, err
	}
	c := &card{
		slot: options.Slot, logger: options.Logger, endpoint: endpoint, replica: fib.NewReplica(),
		relay: relay.New(endpoint, options.Logger), wakeup: wait.NewSignal(),
	}
	c.relay.SetRemovalSource(c.replica.ListRemovals)
	c.view.Store(&redundancy.View{})
	c.server = cardlink.NewServer(cardlink.ServerOptions{
		Replica: c.replica, Logger: options.Logger, Configure: c.setSettings, SetSynchronized: c.setSynchronized,
		Relay: c.relay, Endpoint: endpoint, OnApply: hooks.OnApply, SetAnchors: c.setAnchors, SendPDU: hooks.SendPDU,
	})
	endpoint.Handle(fabric.ServiceCardControl, c.server.Serve)
	endpoint.Handle(fabric.ServiceProcessorLoss, c.server.ServeLossInterval)
	endpoint.Handle(fabric.ServiceRelay, c.relay.Serve)
	node, err := redundancy.NewNode(redundancy.Options{
		Endpoint: endpoint, StateDirectory: options.StateDirectory, Logger: options.Logger, JudgeStarvation: c.judgeStarvation,
		OnView: func(view redundancy.View) {
			hooks.OnView(view)
			c.setView(view)
		},
	})
	return &VirtualCard{card: c, node: node, hooks: hooks}, err
}

// Run returns when ctx ends or the card fails.
func (v *VirtualCard) Run(ctx context.Context) error {
	defer v.card.endpoint.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return v.node.Run(ctx) })
	group.Go(func() error { return v.runControlLoop(ctx) })
	return group.Wait()
}

func (v *VirtualCard) runControlLoop(ctx context.Context) error {
	c := v.card
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.wakeup:
		}
		settings := c.settings.Load()
		if settings == nil {
			continue
		}
		if anchors := c.anchors.Load(); settings != c.applied.settings || anchors != c.applied.anchors {
			c.applied.settings, c.applied.anchors = settings, anchors
			c.relay.SetInputMbps(settings.InputMbps)
			c.relay.SetSuccessorTimeout(settings.SuccessorTimeout)
			v.node.SetStandbyTimeout(min(settings.SuccessorTimeout/4, maxStandbyTimeout))
			if err := c.relay.SetNeighbors(c.applied.listRelayNeighbors(settings, c.slot)); err != nil {
				return err
			}
		}
		var states []cardlink.PortState
		for _, port := range settings.Ports {
			switch {
			case port.Card != c.slot || port.IsLoopback:
			case port.HasAdjacency():
				states = append(states, cardlink.PortState{Name: port.Name, Adjacency: v.hooks.GetAdjacency(port.Name)})
			default:
				states = append(states, cardlink.PortState{Name: port.Name, Down: port.Disabled || v.hooks.IsLinkDown(port.Name)})
			}
		}
		if !slices.Equal(states, c.portStates) {
			c.portStates = states
			c.server.ReportPorts(states)
		}
	}
}

// NotifyLinkChange makes the card call IsLinkDown again.
func (v *VirtualCard) NotifyLinkChange() { v.card.wakeup.Notify() }

// ReceivePDU passes an LSP or SNP of a port to the processor. It does not block.
func (v *VirtualCard) ReceivePDU(portName string, data []byte) {
	for _, port := range cmp.Or(v.card.settings.Load(), &cardlink.Settings{}).Ports {
		if port.Name == portName {
			v.card.server.ReportPDU(cardlink.PDU{Port: port.ID, Data: data})
		}
	}
}

// GetStatus looks up prefixes as forwarding would.
func (v *VirtualCard) GetStatus(prefixes []netip.Prefix) VirtualStatus {
	c := v.card
	status := VirtualStatus{
		HasSettings: c.settings.Load() != nil, FenceEpoch: c.view.Load().Epoch,
		Position: c.replica.GetStatus().Position, Entries: c.LookupFIBBatch(prefixes),
	}
	if status.HasSettings && c.settings.Load().ISIS.IsEnabled() {
		directory := c.replica.GetDirectory()
		status.Anchors = directory.Anchors
		for _, hop := range c.replica.ListNextHops() {
			if len(hop.Paths) > 0 {
				status.Resolutions = append(status.Resolutions, api.DescribeNextHop(hop, directory.Ports))
			}
		}
	}
	return status
}
