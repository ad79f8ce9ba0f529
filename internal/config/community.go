package config

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"
)

// The sizes of a community on the wire.
const (
	CommunitySize         = 4
	ExtendedCommunitySize = 8
	LargeCommunitySize    = 12
)

// CommunityFields are the numbers of one community. The first is the administrator, usually an AS number.
// The third is 0 in a standard community, and the type and subtype in an extended one.
type CommunityFields [3]uint32

// CommunityRange holds the values that each of the CommunityFields may have. A file
// writes each as a number, a range such as "100-199", or "*".
type CommunityRange [3]NumberRange

// Contains reports whether each of fields lies in its range.
func (r *CommunityRange) Contains(fields CommunityFields) bool {
	return r[0].Contains(fields[0]) && r[1].Contains(fields[1]) && r[2].Contains(fields[2])
}

// GetFirst returns the lowest community, and whether it is the only one.
func (r CommunityRange) GetFirst() (first CommunityFields, isExact bool) {
	return CommunityFields{r[0].Min, r[1].Min, r[2].Min}, r[0].Min == r[0].Max && r[1].Min == r[1].Max && r[2].Min == r[2].Max
}

// AnyCommunity is a community of any kind, or a range of them.
type AnyCommunity interface {
	Community | LargeCommunity | ExtendedCommunity
	GetRange() CommunityRange
	// AppendWire appends the lowest community of the range.
	AppendWire(buffer []byte) []byte
}

// SplitCommunity returns the fields of one community in wire form, whose length tells its kind.
func SplitCommunity(wire []byte) CommunityFields {
	first := binary.BigEndian.Uint32(wire)
	switch len(wire) {
	case CommunitySize:
		return CommunityFields{first >> 16, first & math.MaxUint16}
	case LargeCommunitySize:
		return CommunityFields{first, binary.BigEndian.Uint32(wire[4:]), binary.BigEndian.Uint32(wire[8:])}
	}
	kind := first >> 16
	if kind>>8 == extendedTypeTwoByteAS {
		return CommunityFields{first & math.MaxUint16, binary.BigEndian.Uint32(wire[4:]), kind}
	}
	if kind>>8 == extendedTypeFourByteAS && extendedSubtypeNames[kind&math.MaxUint8] != "" {
		kind &= math.MaxUint8
	}
	return CommunityFields{binary.BigEndian.Uint32(wire[2:]), uint32(binary.BigEndian.Uint16(wire[6:])), kind}
}

// parseCommunityRange takes fieldCount fields of bitCount bits, or one "*" for all.
func parseCommunityRange(text string, fieldCount, bitCount int) (parsed CommunityRange, isValid bool) {
	if text == "*" {
		text = strings.Repeat("*:", fieldCount-1) + "*"
	}
	fields := strings.Split(text, ":")
	if len(fields) != fieldCount {
		return parsed, false
	}
	for index, field := range fields {
		if field == "*" {
			parsed[index].Max = 1<<bitCount - 1
			continue
		}
		parsed[index], isValid = parseNumberRange(field, bitCount)
		if !isValid {
			return parsed, false
		}
	}
	return parsed, true
}

func formatCommunityRange(fields []NumberRange, bitCount int) string {
	texts := make([]string, len(fields))
	for index, field := range fields {
		texts[index] = "*"
		if field != (NumberRange{0, 1<<bitCount - 1}) {
			texts[index] = field.String()
		}
	}
	return strings.Join(texts, ":")
}

// Community is a standard community (RFC 1997) in its low 32 bits, written "64500:100" or by its well-known
// name, such as "no-export". For a range, the high 32 bits hold the distance from there to the highest one.
type Community uint64

var wellKnownCommunities = map[Community]string{
	0xffff0000: "graceful-shutdown",
	0xffff029a: "blackhole",
	0xffffff01: "no-export",
	0xffffff02: "no-advertise",
	0xffffff03: "no-export-subconfed",
}

