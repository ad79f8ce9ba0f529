package packet

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

// The ECN field is the low two bits of a traffic class (RFC 3168 section 5).
const (
	ecnMask                 = 3
	notECT                  = 0
	ect1                    = 1
	ect0                    = 2
	congestionExperienced   = 3
	ipv6TrafficClassShift   = 4
	ipv6FlowLabelMask       = 1<<20 - 1
	protocolTCP             = 6
	portPairSize            = 4
	fibonacciHashMultiplier = 0x9e3779b97f4a7c15
)

// TrafficClass returns DSCP and ECN.
func (p Packet) TrafficClass() uint8 {
	if p.Family() == route.IPv4 {
		return p[1]
	}
	return uint8(binary.BigEndian.Uint16(p) >> ipv6TrafficClassShift)
}

// ApplyOuterECN copies a congestion mark from the traffic class of a removed tunnel
// header (RFC 6040 section 4.2). It reports false if the packet cannot carry the
// mark, and must be dropped in its place.
func (p Packet) ApplyOuterECN(outerClass uint8) bool {
	outer, inner := outerClass&ecnMask, p.TrafficClass()&ecnMask
	if outer != congestionExperienced && (outer != ect1 || inner != ect0) {
		return true
	}
	if inner == notECT {
		return false
	}
	p.SetTrafficClass(p.TrafficClass()&^ecnMask | outer)
	return true
}

// SetTrafficClass replaces DSCP and ECN.
func (p Packet) SetTrafficClass(class uint8) {
	firstWord, change := binary.BigEndian.Uint16(p), uint16(p.TrafficClass()^class)
	if p.Family() == route.IPv4 {
		p.setIPv4Word(0, firstWord^change)
	} else {
		binary.BigEndian.PutUint16(p, firstWord^change<<ipv6TrafficClassShift)
	}
}

// HashFlow returns a hash of the addresses, the IPv6 flow label and the TCP or UDP
// ports. It omits the ports of a fragment, so that all fragments get the same one.
func (p Packet) HashFlow() uint32 {
	var hash uint64
	add := func(value uint32) { hash = (hash ^ hash>>32 ^ uint64(value)) * fibonacciHashMultiplier }
	for addresses := p.getAddressPair(); len(addresses) > 0; addresses = addresses[4:] {
		add(binary.BigEndian.Uint32(addresses))
	}
	if p.Family() == route.IPv6 {
		add(binary.BigEndian.Uint32(p) & ipv6FlowLabelMask)
	}
	protocol, segment, isFragment := p.getTransport()
	if (protocol == protocolTCP || protocol == protocolUDP) && !isFragment && len(segment) >= portPairSize {
		add(binary.BigEndian.Uint32(segment))
	}
	add(uint32(protocol))
	return uint32(hash >> 32)
}
