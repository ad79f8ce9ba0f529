// Package setcodec removes from an attribute set the bytes that nearly all sets
// of one neighbor share: the headers of ORIGIN, AS_PATH and NEXT_HOP, the next
// hop and the first AS. That is 19 of the 53 bytes of a mean IPv4 set.
//
// The plain form of an IPv4 set is an attribute block with NEXT_HOP and four-byte
// AS numbers. That of an IPv6 set is the next hop and such a block without one.
//
// The compact form starts with one byte:
//
//	bits 0-1  ORIGIN, or 3 if the plain form follows unchanged
//	bit  2    the next hop follows, because it is not the codec's
//	bit  3    the first AS is among the AS numbers, because it is not the codec's
//	bits 4-7  the length of AS_PATH, which is one sequence, minus 1
//
// After the next hop come the AS numbers, and the other attributes as received.
// Copies between processors contain this form, so a change needs a new version
// of their format.
package setcodec

import (
	"encoding/binary"
	"slices"

	"nsfr/internal/wire/route"
)

const (
	originMask      = 3
	plainOrigin     = 3
	flagHasNextHop  = 1 << 2
	flagHasFirstAS  = 1 << 3
	pathLengthShift = 4
	maxPathLength   = 16
	nextHopHeader   = 0x400304
	ipv4NextHopSize = 3 + 4
	ipv6NextHopSize = 16
	// pathStart is ORIGIN and the headers of AS_PATH and its sequence, up to the
	// number of AS numbers. pathStartMask excludes ORIGIN's value and the length.
	pathStart, pathStartMask = 0x40010100_40020002, 0xffffff00_ffff00ff
	numbersOffset            = 9
	// copySize is the number of bytes that copyShort moves without a branch on the length.
	copySize = 64
)

// Codec converts the attribute sets of one neighbor in one family. Its values
// affect only the size of a result, but decoding needs those of the encoding.
type Codec struct {
	// NextHop holds an IPv4 address in its first four bytes.
	NextHop [ipv6NextHopSize]byte
	FirstAS uint32
	Family  route.Family
}

// AppendCompact appends the compact form of plain, which may be malformed. It may
// read the capacity of plain and overwrite that of buffer.
func (c *Codec) AppendCompact(buffer, plain []byte) []byte {
	nextHop, block := c.cutNextHop(plain)
	pathLength := getPathLength(block)
	if pathLength == 0 {
		return append(append(buffer, plainOrigin), plain...)
	}
	header, numbers, rest := block[3]|byte(pathLength-1)<<pathLengthShift, block[numbersOffset:], block[:0]
	if nextHop == nil {
		// In ascending order, NEXT_HOP follows AS_PATH.
		if nextHop, rest = c.cutNextHop(numbers[4*pathLength:]); nextHop == nil {
			return append(append(buffer, plainOrigin), plain...)
		}
		numbers = numbers[:4*pathLength]
	}
	start := len(buffer)
	buffer = append(slices.Grow(buffer, len(plain)+copySize), 0)
	if !c.isOwnNextHop(nextHop) {
		header, buffer = header|flagHasNextHop, append(buffer, nextHop...)
	}
	if binary.BigEndian.Uint32(numbers) == c.FirstAS {
		numbers = numbers[4:]
	} else {
		header |= flagHasFirstAS
	}
	buffer[start], buffer = header, copyShort(buffer, numbers)
	if len(rest) > 0 {
		buffer = copyShort(buffer, rest)
	}
	return buffer
}

// cutNextHop returns nil and data unless data starts with the next hop.
func (c *Codec) cutNextHop(data []byte) (nextHop, rest []byte) {
	switch {
	case c.Family == route.IPv4 && len(data) >= ipv4NextHopSize && binary.BigEndian.Uint32(data)>>8 == nextHopHeader:
		return data[3:ipv4NextHopSize], data[ipv4NextHopSize:]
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

// getPathLength returns 0 unless block starts with a valid ORIGIN and an AS_PATH
// of one sequence that the compact form can describe.
func getPathLength(block []byte) int {
	if len(block) < numbersOffset || binary.BigEndian.Uint64(block)&pathStartMask != pathStart || block[3] >= plainOrigin {
		return 0
	}
	pathLength := int(block[numbersOffset-1])
	if pathLength > maxPathLength || int(block[numbersOffset-3]) != 2+4*pathLength || len(block) < numbersOffset+4*pathLength {
		return 0
	}
	return pathLength
}

// copyShort is append for a buffer with room for data and copySize more bytes.
// The branches of memmove on the length are mispredicted for most sets.
func copyShort(buffer, data []byte) []byte {
	if len(data) > copySize || cap(data) < copySize {
		return append(buffer, data...)
	}
	destination, source := (*[copySize]byte)(buffer[len(buffer):][:copySize]), (*[copySize]byte)(data[:copySize])
	// An assignment of 16 bytes is one instruction, and a larger one is a call.
	*(*[16]byte)(destination[0:]), *(*[16]byte)(destination[16:]) = [16]byte(source[0:]), [16]byte(source[16:])
	*(*[16]byte)(destination[32:]), *(*[16]byte)(destination[48:]) = [16]byte(source[32:]), [16]byte(source[48:])
	return buffer[:len(buffer)+len(data)]
}

// AppendPlain inverts AppendCompact, except that NEXT_HOP may move to the front.
// compact must not be empty. If it is truncated, so is the result.
func (c *Codec) AppendPlain(buffer, compact []byte) []byte {
	header, rest := compact[0], compact[1:]
	if header&originMask == plainOrigin {
		return append(buffer, rest...)
	}
	const maxStartSize = ipv6NextHopSize + numbersOffset + 4
	buffer = slices.Grow(buffer, maxStartSize+len(rest)+copySize)
	nextHop := c.NextHop
	if header&flagHasNextHop != 0 {
		rest = rest[copy(nextHop[:c.Family.MaxLength()/8], rest):]
	}
	if c.Family == route.IPv4 {
		buffer = binary.BigEndian.AppendUint64(buffer, nextHopHeader<<40|uint64(binary.BigEndian.Uint32(nextHop[:]))<<8)[:len(buffer)+ipv4NextHopSize]
	} else {
		buffer = append(buffer, nextHop[:]...)
	}
	pathLength := header>>pathLengthShift + 1
	buffer = append(binary.BigEndian.AppendUint64(buffer, pathStart|uint64(header&originMask)<<32|uint64(2+4*pathLength)<<8), pathLength)
	if header&flagHasFirstAS == 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, c.FirstAS)
	}
	return append(buffer, rest...)
}
