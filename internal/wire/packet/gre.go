package packet

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"nsfr/internal/wire/route"
)

const (
	// GREPort is the UDP destination port of GRE-in-UDP (RFC 8086 section 3.2.2).
	GREPort = 4754
	// GREHeaderSize is the size of a GRE header without optional fields.
	GREHeaderSize = 4

	greChecksumPresent = 0x8000
	greKeyPresent      = 0x2000
	greSequencePresent = 0x1000
	// greRejectedBits are the version and the RFC 1701 flags, which must be
	// zero (RFC 2784 section 2.3).
	greRejectedBits      = 0x4c07
	greOptionalFieldSize = 4
)

// ErrGREHeader reports a GRE header that does not introduce the IP packet behind it.
var ErrGREHeader = errors.New("GRE header has an unsupported version, flag or protocol type")

var etherTypes = [route.FamilyCount]uint16{route.IPv4: 0x0800, route.IPv6: 0x86dd}

// GetEtherType returns the protocol type of family in an Ethernet or a GRE header.
func GetEtherType(family route.Family) uint16 { return etherTypes[family] }

// Decapsulate returns the IP packet inside a GRE-in-UDP payload. It verifies
// the optional GRE checksum and skips a key and a sequence number (RFC 2890).
func Decapsulate(datagram []byte) (Packet, error) {
	if len(datagram) < GREHeaderSize+ipv4HeaderSize {
		return nil, ErrTruncated
	}
	flags := binary.BigEndian.Uint16(datagram)
	if flags&greRejectedBits != 0 {
		return nil, ErrGREHeader
	}
	if flags&greChecksumPresent != 0 && finishChecksum(sumWords(datagram)) != 0 {
		return nil, ErrChecksum
	}
	fieldCount := bits.OnesCount16(flags & (greChecksumPresent | greKeyPresent | greSequencePresent))
	inner, err := Parse(datagram[GREHeaderSize+fieldCount*greOptionalFieldSize:])
	if err != nil {
		return nil, err
	}
	if binary.BigEndian.Uint16(datagram[2:]) != etherTypes[inner.Family()] {
		return nil, ErrGREHeader
	}
	return inner, nil
}

// AppendGREHeader appends the GREHeaderSize bytes that precede a packet of family.
func AppendGREHeader(buffer []byte, family route.Family) []byte {
	var header [GREHeaderSize]byte
	PutGREHeader(header[:], family)
	return append(buffer, header[:]...)
}

// PutGREHeader stores the header of a packet of family at the start of buffer.
func PutGREHeader(buffer []byte, family route.Family) {
	binary.BigEndian.PutUint32(buffer, uint32(etherTypes[family]))
}
