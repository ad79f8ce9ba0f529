package model

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// maxCachedSelectionCount bounds the cache of solutions to about 700 MB.
const maxCachedSelectionCount = 1 << 19

// State is the variable part of a network.
type State struct {
	// Configs is indexed by topology.Router.Index.
	Configs []*config.Router
	// DownSessions holds the IDs of the sessions over which their router has no
	// routes, and DownPorts those whose link is down.
	DownSessions [route.FamilyCount]workload.Bitset
	DownPorts    workload.Bitset
}

// Model is a network in one State. It is safe for concurrent use.
type Model struct {
	State
	// IGP is nil in a network without IS-IS.
	IGP     *IGP
	network *Network
	routers []*router
	// prefixLists holds one of each set of equal prefix lists.
	prefixLists   []*prefixList
	localPrefixes map[route.Prefix]bool
	// hasInitialFeeds is set for each router whose config and sessions with
	// emulated neighbors are those of the initial state.
	hasInitialFeeds []bool
}

// GetInitialState returns the state with the startup configs and everything up.
func (n *Network) GetInitialState() (state State) {
	for _, owner := range n.Topology.Routers {
		state.Configs = append(state.Configs, owner.Config)
	}
	return state
}

// NewModel returns the model of the network in state.
func (n *Network) NewModel(state State) *Model {
	created := &Model{State: state, network: n, localPrefixes: map[route.Prefix]bool{}}
	if len(n.circuits) > 0 {
		created.IGP = n.getIGP(state)
	}
	for index, settings := range state.Configs {
		added := n.getRouter(n.Topology.Routers[index], settings)
		created.routers = append(created.routers, added)
		created.hasInitialFeeds = append(created.hasInitialFeeds, settings == n.Topology.Routers[index].Config)
		for prefix := range added.localRoutes {
			created.localPrefixes[prefix] = true
		}
		for _, list := range added.prefixLists {
			if !slices.ContainsFunc(created.prefixLists, func(other *prefixList) bool { return slices.Equal(list.ranges, other.ranges) }) {
				created.prefixLists = append(created.prefixLists, list)
			}
		}
	}
	for _, down := range state.DownSessions {
		for id := range down.All() {
			if session := n.Sessions[id]; session.Neighbor != nil {
				created.hasInitialFeeds[session.routerIndex] = false
			}
		}
	}
	return created
}

// HasFamily reports whether the config of session's router enables family on it.
func (m *Model) HasFamily(session *Session, family route.Family) bool {
	return m.routers[session.routerIndex].peerings[session.position].families[family]
}

// Destination is a prefix with its index in the universe, or workload.NoIndex.
type Destination struct {
	Prefix route.Prefix
	Index  uint32
}

// IsForeign reports whether the prefix is outside the universe.
func (d Destination) IsForeign() bool { return d.Index == workload.NoIndex }

// GetDestination returns the destination with an index of the universe.
func (n *Network) GetDestination(index uint32) Destination {
	return Destination{n.Universe.GetPrefix(index), index}
}

// FindDestination returns the destination of any prefix.
func (n *Network) FindDestination(prefix route.Prefix) Destination {
	if index, found := n.Universe.FindIndex(prefix); found {
		return Destination{prefix, index}
	}
	return Destination{prefix, workload.NoIndex}
}

// Override is the variant of an emulated neighbor whose route has changed.
type Override struct {
	Neighbor uint16
	Variant  workload.Variant
}

// solutionKey holds everything on which a solution depends.
type solutionKey struct {
	model *Model
	group uint32
	// localPrefix is set only if a router has a local route for the prefix.
	localPrefix route.Prefix
	// details encodes the prefix's membership in each list, and the overrides.
	details string
}

// Solve returns every router's route to destination. It keeps overrides.
func (m *Model) Solve(destination Destination, overrides []Override) *Solution {
	key, network := m.getKey(destination, overrides), m.network
	if cached, found := network.solutions.Load(key); found {
		return cached.(*Solution)
	}
	solution := m.propagate(destination, overrides)
	if network.cachedSelectionSize.Add(int64(len(m.routers))) > maxCachedSelectionCount {
		network.cachedSelectionSize.Store(0)
		network.solutions.Clear()
	}
	network.solutions.Store(key, solution)
	return solution
}

