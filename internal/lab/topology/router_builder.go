package topology

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

// StateDirectoryName is a router's state directory, beside its config file.
const StateDirectoryName = "state"

// routerBuilder accumulates the config of one router during Expand.
type routerBuilder struct {
	spec      *RouterSpec
	router    *Router
	config    config.Router
	allocator *allocator
	// cardAddresses, hostEndpoints and neighborCounts are indexed by card.
	cardAddresses  []netip.Addr
	hostEndpoints  []endpoints
	neighborCounts []int
	// sharedEndpoints[n] are those of the first emulated neighbor that was the n-th on its card.
	sharedEndpoints []endpoints
	// linkCount counts the ports but the host port.
	linkCount int
}

func newRouterBuilder(topology *Topology, spec *RouterSpec, allocator *allocator) *routerBuilder {
	file, index, cardCount := topology.File, len(topology.Routers), spec.getCardCount()
	address := allocator.allocateLoopback(spec.Machine)
	builder := &routerBuilder{
		spec:           spec,
		router:         &Router{Index: index, Name: spec.Name, Role: spec.Role, Machine: spec.Machine},
		allocator:      allocator,
		hostEndpoints:  make([]endpoints, cardCount),
		neighborCounts: make([]int, cardCount),
		config: config.Router{
			Name:     spec.Name,
			AS:       spec.getAS(index),
			RouterID: addOffset([4]byte{10, 255}, index+1),
			Chassis: config.Chassis{
				StateDirectory: StateDirectoryName,
				CardCount:      cardCount,
				Fabric:         netip.AddrPortFrom(address, fabricPort),
				API:            netip.AddrPortFrom(address, apiPort),
			},
			BGP: config.BGP{
				AlwaysCompareMED:   file.AlwaysCompareMED,
				TotalBandwidthMbps: file.RouterTotalMbps,
				CardInputMbps:      file.CardInputMbps,
				GracefulRestart:    cmp.Or(spec.GracefulRestart, file.GracefulRestart),
				NonstopRouting:     cmp.Or(spec.NonstopRouting, file.NonstopRouting),
				GracePeriod:        topology.GracePeriod,
				SilenceTimeout:     file.SilenceTimeout,
			},
			BMP:         spec.BMP,
			PrefixLists: file.PrefixLists,
			Policies:    file.Policies,
		},
	}
	for range cardCount {
		builder.cardAddresses = append(builder.cardAddresses, allocator.allocateLoopback(spec.Machine))
	}
	if slices.ContainsFunc(spec.Routes, func(r RouteSpec) bool { return r.Port == "" && !r.Discard }) {
		builder.addHostPort()
	}
	return builder
}

func (s *RouterSpec) getCardCount() int { return cmp.Or(s.CardCount, defaultCardCount) }

func (s *RouterSpec) getAS(index int) uint32 { return cmp.Or(s.AS, firstRouterAS+uint32(index)) }

func (b *routerBuilder) getNextCard() int { return b.linkCount % len(b.cardAddresses) }

// getLoopbackSessionEndpoint returns the endpoint of the sessions between loopbacks within the machine, which all cards share.
func (b *routerBuilder) getLoopbackSessionEndpoint() netip.AddrPort {
	return getLoopbackEndpoints(b.config.Chassis.Fabric.Addr()).bgp
}

func (b *routerBuilder) getLoopbackEndpoints(card int) endpoints {
	return getLoopbackEndpoints(b.cardAddresses[card])
}

// allocateNeighborEndpoints returns the endpoints of a new emulated neighbor of card.
func (b *routerBuilder) allocateNeighborEndpoints(card int) endpoints {
	own, position := getLoopbackEndpoints(b.allocator.allocateLoopback(b.spec.Machine)), b.neighborCounts[card]
	if b.neighborCounts[card]++; position == len(b.sharedEndpoints) {
		b.sharedEndpoints = append(b.sharedEndpoints, own)
	}
	if b.allocator.placement.SharesUDPEndpoints {
		own.bfd, own.packets = b.sharedEndpoints[position].bfd, b.sharedEndpoints[position].packets
	}
	return own
}

// allocateHostEndpoints returns endpoints for a link to another machine. The
// card's links share the UDP ports. Each gets its own TCP port, because the
// source address of a connection identifies only the machine that dials.
func (b *routerBuilder) allocateHostEndpoints(card int) endpoints {
	shared := &b.hostEndpoints[card]
	if !shared.bfd.IsValid() {
		shared.bfd = b.allocator.allocateHostPort(b.spec.Machine)
		shared.packets = b.allocator.allocateHostPort(b.spec.Machine)
	}
	return endpoints{bgp: b.allocator.allocateHostPort(b.spec.Machine), bfd: shared.bfd, packets: shared.packets}
}