// GetRange implements AnyCommunity.
func (c Community) GetRange() CommunityRange {
	low, high := uint32(c), uint32(c)+uint32(c>>32)
	return CommunityRange{{low >> 16, high >> 16}, {low & math.MaxUint16, high & math.MaxUint16}}
}

// AppendWire implements AnyCommunity.
func (c Community) AppendWire(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(c))
}

// String returns the well-known name, or a form such as "64500:100" or "64500:*".
func (c Community) String() string {
	if name, ok := wellKnownCommunities[c]; ok {
		return name
	}
	if c > math.MaxUint32 {
		fields := c.GetRange()
		return formatCommunityRange(fields[:2], 16)
	}
	text := strconv.AppendUint(make([]byte, 0, len("65535:65535")), uint64(c>>16), 10)
	return string(strconv.AppendUint(append(text, ':'), uint64(c&math.MaxUint16), 10))
}

// MarshalText implements encoding.TextMarshaler.
func (c Community) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Community) UnmarshalText(text []byte) error {
	keyword := normalizeKeyword(string(text))
	for community, name := range wellKnownCommunities {
		if keyword == name {
			*c = community
			return nil
		}
	}
	fields, isValid := parseCommunityRange(string(text), 2, 16)
	if !isValid {
		return fmt.Errorf("%q is not a community: expected two numbers up to 65535, such as 64500:100, "+
			"64500:100-199 or 64500:*, or a name such as no-export", text)
	}
	low, high := fields[0].Min<<16|fields[1].Min, fields[0].Max<<16|fields[1].Max
	*c = Community(high-low)<<32 | Community(low)
	return nil
}

// LargeCommunity is a large community (RFC 8092) in its first three elements, written "64500:1:2".
// For a range, the others hold the distance from each to its highest value.
type LargeCommunity [6]uint32

// GetRange implements AnyCommunity.
func (c LargeCommunity) GetRange() CommunityRange {
	return CommunityRange{{c[0], c[0] + c[3]}, {c[1], c[1] + c[4]}, {c[2], c[2] + c[5]}}
}

// AppendWire implements AnyCommunity.
func (c LargeCommunity) AppendWire(buffer []byte) []byte {
	for _, field := range c[:3] {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

// String returns a form such as "64500:1:2" or "64500:0:*".
func (c LargeCommunity) String() string {
	fields := c.GetRange()
	return formatCommunityRange(fields[:], 32)
}

// MarshalText implements encoding.TextMarshaler.
func (c LargeCommunity) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *LargeCommunity) UnmarshalText(text []byte) error {
	fields, isValid := parseCommunityRange(string(text), 3, 32)
	if !isValid {
		return fmt.Errorf("%q is not a large community: expected three 32-bit numbers, such as 64500:1:2, 64500:1:2-9 or 64500:1:*", text)
	}
	for index, field := range fields {
		c[index], c[3+index] = field.Min, field.Max-field.Min
	}
	return nil
}

// ExtendedCommunity is an extended community (RFC 4360) or a range of them. It is written "rt:64500:100",
// "soo:192.0.2.1:7", as 16 hexadecimal digits after "0x", or "*". The forms with a two-byte and a
// four-byte AS number (RFC 5668) are the same community to a match or a removal.
type ExtendedCommunity CommunityRange

const extendedTypeTwoByteAS, extendedTypeAddress, extendedTypeFourByteAS = 0, 1, 2

// fourByteFormFlag, in the third field of an ExtendedCommunity, keeps the form in which a file has written a small AS number.
const fourByteFormFlag = 1 << 16

var (
	extendedSubtypeNames = map[uint32]string{2: "rt", 3: "soo"}
	anyExtendedCommunity = ExtendedCommunity{{0, math.MaxUint32}, {0, math.MaxUint32}, {0, math.MaxUint32}}
)

// DecodeExtendedCommunity takes ExtendedCommunitySize bytes.
func DecodeExtendedCommunity(wire []byte) (decoded ExtendedCommunity) {
	for index, field := range SplitCommunity(wire) {
		decoded[index] = NumberRange{field, field}
	}
	return decoded
}

// GetRange implements AnyCommunity.
func (c ExtendedCommunity) GetRange() CommunityRange {
	if c[2].Min&fourByteFormFlag != 0 {
		c[2] = NumberRange{c[2].Min & math.MaxUint8, c[2].Min & math.MaxUint8}
	}
	return CommunityRange(c)
}

// AppendWire implements AnyCommunity. It uses the two-byte form of an AS number if it can, unless the file has the other.
func (c ExtendedCommunity) AppendWire(buffer []byte) []byte {
	administrator, value, kind := c[0].Min, c[1].Min, c[2].Min
	if kind>>8 == extendedTypeTwoByteAS {
		if administrator <= math.MaxUint16 {
			return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, kind<<16|administrator), value)
		}
		kind |= extendedTypeFourByteAS << 8
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(kind&math.MaxUint16)<<48|uint64(administrator)<<16|uint64(value))
}

