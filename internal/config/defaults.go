package config

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

// Defaults of omitted settings.
const (
	DefaultCardCount     = 8
	DefaultGracePeriod   = 120 * time.Second
	DefaultHoldTime      = 90 * time.Second
	DefaultBFDInterval   = 50 * time.Millisecond
	DefaultBFDMultiplier = 3
	// DefaultMaximumPrefixes is about four times the IPv4 Internet table.
	DefaultMaximumPrefixes = 4_000_000
	// DefaultMaximumAttributeBytes is about 30 times the attributes of a full feed.
	DefaultMaximumAttributeBytes = 256 << 20

	defaultStateDirectory = "state"
)

// The standard port numbers, to which transports default.
const (
	bgpPort      = 179
	bfdPort      = 3784
	greInUDPPort = 4754
)

// Complete fills in defaults, merges peer groups into their neighbors and
// validates the result. It is idempotent. Its errors come from yamlfile.Errorf.
func (r *Router) Complete() error {
	if err := r.complete(new(yamlfile.Document)); err != nil {
		return err
	}
	return r.CheckNew()
}

// complete takes the document from which r was decoded, or an empty one.
func (r *Router) complete(document *yamlfile.Document) error {
	r.Ports = r.listConfiguredPorts()
	if err := checkCounts(r); err != nil {
		return err
	}
	r.Chassis.StateDirectory = cmp.Or(r.Chassis.StateDirectory, defaultStateDirectory)
	r.Chassis.CardCount = cmp.Or(r.Chassis.CardCount, DefaultCardCount)
	r.Chassis.Fabric = cmp.Or(r.Chassis.Fabric, netip.MustParseAddrPort("127.0.0.1:17900"))
	r.Chassis.API = cmp.Or(r.Chassis.API, netip.MustParseAddrPort("127.0.0.1:17800"))
	r.BGP.ClusterID = cmp.Or(r.BGP.ClusterID, r.RouterID)
	r.BGP.GracefulRestart = cmp.Or(r.BGP.GracefulRestart, new(true))
	r.BGP.NonstopRouting = new(r.BGP.HasNonstopRouting())
	r.BGP.GracePeriod = cmp.Or(r.BGP.GracePeriod, DefaultGracePeriod)
	r.ISIS.setDefaults()
	for index := range r.Ports {
		r.Ports[index].setDefaults()
	}
	r.expandInterfaces()
	r.expandLoopback()
	portByPeer := r.indexPortsByPeer()
	for index := range r.Neighbors {
		neighbor := &r.Neighbors[index]
		r.setNeighborDefaults(neighbor, portByPeer[neighbor.Address.WithZone("")])
	}
	for index := range r.Ports {
		link := &r.Ports[index].IPv6
		link.Address, link.Peer = link.Address.WithZone(""), link.Peer.WithZone("")
	}
	for index := range r.Routes {
		r.Routes[index].NextHop = r.Routes[index].NextHop.WithZone("")
	}
	return validate(r, portByPeer, document)
}

// copyWrittenSettings returns those parts of r, which is not complete yet, in which complete fills in values.
func (r *Router) copyWrittenSettings() *Router {
	written := &Router{
		Chassis: r.Chassis, BGP: r.BGP, ISIS: r.ISIS,
		Ports: slices.Clone(r.Ports), Interfaces: slices.Clone(r.Interfaces), Neighbors: slices.Clone(r.Neighbors),
	}
	for index := range written.Ports {
		written.Ports[index].ISIS = written.Ports[index].ISIS.clone()
	}
	for index := range written.Interfaces {
		written.Interfaces[index].ISIS = written.Interfaces[index].ISIS.clone()
	}
	for index := range written.Neighbors {
		neighbor := &written.Neighbors[index]
		neighbor.Import, neighbor.Export = neighbor.Import.normalize(), neighbor.Export.normalize()
	}
	return written
}

func (c *Circuit) clone() *Circuit {
	if c == nil {
		return nil
	}
	return new(*c)
}

func (r *Router) indexPortsByPeer() map[netip.Addr]*Port {
	portByPeer := make(map[netip.Addr]*Port, len(r.Ports))
	for index := range r.Ports {
		port := &r.Ports[index]
		for _, family := range route.Families {
			if peer := port.GetLinkAddress(family).Peer.WithZone(""); peer.IsValid() && portByPeer[peer] == nil {
				portByPeer[peer] = port
			}
		}
	}
	return portByPeer
}

func (p *Port) setDefaults() {
	p.ISIS.setDefaults()
	link := cmp.Or(p.IPv4, p.IPv6)
	if p.TUN == "" {
		p.Transport.setDefaults(link, greInUDPPort)
	}
	p.BFD.Disabled = p.BFD.Disabled || p.Host
	if !p.BFD.Disabled {
		p.BFD.Interval = cmp.Or(p.BFD.Interval, DefaultBFDInterval)
		p.BFD.Multiplier = cmp.Or(p.BFD.Multiplier, DefaultBFDMultiplier)
		p.BFD.Transport.setDefaults(link, bfdPort)
		p.BFD.Transport.shareZone(p.Transport.Local.Addr().Zone())
	}
}