// addSession adds port and its BGP session.
func (b *routerBuilder) addSession(port config.Port, peering config.Peering, local, remote endpoints) {
	b.addPort(port, local, remote)
	b.addNeighbor(port.Name, port.IPv4.Peer, peering, config.Transport{Local: local.bgp, Remote: remote.bgp})
}

func (b *routerBuilder) addPort(port config.Port, local, remote endpoints) {
	port.Transport = config.Transport{Local: local.packets, Remote: remote.packets}
	port.BFD.Transport = config.Transport{Local: local.bfd, Remote: remote.bfd}
	b.config.Ports = append(b.config.Ports, port)
	b.linkCount++
}

// addNeighbor sets next-hop-self on iBGP sessions, because no IGP advertises the addresses of a lab's links.
func (b *routerBuilder) addNeighbor(name string, address netip.Addr, peering config.Peering, transport config.Transport) {
	if peering.AS == b.config.AS {
		peering.NextHopSelf = cmp.Or(peering.NextHopSelf, new(true))
	}
	b.config.Neighbors = append(b.config.Neighbors,
		config.Neighbor{Address: address, Description: name, Transport: transport, Peering: peering})
}

// enableISIS derives the system ID and the loopback addresses from the router ID.
func (b *routerBuilder) enableISIS(hasIPv6 bool) {
	id := b.config.RouterID.As4()
	b.config.ISIS.NET = fmt.Sprintf("49.0001.0000.%x.%x.00", id[:2], id[2:])
	b.router.loopbackSessionNames = map[netip.Addr]string{}
	b.config.Loopback.IPv4 = b.config.RouterID
	if hasIPv6 {
		b.config.Loopback.IPv6 = netip.AddrFrom16([16]byte{0: 0xfd, 1: 0xff, 14: id[2], 15: id[3]})
	}
}

func (b *routerBuilder) addHostPort() {
	near := b.getLoopbackEndpoints(0).packets
	far := getLoopbackEndpoints(b.allocator.allocateLoopback(b.spec.Machine)).packets
	b.router.Host = &config.Transport{Local: far, Remote: near}
	b.config.Ports = append(b.config.Ports,
		config.Port{Name: HostPortName, Host: true, Transport: config.Transport{Local: near, Remote: far}})
}

// addFabricProxies diverts the traffic between every pair of processes.
func (b *routerBuilder) addFabricProxies() []Proxy {
	chassis := &b.config.Chassis
	address, memberCount := chassis.Fabric.Addr(), fabric.ProcessorCount+chassis.CardCount
	var proxies []Proxy
	for second := range fabric.Member(memberCount) {
		for first := range second {
			proxy := Proxy{Machine: b.spec.Machine, TCP: true, UDP: true}
			members := [2]fabric.Member{first, second}
			for side, member := range members {
				alias := netip.AddrPortFrom(address, fabricProxyPort+uint16(len(chassis.FabricPaths)))
				chassis.FabricPaths = append(chassis.FabricPaths,
					config.FabricPath{From: members[1-side].String(), To: member.String(), Via: alias})
				proxy.Ends[side] = ProxyEnd{
					Name:     b.spec.Name + "/" + member.String(),
					Endpoint: netip.AddrPortFrom(address, fabricPort+uint16(member)),
					Alias:    alias,
				}
			}
			proxies = append(proxies, proxy)
		}
	}
	return proxies
}

// completeConfig adds the routes, which need every port, and passes the config
// through the router's own parser.
func (b *routerBuilder) completeConfig() (err error) {
	for _, spec := range b.spec.Routes {
		resolved, err := spec.Resolve(&b.config)
		if err != nil {
			return err
		}
		b.config.Routes = append(b.config.Routes, resolved)
	}
	if b.router.ConfigText, err = config.Marshal(&b.config); err != nil {
		return err
	}
	if b.router.Config, err = config.Parse("generated config of router "+b.spec.Name, b.router.ConfigText); err != nil {
		return err
	}
	return CheckModeled(b.router.Config)
}

// Resolve converts the spec to a route of router, with the peer address of Port as its next hop.
func (s RouteSpec) Resolve(router *config.Router) (config.Route, error) {
	resolved := config.Route{Prefix: s.Prefix, Discard: s.Discard, Originate: s.Originate}
	if s.Port != "" {
		index := slices.IndexFunc(router.Ports, func(port config.Port) bool { return port.Name == s.Port })
		if index < 0 {
			return resolved, fmt.Errorf("route %s: router %s has no port %q", s.Prefix, router.Name, s.Port)
		}
		resolved.NextHop = router.Ports[index].GetLinkAddress(route.FamilyOf(s.Prefix.Addr())).Peer
	}
	return resolved, nil
}
