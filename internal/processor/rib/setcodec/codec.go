// Package setcodec removes from an attribute set the bytes that nearly all sets
// of one neighbor share: the headers of the common attributes, the next hop, the
// first AS, and the high halves of most AS numbers and communities. A mean IPv4
// set shrinks from 53 bytes to 22.
//
// The plain form of an IPv4 set is an attribute block with NEXT_HOP and four-byte
// AS numbers. That of an IPv6 set is the next hop and such a block without one.
//
// The compact form starts with a byte that holds ORIGIN and the flags below. If
// its ORIGIN is 3, the plain form follows unchanged. Otherwise these do:
//
//	next hop      if flagHasNextHop is set
//	word list     AS_PATH, which is one sequence
//	MED           2 or 4 bytes in little-endian order, if flagHasMED is set
//	word list     COMMUNITIES, if flagHasCommunities is set
//	rest          the other attributes as received
//
// Copies between processors contain this form, so a change needs a new version
// of their format.
package setcodec

import (
	"encoding/binary"
	"slices"

	"nsfr/internal/wire/route"
)

const (
	originMask  = 3
	plainOrigin = 3
)

const (
	// flagHasNextHop and flagHasFirstAS mark values that are not the codec's.
	flagHasNextHop = 4 << iota
	flagHasFirstAS
	// flagHasExtendedLength marks an AS_PATH with that flag, which FRR always sets.
	flagHasExtendedLength
	flagHasMED
	flagHasLongMED
	flagHasCommunities
)

// The headers of attributes, and the sizes of those with a fixed one.
const (
	originHeader, originSize        = 0x400101, 4
	nextHopHeader, medHeader        = 0x400304, 0x800404
	integerSize                     = 7
	pathHeader, extendedPathHeader  = 0x4002, 0x500200
	communitiesHeader, sequenceType = 0xc008, 2
	ipv6NextHopSize                 = 16
)

// Codec converts the attribute sets of one neighbor in one family. Its values
// affect only the size of a result, but decoding needs those of the encoding.
type Codec struct {
	// NextHop holds an IPv4 address in its first four bytes.
	NextHop [ipv6NextHopSize]byte
	FirstAS uint32
	Family  route.Family
	// IsIdentity makes the compact form equal to the plain form.
	IsIdentity bool
}

// AppendCompact appends the compact form of plain, which may be malformed.
func (c *Codec) AppendCompact(buffer, plain []byte) []byte {
	if c.IsIdentity {
		return append(buffer, plain...)
	}
	nextHop, rest := c.cutNextHop(plain)
	header, numbers, rest := cutOriginAndPath(rest)
	if nextHop == nil && c.Family == route.IPv4 {
		nextHop, rest = c.cutNextHop(rest) // In ascending order, NEXT_HOP follows AS_PATH.
	}
	if numbers == nil || nextHop == nil {
		return append(append(buffer, plainOrigin), plain...)
	}
	start := len(buffer)
	// packWords needs the room.
	buffer = slices.Grow(buffer, 2*len(plain))[:start+1]
	if !c.isOwnNextHop(nextHop) {
		header, buffer = header|flagHasNextHop, append(buffer, nextHop...)
	}
	if binary.BigEndian.Uint32(numbers) == c.FirstAS {
		numbers = numbers[4:]
	} else {
		header |= flagHasFirstAS
	}
	buffer = packWords(buffer, numbers, 0, 0)
	if startsWithInteger(rest, medHeader) {
		med := binary.BigEndian.Uint32(rest[3:])
		header, buffer, rest = header|flagHasMED|flagHasLongMED, binary.LittleEndian.AppendUint32(buffer, med), rest[integerSize:]
		if med>>16 == 0 {
			header, buffer = header&^flagHasLongMED, buffer[:len(buffer)-2]
		}
	}
	if len(rest) >= 3 && binary.BigEndian.Uint16(rest) == communitiesHeader && rest[2]%4 == 0 && len(rest) >= 3+int(rest[2]) {
		end := 3 + int(rest[2])
		header, buffer, rest = header|flagHasCommunities, packWords(buffer, rest[3:end], c.FirstAS<<16, highHalf), rest[end:]
	}
	buffer[start] = header
	if len(rest) > 0 {
		buffer = append(buffer, rest...)
	}
	return buffer
}

// startsWithInteger tests for a three-byte header and a four-byte value.
func startsWithInteger(block []byte, header uint32) bool {
	return len(block) >= integerSize && binary.BigEndian.Uint32(block)>>8 == header
}

