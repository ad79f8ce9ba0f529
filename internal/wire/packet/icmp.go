package packet

import (
	"encoding/binary"
	"net/netip"

	"nsfr/internal/wire/route"
)

const (
	// MaxErrorSize is the size of the largest ICMP error: the minimum MTU of IPv6 (RFC 4443 section 2.4).
	MaxErrorSize = 1280
	// maxIPv4ErrorSize is from RFC 1812 section 4.3.2.3.
	maxIPv4ErrorSize = 576

	protocolICMP, protocolICMPv6 = 1, 58
	icmpHeaderSize               = 8
	icmpChecksumOffset           = 2
	errorTTL                     = 255

	// icmpQueryTypes has a bit for each ICMP type that is not an error.
	icmpQueryTypes           = 1<<0 | 1<<8 | 1<<9 | 1<<10 | 0x3f<<13 | 1<<42 | 1<<43
	firstICMPv6Informational = 128
	icmpv6Redirect           = 137

	ipv6HopByHop, ipv6Routing, ipv6Fragment, ipv6Authentication, ipv6DestinationOptions = 0, 43, 44, 51, 60
)

// ErrorKind is the meaning of an ICMP or ICMPv6 error.
type ErrorKind uint8

// The errors that a router sends.
const (
	TimeExceeded ErrorKind = iota
	NetworkUnreachable
	HostUnreachable
	PacketTooBig
	ErrorKindCount
)

// errorCodes holds the type and the code of each kind.
var errorCodes = [route.FamilyCount][ErrorKindCount][2]uint8{
	route.IPv4: {TimeExceeded: {11, 0}, NetworkUnreachable: {3, 0}, HostUnreachable: {3, 1}, PacketTooBig: {3, 4}},
	route.IPv6: {TimeExceeded: {3, 0}, NetworkUnreachable: {1, 0}, HostUnreachable: {1, 3}, PacketTooBig: {2, 0}},
}

// MayCauseError reports whether a routable packet may be answered with an ICMP error. It must be
// neither an error itself nor a later fragment (RFC 1812 section 4.3.2.7, RFC 4443 section 2.4).
// IPv6 allows the latter, which a source needs for path MTU discovery.
func (p Packet) MayCauseError() bool {
	protocol, payload, _ := p.getTransport()
	if p.Family() == route.IPv4 {
		isFirst := binary.BigEndian.Uint16(p[ipv4FragmentOffset:])&ipv4OffsetMask == 0
		return isFirst && (protocol != protocolICMP || len(payload) > 0 && uint64(icmpQueryTypes)>>payload[0]&1 != 0)
	}
	for len(payload) >= fragmentUnit {
		size := fragmentUnit
		switch protocol {
		case protocolICMPv6:
			return payload[0] >= firstICMPv6Informational && payload[0] != icmpv6Redirect
		case ipv6HopByHop, ipv6Routing, ipv6DestinationOptions:
			size += int(payload[1]) * 8
		case ipv6Authentication:
			size += int(payload[1]) * 4
		case ipv6Fragment:
			if binary.BigEndian.Uint16(payload[2:]) >= fragmentUnit {
				return true
			}
		default:
			return true
		}
		protocol, payload = payload[0], payload[min(size, len(payload)):]
	}
	return protocol != protocolICMPv6
}

// PutError stores an ICMP error about p in buffer, which has MaxErrorSize bytes. source has the
// family of p. mtu is 0 unless kind is PacketTooBig.
func (p Packet) PutError(buffer []byte, kind ErrorKind, source netip.Addr, mtu int) Packet {
	headerSize, maxSize := ipv6HeaderSize, MaxErrorSize
	if p.Family() == route.IPv4 {
		headerSize, maxSize = ipv4HeaderSize, maxIPv4ErrorSize
	}
	result := Packet(buffer[:min(headerSize+icmpHeaderSize+len(p), maxSize)])
	message := result[headerSize:]
	*(*[4]byte)(message) = [4]byte{errorCodes[p.Family()][kind][0], errorCodes[p.Family()][kind][1]}
	binary.BigEndian.PutUint32(message[4:], uint32(mtu))
	copy(message[icmpHeaderSize:], p)
	if p.Family() == route.IPv4 {
		putIPHeader(result, source, p.Source(), protocolICMP, errorTTL, len(message))
		binary.BigEndian.PutUint16(message[icmpChecksumOffset:], finishChecksum(sumWords(message)))
	} else {
		putIPHeader(result, source, p.Source(), protocolICMPv6, errorTTL, len(message))
		result.putTransportChecksum(protocolICMPv6, message, icmpChecksumOffset)
	}
	return result
}
