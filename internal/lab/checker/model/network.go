// Package model computes the routes that a network holds after a cold start. It
// is the checker's oracle: a direct reading of RFC 4271 section 9.1.2, RFC 4456
// and RFC 1997 that shares no code with the router's RIB or policy.
//
// A Network is the fixed graph of sessions. A Model adds the configs and says
// which sessions and ports are up, from which its IGP follows. Model.Solve propagates one prefix through all
// routers until no selection changes. Solutions are cached by everything on which
// they depend, and a router whose feeds are unchanged does not import them again.
package model

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// Session is one router's end of a link, and the routes that it receives there.
type Session struct {
	// ID indexes Network.Sessions. For an emulated neighbor it equals Neighbor.Index.
	ID     int
	Router *topology.Router
	Port   string
	Card   int
	// Either Neighbor or Reverse, the other router's end of the link, is set.
	Neighbor *topology.Neighbor
	Reverse  *Session
	// Kind tells whether this is only a port, only a BGP session or both.
	Kind topology.LinkKind

	// position is the index in Network.GetSessions(Router).
	position    int
	routerIndex int
}

// String returns "ROUTER/PORT".
func (s *Session) String() string { return s.Router.Name + "/" + s.Port }

// feed is the table and BGP Identifier of an emulated neighbor.
type feed struct {
	workload.Feed
	routerID netip.Addr
}

// Network is the graph of a topology's sessions. It is safe for concurrent use.
type Network struct {
	Topology *topology.Topology
	Universe *workload.Universe
	Sessions []*Session
	// Initial is the model of GetInitialState.
	Initial *Model
	// AcceptsInvalidRoutes, if set before the first Solve, admits martians and paths with an AS_SET.
	AcceptsInvalidRoutes bool

	sessionsByRouter [][]*Session
	// circuits lists both ends of every IS-IS link.
	circuits       []*Session
	loopbackOwners map[route.Prefix]*topology.Router
	// igps maps the text of the metrics and overload bits to its *IGP.
	igps sync.Map
	// feeds is indexed by topology.Neighbor.Index.
	feeds []feed
	// routers maps a *config.Router to its *router.
	routers sync.Map
	// solutions maps a solutionKey to its *Solution.
	solutions           sync.Map
	cachedSelectionSize atomic.Int64
}

// NewNetwork returns the graph of a topology whose prefixes are universe.
func NewNetwork(layout *topology.Topology, universe *workload.Universe) *Network {
	network := &Network{Topology: layout, Universe: universe, sessionsByRouter: make([][]*Session, len(layout.Routers))}
	for _, neighbor := range layout.Neighbors {
		network.addSession(neighbor.Router, neighbor.Port, neighbor.Card).Neighbor = neighbor
		network.feeds = append(network.feeds, feed{*universe.NewFeed(neighbor.Feed), neighbor.RouterID})
	}
	for _, link := range layout.Links {
		near := network.addSession(link.Ends[0].Router, link.Ends[0].Port, link.Ends[0].Card)
		far := network.addSession(link.Ends[1].Router, link.Ends[1].Port, link.Ends[1].Card)
		near.Reverse, far.Reverse, near.Kind, far.Kind = far, near, link.Kind, link.Kind
		if link.Kind == topology.Circuit {
			network.circuits = append(network.circuits, near, far)
		}
	}
	network.loopbackOwners = map[route.Prefix]*topology.Router{}
	for _, owner := range layout.Routers {
		for _, prefix := range owner.Config.Loopback.ListPrefixes() {
			network.loopbackOwners[route.PrefixFrom(prefix)] = owner
		}
	}
	network.Initial = network.NewModel(network.GetInitialState())
	return network
}

func (n *Network) addSession(owner *topology.Router, port string, card int) *Session {
	siblings := &n.sessionsByRouter[owner.Index]
	session := &Session{ID: len(n.Sessions), Router: owner, Port: port, Card: card, position: len(*siblings), routerIndex: owner.Index}
	n.Sessions, *siblings = append(n.Sessions, session), append(*siblings, session)
	return session
}

// GetSessions returns the sessions of a router, those of emulated neighbors first.
func (n *Network) GetSessions(owner *topology.Router) []*Session {
	return n.sessionsByRouter[owner.Index]
}

// FindSession returns the session on a router's port, or nil.
func (n *Network) FindSession(owner *topology.Router, port string) *Session {
	for _, session := range n.GetSessions(owner) {
		if session.Port == port {
			return session
		}
	}
	return nil
}

// FindSource returns the session of a router with the neighbor at address, or nil.
func (n *Network) FindSource(owner *topology.Router, address netip.Addr) *Session {
	for _, candidate := range n.getRouter(owner, owner.Config).peerings {
		if candidate.address == address {
			return candidate.session
		}
	}
	return nil
}

func (n *Network) getRouter(owner *topology.Router, settings *config.Router) *router {
	cached, found := n.routers.Load(settings)
	if !found {
		cached, _ = n.routers.LoadOrStore(settings, n.newRouter(owner, settings))
	}
	return cached.(*router)
}