func (m *Model) getKey(destination Destination, overrides []Override) solutionKey {
	key := solutionKey{model: m, group: workload.NoIndex}
	if !destination.IsForeign() {
		key.group = m.network.Universe.GetGroup(destination.Index)
	}
	if m.localPrefixes[destination.Prefix] {
		key.localPrefix = destination.Prefix
	}
	details := append(make([]byte, 0, 64), byte(destination.Prefix.Family), encodeBool(m.localPrefixes[destination.Prefix]))
	details = append(details, encodeBool(m.network.rejects(destination.Prefix.NetIP())))
	for _, list := range m.prefixLists {
		details = append(details, encodeBool(list.contains(destination.Prefix.NetIP())))
	}
	for _, override := range overrides {
		details = binary.BigEndian.AppendUint32(details, uint32(override.Neighbor)<<16|uint32(override.Variant))
	}
	key.details = string(details)
	return key
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// Solution holds every router's route to one prefix.
type Solution struct {
	// Oscillates is set if the selections never became stable (RFC 3345).
	Oscillates bool

	model *Model
	// destination and its prefix stand for every prefix that has this solution.
	destination Destination
	overrides   []Override
	prefix      netip.Prefix
	family      route.Family
	selections  []selection
	// external holds each router's candidates from emulated neighbors.
	external [][]*path
}

type selection struct {
	Route
	// advertised is nil if the router has nothing to advertise.
	advertised *path
	// isDecidedByCost is set if paths with different next hops were tied before the IGP cost.
	isDecidedByCost bool
	// recipients and backupPort are computed on first use.
	recipients atomic.Pointer[workload.Bitset]
	backupPort atomic.Pointer[string]
}

// Route is a router's FIB entry. The zero Route means none.
type Route struct {
	Port string
	// Egress is the session on Port, or the one between loopbacks that supplied the route.
	// It is nil for the host and discard ports, and for a route of the IGP.
	Egress *Session
	// NextHop is set if Port is recursive. The IGP then forwards toward that router.
	NextHop *topology.Router
	// IsLocal is set for a static, discard, IGP or locally originated route.
	IsLocal bool
}

// GetModel returns the model that has this solution.
func (s *Solution) GetModel() *Model { return s.model }

// GetRoute returns the route that a router selects.
func (s *Solution) GetRoute(owner *topology.Router) Route { return s.selections[owner.Index].Route }

// GetSource returns the neighbor address of a router's route. It is invalid for
// a local route and for none.
func (s *Solution) GetSource(owner *topology.Router) netip.Addr {
	if best := s.selections[owner.Index].advertised; best != nil && best.from != nil {
		return best.from.address
	}
	return netip.Addr{}
}

// GetBackupPort returns the port of a router's best BGP path that avoids the port
// of its route, or "". A discard route has none.
func (s *Solution) GetBackupPort(owner *topology.Router) string {
	selected := &s.selections[owner.Index]
	if cached := selected.backupPort.Load(); cached != nil {
		return *cached
	}
	candidates := slices.Clone(s.external[owner.Index])
	for _, session := range s.getLinks(owner.Index) {
		if received := s.transfer(session.Reverse); received != nil {
			candidates = append(candidates, received)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(candidate *path) bool { return candidate.getRoute(s.family).Port == selected.Port })
	var port string
	backup, _ := selectBest(candidates, s.model.routers[owner.Index].alwaysComparesMED)
	if backup != nil && selected.Port != record.DiscardPort {
		port = backup.getRoute(s.family).Port
	}
	selected.backupPort.Store(&port)
	return port
}

// GetReceived returns the attributes, after import policy, of the path that a
// router accepts on session, or nil.
func (s *Solution) GetReceived(session *Session) *workload.Attributes {
	var received *path
	if receiver := s.model.routers[session.routerIndex]; session.Reverse != nil {
		received = s.transfer(session.Reverse)
	} else if received = newPath(); s.destination.IsForeign() || !s.importFeed(receiver, &receiver.peerings[session.position], session.ID, received) {
		return nil
	}
	if received == nil {
		return nil
	}
	return received.Attributes
}

// GetRecipients returns the positions in owner.Neighbors of the emulated
// neighbors to which the router advertises the prefix.
func (s *Solution) GetRecipients(owner *topology.Router) workload.Bitset {
	selected := &s.selections[owner.Index]
	if cached := selected.recipients.Load(); cached != nil {
		return *cached
	}
	recipients := workload.NewBitset(len(owner.Neighbors))
	for position := range owner.Neighbors {
		to := &s.model.routers[owner.Index].peerings[position]
		if selected.advertised == nil || !to.families[s.family] {
			continue
		}
		if _, isAdvertised := decideExport(to, s.prefix, selected.advertised); isAdvertised {
			recipients.Add(uint32(position))
		}
	}
	selected.recipients.Store(&recipients)
	return recipients
}

// GetAdvertisement returns the attributes that an emulated neighbor is sent, or nil.
func (s *Solution) GetAdvertisement(neighbor *topology.Neighbor) *workload.Attributes {
	position := s.model.network.Sessions[neighbor.Index].position
	if !s.GetRecipients(neighbor.Router).Has(uint32(position)) {
		return nil
	}
	sender := s.model.routers[neighbor.Router.Index]
	return sender.exportPath(&sender.peerings[position], s.prefix, s.selections[neighbor.Router.Index].advertised).Attributes
}

// AgreesAt reports whether both solutions give the same route and attributes to
// a router and to every router from which that route came.
func (s *Solution) AgreesAt(other *Solution, owner *topology.Router) bool {
	for range s.selections {
		own, others := &s.selections[owner.Index], &other.selections[owner.Index]
		if own.Route != others.Route || (own.advertised == nil) != (others.advertised == nil) ||
			own.advertised != nil && own.advertised.Digest() != others.advertised.Digest() {
			return false
		}
		// Between two states with different costs, a third may prefer another next hop.
		if (own.isDecidedByCost || others.isDecidedByCost) && own.advertised.cost != others.advertised.cost {
			return false
		}
		if own.IsLocal || own.Egress == nil || own.Egress.Reverse == nil {
			break
		}
		owner = own.Egress.Reverse.Router
	}
	return true
}
