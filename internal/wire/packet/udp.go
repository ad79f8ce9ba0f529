package packet

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"nsfr/internal/wire/route"
)

const (
	protocolUDP       = 17
	udpHeaderSize     = 8
	udpLengthOffset   = 4
	udpChecksumOffset = 6

	ipv4DontFragment = 0x4000
	// ipv4FragmentMask covers the More Fragments flag and the fragment offset.
	ipv4FragmentMask = 0x3fff
)

// ErrNotUDP reports a packet that does not hold one whole UDP datagram.
var ErrNotUDP = errors.New("packet is a fragment or its protocol is not UDP")

// UDP describes an IP packet that carries UDP, such as a probe. Source and
// Destination belong to the same address family.
type UDP struct {
	Source, Destination netip.AddrPort
	TTL                 uint8
	Payload             []byte
}

// AppendEncapsulated appends a GRE header and the packet: one GRE-in-UDP payload.
func (u UDP) AppendEncapsulated(buffer []byte) []byte {
	return u.Append(AppendGREHeader(buffer, route.FamilyOf(u.Destination.Addr())))
}

// Append appends the IP packet, with valid checksums.
func (u UDP) Append(buffer []byte) []byte {
	size := udpHeaderSize + len(u.Payload)
	start := len(buffer)
	buffer = appendIPHeader(buffer, u.Source.Addr(), u.Destination.Addr(), protocolUDP, u.TTL, size)
	buffer = binary.BigEndian.AppendUint16(buffer, u.Source.Port())
	buffer = binary.BigEndian.AppendUint16(buffer, u.Destination.Port())
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(size))
	buffer = append(append(buffer, 0, 0), u.Payload...)

	Packet(buffer[start:]).putTransportChecksum(protocolUDP, buffer[len(buffer)-size:], udpChecksumOffset)
	return buffer
}

// ParseUDP decodes the packet as UDP and verifies the checksum. The returned
// Payload aliases the packet.
func (p Packet) ParseUDP() (UDP, error) {
	protocol, segment, isFragment := p.getTransport()
	if protocol != protocolUDP || isFragment {
		return UDP{}, ErrNotUDP
	}
	if len(segment) < udpHeaderSize || int(binary.BigEndian.Uint16(segment[udpLengthOffset:])) != len(segment) {
		return UDP{}, ErrTruncated
	}
	isChecksumOmitted := p.Family() == route.IPv4 && binary.BigEndian.Uint16(segment[udpChecksumOffset:]) == 0
	if !isChecksumOmitted && p.computeTransportChecksum(protocolUDP, segment) != 0 {
		return UDP{}, ErrChecksum
	}
	return UDP{
		Source:      netip.AddrPortFrom(p.Source(), binary.BigEndian.Uint16(segment)),
		Destination: netip.AddrPortFrom(p.Destination(), binary.BigEndian.Uint16(segment[2:])),
		TTL:         p.TTL(),
		Payload:     segment[udpHeaderSize:],
	}, nil
}

// getTransport returns what follows the IP header. For IPv6, protocol may name
// an extension header.
func (p Packet) getTransport() (protocol uint8, segment []byte, isFragment bool) {
	if p.Family() == route.IPv6 {
		return p[ipv6NextHeaderOffset], p[ipv6HeaderSize:], false
	}
	isFragment = binary.BigEndian.Uint16(p[ipv4FragmentOffset:])&ipv4FragmentMask != 0
	return p[ipv4ProtocolOffset], p[getIPv4HeaderSize(p):], isFragment
}

// computeTransportChecksum returns the checksum of segment and its pseudo-header.
func (p Packet) computeTransportChecksum(protocol uint8, segment []byte) uint16 {
	return finishChecksum(sumWords(p.getAddressPair()) + uint64(protocol) + uint64(len(segment)) + sumWords(segment))
}

// getAddressPair returns the source and the destination address.
func (p Packet) getAddressPair() []byte {
	if p.Family() == route.IPv6 {
		return p[ipv6SourceOffset:ipv6HeaderSize]
	}
	return p[ipv4SourceOffset:ipv4HeaderSize]
}

func appendIPHeader(buffer []byte, source, destination netip.Addr, protocol, ttl uint8, payloadSize int) []byte {
	var header [ipv6HeaderSize]byte
	return append(buffer, header[:putIPHeader(header[:], source, destination, protocol, ttl, payloadSize)]...)
}

// putIPHeader returns the size of the header.
func putIPHeader(buffer []byte, source, destination netip.Addr, protocol, ttl uint8, payloadSize int) int {
	if destination.Is4() {
		clear(buffer[:ipv4HeaderSize])
		buffer[0], buffer[ipv4TTLOffset], buffer[ipv4ProtocolOffset] = 4<<4|ipv4HeaderSize/4, ttl, protocol
		binary.BigEndian.PutUint16(buffer[ipv4LengthOffset:], uint16(ipv4HeaderSize+payloadSize))
		binary.BigEndian.PutUint16(buffer[ipv4FragmentOffset:], ipv4DontFragment)
		*(*[4]byte)(buffer[ipv4SourceOffset:]) = source.As4()
		*(*[4]byte)(buffer[ipv4DestinationOffset:]) = destination.As4()
		putIPv4Checksum(buffer[:ipv4HeaderSize])
		return ipv4HeaderSize
	}
	*(*[ipv6HeaderSize]byte)(buffer) = [ipv6HeaderSize]byte{0: 6 << 4, ipv6NextHeaderOffset: protocol, ipv6HopLimitOffset: ttl}
	binary.BigEndian.PutUint16(buffer[ipv6LengthOffset:], uint16(payloadSize))
	*(*[16]byte)(buffer[ipv6SourceOffset:]) = source.As16()
	*(*[16]byte)(buffer[ipv6DestinationOffset:]) = destination.As16()
	return ipv6HeaderSize
}