// String returns a form such as "rt:64500:100".
func (c ExtendedCommunity) String() string {
	kind := c[2].Min
	switch name := extendedSubtypeNames[kind&math.MaxUint8]; {
	case c == anyExtendedCommunity:
		return "*"
	case name != "" && kind>>8 == extendedTypeTwoByteAS:
		return name + ":" + formatCommunityRange(c[:2], 32)
	case name != "" && kind>>8 == extendedTypeAddress:
		return fmt.Sprintf("%s:%s:%s", name, netip.AddrFrom4([4]byte(c.AppendWire(nil)[2:])), formatCommunityRange(c[1:2], 16))
	default:
		return fmt.Sprintf("0x%x", c.AppendWire(nil))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (c ExtendedCommunity) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *ExtendedCommunity) UnmarshalText(text []byte) error {
	parsed, isValid := parseExtendedCommunity(strings.ToLower(string(text)))
	if !isValid {
		return fmt.Errorf("%q is not an extended community, such as rt:64500:100, rt:64500:*, soo:192.0.2.1:7 or 0x4300000000000002 "+
			"(after an address or an AS above 65535, the value is at most 65535)", text)
	}
	*c = parsed
	return nil
}

func parseExtendedCommunity(text string) (parsed ExtendedCommunity, isValid bool) {
	if text == "*" {
		return anyExtendedCommunity, true
	}
	if digits, isHexadecimal := strings.CutPrefix(text, "0x"); isHexadecimal {
		value, err := strconv.ParseUint(digits, 16, 64)
		parsed = DecodeExtendedCommunity(binary.BigEndian.AppendUint64(nil, value))
		if binary.BigEndian.Uint64(parsed.AppendWire(nil)) != value {
			kind := fourByteFormFlag | uint32(value>>48)
			parsed[2] = NumberRange{kind, kind}
		}
		return parsed, err == nil && len(digits) == 2*ExtendedCommunitySize
	}
	name, rest, _ := strings.Cut(text, ":")
	var kind uint32
	for subtype, known := range extendedSubtypeNames {
		if name == known {
			kind = subtype
		}
	}
	fields, isValid := parseCommunityRange(rest, 2, 32)
	isValid = isValid && (fields[0].Min <= math.MaxUint16 || fields[1].Min <= math.MaxUint16)
	administrator, value, _ := strings.Cut(rest, ":")
	if address, err := netip.ParseAddr(administrator); err == nil && kind != 0 {
		number := binary.BigEndian.Uint32(address.AsSlice())
		fields, isValid = parseCommunityRange(value, 1, 16)
		fields[0], fields[1], kind = NumberRange{number, number}, fields[0], extendedTypeAddress<<8|kind
	}
	fields[2] = NumberRange{kind, kind}
	return ExtendedCommunity(fields), isValid && kind != 0
}
