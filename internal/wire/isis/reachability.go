package isis

import (
	"encoding/binary"
	"net/netip"
)

const (
	// NeighborSize is the encoded size of a [Neighbor].
	NeighborSize = nodeIDSize + 3 + 1

	ipv4SubTLVFlag = 0x40
	ipv4LengthMask = 0x3f
	ipv6SubTLVFlag = 0x20
)

// Neighbor is an entry of the extended IS reachability TLV.
type Neighbor struct {
	ID     NodeID
	Metric uint32
}

// Prefix is an entry of the extended IP reachability TLV or of the IPv6 reachability TLV.
type Prefix struct {
	Prefix netip.Prefix
	Metric uint32
}

func (n Neighbor) encode(writer *tlvWriter) {
	entry := appendUint(make([]byte, 0, NeighborSize), n.ID, nodeIDSize)
	entry = appendUint(entry, n.Metric, 3)
	writer.appendEntry(tlvNeighbors, append(entry, 0)...)
}

func decodeNeighbors(neighbors []Neighbor, value []byte) (_ []Neighbor, isValid bool) {
	for len(value) > 0 {
		if len(value) < NeighborSize {
			return nil, false
		}
		neighbors = append(neighbors, Neighbor{ID: NodeID(readUint(value[:nodeIDSize])), Metric: uint32(readUint(value[nodeIDSize:][:3]))})
		value, isValid = skipSubTLVs(value[NeighborSize-1:])
		if !isValid {
			return nil, false
		}
	}
	return neighbors, true
}

// skipSubTLVs removes a length byte and that many bytes from the start of value.
func skipSubTLVs(value []byte) (remainder []byte, isValid bool) {
	if len(value) == 0 || int(value[0]) >= len(value) {
		return nil, false
	}
	return value[1+int(value[0]):], true
}

// getPrefixHeaderSize returns the bytes that precede the address in an entry of the family of address.
func getPrefixHeaderSize(address netip.Addr) int {
	if address.Is4() {
		return 5
	}
	return 6
}

// GetSize returns the encoded size.
func (p Prefix) GetSize() int { return getPrefixHeaderSize(p.Prefix.Addr()) + (p.Prefix.Bits()+7)/8 }

func (p Prefix) encode(writer *tlvWriter) {
	tlvType, entry := byte(tlvIPv4Prefixes), appendUint(make([]byte, 0, p.GetSize()), p.Metric, 4)
	if p.Prefix.Addr().Is6() {
		tlvType, entry = tlvIPv6Prefixes, append(entry, 0)
	}
	entry = append(entry, byte(p.Prefix.Bits()))
	writer.appendEntry(tlvType, append(entry, p.Prefix.Masked().Addr().AsSlice()[:(p.Prefix.Bits()+7)/8]...)...)
}

// decodePrefixes appends the entries of value, which have the family of unspecified.
func decodePrefixes(prefixes []Prefix, value []byte, unspecified netip.Addr) (_ []Prefix, isValid bool) {
	headerSize := getPrefixHeaderSize(unspecified)
	for len(value) > 0 {
		if len(value) < headerSize {
			return nil, false
		}
		bitCount, hasSubTLVs := int(value[4]&ipv4LengthMask), value[4]&ipv4SubTLVFlag != 0
		if unspecified.Is6() {
			bitCount, hasSubTLVs = int(value[5]), value[4]&ipv6SubTLVFlag != 0
		}
		end := headerSize + (bitCount+7)/8
		if bitCount > unspecified.BitLen() || end > len(value) {
			return nil, false
		}
		var octets [16]byte
		copy(octets[:], value[headerSize:end])
		address, _ := netip.AddrFromSlice(octets[:unspecified.BitLen()/8])
		prefixes = append(prefixes, Prefix{Prefix: netip.PrefixFrom(address, bitCount).Masked(), Metric: binary.BigEndian.Uint32(value)})
		value, isValid = value[end:], true
		if hasSubTLVs {
			value, isValid = skipSubTLVs(value)
		}
		if !isValid {
			return nil, false
		}
	}
	return prefixes, true
}
