package bgp

import (
	"encoding/binary"
	"iter"
	"slices"
	"strconv"
)

// SegmentType is the type of an AS_PATH segment.
type SegmentType uint8

// The segment types. Confederation segments are malformed outside a
// confederation (RFC 5065 section 5), and this router is never in one.
const (
	SegmentSet      SegmentType = 1
	SegmentSequence SegmentType = 2

	segmentConfederationSequence SegmentType = 3
	segmentConfederationSet      SegmentType = 4
)

const maxSegmentLength = 255

// decodePath validates a four-byte AS_PATH value and stores it with the fields
// that derive from it, in one pass.
func (a *Attributes) decodePath(path []byte, localAS uint32) bool {
	pathLength, hasLoop, hasSet := 0, false, false
	for offset := 0; offset < len(path); {
		if offset+2 > len(path) {
			return false
		}
		segmentType, count := SegmentType(path[offset]), int(path[offset+1])
		end := offset + 2 + 4*count
		switch {
		case count == 0 || end > len(path):
			return false
		case segmentType == SegmentSequence:
			pathLength += count
		case segmentType == SegmentSet:
			pathLength, hasSet = pathLength+1, true
		default:
			return false
		}
		for offset += 2; offset < end; offset += 4 {
			as := binary.BigEndian.Uint32(path[offset : offset+4])
			if as == 0 { // RFC 7607
				return false
			}
			if as == localAS {
				hasLoop = true
			}
		}
	}
	a.ASPath, a.PathLength, a.HasLoop, a.hasSet, a.FirstAS = path, pathLength, hasLoop, hasSet, 0
	if len(path) > 0 && SegmentType(path[0]) == SegmentSequence {
		a.FirstAS = binary.BigEndian.Uint32(path[2:])
	}
	return true
}

// IterateSegments yields the type and the four-byte AS numbers of each segment
// of a valid AS_PATH value.
func IterateSegments(path []byte) iter.Seq2[SegmentType, []byte] {
	return func(yield func(SegmentType, []byte) bool) {
		for rest := path; len(rest) > 0; {
			end := 2 + 4*int(rest[1])
			if !yield(SegmentType(rest[0]), rest[2:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// AppendASSequence appends the AS_PATH value of a sequence of AS numbers.
func AppendASSequence(buffer []byte, numbers ...uint32) []byte {
	for segment := range slices.Chunk(numbers, maxSegmentLength) {
		buffer = append(buffer, byte(SegmentSequence), byte(len(segment)))
		for _, as := range segment {
			buffer = binary.BigEndian.AppendUint32(buffer, as)
		}
	}
	return buffer
}

// PrependAS puts count copies of as, 1 to 255, in front of AS_PATH (RFC 4271
// section 5.1.2). It appends the new value to scratch and returns scratch.
func (a *Attributes) PrependAS(scratch []byte, as uint32, count int) []byte {
	start, rest, segmentLength := len(scratch), a.ASPath, count
	if len(rest) > 0 && SegmentType(rest[0]) == SegmentSequence && int(rest[1])+count <= maxSegmentLength {
		segmentLength, rest = int(rest[1])+count, rest[2:]
	}
	scratch = append(scratch, byte(SegmentSequence), byte(segmentLength))
	for range count {
		scratch = binary.BigEndian.AppendUint32(scratch, as)
	}
	scratch = append(scratch, rest...)
	a.ASPath, a.PathLength, a.FirstAS = scratch[start:], a.PathLength+count, as
	return scratch
}

// AppendASPathText appends a valid AS_PATH value as text, such as "1 2 {3,4}".
func AppendASPathText(buffer, path []byte) []byte {
	start := len(buffer)
	for segmentType, members := range IterateSegments(path) {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		if segmentType == SegmentSet {
			buffer = append(appendNumbers(append(buffer, '{'), members, ','), '}')
		} else {
			buffer = appendNumbers(buffer, members, ' ')
		}
	}
	return buffer
}

func appendNumbers(buffer, members []byte, separator byte) []byte {
	for offset := 0; offset < len(members); offset += 4 {
		if offset > 0 {
			buffer = append(buffer, separator)
		}
		buffer = strconv.AppendUint(buffer, uint64(binary.BigEndian.Uint32(members[offset:])), 10)
	}
	return buffer
}
