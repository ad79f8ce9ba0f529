package bgp

import "encoding/binary"

// decodeCommonStart decodes the way in which nearly every attribute block
// starts: ORIGIN and a short AS_PATH with NEXT_HOP on either side, then MED and
// COMMUNITIES. It returns the rest of the block, which begins at the first
// attribute that differs, has an error or reveals a loop.
//
// It only saves time, by avoiding calls and unpredictable branches.
func (a *Attributes) decodeCommonStart(block []byte, localAS uint32) []byte {
	const nextHopHeader, medHeader, communitiesHeader = 0x400304, 0x800404, 0xc008
	if startsWithInteger(block, nextHopHeader) {
		a.Present, a.NextHop, block = 1<<AttributeNextHop, block[3:7], block[7:]
	}
	block = block[a.decodeOriginAndShortPath(block, localAS):]
	if a.NextHop == nil && startsWithInteger(block, nextHopHeader) {
		a.Present, a.NextHop, block = a.Present|1<<AttributeNextHop, block[3:7], block[7:]
	}
	if startsWithInteger(block, medHeader) {
		a.SetMED(binary.BigEndian.Uint32(block[3:7]))
		block = block[7:]
	}
	if len(block) >= 3 && binary.BigEndian.Uint16(block) == communitiesHeader {
		if end := 3 + int(block[2]); end <= len(block) && decodeList(&a.Communities, block[3:end], 4) {
			a.Present.Add(AttributeCommunities)
			block = block[end:]
		}
	}
	return block
}

// startsWithInteger tests for a three-byte header and a four-byte value.
func startsWithInteger(block []byte, header uint32) bool {
	return len(block) >= 7 && binary.BigEndian.Uint32(block)>>8 == header
}

// decodeOriginAndShortPath decodes ORIGIN and an AS_PATH of one sequence of 1 to
// 8 numbers, and returns their size, or 0. No branch depends on the path length.
func (a *Attributes) decodeOriginAndShortPath(block []byte, localAS uint32) int {
	// The masked bytes are the value of ORIGIN and the length of AS_PATH.
	const startMask, start = 0xffffff00_ffff00ff, 0x40010100_40020002
	const pathStart, numbersStart, maxNumberCount = 7, 9, 8
	if len(block) < numbersStart+4 || binary.BigEndian.Uint64(block)&startMask != start {
		return 0
	}
	origin, numberCount := Origin(block[3]), int(block[numbersStart-1])
	pathEnd := numbersStart + 4*numberCount
	if origin > OriginIncomplete || numberCount == 0 || numberCount > maxNumberCount ||
		int(block[pathStart-1]) != pathEnd-pathStart || len(block) < pathEnd ||
		containsZeroOrAS(block[numbersStart-4:pathEnd], localAS) {
		return 0
	}
	a.Present |= 1<<AttributeOrigin | 1<<AttributeASPath
	a.Origin, a.ASPath = origin, block[pathStart:pathEnd]
	a.PathLength, a.FirstAS = numberCount, binary.BigEndian.Uint32(block[numbersStart:])
	return pathEnd
}

// containsZeroOrAS tests 2 to 9 four-byte words with four overlapping loads. The
// first word is padding that may or may not be tested.
func containsZeroOrAS(words []byte, as uint32) bool {
	pair, last := uint64(as)<<32|uint64(as), len(words)-8
	testPair := func(offset int) uint64 {
		value := binary.BigEndian.Uint64(words[offset : offset+8])
		return findZeroWords(value) | findZeroWords(value^pair)
	}
	return testPair(last)|testPair(clampOffset(4, last))|testPair(clampOffset(12, last))|testPair(clampOffset(20, last)) != 0
}

// clampOffset is min without a branch. The compiler emits no conditional move
// for a value that becomes an address.
func clampOffset(offset, limit int) int {
	excess := limit - offset
	return offset + excess&(excess>>63)
}

// findZeroWords is nonzero if either half of pair is zero.
func findZeroWords(pair uint64) uint64 {
	return (pair - 0x00000001_00000001) &^ pair & 0x80000000_80000000
}
