package probe

import (
	"encoding/binary"
	"net/netip"

	"nsfr/internal/lab/record"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

const (
	payloadSize = 21
	// maxDatagramSize covers the GRE, IPv6 and UDP headers and the payload.
	maxDatagramSize = 128
	// discardPortNumber is the UDP port of probes (RFC 863).
	discardPortNumber = 9
)

// sourceAddresses come from the benchmarking ranges (RFC 2544 and 5180).
var sourceAddresses = [route.FamilyCount]netip.Addr{netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("2001:2::1")}

// payload identifies one probe.
type payload struct {
	flow     record.FlowID
	sequence uint32
	sentAt   record.Time
	// isLast tells the receiver that the flow has no further probe.
	isLast bool
}

func (p payload) encode() (encoded [payloadSize]byte) {
	binary.BigEndian.PutUint64(encoded[0:], uint64(p.flow))
	binary.BigEndian.PutUint64(encoded[8:], uint64(p.sentAt))
	binary.BigEndian.PutUint32(encoded[16:], p.sequence)
	if p.isLast {
		encoded[20] = 1
	}
	return encoded
}

// decodePayload takes payloadSize bytes.
func decodePayload(encoded []byte) payload {
	return payload{
		flow:     record.FlowID(binary.BigEndian.Uint64(encoded[0:])),
		sentAt:   record.Time(binary.BigEndian.Uint64(encoded[8:])),
		sequence: binary.BigEndian.Uint32(encoded[16:]),
		isLast:   encoded[20] != 0,
	}
}

// appendDatagram appends the GRE-in-UDP payload that carries the probe to destination.
func (p payload) appendDatagram(buffer []byte, destination netip.Addr) []byte {
	encoded := p.encode()
	return packet.UDP{
		Source:      netip.AddrPortFrom(sourceAddresses[route.FamilyOf(destination)], discardPortNumber),
		Destination: netip.AddrPortFrom(destination, discardPortNumber),
		TTL:         record.InitialTTL, Payload: encoded[:],
	}.AppendEncapsulated(buffer)
}

// parseDatagram decodes a probe. A probe with a wrong checksum is not valid,
// and so counts as lost.
func parseDatagram(datagram []byte) (decoded payload, ttl uint8, isValid bool) {
	inner, err := packet.Decapsulate(datagram)
	if err != nil {
		return payload{}, 0, false
	}
	udp, err := inner.ParseUDP()
	if err != nil || udp.Destination.Port() != discardPortNumber || len(udp.Payload) != payloadSize {
		return payload{}, 0, false
	}
	return decodePayload(udp.Payload), udp.TTL, true
}
