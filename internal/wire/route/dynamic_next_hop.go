package route

import (
	"net/netip"
	"slices"
)

const (
	// FirstDynamicNextHop follows the recursive next hops. Each later ID stands for a NextHopKey that BGP has discovered.
	// This one is never defined.
	FirstDynamicNextHop PortID = 1 << 15
	// MaxMultipathCount is the number of members that a multipath set can have.
	MaxMultipathCount = 16
)

// IsDynamic reports whether the next hop is an attached host or a multipath set.
func (id PortID) IsDynamic() bool { return id >= FirstDynamicNextHop }

// NextHopKey defines a dynamic next hop.
type NextHopKey struct {
	// Port and Address define an attached next hop: a host without a port of its own, and the base port of its subnet.
	Port    PortID     `json:",omitzero"`
	Address netip.Addr `json:",omitzero"`
	// Members defines a multipath set. Its ports and attached next hops ascend, and NoPort fills the rest.
	Members [MaxMultipathCount]PortID `json:",omitzero"`
}

// NewMultipathKey returns the set of members, which are distinct and in any order.
func NewMultipathKey(members []PortID) (key NextHopKey) {
	slices.Sort(key.Members[:copy(key.Members[:], members)])
	return key
}

// GetMembers returns none unless k is a multipath set. k may be nil. It follows the rules of package fastpath.
func (k *NextHopKey) GetMembers() []PortID {
	if k == nil {
		return nil
	}
	count := 0
	for count < len(k.Members) && k.Members[count] != NoPort {
		count++
	}
	return k.Members[:count]
}

// GetBasePort returns NoPort unless k is an attached next hop. k may be nil. It follows the rules of package fastpath.
func (k *NextHopKey) GetBasePort() PortID {
	if k == nil {
		return NoPort
	}
	return k.Port
}

// FormatAttached returns the name of an attached next hop, which is that of a configured peer's port.
func (k *NextHopKey) FormatAttached(basePortName string) string {
	return basePortName + "/" + k.Address.String()
}

// DynamicNextHop defines ID or, with the zero key, frees it.
type DynamicNextHop struct {
	ID PortID
	NextHopKey
}

// IsHostAddress reports whether address is in subnet, and is not its network, broadcast or
// Subnet-Router anycast address. A /31 or /127 has none of those (RFC 3021, RFC 6164).
func IsHostAddress(subnet netip.Prefix, address netip.Addr) bool {
	isReserved := address == subnet.Masked().Addr() || address.Is4() && !subnet.Contains(address.Next())
	return subnet.Contains(address) && (!isReserved || subnet.Bits() >= address.BitLen()-1)
}

// IsAttachedAddress reports whether address can be that of another host on the link on which the router has local.
func IsAttachedAddress(local netip.Prefix, address netip.Addr) bool {
	return address != local.Addr() && IsHostAddress(local, address) || local.Addr().Is6() && address.Is6() && address.IsLinkLocalUnicast()
}
