//go:build blackbox

package wire

import (
	"net/netip"
	"slices"
)

// EncodeProbe returns a GRE header, followed by an IPv4 or IPv6 packet whose payload is at most 58 words.
func EncodeProbe(source, destination netip.Addr, words ...uint32) []byte {
	const ttl, experimentalProtocol = 64, 253
	addresses, payload := slices.Concat(source.AsSlice(), destination.AsSlice()), []byte{}
	for _, word := range words {
		payload = NetworkOrder.AppendUint32(payload, word)
	}
	if destination.Is6() {
		return slices.Concat([]byte{0, 0, 0x86, 0xdd, 0x60, 0, 0, 0, 0, byte(len(payload)), experimentalProtocol, ttl}, addresses, payload)
	}
	header := append([]byte{0x45, 0, 0, byte(20 + len(payload)), 0, 0, 0, 0, ttl, experimentalProtocol, 0, 0}, addresses...)
	PutIPv4Checksum(header)
	return slices.Concat([]byte{0, 0, 0x08, 0x00}, header, payload)
}

// PutIPv4Checksum replaces the checksum in header.
func PutIPv4Checksum(header []byte) {
	clear(header[10:12])
	var sum uint32
	for word := range slices.Chunk(header, 2) {
		sum += uint32(NetworkOrder.Uint16(word))
	}
	sum = sum&0xffff + sum>>16
	NetworkOrder.PutUint16(header[10:], ^uint16(sum+sum>>16))
}
