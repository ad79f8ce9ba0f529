package processor

import (
	"net/netip"
	"slices"
	"sync"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// inheritance is what a new topology takes over from the previous one, or from
// the previous epoch.
type inheritance struct {
	directory  fib.Directory
	checkpoint checkpoint
}

// applyConfig applies a committed config. It resets only the sessions for which
// config.GetResetReason gives a reason.
func (a *active) applyConfig(next compiledConfig) {
	var removals sync.WaitGroup
	for address, neighbor := range a.getNeighbors() {
		// The AS of a rib.Neighbor is fixed, so another AS makes a new neighbor.
		if configured := next.FindNeighbor(address); configured == nil || configured.AS != neighbor.as {
			removals.Go(neighbor.remove)
		}
	}
	removals.Wait()
	a.rib.SetSettings(getRIBSettings(next))
	previous := a.replaceTopology(next, inheritance{directory: a.programmer.GetDirectory()})

	var changes sync.WaitGroup
	current := a.topology.Load()
	for address, neighbor := range current.neighbors {
		if previous.neighbors[address] == neighbor {
			changes.Go(func() { neighbor.reconfigure(previous, current) })
		}
	}
	changes.Wait()
	a.logger.Info("config applied", "revision", next.revision)
}

// replaceTopology configures the cards, the ports and the local routes, and
// starts the sessions that are new. It returns the previous topology, if any.
func (a *active) replaceTopology(compiled compiledConfig, inherited inheritance) (previous *topology) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous = a.topology.Load()
	next := &topology{
		config: compiled, ports: map[string]cardlink.Port{},
		neighbors: map[netip.Addr]*neighbor{}, pacedNeighbors: map[netip.Addr]bool{},
	}
	a.bandwidth.SetMbps(compiled.BGP.TotalBandwidthMbps)

	settings := cardlink.Settings{Neighbors: compiled.Neighbors, InputMbps: compiled.BGP.CardInputMbps}
	if compiled.hasGracefulRestart() {
		settings.GracePeriod = compiled.BGP.GracePeriod
	}
	portIDs := assignIDs(inherited.directory.Ports, route.FirstPort, compiled.Ports, func(port config.Port) string { return port.Name })
	for index, port := range compiled.Ports {
		next.ports[port.Name] = cardlink.Port{ID: portIDs[index], Port: port}
		settings.Ports = append(settings.Ports, next.ports[port.Name])
	}
	a.programmer.Configure(settings)
	a.updateRIBPorts(next)
	if err := a.rib.SetLocalRoutes(listLocalRoutes(compiled.Routes, settings.Ports)); err != nil {
		a.logger.Error("cannot install all local routes", "error", err)
	}

	addresses := map[route.SourceID]netip.Addr{}
	for source, state := range inherited.directory.Neighbors {
		addresses[source] = state.Address
	}
	sources := assignIDs(addresses, route.FirstNeighborSource, compiled.Neighbors, func(n config.Neighbor) netip.Addr { return n.Address })
	for source := range addresses {
		if !slices.Contains(sources, source) {
			a.programmer.UpdateNeighbor(fib.NeighborUpdate{Source: source})
		}
	}
	for index, source := range sources {
		configured := &compiled.Neighbors[index]
		next.pacedNeighbors[configured.Address] = next.ports[configured.Port].BGPBandwidthMbps > 0
		if previous.hasNeighbor(configured) {
			next.neighbors[configured.Address] = previous.neighbors[configured.Address]
		} else {
			next.neighbors[configured.Address] = a.startNeighbor(next, configured, source, inherited)
		}
	}
	a.topology.Store(next)
	a.updateLinks()
	return previous
}

// hasNeighbor reports whether t, which may be nil, has a neighbor with the
// address and the AS of configured.
func (t *topology) hasNeighbor(configured *config.Neighbor) bool {
	return t != nil && t.neighbors[configured.Address] != nil && t.neighbors[configured.Address].as == configured.AS
}

// assignIDs returns an ID for each item: the one that its key has in previous,
// or else the lowest free one from first up.
func assignIDs[ID ~uint16, Key comparable, Item any](previous map[ID]Key, first ID, items []Item, getKey func(Item) Key) []ID {
	known := make(map[Key]ID, len(previous))
	for id, key := range previous {
		known[key] = id
	}
	ids, used := make([]ID, len(items)), map[ID]bool{}
	for index, item := range items {
		ids[index] = known[getKey(item)]
		used[ids[index]] = true
	}
	next := first
	for index, id := range ids {
		if id != 0 {
			continue
		}
		for used[next] {
			next++
		}
		ids[index], used[next] = next, true
	}
	return ids
}

// hasGracefulRestart reports whether the cards keep their routes through a takeover.
func (c compiledConfig) hasGracefulRestart() bool {
	return *c.BGP.GracefulRestart || slices.ContainsFunc(c.Neighbors, func(n config.Neighbor) bool { return *n.GracefulRestart })
}

func getRIBSettings(compiled compiledConfig) rib.Settings {
	return rib.Settings{
		AS: compiled.AS, RouterID: compiled.RouterID,
		ClusterID: compiled.BGP.ClusterID, AlwaysCompareMED: compiled.BGP.AlwaysCompareMED,
	}
}

// listLocalRoutes resolves the configured routes to ports. Without a host port,
// packets for the router's own prefixes are discarded.
func listLocalRoutes(routes []config.Route, ports []cardlink.Port) []rib.LocalRoute {
	hostPort, portsByPeer := route.DiscardPort, map[netip.Addr]route.PortID{}
	for _, port := range ports {
		portsByPeer[port.IPv4.Peer], portsByPeer[port.IPv6.Peer] = port.ID, port.ID
		if port.Host {
			hostPort = port.ID
		}
	}
	local := make([]rib.LocalRoute, len(routes))
	for index, configured := range routes {
		port := hostPort
		switch {
		case configured.Discard:
			port = route.DiscardPort
		case configured.NextHop.IsValid():
			port = portsByPeer[configured.NextHop]
		}
		local[index] = rib.LocalRoute{Prefix: route.PrefixFrom(configured.Prefix), Port: port, Originate: configured.Originate}
	}
	return local
}
