// Package topology describes a lab network. A File is the compact form that
// people write. Expand turns it, deterministically, into a Topology: one
// complete config for each router, and the endpoints of every emulated neighbor.
//
// Link addresses (BGP next hops) come from 100.64.0.0/10 and fd00::/8 and are
// never socket destinations. Sockets use one /16 of 127.0.0.0/8 for each lab.
// Every card has one address there, and its ports share three sockets: BGP, BFD
// and packets. Every emulated neighbor has its own address, by which the card
// recognizes it. Only links between machines use host addresses.
package topology

import (
	"net/netip"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// Topology is an expanded File. It is immutable, and apart from loopback
// endpoints it is the same on every machine of a lab. Its JSON form holds only
// File and Placement, so it stays small.
type Topology struct {
	File      *File
	Placement Placement

	Name        string
	GracePeriod time.Duration
	Workload    workload.Spec
	Routers     []*Router
	// Neighbors lists the emulated neighbors of all routers.
	Neighbors []*Neighbor
	// Links lists the links between routers.
	Links []*Link
	// Proxies lists the paths that the lab forwards itself, so that it can cut them.
	Proxies []Proxy
	// HostPortCounts is, for each machine, the number of Placement.Ports that its links use.
	HostPortCounts []int

	routersByName   map[string]*Router
	neighborsByName map[string]*Neighbor
}

// Router is one router of a topology.
type Router struct {
	// Index is the router's position in Topology.Routers.
	Index int
	Name  string
	// Role is a label by which scenarios select routers, such as "core".
	Role    string
	Machine int
	// Config is complete: ConfigText as the config package parses it.
	Config     *config.Router
	ConfigText []byte
	// Neighbors lists the router's emulated neighbors.
	Neighbors []*Neighbor
	// Links lists the router's links to other routers.
	Links []*Link
	// Host is the lab's end of the host port, which is named HostPortName. It
	// is nil unless the router has a route to its host port.
	Host *config.Transport
}

// HostPortName is the name of a router's host port. Every other port has the
// name of the router or the short name of the emulated neighbor at its far end.
const HostPortName = "host"

// Neighbor is an emulated neighbor. Addresses and transports are given
// from its own side: Address and Local are the neighbor's, Peer and Remote the
// router's. It must send and dial from its Local address.
type Neighbor struct {
	// Index is the neighbor's position in Topology.Neighbors. It identifies
	// the neighbor's feed in the workload.
	Index int
	// Name is "ROUTER/PORT", such as "edge-1/transit-0".
	Name string
	// Group is the name of the neighbor's NeighborGroup.
	Group  string
	Router *Router
	// Port and Card locate the link on Router.
	Port string
	Card int

	AS       uint32
	RouterID netip.Addr
	// Families are carried by one session, whose neighbor address is IPv4.Address.
	Families   route.FamilySet
	IPv4, IPv6 config.LinkAddress
	// BGP, BFD and Packets are the socket endpoints of the three protocols.
	BGP, BFD, Packets config.Transport
	// BFDDisabled is set if neither side runs BFD.
	BFDDisabled bool

	Feed workload.FeedSpec
	// Behavior is the initial behavior. Faults can change it.
	Behavior workload.Behavior
}

// Link joins two routers. Its session is iBGP if they have the same AS.
type Link struct {
	Ends [2]LinkEnd
}

// LinkEnd is one router's side of a Link.
type LinkEnd struct {
	Router *Router
	Port   string
	Card   int
	// IPv4 and IPv6 hold this side's address and the other side's as Peer.
	IPv4, IPv6 config.LinkAddress
}

// Proxy forwards one protocol between two routers or two processes of a router.
type Proxy struct {
	Machine  int
	TCP, UDP bool
	Ends     [2]ProxyEnd
}

// ProxyEnd is one party of a Proxy. The other party reaches it at Alias, and
// receives its traffic from there.
type ProxyEnd struct {
	// Name is "ROUTER" or "ROUTER/PROCESS".
	Name            string
	Endpoint, Alias netip.AddrPort
}

// GetEnds returns router's end of the link, then the other end.
func (l *Link) GetEnds(router *Router) (near, far LinkEnd) {
	if l.Ends[0].Router == router {
		return l.Ends[0], l.Ends[1]
	}
	return l.Ends[1], l.Ends[0]
}

// GetRouter returns the router with the given name, or nil.
func (t *Topology) GetRouter(name string) *Router { return t.routersByName[name] }

// GetNeighbor returns the emulated neighbor named "ROUTER/PORT", or nil.
func (t *Topology) GetNeighbor(name string) *Neighbor { return t.neighborsByName[name] }

// GetRoutersOn returns the routers of one machine.
func (t *Topology) GetRoutersOn(machine int) []*Router {
	var routers []*Router
	for _, router := range t.Routers {
		if router.Machine == machine {
			routers = append(routers, router)
		}
	}
	return routers
}

// GetNeighborsOn returns the emulated neighbors of one machine. Each runs on
// the machine of its router.
func (t *Topology) GetNeighborsOn(machine int) []*Neighbor {
	var neighbors []*Neighbor
	for _, router := range t.GetRoutersOn(machine) {
		neighbors = append(neighbors, router.Neighbors...)
	}
	return neighbors
}
