// Package packet reads and edits IPv4 and IPv6 packets and their GRE-in-UDP
// encapsulation (RFC 8086). Every function works in place on the caller's
// buffer and allocates nothing.
//
//	UDP payload ("datagram") = GRE header | IP header | transport payload
//	                                        `-------- Packet ---------'
package packet

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"nsfr/internal/wire/route"
)

// Sizes and field offsets of the IP headers (RFC 791, RFC 8200).
const (
	ipv4HeaderSize        = 20
	ipv4LengthOffset      = 2
	ipv4FragmentOffset    = 6
	ipv4TTLOffset         = 8
	ipv4ProtocolOffset    = 9
	ipv4ChecksumOffset    = 10
	ipv4SourceOffset      = 12
	ipv4DestinationOffset = 16

	ipv6HeaderSize        = 40
	ipv6LengthOffset      = 4
	ipv6NextHeaderOffset  = 6
	ipv6HopLimitOffset    = 7
	ipv6SourceOffset      = 8
	ipv6DestinationOffset = 24
)

// NetworkControl is the traffic class of routing protocols: DSCP CS6 (RFC 4594 section 3.2).
const NetworkControl = 48 << 2

// Decoding errors. They carry no values, because a flood of malformed packets
// must not allocate.
var (
	ErrTruncated = errors.New("packet is shorter than its headers require")
	ErrVersion   = errors.New("IP version is neither 4 nor 6")
	ErrChecksum  = errors.New("checksum does not match the content")
)

// Packet is an IP packet whose header Parse has validated.
type Packet []byte

// Parse validates the IP header at the start of data (RFC 1812 section 5.2.2)
// and returns the packet without trailing padding.
func Parse(data []byte) (Packet, error) {
	if len(data) < ipv4HeaderSize {
		return nil, ErrTruncated
	}
	switch data[0] >> 4 {
	case 4:
		headerSize := getIPv4HeaderSize(data)
		size := int(binary.BigEndian.Uint16(data[ipv4LengthOffset:]))
		if headerSize < ipv4HeaderSize || size < headerSize || size > len(data) {
			return nil, ErrTruncated
		}
		if finishChecksum(sumWords(data[:headerSize])) != 0 {
			return nil, ErrChecksum
		}
		return data[:size], nil
	case 6:
		size := ipv6HeaderSize + int(binary.BigEndian.Uint16(data[ipv6LengthOffset:]))
		if size > len(data) {
			return nil, ErrTruncated
		}
		return data[:size], nil
	default:
		return nil, ErrVersion
	}
}

func getIPv4HeaderSize(header []byte) int {
	return int(header[0]&0x0f) * 4
}

// Family returns the address family of the packet.
func (p Packet) Family() route.Family {
	if p[0]>>4 == 4 {
		return route.IPv4
	}
	return route.IPv6
}

// Source returns the source address.
func (p Packet) Source() netip.Addr {
	return p.getAddress(ipv4SourceOffset, ipv6SourceOffset)
}

// Destination returns the destination address.
func (p Packet) Destination() netip.Addr {
	return p.getAddress(ipv4DestinationOffset, ipv6DestinationOffset)
}

func (p Packet) getAddress(ipv4Offset, ipv6Offset int) netip.Addr {
	if p.Family() == route.IPv4 {
		return netip.AddrFrom4([4]byte(p[ipv4Offset:]))
	}
	return netip.AddrFrom16([16]byte(p[ipv6Offset:]))
}

// DestinationPrefix returns the destination as a host prefix, the key of a FIB lookup.
func (p Packet) DestinationPrefix() route.Prefix {
	return p.getHostPrefix(ipv4DestinationOffset, ipv6DestinationOffset)
}

// SourcePrefix returns the source as a host prefix, the key of a reverse-path check.
func (p Packet) SourcePrefix() route.Prefix {
	return p.getHostPrefix(ipv4SourceOffset, ipv6SourceOffset)
}

func (p Packet) getHostPrefix(ipv4Offset, ipv6Offset int) route.Prefix {
	if p.Family() == route.IPv4 {
		return route.PrefixFromIPv4(binary.BigEndian.Uint32(p[ipv4Offset:]), 32)
	}
	address := p[ipv6Offset:]
	return route.Prefix{High: binary.BigEndian.Uint64(address), Low: binary.BigEndian.Uint64(address[8:]), Length: 128, Family: route.IPv6}
}

// TTL returns the IPv4 time to live or the IPv6 hop limit.
func (p Packet) TTL() uint8 {
	if p.Family() == route.IPv4 {
		return p[ipv4TTLOffset]
	}
	return p[ipv6HopLimitOffset]
}

// DecrementTTL counts one hop. It reports false, and changes nothing, if the
// TTL does not allow the packet to be forwarded.
func (p Packet) DecrementTTL() bool {
	if p.TTL() <= 1 {
		return false
	}
	if p.Family() == route.IPv6 {
		p[ipv6HopLimitOffset]--
		return true
	}
	p.setIPv4Word(ipv4TTLOffset, binary.BigEndian.Uint16(p[ipv4TTLOffset:])-0x0100)
	return true
}

// setIPv4Word stores a word of the header and updates the checksum (RFC 1624 equation 3).
func (p Packet) setIPv4Word(offset int, value uint16) {
	checksum, previous := binary.BigEndian.Uint16(p[ipv4ChecksumOffset:]), binary.BigEndian.Uint16(p[offset:])
	binary.BigEndian.PutUint16(p[offset:], value)
	binary.BigEndian.PutUint16(p[ipv4ChecksumOffset:], finishChecksum(uint64(^checksum)+uint64(^previous)+uint64(value)))
}

// IsRoutable reports whether a unicast router may forward the packet: neither of
// its addresses is martian (RFC 1812 section 5.3.7, RFC 4291 section 2.5).
func (p Packet) IsRoutable() bool {
	return !p.DestinationPrefix().IsMartian() && !p.SourcePrefix().IsMartian()
}
