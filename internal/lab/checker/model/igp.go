package model

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/route"
)

// Unreachable is the cost to a router without a path. Three such costs can be added.
const Unreachable = math.MaxInt64 / 4

// IGP holds the shortest paths between all routers. Equal states share one IGP, so its pointer can be compared.
type IGP struct {
	network *Network
	// metrics is indexed by Session.ID. It is 0 unless the session is the end of a circuit that is up at both ends.
	metrics []int
	// isOverloaded and both levels of costs are indexed by topology.Router.Index.
	isOverloaded []bool
	costs        [][]int
}

func (n *Network) getIGP(state State) *IGP {
	created := &IGP{network: n, metrics: make([]int, len(n.Sessions))}
	getMetric := func(end *Session) int {
		port := state.Configs[end.routerIndex].FindPort(end.Port)
		if port == nil || port.Disabled || port.ISIS == nil || state.DownPorts.Has(uint32(end.ID)) {
			return 0
		}
		return int(port.ISIS.Metric)
	}
	var key []byte
	for _, end := range n.circuits {
		if getMetric(end.Reverse) != 0 {
			created.metrics[end.ID] = getMetric(end)
		}
		key = fmt.Appendf(key, "%d ", created.metrics[end.ID])
	}
	for _, settings := range state.Configs {
		created.isOverloaded = append(created.isOverloaded, settings.ISIS.Overload)
		key = append(key, encodeBool(settings.ISIS.Overload))
	}
	cached, found := n.igps.Load(string(key))
	if !found {
		for source := range state.Configs {
			created.costs = append(created.costs, created.computeCosts(source))
		}
		cached, _ = n.igps.LoadOrStore(string(key), created)
	}
	return cached.(*IGP)
}

// computeCosts is the algorithm of Bellman and Ford. No path crosses an overloaded router.
func (g *IGP) computeCosts(source int) []int {
	costs := slices.Repeat([]int{Unreachable}, len(g.isOverloaded))
	costs[source] = 0
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, end := range g.network.circuits {
			from, to, metric := end.routerIndex, end.Reverse.routerIndex, g.metrics[end.ID]
			if metric != 0 && (from == source || !g.isOverloaded[from]) && costs[from]+metric < costs[to] {
				costs[to], hasChanged = costs[from]+metric, true
			}
		}
	}
	return costs
}

// GetCost returns the length of the shortest path, or Unreachable.
func (g *IGP) GetCost(source, destination *topology.Router) int {
	return g.costs[source.Index][destination.Index]
}

// leadsTo reports whether the router at the far end of a circuit takes packets for destination.
func (g *IGP) leadsTo(end *Session, destination *topology.Router) bool {
	if g.metrics[end.ID] == 0 {
		return false
	}
	next := end.Reverse.Router
	return next == destination || !g.isOverloaded[next.Index] && g.GetCost(next, destination) < Unreachable
}

// ListFirstHops returns the ports of source on the shortest paths to destination.
func (g *IGP) ListFirstHops(source, destination *topology.Router) (ports []*Session) {
	for _, end := range g.network.GetSessions(source) {
		if g.leadsTo(end, destination) && g.metrics[end.ID]+g.GetCost(end.Reverse.Router, destination) == g.GetCost(source, destination) {
			ports = append(ports, end)
		}
	}
	return ports
}

// ListLoopFreePorts returns the ports of source whose routers do not return a packet for destination (RFC 5286, inequality 1).
// They include those of ListFirstHops.
func (g *IGP) ListLoopFreePorts(source, destination *topology.Router) (ports []*Session) {
	for _, end := range g.network.GetSessions(source) {
		if !g.leadsTo(end, destination) {
			continue
		}
		// No router sends transit traffic back to an overloaded one.
		next := end.Reverse.Router
		if g.isOverloaded[source.Index] || g.GetCost(next, destination) < g.GetCost(next, source)+g.GetCost(source, destination) {
			ports = append(ports, end)
		}
	}
	return ports
}

// loopback is the next hop of a path from a session between loopbacks.
type loopback struct {
	owner *topology.Router
	// ports holds, by family, the name of the recursive next hop, or "" without an address.
	ports [route.FamilyCount]string
}

func newLoopback(owner *topology.Router) *loopback {
	created := &loopback{owner: owner}
	for _, family := range route.Families {
		if address := owner.Config.Loopback.Get(family); address.IsValid() {
			created.ports[family] = record.GetRecursivePort(netip.PrefixFrom(address, address.BitLen()))
		}
	}
	return created
}

// findIGPRoute returns a router's route to the prefix, if that is another router's loopback and is reachable.
func (s *Solution) findIGPRoute(routerIndex int) (found Route, isFound bool) {
	owner := s.model.network.loopbackOwners[s.destination.Prefix]
	if owner == nil || owner.Index == routerIndex || s.model.IGP.costs[routerIndex][owner.Index] == Unreachable {
		return Route{}, false
	}
	return Route{Port: s.model.routers[owner.Index].loopback.ports[s.family], NextHop: owner, IsLocal: true}, true
}
