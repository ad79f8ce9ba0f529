package bgp

import "encoding/binary"

// RawAttribute is one path attribute whose value is not validated.
type RawAttribute struct {
	Flags byte
	Type  AttributeType
	Value []byte
}

// CutAttribute splits the first attribute from block. ok is false if block is
// empty or truncated. It serves tools; the receive path uses Parser.
func CutAttribute(block []byte) (attribute RawAttribute, rest []byte, ok bool) {
	start, length := 3, 0
	switch {
	case len(block) >= 4 && block[0]&FlagExtendedLength != 0:
		start, length = 4, int(binary.BigEndian.Uint16(block[2:]))
	case len(block) >= 3 && block[0]&FlagExtendedLength == 0:
		length = int(block[2])
	default:
		return attribute, block, false
	}
	if len(block) < start+length {
		return attribute, block, false
	}
	return RawAttribute{block[0], AttributeType(block[1]), block[start : start+length]}, block[start+length:], true
}