// cutNextHop returns nil and data unless data starts with the next hop.
func (c *Codec) cutNextHop(data []byte) (nextHop, rest []byte) {
	switch {
	case c.Family == route.IPv4 && startsWithInteger(data, nextHopHeader):
		return data[3:integerSize], data[integerSize:]
	case c.Family == route.IPv6 && len(data) >= ipv6NextHopSize:
		return data[:ipv6NextHopSize], data[ipv6NextHopSize:]
	}
	return nil, data
}

func (c *Codec) isOwnNextHop(nextHop []byte) bool {
	if c.Family == route.IPv4 {
		return [4]byte(nextHop) == [4]byte(c.NextHop[:])
	}
	return [ipv6NextHopSize]byte(nextHop) == c.NextHop
}

// cutOriginAndPath returns no numbers unless block starts with a valid ORIGIN and
// an AS_PATH of one sequence in less than 256 bytes.
func cutOriginAndPath(block []byte) (header byte, numbers, rest []byte) {
	const minSize = originSize + 3 + 2 + 4
	if len(block) < minSize || binary.BigEndian.Uint32(block)-originHeader<<8 >= plainOrigin {
		return 0, nil, nil
	}
	header, rest = block[3], block[originSize+2:]
	if start := binary.BigEndian.Uint32(block[originSize:]); start>>8 == extendedPathHeader {
		header, rest = header|flagHasExtendedLength, rest[1:]
	} else if start>>16 != pathHeader {
		return 0, nil, nil
	}
	end := 3 + 4*int(rest[2])
	if int(rest[0]) != end-1 || rest[1] != sequenceType || end == 3 || end > len(rest) {
		return 0, nil, nil
	}
	return header, rest[3:end], rest[end:]
}

// AppendPlain inverts AppendCompact, except that NEXT_HOP may move to the front.
// compact must not be empty. Any other input gives a result, which needs validation.
func (c *Codec) AppendPlain(buffer, compact []byte) []byte {
	if c.IsIdentity {
		return append(buffer, compact...)
	}
	header, rest := compact[0], compact[1:]
	if header&originMask == plainOrigin {
		return append(buffer, rest...)
	}
	nextHop := c.NextHop
	if header&flagHasNextHop != 0 {
		rest = rest[copy(nextHop[:c.Family.MaxLength()/8], rest):]
	}
	if c.Family == route.IPv4 {
		buffer = appendInteger(buffer, nextHopHeader, binary.BigEndian.Uint32(nextHop[:]))
	} else {
		buffer = append(buffer, nextHop[:]...)
	}
	buffer, rest = c.appendOriginAndPath(buffer, header, rest)
	if header&flagHasMED != 0 {
		var med [4]byte
		rest = rest[copy(med[:2+2*(header&flagHasLongMED/flagHasLongMED)], rest):]
		buffer = appendInteger(buffer, medHeader, binary.LittleEndian.Uint32(med[:]))
	}
	if header&flagHasCommunities != 0 {
		start := len(buffer) + 3
		buffer, rest = unpackWords(append(buffer, communitiesHeader>>8, communitiesHeader&0xff, 0), rest, c.FirstAS<<16, highHalf)
		buffer[start-1] = byte(len(buffer) - start)
	}
	if len(rest) > 0 {
		buffer = append(buffer, rest...)
	}
	return buffer
}

func (c *Codec) appendOriginAndPath(buffer []byte, header byte, compact []byte) (result, rest []byte) {
	buffer = binary.BigEndian.AppendUint32(buffer, originHeader<<8|uint32(header&originMask))
	if header&flagHasExtendedLength != 0 {
		buffer = append(buffer, extendedPathHeader>>16, pathHeader&0xff, 0, 0, sequenceType, 0)
	} else {
		buffer = append(buffer, pathHeader>>8, pathHeader&0xff, 0, sequenceType, 0)
	}
	start := len(buffer)
	if header&flagHasFirstAS == 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, c.FirstAS)
	}
	buffer, rest = unpackWords(buffer, compact, 0, 0)
	buffer[start-3], buffer[start-1] = byte(len(buffer)-start+2), byte((len(buffer)-start)/4)
	return buffer, rest
}

func appendInteger(buffer []byte, header, value uint32) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(header)<<40|uint64(value)<<8)[:len(buffer)+integerSize]
}
