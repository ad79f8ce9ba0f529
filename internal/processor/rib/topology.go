package rib

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/wire/route"
)

// topology is an immutable snapshot of the settings, ports and neighbors. It is
// replaced only with the selection lock held.
type topology struct {
	settings Settings
	// ports is indexed by PortID, and neighbors by SourceID. Both have gaps.
	ports     []Port
	neighbors []*Neighbor
	// portsByPeer finds a port by a peer address that is not link-local.
	portsByPeer map[netip.Addr]route.PortID
	igp         *igpTable
	// basePorts finds a base port by its subnets. It is nil before the first ports.
	basePorts *bart.Table[route.PortID]
	// failedHosts holds each element of a Port.FailedHosts with its base port.
	failedHosts map[linkHost]bool
	// nextHops is the same table in every snapshot.
	nextHops *nexthopid.Table
	// localRoutes is the argument of SetLocalRoutes.
	localRoutes []LocalRoute
	// sharesAS tells, by SourceID, whether another neighbor has the same AS.
	sharesAS []bool
	// portNames and neighborNames are indexed likewise. They keep the last user of an ID,
	// because a selected or exported route names it for a while after its removal.
	portNames     []string
	neighborNames []NeighborName
}

type linkHost struct {
	basePort route.PortID
	address  netip.Addr
}

// isPortUp reports whether the cards can forward packets of family to the next hop id.
func (t *topology) isPortUp(id route.PortID, family route.Family) bool {
	return t.isLinkUp(id, family) && (t.failedHosts == nil || !t.hasHostFailed(id, family))
}

func (t *topology) isLinkUp(id route.PortID, family route.Family) bool {
	port := t.getPort(id)
	return port.Up && !port.FailedFamilies[family] || id == route.DiscardPort
}

func (t *topology) hasHostFailed(id route.PortID, family route.Family) bool {
	if key := t.nextHops.FindKey(id); key != nil {
		return t.failedHosts[linkHost{key.Port, key.Address}]
	}
	port := t.getPort(id)
	return t.failedHosts[linkHost{port.BasePort, port.Peers[family]}]
}

// getPort returns the base port for an attached next hop.
func (t *topology) getPort(port route.PortID) *Port {
	if port.IsDynamic() {
		port = t.nextHops.FindKey(port).GetBasePort()
	}
	if int(port) >= len(t.ports) {
		return &unknownPort
	}
	return &t.ports[port]
}

var unknownPort Port

// getAdjRIBIn returns nil if source is not a neighbor.
func (t *topology) getAdjRIBIn(source route.SourceID, family route.Family) *adjRIBIn {
	if int(source) >= len(t.neighbors) || t.neighbors[source] == nil {
		return nil
	}
	return t.neighbors[source].received[family]
}

func (t *topology) iterateNeighbors(yield func(*Neighbor) bool) {
	for _, neighbor := range t.neighbors {
		if neighbor != nil && !yield(neighbor) {
			return
		}
	}
}

func (t *topology) setPorts(portsByID []Port) {
	t.ports, t.portsByPeer = portsByID, make(map[netip.Addr]route.PortID)
	t.portNames, t.igp = slices.Clone(t.portNames), t.igp.withPorts(portsByID)
	t.failedHosts, t.basePorts = nil, new(bart.Table[route.PortID])
	for _, port := range slices.Backward(portsByID) {
		for _, subnet := range port.Subnets {
			if subnet.IsValid() && port.ID == port.BasePort {
				t.basePorts.Insert(subnet.Masked(), port.ID)
			}
		}
		for address := range port.FailedHosts.All {
			if t.failedHosts == nil {
				t.failedHosts = map[linkHost]bool{}
			}
			t.failedHosts[linkHost{port.ID, address}] = true
		}
		if port.Prefix.IsValid() {
			t.portNames = hotloop.SetElement(t.portNames, int(port.ID), port.Prefix.String())
		} else if port.Name != "" {
			t.portNames = hotloop.SetElement(t.portNames, int(port.ID), port.Name)
		}
		for _, peer := range port.Peers {
			if peer.IsValid() && !isLinkScoped(peer) {
				t.portsByPeer[peer] = port.ID
			}
		}
		// GoBGP sends its IPv4-mapped address as the IPv6 next hop of an IPv4 session.
		if peer := port.Peers[route.IPv4]; peer.IsValid() && port.Peers[route.IPv6].IsValid() {
			t.portsByPeer[netip.AddrFrom16(peer.As16())] = port.ID
		}
	}
}

