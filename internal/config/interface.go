package config

import (
	"cmp"
	"net/netip"
	"slices"

	"nsfr/internal/wire/route"
)

// Interface is an Ethernet device on a line card. Complete expands it into ports: a base port
// with the interface's name, which leads to the hosts of its subnets, and one for each peer.
type Interface struct {
	Name     string `yaml:"name"`
	Card     int    `yaml:"card"`
	Device   string `yaml:"device"`
	Disabled bool   `yaml:"disabled,omitempty"`
	// IPv4 and IPv6 are the router's addresses, with the prefix length of their subnets.
	IPv4 netip.Prefix `yaml:"ipv4,omitempty"`
	IPv6 netip.Prefix `yaml:"ipv6,omitempty"`
	// Peer is the other end of a point-to-point link. A subnet of two hosts implies it.
	Peer Addresses `yaml:"peer,omitempty"`
	// MTU is 0 to keep that of the device.
	MTU int `yaml:"mtu,omitempty"`
	// BFD applies to each peer.
	BFD              BFD              `yaml:"bfd,omitempty"`
	ReversePathCheck ReversePathCheck `yaml:"reverse_path_check,omitempty"`
	ISIS             *Circuit         `yaml:"isis,omitempty"`
}

// Addresses holds at most one address of each family.
type Addresses struct {
	IPv4 netip.Addr `yaml:"ipv4,omitempty"`
	IPv6 netip.Addr `yaml:"ipv6,omitempty"`
}

// Get returns the address in family, which may be invalid.
func (a Addresses) Get(family route.Family) netip.Addr {
	if family == route.IPv4 {
		return a.IPv4
	}
	return a.IPv6
}

// ReversePathCheck selects the sources from which an interface forwards packets (RFC 3704).
type ReversePathCheck string

// The zero ReversePathCheck accepts every source.
const (
	// ReversePathLoose requires a route to the source that is not a discard route.
	ReversePathLoose ReversePathCheck = "loose"
	// ReversePathStrict requires that the route's port or backup port is on the same interface.
	ReversePathStrict ReversePathCheck = "strict"
)

// Ethernet is what each port of an interface knows about that interface.
type Ethernet struct {
	Interface, Device string
	// Prefixes holds the interface's address in each family, with its prefix length.
	Prefixes         [route.FamilyCount]netip.Prefix
	MTU              int
	ReversePathCheck ReversePathCheck
}

// IsEthernet reports whether the port is derived from an interface.
func (p *Port) IsEthernet() bool { return p.Ethernet != Ethernet{} }

// ListSubnets returns the subnets to which the port leads. Only a base port has any.
func (p *Port) ListSubnets() (subnets []netip.Prefix) {
	for _, prefix := range p.Ethernet.Prefixes {
		if prefix.IsValid() && p.Name == p.Ethernet.Interface {
			subnets = append(subnets, prefix.Masked())
		}
	}
	return subnets
}

// listConfiguredPorts returns the ports that are not derived from an interface or the loopback.
func (r *Router) listConfiguredPorts() []Port {
	if !slices.ContainsFunc(r.Ports, func(port Port) bool { return port.isDerived() }) {
		return r.Ports
	}
	return slices.DeleteFunc(slices.Clone(r.Ports), func(port Port) bool { return port.isDerived() })
}

