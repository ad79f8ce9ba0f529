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
	config  compiledConfig
	portIDs map[string]route.PortID
	sources map[netip.Addr]route.SourceID
	ports   map[string]cardlink.Port
	// cardSettings is ready on a standby, so that its takeover need not encode them.
	cardSettings cardlink.EncodedSettings
}

func newLayout(compiled compiledConfig, portIDs map[string]route.PortID, sources map[netip.Addr]route.SourceID) *layout {
	l := &layout{config: compiled, portIDs: portIDs, sources: sources, ports: map[string]cardlink.Port{}}
	for _, port := range compiled.Ports {
		l.ports[port.Name] = cardlink.Port{ID: portIDs[port.Name], Port: port}
	}
	l.cardSettings = l.getCardSettings().Encode()
	return l
}

// assignLayout keeps the IDs that directory has for the parts of compiled. It returns
// previous, which may be nil, if that is the result.
func assignLayout(compiled compiledConfig, directory fib.Directory, previous *layout) *layout {
	names, addresses := map[route.PortID]string{}, map[route.SourceID]netip.Addr{}
	maps.Copy(names, directory.RemovedPorts)
	maps.Copy(names, directory.Ports)
	maps.Copy(addresses, directory.RemovedSources)
	for source, state := range directory.Neighbors {
		addresses[source] = state.Address
	}
	portIDs := assignIDs(names, route.FirstPort, fib.MaxPort, compiled.Ports, func(port config.Port) string { return port.Name })
	sources := assignIDs(addresses, route.FirstNeighborSource, fib.MaxSource, compiled.Neighbors, func(n config.Neighbor) netip.Addr { return n.Address })
	if (&layout{config: compiled, portIDs: portIDs, sources: sources}).equals(previous) {
		return previous
	}
	return newLayout(compiled, portIDs, sources)
}

// assignIDs returns an ID for each item's key: the one that it has in previous,
// or else the lowest free one from first to last. FIB entries may still name the ID
// of a removed key, so that is reused only if no other is left.
func assignIDs[ID ~uint16, Key comparable, Item any](previous map[ID]Key, first, last ID, items []Item, getKey func(Item) Key) map[Key]ID {
	ids := make(map[Key]ID, len(items))
	for _, item := range items {
		ids[getKey(item)] = 0
	}
	var unused, released []ID
	for id := first; id <= last; id++ {
		key, isPrevious := previous[id]
		switch _, isKept := ids[key]; {
		case !isPrevious:
			unused = append(unused, id)
		case isKept:
			ids[key] = id
		default:
			released = append(released, id)
		}
	}
	free := slices.Concat(unused, released)
	for _, item := range items {
		if key := getKey(item); ids[key] == 0 {
			ids[key], free = free[0], free[1:] // The config's limits leave enough IDs.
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
	settings.SettingsHashes = map[netip.Addr]uint64{}
	for _, neighbor := range l.config.Neighbors {
		settings.SettingsHashes[neighbor.Address] = l.config.HashSessionSettings(&neighbor)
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
		AlwaysCompareMED: l.config.BGP.AlwaysCompareMED, NonstopRouting: true,
	}
}

func (l *layout) getRIBConfig(configured *config.Neighbor) rib.NeighborConfig {
	port := l.ports[configured.Port]
	return rib.NeighborConfig{
		Source:                l.sources[configured.Address],
		Address:               configured.Address,
		AS:                    configured.AS,
		Port:                  port.ID,
		LocalNextHops:         [route.FamilyCount]netip.Addr{route.IPv4: port.IPv4.Address, route.IPv6: port.IPv6.Address},
		ReflectorClient:       *configured.RouteReflectorClient,
		NextHopSelf:           *configured.NextHopSelf,
		EnforceFirstAS:        *configured.EnforceFirstAS,
		Import:                l.config.policies.GetImportPolicy(configured),
		Export:                l.config.policies.GetExportPolicy(configured),
		MaximumPrefixes:       configured.MaximumPrefixes,
		MaximumAttributeBytes: configured.MaximumAttributeBytes,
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