func (t *Transport) setDefaults(link LinkAddress, portNumber uint16) {
	if link.Address.IsValid() && link.Peer.IsValid() {
		t.Local = cmp.Or(t.Local, netip.AddrPortFrom(link.Address, portNumber))
		t.Remote = cmp.Or(t.Remote, netip.AddrPortFrom(link.Peer, portNumber))
	}
	t.shareZone(link.Address.Zone(), link.Peer.Zone())
}

// shareZone gives each link-local endpoint without a zone that of the other
// endpoint, or else the first of zones that is set.
func (t *Transport) shareZone(zones ...string) {
	zone := cmp.Or(t.Local.Addr().Zone(), t.Remote.Addr().Zone(), cmp.Or(zones...))
	for _, endpoint := range []*netip.AddrPort{&t.Local, &t.Remote} {
		if address := endpoint.Addr(); address.IsLinkLocalUnicast() && address.Zone() == "" {
			*endpoint = netip.AddrPortFrom(address.WithZone(zone), endpoint.Port())
		}
	}
}

// setNeighborDefaults accepts a nil port, which validation then reports.
func (r *Router) setNeighborDefaults(neighbor *Neighbor, port *Port) {
	family := route.FamilyOf(neighbor.Address)
	neighbor.inherit(r.PeerGroups[neighbor.PeerGroup])
	if neighbor.IsLoopback() {
		neighbor.UpdateSource, port = LoopbackName, r.findLoopbackPort()
	}
	if port != nil {
		link := port.GetLinkAddress(family)
		link.Peer = cmp.Or(link.Peer, neighbor.Address)
		neighbor.Port = port.Name
		neighbor.Transport.setDefaults(link, bgpPort)
		neighbor.Transport.shareZone(neighbor.Address.Zone(), port.Transport.Local.Addr().Zone())
	}
	neighbor.Address = neighbor.Address.WithZone("")
	neighbor.inherit(Peering{
		Families:              []route.Family{family},
		HoldTime:              new(DefaultHoldTime),
		GracefulRestart:       new(*r.BGP.GracefulRestart),
		Passive:               new(false),
		RouteReflectorClient:  new(false),
		NextHopSelf:           new(true),
		TTLSecurity:           new(false),
		EnforceFirstAS:        new(true),
		EnforceLinkNextHop:    new(true),
		MaximumPrefixes:       NewPrefixLimits(DefaultMaximumPrefixes),
		MaximumAttributeBytes: DefaultMaximumAttributeBytes,
	})
	neighbor.Import, neighbor.Export = neighbor.Import.normalize(), neighbor.Export.normalize()
}

// inherit takes each unset field from parent.
func (p *Peering) inherit(parent Peering) {
	if len(p.Families) == 0 {
		p.Families = parent.Families
	}
	p.AS = cmp.Or(p.AS, parent.AS)
	p.Import = cmp.Or(p.Import, parent.Import)
	p.Export = cmp.Or(p.Export, parent.Export)
	p.PrefixList = cmp.Or(p.PrefixList, parent.PrefixList)
	p.ASList = cmp.Or(p.ASList, parent.ASList)
	p.DefaultOriginate = cmp.Or(p.DefaultOriginate, parent.DefaultOriginate)
	p.RemovePrivateAS = cmp.Or(p.RemovePrivateAS, parent.RemovePrivateAS)
	p.LocalAS = cmp.Or(p.LocalAS, parent.LocalAS)
	p.Role = cmp.Or(p.Role, parent.Role)
	p.RequireRole = cmp.Or(p.RequireRole, parent.RequireRole)
	p.HoldTime = cmp.Or(p.HoldTime, parent.HoldTime)
	p.GracefulRestart = cmp.Or(p.GracefulRestart, parent.GracefulRestart)
	p.Passive = cmp.Or(p.Passive, parent.Passive)
	p.RouteReflectorClient = cmp.Or(p.RouteReflectorClient, parent.RouteReflectorClient)
	p.NextHopSelf = cmp.Or(p.NextHopSelf, parent.NextHopSelf)
	p.TTLSecurity = cmp.Or(p.TTLSecurity, parent.TTLSecurity)
	p.EnforceFirstAS = cmp.Or(p.EnforceFirstAS, parent.EnforceFirstAS)
	p.EnforceLinkNextHop = cmp.Or(p.EnforceLinkNextHop, parent.EnforceLinkNextHop)
	p.MaximumPrefixes.inherit(parent.MaximumPrefixes)
	p.MaximumAttributeBytes = cmp.Or(p.MaximumAttributeBytes, parent.MaximumAttributeBytes)
	p.UpdateSource = cmp.Or(p.UpdateSource, parent.UpdateSource)
	p.Password = cmp.Or(p.Password, parent.Password)
}

// HasDefaultPrefixLimit reports whether MaximumPrefixes is left at its default.
func (p *Peering) HasDefaultPrefixLimit() bool {
	return p.MaximumPrefixes.IPv4 == DefaultMaximumPrefixes && p.MaximumPrefixes.IPv6 == DefaultMaximumPrefixes
}
