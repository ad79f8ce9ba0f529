package deployed

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/netns"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const (
	ownAS           = 64512
	firstNeighborAS = 4_200_000_000
	edgeCardCount   = 8
	otherCardCount  = 2
	// The remote router's neighbors are preferred, so that about a quarter of the table is behind the backbone.
	remoteNeighborCount = 2
	remoteFeedFraction  = 0.15
	remotePreference    = 400
	// Unstable neighbors have the best path only of their single-homed prefixes.
	unstableNeighborCount = 4
	unstableFeedFraction  = 0.5
	unstablePreference    = 50
	unstableImportName    = "from-unstable"
	defaultMetric         = 10
	// AddedFeedCount is the number of emulated neighbors beyond those of Options.Topology.
	AddedFeedCount = remoteNeighborCount + unstableNeighborCount
)

// router is one of the four routers.
type router struct {
	*netns.Router
	settings config.Router
	// processorMachines is empty unless Router has only the cards.
	processorMachines []*netns.Router
}

// link is a backbone link. Its second end is a reflector.
type link struct {
	name string
	ends [2]*router
	// isUnstable marks a link that the disturbances cut and restore.
	isUnstable, isCut bool
	restoreCount      atomic.Int64
}

// neighbor is an emulated external neighbor, on a link of its own.
type neighbor struct {
	topology.NeighborGroup
	router *router
	index  int
	// isUnstable marks a neighbor whose session and link the disturbances end.
	isUnstable bool
	speaker    *emulator.Speaker
}

func (n *neighbor) getDeviceName() string { return fmt.Sprint("neighbor", n.index) }

// getSubnetAddresses returns the addresses of side 0 or 1 of a link. kind separates backbone links from external ones.
func getSubnetAddresses(kind, index, side int) [route.FamilyCount]netip.Prefix {
	return [...]netip.Prefix{
		netip.MustParsePrefix(fmt.Sprintf("10.%d.%d.%d/31", kind, index/128, index%128*2+side)),
		netip.MustParsePrefix(fmt.Sprintf("2001:db8:%d:%x::%d/127", kind, index, 2+side)),
	}
}

func (n *neighbor) getRouterAddresses() [route.FamilyCount]netip.Prefix {
	return getSubnetAddresses(1, n.index, 0)
}

func (n *neighbor) getOwnAddresses() [route.FamilyCount]netip.Prefix {
	return getSubnetAddresses(1, n.index, 1)
}

func (n *neighbor) getFeedSpec() workload.FeedSpec {
	return workload.FeedSpec{
		ID: n.index, AS: firstNeighborAS + uint32(n.index), Fraction: n.Feed.Fraction, Style: n.Feed.Style, Preference: n.Feed.Preference,
	}
}

// plan creates the routers' nodes and settings, the links and the neighbors.
func (n *Network) plan() error {
	for index, name := range []string{"edge", "core1", "core2", "remote"} {
		node, err := n.AddRouter(name)
		if err != nil {
			return err
		}
		n.routers = append(n.routers, &router{Router: node, settings: n.newSettings(node, index+1)})
	}
	edge, core1, core2, remote := n.routers[0], n.routers[1], n.routers[2], n.routers[3]
	edge.settings.Chassis.CardCount, edge.settings.BGP.NonstopRouting = edgeCardCount, n.options.Topology.NonstopRouting
	n.addLink(&link{name: "core1-core2", ends: [2]*router{core1, core2}})
	addInternalSession(core1, core2, false)
	for _, core := range n.getReflectors() {
		for _, client := range []*router{edge, remote} {
			n.addLink(&link{name: client.Name + "-" + core.Name, ends: [2]*router{client, core}})
			addInternalSession(client, core, true)
		}
		n.addLink(&link{name: "edge-" + core.Name + "b", ends: [2]*router{edge, core}, isUnstable: true})
	}
	for _, group := range n.options.Topology.Routers[0].Neighbors {
		n.addNeighbor(&neighbor{NeighborGroup: group, router: edge})
	}
	for number := range unstableNeighborCount {
		added := &neighbor{router: edge, isUnstable: true}
		added.Name, added.Import, added.Export = fmt.Sprint("unstable", number), unstableImportName, "to-neighbor"
		added.Feed = topology.Feed{Fraction: unstableFeedFraction, Preference: unstablePreference}
		added.Behavior.NoGracefulRestart = number%2 == 1
		n.addNeighbor(added)
	}
	for number := range remoteNeighborCount {
		added := &neighbor{router: remote}
		added.Name, added.Import, added.Export = fmt.Sprint("remote", number), "from-preferred", "to-neighbor"
		added.Feed = topology.Feed{Fraction: remoteFeedFraction, Preference: remotePreference}
		n.addNeighbor(added)
	}
	if n.options.HasMachines {
		return n.addProcessorMachines()
	}
	return nil
}

