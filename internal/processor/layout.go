package processor

import (
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// layout is a config with the IDs by which the FIB names its ports and
// neighbors. It is immutable.
type layout struct {
	// config omits the ports and neighbors that wait for an ID, and what depends on them. isPartial is then set.
	config    compiledConfig
	isPartial bool
	portIDs   map[string]route.PortID
	sources   map[netip.Addr]route.SourceID
	ports     map[string]cardlink.Port
	// cardSettings is ready on a standby, so that its takeover need not encode them.
	cardSettings cardlink.EncodedSettings
}

func newLayout(compiled compiledConfig, portIDs map[string]route.PortID, sources map[netip.Addr]route.SourceID) *layout {
	l := &layout{config: compiled, portIDs: portIDs, sources: sources, ports: map[string]cardlink.Port{}}
	if l.isPartial = len(portIDs) < len(compiled.Ports) || len(sources) < len(compiled.Neighbors); l.isPartial {
		l.config.Router = omitUnassigned(*compiled.Router, portIDs, sources)
	}
	for _, port := range l.config.Ports {
		l.ports[port.Name] = cardlink.Port{ID: portIDs[port.Name], Port: port}
	}
	l.config.sessions = newSessionIndex(l.config.Router)
	l.cardSettings = l.getCardSettings().Encode()
	return l
}

// omitUnassigned returns router without the ports and neighbors that have no ID, and the routes through those ports.
func omitUnassigned(router config.Router, portIDs map[string]route.PortID, sources map[netip.Addr]route.SourceID) *config.Router {
	router.Ports = slices.DeleteFunc(slices.Clone(router.Ports), func(port config.Port) bool { return portIDs[port.Name] == 0 })
	router.Neighbors = slices.DeleteFunc(slices.Clone(router.Neighbors), func(n config.Neighbor) bool { return sources[n.Address] == 0 })
	peers := map[netip.Addr]bool{}
	for _, port := range router.Ports {
		peers[port.IPv4.Peer], peers[port.IPv6.Peer] = true, true
	}
	router.Routes = slices.DeleteFunc(slices.Clone(router.Routes), func(r config.Route) bool { return r.NextHop.IsValid() && !peers[r.NextHop] })
	return &router
}

// assignLayout keeps the IDs that directory has for the parts of compiled. It returns
// previous, which may be nil, if that is the result.
func assignLayout(compiled compiledConfig, directory fib.Directory, previous *layout) *layout {
	names, addresses := mergeIDs(directory.RemovedPorts, directory.Ports), map[route.SourceID]netip.Addr{}
	if previous != nil {
		previous.applyRenames(names, compiled.Ports)
	}
	applyBFDRenames(names, directory.Histories, compiled.Router)
	for source, state := range directory.Neighbors {
		addresses[source] = state.Address
	}
	addresses = mergeIDs(directory.RemovedSources, addresses)
	portIDs := assignIDs(names, route.FirstPort, fib.MaxPort, compiled.Ports, func(port config.Port) string { return port.Name })
	neighbors := slices.DeleteFunc(slices.Clone(compiled.Neighbors), func(n config.Neighbor) bool { return portIDs[n.Port] == 0 })
	sources := assignIDs(addresses, route.FirstNeighborSource, fib.MaxSource, neighbors, func(n config.Neighbor) netip.Addr { return n.Address })
	if (&layout{config: compiled, portIDs: portIDs, sources: sources}).equals(previous) {
		return previous
	}
	return newLayout(compiled, portIDs, sources)
}

// mergeIDs returns the keys of both maps by ID. A removed ID whose key has a current one stays in use, with the zero key.
func mergeIDs[ID, Key comparable](removed, current map[ID]Key) map[ID]Key {
	merged, isCurrent := map[ID]Key{}, map[Key]bool{}
	for _, key := range current {
		isCurrent[key] = true
	}
	for id, key := range removed {
		if isCurrent[key] {
			key = *new(Key)
		}
		merged[id] = key
	}
	maps.Copy(merged, current)
	return merged
}

// applyRenames passes the ID in names of each port of l that ports lacks to a new port with the same link.
// The FIB entries with that ID then still lead to their next hop.
func (l *layout) applyRenames(names map[route.PortID]string, ports []config.Port) {
	getLinkKey := func(port config.Port) config.Port {
		return config.Port{IPv4: port.IPv4, IPv6: port.IPv6, Host: port.Host, Transport: config.Transport{Remote: port.Transport.Remote}}
	}
	hasID, isConfigured, newNames := map[string]bool{}, map[string]bool{}, map[config.Port]string{}
	for _, name := range names {
		hasID[name] = true
	}
	for _, port := range ports {
		if isConfigured[port.Name] = true; !hasID[port.Name] {
			newNames[getLinkKey(port)] = port.Name
		}
	}
	for _, port := range l.listPorts() {
		if key := getLinkKey(port.Port); newNames[key] != "" && !isConfigured[port.Name] && names[port.ID] == port.Name {
			names[port.ID] = newNames[key]
			delete(newNames, key)
		}
	}
}

// applyBFDRenames passes the ID in names of each port that router lacks to a new port with the same remote BFD
// endpoint. That port has the same neighbor, and must continue the history, which the directory keeps by ID.
func applyBFDRenames(names map[route.PortID]string, histories map[route.PortID]fib.PortHistory, router *config.Router) {
	hasID, isConfigured, newPorts, newNames := map[string]bool{}, map[string]bool{}, map[string]*config.Port{}, map[netip.AddrPort]string{}
	for _, name := range names {
		hasID[name] = true
	}
	for index, port := range router.Ports {
		if isConfigured[port.Name] = true; !hasID[port.Name] && !port.Host && !port.BFD.Disabled {
			newPorts[port.Name], newNames[port.BFD.Transport.Remote] = &router.Ports[index], port.Name
		}
	}
	for _, neighbor := range router.Neighbors { // An IPv6 neighbor may add a second session.
		if port, remote := newPorts[neighbor.Port], neighbor.Transport.Remote.Addr(); port != nil && remote.WithZone("") == port.IPv6.Peer {
			newNames[netip.AddrPortFrom(remote, port.BFD.Transport.Remote.Port())] = port.Name
		}
	}
	for _, id := range slices.Sorted(maps.Keys(histories)) {
		for _, history := range histories[id] {
			if name := newNames[history.Remote]; history.Remote.IsValid() && name != "" && !hasID[name] && !isConfigured[names[id]] {
				names[id], hasID[name] = name, true
			}
		}
	}
}

// assignIDs returns an ID for each item's key: the one that it has in previous, or else the lowest free one from
// first to last. FIB entries may still name every ID in previous, so the keys for which no other is left get none.
func assignIDs[ID ~uint16, Key comparable, Item any](previous map[ID]Key, first, last ID, items []Item, getKey func(Item) Key) map[Key]ID {
	previousIDs := make(map[Key]ID, len(previous))
	var free []ID
	for id := first; id <= last; id++ {
		if key, isUsed := previous[id]; isUsed {
			previousIDs[key] = id
		} else {
			free = append(free, id)
		}
	}
	ids := make(map[Key]ID, len(items))
	for _, item := range items {
		if key := getKey(item); previousIDs[key] != 0 {
			ids[key] = previousIDs[key]
		} else if len(free) > 0 {
			ids[key], free = free[0], free[1:]
		}
	}
	return ids
}

func (l *layout) equals(other *layout) bool {
	return other != nil && l.config.revision == other.config.revision && maps.Equal(l.portIDs, other.portIDs) && maps.Equal(l.sources, other.sources)
}

// keepsNeighbor reports whether the rib.Neighbor that previous has for address
// also serves l. Its AS and its source are fixed.
func (l *layout) keepsNeighbor(previous *layout, address netip.Addr) bool {
	source, isConfigured := l.sources[address]
	return isConfigured && previous.sources[address] == source && l.config.FindNeighbor(address).AS == previous.config.FindNeighbor(address).AS
}

func (l *layout) describe() replication.Layout {
	return replication.Layout{Revision: l.config.revision, Text: l.config.text, PortIDs: l.portIDs, Sources: l.sources}
}

func (l *layout) listPorts() (ports []cardlink.Port) {
	for _, port := range l.config.Ports {
		ports = append(ports, l.ports[port.Name])
	}
	return ports
}

func (l *layout) getCardSettings() cardlink.Settings {
	settings := cardlink.Settings{Revision: l.config.revision, Ports: l.listPorts(), Neighbors: l.config.Neighbors, InputMbps: l.config.BGP.CardInputMbps}
	settings.ISIS, settings.Loopback = l.config.ISIS, l.config.Loopback
	settings.Drain = l.config.Drain
	settings.SettingsHashes = map[netip.Addr]uint64{}
	for _, neighbor := range l.config.Neighbors {
		if !l.ports[neighbor.Port].Disabled { // Without a processor, the card then ends the session like that of a removed neighbor.
			settings.SettingsHashes[neighbor.Address] = l.config.HashSessionSettings(&neighbor)
		}
	}
	if l.config.hasGracefulRestart() {
		settings.GracePeriod = l.config.BGP.GracePeriod
	}
	if l.config.BGP.HasNonstopRouting() {
		settings.GracePeriod, settings.SuccessorTimeout = max(settings.GracePeriod, cardlink.ContinuationTimeout), l.config.BGP.GracePeriod
	}
	return settings
}

func (l *layout) getRIBSettings() rib.Settings {
	return rib.Settings{
		AS: l.config.AS, RouterID: l.config.RouterID, ClusterID: l.config.BGP.ClusterID,
		AlwaysCompareMED: l.config.BGP.AlwaysCompareMED, MaximumPaths: l.config.BGP.MaximumPaths, NonstopRouting: true,
	}
}

func (l *layout) getRIBConfig(configured *config.Neighbor) rib.NeighborConfig {
	port := l.ports[configured.Port]
	return rib.NeighborConfig{
		Source:                l.sources[configured.Address],
		Address:               configured.Address,
		AS:                    configured.AS,
		Port:                  port.ID,
		IsLoopback:            port.IsLoopback,
		LocalNextHops:         [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Address, route.IPv6: port.IPv6.Address},
		ReflectorClient:       *configured.RouteReflectorClient,
		NextHopSelf:           *configured.NextHopSelf,
		EnforceFirstAS:        *configured.EnforceFirstAS,
		EnforceLinkNextHop:    *configured.EnforceLinkNextHop,
		Import:                l.config.policies.GetImportPolicy(configured),
		Export:                l.config.policies.GetExportPolicy(configured),
		DrainsImport:          l.config.drainsImport(configured),
		DrainsExport:          l.config.drainsExport(configured),
		MaximumPrefixes:       configured.MaximumPrefixes,
		MaximumAttributeBytes: configured.MaximumAttributeBytes,
	}
}

// listLocalRoutes resolves the configured routes to ports, and adds the subnets of the interfaces.
// Without a host port, packets for the router's own prefixes are discarded.
func listLocalRoutes(routes []config.Route, ports []cardlink.Port) []rib.LocalRoute {
	hostPort, portsByPeer := route.DiscardPort, map[netip.Addr]route.PortID{}
	portsBySubnet := map[netip.Prefix]route.PortID{}
	for _, port := range ports {
		for _, subnet := range port.ListSubnets() {
			portsBySubnet[subnet] = port.ID
		}
		portsByPeer[port.IPv4.Peer], portsByPeer[port.IPv6.Peer] = port.ID, port.ID
		if port.Host {
			hostPort = port.ID
		}
	}
	local := make([]rib.LocalRoute, len(routes))
	for index, configured := range routes {
		port := hostPort
		switch basePort, isSubnet := portsBySubnet[configured.Prefix]; {
		case isSubnet:
			port = basePort
			delete(portsBySubnet, configured.Prefix)
		case configured.Discard:
			port = route.DiscardPort
		case configured.NextHop.IsValid():
			port = portsByPeer[configured.NextHop]
		}
		local[index] = rib.LocalRoute{Prefix: route.PrefixFrom(configured.Prefix), Port: port, Originate: configured.Originate}
	}
	for _, subnet := range slices.SortedFunc(maps.Keys(portsBySubnet), netip.Prefix.Compare) {
		local = append(local, rib.LocalRoute{Prefix: route.PrefixFrom(subnet), Port: portsBySubnet[subnet]})
	}
	return local
}