// isLinkScoped reports whether address identifies a host only together with its link.
func isLinkScoped(address netip.Addr) bool {
	return address.Is6() && address.IsLinkLocalUnicast()
}

// setNeighbor assigns neighbor, which may be nil, to source.
func (t *topology) setNeighbor(source route.SourceID, neighbor *Neighbor) {
	previous := t.neighbors
	t.neighbors = hotloop.SetElement(slices.Clone(previous), int(source), neighbor)
	if neighbor != nil {
		t.neighborNames = hotloop.SetElement(slices.Clone(t.neighborNames), int(source), NeighborName{neighbor.address, neighbor.as})
	}
	t.sharesAS = hotloop.SetElement(slices.Clone(t.sharesAS), int(source), false)
	if int(source) < len(previous) && previous[source] != nil {
		t.updateSharesAS(previous[source].as)
	}
	if neighbor != nil {
		t.updateSharesAS(neighbor.as)
	}
}

// updateSharesAS sets the elements of sharesAS for the neighbors in as.
func (t *topology) updateSharesAS(as uint32) {
	var sources []route.SourceID
	for neighbor := range t.iterateNeighbors {
		if neighbor.as == as {
			sources = append(sources, neighbor.source)
		}
	}
	for _, source := range sources {
		t.sharesAS[source] = len(sources) > 1
	}
}

// editTopology publishes a modified copy of the topology and returns the
// previous one. The caller holds the configuration and selection locks.
func (r *RIB) editTopology(edit func(*topology)) (previous *topology) {
	edited := *r.topology.Load()
	edit(&edited)
	return r.topology.Swap(&edited)
}

// SetSettings applies new settings to every route.
func (tx *Transaction) SetSettings(settings Settings) {
	previous := tx.rib.topology.Load().settings
	if previous == settings {
		return
	}
	tx.rib.editTopology(func(edited *topology) { edited.settings = settings })
	if previous != (Settings{}) { // No path precedes the first settings.
		tx.markAllOutdated()
	}
}

// SetPorts commits Transaction.SetPorts alone, unless that would change nothing.
func (r *RIB) SetPorts(ports []Port) {
	if !slices.Equal(r.topology.Load().ports, indexPorts(ports)) {
		r.Commit(func(tx *Transaction) { tx.SetPorts(ports) })
	}
}

func indexPorts(ports []Port) (portsByID []Port) {
	if len(ports) > 0 { // The last port usually has the highest ID.
		portsByID = make([]Port, int(ports[len(ports)-1].ID)+1)
	}
	for _, port := range ports {
		portsByID = hotloop.SetElement(portsByID, int(port.ID), port)
	}
	return portsByID
}

// hasSameConfig compares what selection needs of a port, apart from its state.
func (p Port) hasSameConfig(other Port) bool {
	return p.Peers == other.Peers && p.Subnets == other.Subnets && p.BasePort == other.BasePort && p.IsDisabled == other.IsDisabled
}

// SetPorts replaces the set of ports. A next hop is reachable if it is the peer address of a port that is up, or
// is attached to one. A link-local one means the neighbor's own port, unless that is a route server.
func (tx *Transaction) SetPorts(ports []Port) {
	r := tx.rib
	previous := r.editTopology(func(edited *topology) { edited.setPorts(indexPorts(ports)) })
	current := r.topology.Load()
	if slices.Equal(previous.ports, current.ports) {
		return
	}
	hasNewConfig := !slices.EqualFunc(previous.ports, current.ports, Port.hasSameConfig)
	for _, table := range r.tables {
		tx.changesRules = table.updateOwnLinks(previous, current, hasNewConfig) || tx.changesRules
	}
	if current.igp != previous.igp {
		_ = tx.SetLocalRoutes(current.localRoutes) // The limits on import leave IDs for them (getReferenceLimit).
	}
	for _, table := range r.tables {
		table.abandonPorts(func(port route.PortID) bool {
			peer := previous.getPort(port).Peers[table.family]
			return peer.IsValid() && peer != current.getPort(port).Peers[table.family]
		})
		(&portChange{table: table, previous: previous, current: current}).markAffectedPrefixes()
	}
}

// IsInternalSource implements export.Topology.
func (t *topology) IsInternalSource(source route.SourceID) bool {
	return int(source) < len(t.neighbors) && t.neighbors[source] != nil && t.neighbors[source].as == t.settings.AS
}