// newSettings compares the MEDs of all paths. Otherwise the network could have several stable states.
func (n *Network) newSettings(node *netns.Router, number int) config.Router {
	policies := maps.Clone(n.options.Topology.Policies)
	filters := policies["from-peer"]
	lastTerm := config.Term{Set: config.Set{LocalPreference: new(uint32(unstablePreference))}, Action: config.Accept}
	policies[unstableImportName] = append(slices.Clone(filters[:len(filters)-1]), lastTerm)
	loopback := config.Addresses{
		IPv4: netip.AddrFrom4([4]byte{10, 255, 0, byte(number)}), IPv6: netip.MustParseAddr(fmt.Sprint("2001:db8:ffff::", number)),
	}
	return config.Router{
		Name: node.Name, AS: ownAS, RouterID: loopback.IPv4, Loopback: config.Loopback{Addresses: loopback},
		Chassis:     config.Chassis{CardCount: otherCardCount, API: node.API},
		BGP:         config.BGP{AlwaysCompareMED: true},
		ISIS:        config.ISIS{NET: fmt.Sprintf("49.0001.0000.0000.%04d.00", number), Password: "deployed"},
		PrefixLists: n.options.Topology.PrefixLists, Policies: policies,
	}
}

// addInterface gives the interfaces to the cards in turn.
func (r *router) addInterface(name string, addresses [route.FamilyCount]netip.Prefix, circuit *config.Circuit) {
	r.settings.Interfaces = append(r.settings.Interfaces, config.Interface{
		Name: name, Device: name, Card: len(r.settings.Interfaces) % r.settings.Chassis.CardCount,
		IPv4: addresses[route.IPv4], IPv6: addresses[route.IPv6], ISIS: circuit,
	})
}

func (n *Network) addLink(added *link) {
	for side, end := range added.ends {
		end.addInterface(added.name, getSubnetAddresses(0, len(n.links), side), &config.Circuit{Metric: defaultMetric})
	}
	n.links = append(n.links, added)
}

func addInternalSession(first, reflector *router, isClient bool) {
	addEnd := func(local, remote *router, isRemoteClient bool) {
		local.settings.Neighbors = append(local.settings.Neighbors, config.Neighbor{
			Address: remote.settings.RouterID, Description: remote.Name,
			Peering: config.Peering{
				AS: ownAS, Families: route.Families[:], UpdateSource: "loopback",
				RouteReflectorClient: &isRemoteClient, NextHopSelf: new(true),
			},
		})
	}
	addEnd(first, reflector, false)
	addEnd(reflector, first, isClient)
}

func (n *Network) addNeighbor(added *neighbor) {
	added.index = len(n.neighbors)
	added.AS, added.Families = added.getFeedSpec().AS, route.Families[:]
	added.router.addInterface(added.getDeviceName(), added.getRouterAddresses(), nil)
	session := config.Neighbor{Address: added.getOwnAddresses()[route.IPv4].Addr(), Description: added.Name, Peering: added.Peering}
	added.router.settings.Neighbors = append(added.router.settings.Neighbors, session)
	n.neighbors = append(n.neighbors, added)
}

func (n *Network) getEdge() *router { return n.routers[0] }

func (n *Network) getReflectors() []*router { return n.routers[1:3] }
