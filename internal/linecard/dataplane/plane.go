// Package dataplane forwards the packets of one line card.
//
//	Ethernet, GRE socket or TUN device -> FIB lookup, TTL decrement -+-> Ethernet, GRE socket or TUN device
//	fabric socket (from another card) -------------------------------+-> fabric socket (to another card)
//
// Plane.Forward runs in the card's fast path, and follows the rules of package
// fastpath. It reads an immutable port table, which the Plane's other methods
// replace, and the FIB. It takes no lock and waits for nothing.
//
// Only the ingress card consults the FIB. It passes the route's port and backup
// port along with the packet, so the card that detects a port failure reroutes
// at once, whatever the size of the table, and no other card needs to know.
package dataplane

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/rcu"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/route"
)

// SocketBufferSize lets a socket queue about 10,000 small packets.
const SocketBufferSize = 4 << 20

// Options identify a card among the cards of its router.
type Options struct {
	Slot    int
	Replica *fib.Replica
	// Loop watches the sockets and devices. Its handler calls Plane.Forward.
	Loop *fastpath.Loop
	// Local is the endpoint at which this card receives from other cards.
	Local netip.AddrPort
	// Cards holds, by slot, the endpoint to which this card sends for each card.
	Cards []netip.AddrPort
	// Token is the router's secret, which authenticates packets between cards.
	Token string
}

// Port is a port of any card of the router.
type Port struct {
	ID   route.PortID
	Card int
	// Transport carries GRE-in-UDP, unless TUN names a device or Interface is set.
	Transport config.Transport
	TUN       string
	Interface Interface
	// Peers holds the link addresses of the other end. On Interface, a family without one uses the other's. Without
	// any, the port is the interface's base port, and the next hop is the destination of the packet.
	Peers [route.FamilyCount]netip.Addr
	// PathFailed holds, for each family of a port of this card, nil or a flag that
	// takes the port down while it is set.
	PathFailed [route.FamilyCount]*atomic.Bool
}

// Plane is the data plane of a card. Its methods are safe for concurrent use.
type Plane struct {
	options       Options
	authenticator authenticator
	fabricConn    *udpbatch.Conn
	table         rcu.Pointer[portTable]
	dropCounts    [dropCauseCount]atomic.Uint64
	forwarder     *forwarder
	monitor       fabricMonitor
	pdus          pduChannel

	// mutex guards the fields below. Forwarding never takes it.
	mutex           sync.Mutex
	ports           []Port
	localPorts      map[route.PortID]*localPort
	sockets         map[netip.AddrPort]*portSocket
	watched         map[int]bool
	reachable, dead fabric.MemberSet
	// deletedDevices names the TUN devices that were deleted while open. Whoever
	// did so is to create them again, with their addresses.
	deletedDevices map[string]bool
	// socketDropCounts holds the kernel's counters at the latest collectSocketDrops.
	socketDropCounts map[*udpbatch.Conn]uint32
	echoWriters      echoWriters
	// ethernet is nil until the first interface. devices is keyed by device index.
	ethernet      *ethernetForwarder
	devices       map[int]ethernetSockets
	neighbors     kernelnet.Neighbors
	attachedHosts []route.DynamicNextHop
	// localAddresses is sorted, and isLocal has the same addresses. Both are replaced, never changed.
	localAddresses []netip.Addr
	isLocal        map[route.Prefix]bool
}

// Open starts a data plane that has no ports and reaches no other card.
func Open(options Options) (*Plane, error) {
	fabricConn, err := udpbatch.Listen(options.Local, udpbatch.Options{BufferSize: SocketBufferSize, Polled: true})
	if err != nil {
		return nil, err
	}
	p := &Plane{
		options:        options,
		authenticator:  deriveAuthenticator(options.Token),
		fabricConn:     fabricConn,
		localPorts:     map[route.PortID]*localPort{},
		sockets:        map[netip.AddrPort]*portSocket{},
		watched:        map[int]bool{},
		deletedDevices: map[string]bool{},
		devices:        map[int]ethernetSockets{},
	}
	p.forwarder = newForwarder(p)
	if err := p.publishTable(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// SetPorts replaces the router's ports. A port that has not changed keeps its
// socket and its counters. A port of this card that cannot be opened, or whose
// TUN device was deleted, is down and named in the error. The next call tries it again.
func (p *Plane) SetPorts(ports []Port) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.collectSocketDrops()
	p.ports = ports
	ownPorts := map[route.PortID]Port{}
	for _, port := range ports {
		if port.Card == p.options.Slot {
			ownPorts[port.ID] = port
		}
	}
	err := errors.Join(p.openDevices(ownPorts), p.closePorts(ownPorts))
	for id, port := range ownPorts {
		if p.localPorts[id] == nil {
			err = errors.Join(err, p.openPort(port))
		}
	}
	err = errors.Join(err, p.publishTable())
	p.closeUnusedDevices(ownPorts)
	return err
}

// SetPortDown moves the traffic of families from one of this card's ports to the
// routes' backup ports, and that of the others back. The port keeps receiving.
func (p *Plane) SetPortDown(id route.PortID, families route.FamilySet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if port := p.localPorts[id]; port != nil {
		for family, isDown := range families {
			port.isDown[family].Store(isDown)
		}
	}
}

// SetReachable names the cards to which this card can send.
func (p *Plane) SetReachable(members fabric.MemberSet) { p.setMembers(&p.reachable, members) }

func (p *Plane) setMembers(field *fabric.MemberSet, members fabric.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if members != *field {
		*field = members
		_ = p.publishTable() // It adds no input, so SetPorts has reported any error.
	}
}

// SetDead names the cards that no detour can reach.
func (p *Plane) SetDead(members fabric.MemberSet) { p.setMembers(&p.dead, members) }

// Close closes all sockets and devices. Forward has no effect afterwards.
func (p *Plane) Close() error {
	err := p.SetPorts(nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.pdus.close()
	return errors.Join(err, p.replaceTable(&portTable{}), p.fabricConn.Close())
}
