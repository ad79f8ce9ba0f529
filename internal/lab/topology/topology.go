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
	"cmp"
	"net/netip"
	"slices"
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
	// Links lists the links between routers, and then their sessions between loopbacks.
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
	// Links lists the router's part of Topology.Links.
	Links []*Link
	// Host is the lab's end of the host port, which is named HostPortName. It
	// is nil unless the router has a route to its host port.
	Host *config.Transport

	loopbackSessionNames map[netip.Addr]string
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

// LinkKind tells whether a Link has a port, a BGP session or both.
type LinkKind uint8

// The kinds of links.
const (
	// Direct is a port with a BGP session.
	Direct LinkKind = iota
	// Circuit is a port with an IS-IS adjacency, and no BGP session.
	Circuit
	// LoopbackSession is an iBGP session between loopbacks. It has no port, and runs over the machines' own network.
	LoopbackSession
)

// HasPort reports whether packets and BFD use the link.
func (k LinkKind) HasPort() bool { return k != LoopbackSession }

// HasSession reports whether the link has a BGP session.
func (k LinkKind) HasSession() bool { return k != Circuit }

// Link joins two routers. Its session is iBGP if they have the same AS.
type Link struct {
	Kind LinkKind
	Ends [2]LinkEnd
}

// LinkEnd is one router's side of a Link.
type LinkEnd struct {
	Router *Router
	// Port is the result of GetSessionName for a LoopbackSession, whose Card has no meaning.
	Port string
	Card int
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

// CountLinks returns the number of the router's links whose kind matches.
func (r *Router) CountLinks(matches func(LinkKind) bool) (count int) {
	for _, link := range r.Links {
		if matches(link.Kind) {
			count++
		}
	}
	return count
}

// GetEnds returns router's end of the link, then the other end.
func (l *Link) GetEnds(router *Router) (near, far LinkEnd) {
	if l.Ends[0].Router == router {
		return l.Ends[0], l.Ends[1]
	}
	return l.Ends[1], l.Ends[0]
}

// GetSessionName returns the name by which targets and records know the BGP neighbor at address:
// "loopback:ROUTER" for a LoopbackSession, and otherwise that of its port.
func (r *Router) GetSessionName(port string, address netip.Addr) string {
	return cmp.Or(r.loopbackSessionNames[address], port)
}

// FindComponents returns a number for each router. Two are equal if the circuits for which isUp is true join their routers.
func (t *Topology) FindComponents(isUp func(*Link) bool) []int {
	components := make([]int, len(t.Routers))
	for _, first := range t.Routers {
		if components[first.Index] != 0 {
			continue
		}
		components[first.Index] = first.Index + 1
		for queue := []*Router{first}; len(queue) > 0; queue = queue[1:] {
			for _, link := range queue[0].Links {
				if _, far := link.GetEnds(queue[0]); link.Kind == Circuit && components[far.Router.Index] == 0 && isUp(link) {
					components[far.Router.Index] = first.Index + 1
					queue = append(queue, far.Router)
				}
			}
		}
	}
	return components
}

// HasISIS reports whether any router runs IS-IS.
func (t *Topology) HasISIS() bool {
	return slices.ContainsFunc(t.Routers, func(router *Router) bool { return router.Config.ISIS.IsEnabled() })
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
