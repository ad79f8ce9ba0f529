package setcodec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A word list holds 32-bit words in groups of up to seven, and ends with the first
// group that has fewer. A group starts with a byte whose highest set bit is at the
// position that equals its number of words. The bits below it mark the long words,
// which have 4 bytes in little-endian order. The others have only their low half,
// because their high half is the predicted one.
//
// The first prediction is an argument. Each further one is the previous word, masked
// with carryMask: 0 for AS numbers, and highHalf for communities.
const (
	maxGroupLength = 7
	highHalf       = 0xffff0000
)

// packWords appends the word list of big-endian words. buffer has room for it and
// two more bytes. No branch depends on the value of a word.
func packWords(buffer, words []byte, predicted, carryMask uint32) []byte {
	output, position := buffer[:cap(buffer)], len(buffer)
	for {
		start, bit := position, uint32(1)
		var longMask uint32
		for position++; len(words) >= 4 && bit < 1<<maxGroupLength; words, bit = words[4:], bit<<1 {
			word := binary.BigEndian.Uint32(words)
			binary.LittleEndian.PutUint32(output[position:], word)
			isLong := uint32(-int32((word^predicted)>>16) >> 31)
			longMask, position, predicted = longMask|bit&isLong, position+2+int(2&isLong), word&carryMask
		}
		output[start] = byte(bit | longMask)
		if bit < 1<<maxGroupLength {
			return output[:position]
		}
	}
}

// unpackWords inverts packWords. It stops at a group that is truncated.
func unpackWords(buffer, list []byte, predicted, carryMask uint32) (result, rest []byte) {
	for count := maxGroupLength; count == maxGroupLength && len(list) > 0; {
		longMask := uint32(list[0])
		count = bits.Len32(longMask) - 1
		if count < 0 || len(list) < 2*(count+bits.OnesCount32(longMask))-1 {
			return buffer, nil
		}
		start, position := len(buffer), 1
		buffer = slices.Grow(buffer, 4*count)[:start+4*count]
		for words := buffer[start:]; len(words) >= 4; words, longMask = words[4:], longMask>>1 {
			isLong, low := -(longMask & 1), uint32(binary.LittleEndian.Uint16(list[position:]))
			position += int(2 & isLong)
			word := uint32(binary.LittleEndian.Uint16(list[position:]))<<16&isLong | predicted&^isLong | low
			binary.BigEndian.PutUint32(words, word)
			position, predicted = position+2, word&carryMask
		}
		list = list[position:]
	}
	return buffer, list
}