// expandInterfaces appends the ports of the interfaces to r.Ports, which has none of them. An address
// on a subnet is a peer if it is a neighbor or the next hop of a route, and the peer of no other port.
func (r *Router) expandInterfaces() {
	if len(r.Interfaces) == 0 {
		return
	}
	hasPort := map[netip.Addr]bool{}
	for peer := range r.indexPortsByPeer() {
		hasPort[peer] = true
	}
	r.Ports = slices.Clip(r.Ports)
	addPeerPort := func(owner *Interface, peers Addresses) {
		if first := cmp.Or(peers.IPv4, peers.IPv6); first.IsValid() && !hasPort[peers.IPv4] && !hasPort[peers.IPv6] {
			r.Ports = append(r.Ports, owner.newPort(peers))
			hasPort[first], hasPort[cmp.Or(peers.IPv6, first)] = true, true
		}
	}
	for index := range r.Interfaces {
		current := &r.Interfaces[index]
		current.setDefaults()
		r.Ports = append(r.Ports, current.newPort(Addresses{}))
		addPeerPort(current, current.GetPeers())
	}
	for _, address := range r.listNextHops() {
		index := slices.IndexFunc(r.Interfaces, func(candidate Interface) bool { return candidate.hasHost(address) })
		switch {
		case index < 0:
		case address.Is4():
			addPeerPort(&r.Interfaces[index], Addresses{IPv4: address})
		default:
			addPeerPort(&r.Interfaces[index], Addresses{IPv6: address})
		}
	}
}

// listNextHops returns the addresses of the neighbors and the next hops of the routes, sorted and distinct.
func (r *Router) listNextHops() (addresses []netip.Addr) {
	for _, neighbor := range r.Neighbors {
		addresses = append(addresses, neighbor.Address.WithZone(""))
	}
	for _, static := range r.Routes {
		addresses = append(addresses, static.NextHop.WithZone(""))
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

func (i *Interface) setDefaults() {
	i.ISIS.setDefaults()
	if !i.BFD.Disabled {
		i.BFD.Interval = cmp.Or(i.BFD.Interval, DefaultBFDInterval)
		i.BFD.Multiplier = cmp.Or(i.BFD.Multiplier, DefaultBFDMultiplier)
	}
}

func (i *Interface) getPrefixes() [route.FamilyCount]netip.Prefix {
	return [route.FamilyCount]netip.Prefix{route.IPv4: i.IPv4, route.IPv6: i.IPv6}
}

// GetPeers returns Peer, or else the other host of each subnet that has two.
func (i *Interface) GetPeers() Addresses {
	return Addresses{cmp.Or(i.Peer.IPv4, findOnlyPeer(i.IPv4)), cmp.Or(i.Peer.IPv6, findOnlyPeer(i.IPv6))}
}

// findOnlyPeer returns the other host of a /31, /30 or /127, or the zero address.
func findOnlyPeer(prefix netip.Prefix) netip.Addr {
	hostBitCount := prefix.Addr().BitLen() - prefix.Bits()
	if hostBitCount == 1 || hostBitCount == 2 && prefix.Addr().Is4() {
		for address := prefix.Masked().Addr(); prefix.Contains(address); address = address.Next() {
			if address != prefix.Addr() && route.IsHostAddress(prefix, address) {
				return address
			}
		}
	}
	return netip.Addr{}
}

// hasHost reports whether address can be that of another host on one of the subnets.
func (i *Interface) hasHost(address netip.Addr) bool {
	prefix := i.getPrefixes()[route.FamilyOf(address)]
	return address != prefix.Addr() && route.IsHostAddress(prefix, address)
}

// newPort returns the port toward peers, or the base port if there are none.
func (i *Interface) newPort(peers Addresses) Port {
	port := Port{
		Name: i.Name, Card: i.Card, Disabled: i.Disabled, BFD: BFD{Disabled: true}, ISIS: i.selectCircuit(peers),
		IPv4: LinkAddress{i.IPv4.Addr(), peers.IPv4}, IPv6: LinkAddress{i.IPv6.Addr(), peers.IPv6},
		Ethernet: Ethernet{i.Name, i.Device, i.getPrefixes(), i.MTU, i.ReversePathCheck},
	}
	if peer := cmp.Or(peers.IPv4, peers.IPv6); peer.IsValid() {
		port.Name, port.BFD = i.Name+"/"+peer.String(), i.BFD
		if !port.BFD.Disabled {
			port.BFD.Transport.setDefaults(port.GetLinkAddress(route.FamilyOf(peer)), bfdPort)
		}
	}
	return port
}
