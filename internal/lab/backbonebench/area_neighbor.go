package backbonebench

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/isis"
	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// The ports of an areaNeighbor. What it sends toward its core router is discarded.
const routerPort, corePort route.PortID = 1, 2

// inputCapacity holds the PDUs of a burst. The channels are never closed.
const inputCapacity = 1024

// areaNeighbor floods the LSPs of the area to the router, with the router's own state machines.
type areaNeighbor struct {
	connection *packetsocket.LLCConn
	machine    adjacency.Machine
	instance   *isis.Instance
	received   chan []byte
	// injected takes the LSPs that arrive from the core router together.
	injected chan [][]byte
}

// newAreaNeighbor runs inside the namespace of device.
func newAreaNeighbor(link uplink, root int, device string, address netip.Addr) (*areaNeighbor, error) {
	found, err := net.InterfaceByName(device)
	if err != nil {
		return nil, err
	}
	n := &areaNeighbor{received: make(chan []byte, inputCapacity), injected: make(chan [][]byte)}
	addressing := areaAddressing
	addressing.Addresses = []netip.Addr{address}
	n.machine.Configure(adjacency.Config{
		SystemID: wire.SystemID(link.neighbor), CircuitID: uint32(root), Addressing: addressing, Key: password,
		HelloInterval: time.Second, HoldTime: time.Minute,
	}, time.Now())
	n.instance, err = isis.New(isis.Config{
		SystemID: wire.SystemID(link.neighbor), Addressing: addressing, Key: password,
		Circuits: []isis.CircuitConfig{{Port: routerPort, Metric: uint32(link.metric)}, {Port: corePort, Metric: accessMetric}},
	}, nil, time.Now())
	if err != nil {
		return nil, err
	}
	n.instance.SetAdjacency(corePort, wire.Adjacency{State: wire.Up, Neighbor: wire.SystemID(link.core), Families: addressing.Families})
	n.connection, err = packetsocket.ListenLLC(found.Index, packetsocket.SAPOSI, wire.AllIntermediateSystems)
	return n, err
}

// run keeps the link down until the first LSPs have been injected.
func (n *areaNeighbor) run(ctx context.Context) {
	defer n.connection.Close()
	go n.connection.Serve(func(_ packetsocket.MAC, pdu []byte) {
		select {
		case n.received <- slices.Clone(pdu):
		case <-ctx.Done():
		}
	})
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case pdu := <-n.received:
			if n.machine.Receive(pdu, time.Now()) {
				_ = n.instance.Receive(routerPort, pdu, time.Now()) // A lasting error shows as missing routes.
			}
		case lsps := <-n.injected:
			for _, lsp := range lsps {
				_ = n.instance.Receive(corePort, lsp, time.Now()) // Likewise.
			}
			n.machine.SetLink(adjacency.LinkUp, time.Now())
		}
		if deadline := n.advance(time.Now()); !deadline.IsZero() {
			timer.Reset(time.Until(deadline))
		}
	}
}

// advance ignores the errors of the socket, since IS-IS repeats what a link loses.
func (n *areaNeighbor) advance(now time.Time) (deadline time.Time) {
	hello, deadline := n.machine.Advance(now)
	if hello != nil {
		_ = n.connection.Send(wire.AllIntermediateSystems, hello)
	}
	n.instance.SetAdjacency(routerPort, n.machine.GetAdjacency())
	for {
		effects := n.instance.Advance(now)
		for _, transmission := range effects.Transmissions {
			if transmission.Port == routerPort {
				_ = n.connection.Send(wire.AllIntermediateSystems, transmission.PDU)
			}
		}
		if len(effects.Records) == 0 {
			return wait.GetEarlierDeadline(deadline, effects.Deadline)
		}
		n.instance.ConfirmStored(effects.Batch)
	}
}
