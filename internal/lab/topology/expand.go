package topology

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

const (
	defaultName        = "lab"
	defaultGroupName   = "peer"
	defaultGracePeriod = 120 * time.Second
	defaultCardCount   = 8
	defaultPrefixCount = 10_000
	firstRouterAS      = 64512
	firstNeighborAS    = 4_200_000_000
	// loopbackSessionPrefix has a character that no port name has.
	loopbackSessionPrefix = config.LoopbackName + ":"
)

// Expand validates file and computes its router configs and endpoints. The
// caller must not change file afterwards.
func Expand(file *File, placement Placement) (*Topology, error) {
	if err := file.Validate(); err != nil {
		return nil, err
	}
	machineCount := file.GetMachineCount()
	if len(placement.Hosts) != machineCount && (machineCount > 1 || len(placement.Hosts) > 1) {
		return nil, fmt.Errorf("machine_count is %d, and %d host addresses are given", machineCount, len(placement.Hosts))
	}
	placement.Ports = cmp.Or(placement.Ports, DefaultPorts)
	e := &expander{
		Topology: &Topology{
			File:            file,
			Placement:       placement,
			Name:            cmp.Or(file.Name, defaultName),
			GracePeriod:     cmp.Or(file.GracePeriod, defaultGracePeriod),
			Workload:        file.getWorkload(),
			routersByName:   map[string]*Router{},
			neighborsByName: map[string]*Neighbor{},
		},
		allocator: newAllocator(placement, machineCount),
		families:  file.getFamilies(),
	}
	for index := range file.Routers {
		e.addRouter(&file.Routers[index])
	}
	for _, link := range file.Links {
		e.addLink(link)
	}
	for _, session := range file.Sessions {
		e.addLoopbackSession(session)
	}
	for _, builder := range e.builders {
		builder.config.Loopback.BGPBandwidthMbps = e.getLoopbackBandwidth(builder.router)
	}
	e.Workload.FeedCount = len(e.Neighbors)
	if e.Workload.Markers {
		e.Workload.MarkerCount = MarkersPerNeighbor * len(e.Neighbors)
	}
	e.HostPortCounts = e.allocator.hostPortCounts
	if err := e.allocator.checkLimits(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, builder := range e.builders {
		group.Go(builder.completeConfig)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return e.Topology, nil
}

// MarkersPerNeighbor is each emulated neighbor's share of workload.Spec.MarkerCount: one for each side of a fault.
const MarkersPerNeighbor = 2

// GetMachineCount returns MachineCount or its default of 1.
func (f *File) GetMachineCount() int { return cmp.Or(f.MachineCount, 1) }

// HasNonstopRouting returns NonstopRouting or the router's default.
func (f *File) HasNonstopRouting() bool {
	settings := config.BGP{NonstopRouting: f.NonstopRouting}
	return settings.HasNonstopRouting()
}

func (f *File) getWorkload() workload.Spec {
	spec := f.Workload
	if spec.IPv4Prefixes == 0 && spec.IPv6Prefixes == 0 && !spec.HasFile() {
		spec.IPv4Prefixes = defaultPrefixCount
	}
	return spec
}

// getFamilies returns the default families of a session: IPv6 in addition to
// IPv4 if the workload or a configured route can contain it.
func (f *File) getFamilies() []route.Family {
	spec := f.getWorkload()
	hasIPv6 := spec.IPv6Prefixes > 0 || spec.IPv4Prefixes == 0
	for _, router := range f.Routers {
		for _, configured := range router.Routes {
			hasIPv6 = hasIPv6 || configured.Prefix.Addr().Is6()
		}
	}
	if hasIPv6 {
		return []route.Family{route.IPv4, route.IPv6}
	}
	return []route.Family{route.IPv4}
}

type expander struct {
	*Topology
	allocator *allocator
	families  []route.Family
	// builders is indexed like Routers.
	builders []*routerBuilder
}

func (e *expander) addRouter(spec *RouterSpec) {
	builder := newRouterBuilder(e.Topology, spec, e.allocator)
	e.builders = append(e.builders, builder)
	e.Routers = append(e.Routers, builder.router)
	e.routersByName[spec.Name] = builder.router
	if spec.Proxied {
		e.Proxies = append(e.Proxies, builder.addFabricProxies()...)
	}
	for _, group := range spec.Neighbors {
		for _, portName := range group.getPortNames() {
			e.addNeighbor(builder, group, portName)
		}
	}
}

func (g *NeighborGroup) getName() string { return cmp.Or(g.Name, defaultGroupName) }

func (g *NeighborGroup) getPortNames() []string {
	names := make([]string, cmp.Or(g.Count, 1))
	for index := range names {
		names[index] = fmt.Sprintf("%s-%d", g.getName(), index)
	}
	return names
}

// completePeering fills in the lab's defaults for a session with peerAS.
func (e *expander) completePeering(peering config.Peering, peerAS uint32) config.Peering {
	peering.AS = cmp.Or(peering.AS, peerAS)
	peering.Import = cmp.Or(peering.Import, config.PolicyChain(config.Accept))
	peering.Export = cmp.Or(peering.Export, config.PolicyChain(config.Accept))
	if len(peering.Families) == 0 {
		peering.Families = e.families
	}
	return peering
}

func (e *expander) addNeighbor(builder *routerBuilder, group NeighborGroup, portName string) {
	router, index := builder.router, len(e.Neighbors)
	peering := e.completePeering(group.Peering, firstNeighborAS+uint32(index))
	families := route.NewFamilySet(peering.Families...)
	port := config.Port{Name: portName, Card: builder.getNextCard(), BFD: config.BFD{Disabled: group.DisableBFD}}
	if group.Card != nil {
		port.Card = *group.Card
	}
	port.IPv4, port.IPv6 = e.allocator.allocateLink(families[route.IPv6])
	near := builder.getLoopbackEndpoints(port.Card)
	far := builder.allocateNeighborEndpoints(port.Card)
	builder.addSession(port, peering, near, far)

	neighbor := &Neighbor{
		Index:       index,
		Name:        router.Name + "/" + portName,
		Group:       group.getName(),
		Router:      router,
		Port:        portName,
		Card:        port.Card,
		AS:          peering.AS,
		RouterID:    port.IPv4.Peer,
		Families:    families,
		IPv4:        reverseAddress(port.IPv4),
		IPv6:        reverseAddress(port.IPv6),
		BGP:         config.Transport{Local: far.bgp, Remote: near.bgp},
		BFD:         config.Transport{Local: far.bfd, Remote: near.bfd},
		Packets:     config.Transport{Local: far.packets, Remote: near.packets},
		BFDDisabled: group.DisableBFD,
		Behavior:    group.Behavior,
		Feed: workload.FeedSpec{
			ID:         index,
			AS:         peering.AS,
			Internal:   peering.AS == builder.config.AS,
			Fraction:   group.Feed.Fraction,
			Empty:      group.Feed.Empty,
			NoIPv4:     !families[route.IPv4],
			NoIPv6:     !families[route.IPv6],
			Style:      group.Feed.Style,
			Preference: group.Feed.Preference,
		},
	}
	e.Neighbors = append(e.Neighbors, neighbor)
	e.neighborsByName[neighbor.Name] = neighbor
	router.Neighbors = append(router.Neighbors, neighbor)
}

func (e *expander) addLink(spec LinkSpec) {
	link := &Link{}
	if spec.Metric != 0 {
		link.Kind = Circuit
	}
	var builders [2]*routerBuilder
	ipv4, ipv6 := e.allocator.allocateLink(e.hasIPv6())
	for side, name := range spec.Between {
		router := e.GetRouter(name)
		router.Links = append(router.Links, link)
		builders[side] = e.builders[router.Index]
		link.Ends[side] = LinkEnd{Router: router, Port: spec.Between[1-side], Card: builders[side].getNextCard(), IPv4: ipv4, IPv6: ipv6}
		ipv4, ipv6 = reverseAddress(ipv4), reverseAddress(ipv6)
	}
	e.Links = append(e.Links, link)

	var locals [2]endpoints
	bandwidth := spec.BandwidthMbps
	for side, end := range link.Ends {
		if end.Router.Machine == link.Ends[1-side].Router.Machine {
			locals[side] = builders[side].getLoopbackEndpoints(end.Card)
		} else {
			locals[side] = builders[side].allocateHostEndpoints(end.Card)
			bandwidth = cmp.Or(bandwidth, e.File.MachineLinkMbps)
		}
	}
	aliases := locals
	if spec.Proxied {
		aliases = e.addLinkProxies(link, locals)
	}
	for side, end := range link.Ends {
		port := config.Port{Name: end.Port, Card: end.Card, IPv4: end.IPv4, IPv6: end.IPv6, BGPBandwidthMbps: bandwidth}
		if link.Kind == Circuit {
			port.ISIS, port.BGPBandwidthMbps = &config.Circuit{Metric: spec.Metric}, 0
			builders[side].enableISIS(e.hasIPv6())
			builders[side].addPort(port, locals[side], aliases[1-side])
		} else {
			builders[side].addSession(port, e.getPeering(spec.SessionSpec, side), locals[side], aliases[1-side])
		}
	}
}

func (e *expander) hasIPv6() bool { return len(e.families) == route.FamilyCount }

// getPeering returns the settings of the router spec.Between[side].
func (e *expander) getPeering(spec SessionSpec, side int) config.Peering {
	name, far := spec.Between[side], e.GetRouter(spec.Between[1-side])
	peering := e.completePeering(spec.Peering[name], e.builders[far.Index].config.AS)
	if spec.Reflector == name {
		peering.RouteReflectorClient = new(true)
	}
	return peering
}

// addLoopbackSession follows the links, which give both routers their loopbacks.
func (e *expander) addLoopbackSession(spec SessionSpec) {
	link := &Link{Kind: LoopbackSession}
	builders := [2]*routerBuilder{e.builders[e.GetRouter(spec.Between[0]).Index], e.builders[e.GetRouter(spec.Between[1]).Index]}
	var sockets [2]netip.AddrPort
	for side, builder := range builders {
		router, own, far := builder.router, builder.config.Loopback, builders[1-side].config.Loopback
		router.Links = append(router.Links, link)
		link.Ends[side] = LinkEnd{
			Router: router, Port: loopbackSessionPrefix + spec.Between[1-side],
			IPv4: config.LinkAddress{Address: own.IPv4, Peer: far.IPv4}, IPv6: config.LinkAddress{Address: own.IPv6, Peer: far.IPv6},
		}
		sockets[side] = builder.getLoopbackSessionEndpoint()
		if router.Machine != builders[1-side].router.Machine {
			sockets[side] = e.allocator.allocateHostPort(router.Machine)
		}
	}
	e.Links = append(e.Links, link)
	for side, end := range link.Ends {
		peering := e.getPeering(spec, side)
		end.Router.loopbackSessionNames[end.IPv4.Peer] = end.Port
		peering.UpdateSource = config.LoopbackName
		builders[side].addNeighbor(end.Port, end.IPv4.Peer, peering, config.Transport{Local: sockets[side], Remote: sockets[1-side]})
	}
}

// getLoopbackBandwidth returns MachineLinkMbps for each of a router's sessions between loopbacks if one
// of them leaves its machine, and otherwise 0. A router gives all those sessions the same rate.
func (e *expander) getLoopbackBandwidth(router *Router) float64 {
	leavesMachine := func(link *Link) bool {
		return link.Kind == LoopbackSession && link.Ends[0].Router.Machine != link.Ends[1].Router.Machine
	}
	if !slices.ContainsFunc(router.Links, leavesMachine) {
		return 0
	}
	return e.File.MachineLinkMbps * float64(router.CountLinks(func(kind LinkKind) bool { return !kind.HasPort() }))
}

// addLinkProxies returns the endpoints at which each end appears to the other. A link between
// machines passes through a proxy on each of them, so that either one can cut it.
func (e *expander) addLinkProxies(link *Link, locals [2]endpoints) (aliases [2]endpoints) {
	machines := [2]int{link.Ends[0].Router.Machine, link.Ends[1].Router.Machine}
	if machines[0] == machines[1] {
		for side := range aliases {
			aliases[side] = getLoopbackEndpoints(e.allocator.allocateLoopback(machines[0]))
		}
		e.addProxies(link, machines[0], locals, aliases)
		return aliases
	}
	// outer[side] is where an end appears to the other machine's proxy.
	var outer [2]endpoints
	for side, machine := range machines {
		outer[side], aliases[1-side] = e.allocator.allocateHostEndpoints(machine), e.allocator.allocateHostEndpoints(machine)
	}
	e.addProxies(link, machines[0], [2]endpoints{locals[0], outer[1]}, [2]endpoints{outer[0], aliases[1]})
	e.addProxies(link, machines[1], [2]endpoints{outer[0], locals[1]}, [2]endpoints{aliases[0], outer[1]})
	return aliases
}

// addProxies adds one proxy for each protocol of link.
func (e *expander) addProxies(link *Link, machine int, parties, aliases [2]endpoints) {
	bgp, bfd, packets := Proxy{Machine: machine, TCP: true}, Proxy{Machine: machine, UDP: true}, Proxy{Machine: machine, UDP: true}
	for side, end := range link.Ends {
		bgp.Ends[side] = ProxyEnd{end.Router.Name, parties[side].bgp, aliases[side].bgp}
		bfd.Ends[side] = ProxyEnd{end.Router.Name, parties[side].bfd, aliases[side].bfd}
		packets.Ends[side] = ProxyEnd{end.Router.Name, parties[side].packets, aliases[side].packets}
	}
	if link.Kind.HasSession() {
		e.Proxies = append(e.Proxies, bgp)
	}
	e.Proxies = append(e.Proxies, bfd, packets)
}

// compactForm is the JSON form of a Topology.
type compactForm struct {
	File      string    `json:"file"`
	Placement Placement `json:"placement"`
}

// MarshalJSON implements json.Marshaler.
func (t *Topology) MarshalJSON() ([]byte, error) {
	text, err := yamlfile.Marshal(t.File)
	if err != nil {
		return nil, err
	}
	return json.Marshal(compactForm{File: string(text), Placement: t.Placement})
}

// UnmarshalJSON implements json.Unmarshaler by expanding the file again.
func (t *Topology) UnmarshalJSON(data []byte) error {
	var form compactForm
	if err := json.Unmarshal(data, &form); err != nil {
		return err
	}
	file, err := Parse("topology", []byte(form.File))
	if err != nil {
		return err
	}
	expanded, err := Expand(file, form.Placement)
	if err != nil {
		return err
	}
	*t = *expanded
	return nil
}
