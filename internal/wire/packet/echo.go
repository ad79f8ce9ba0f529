package packet

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

const (
	// EchoPort is the UDP destination port of a BFD echo packet (RFC 5881 section 4).
	EchoPort = 3785
	// EchoTTL is the TTL with which an echo packet is sent (RFC 9747 section 2).
	EchoTTL = 255
)

// GetEchoPayload returns the UDP payload of a BFD echo packet, and nil for any other packet. It verifies no checksum.
func (p Packet) GetEchoPayload() []byte {
	protocol, segment, isFragment := p.getTransport()
	if protocol != protocolUDP || isFragment || len(segment) < udpHeaderSize || binary.BigEndian.Uint16(segment[2:]) != EchoPort {
		return nil
	}
	return segment[udpHeaderSize:]
}

// GetDestinationPortOffset returns the offset of the UDP destination port in a packet without options or extension headers.
func GetDestinationPortOffset(family route.Family) int {
	if family == route.IPv4 {
		return ipv4HeaderSize + 2
	}
	return ipv6HeaderSize + 2
}
