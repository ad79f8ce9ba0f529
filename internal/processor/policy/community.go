package policy

import (
	"bytes"
	"encoding/binary"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

// IsExportAllowed applies the well-known communities of RFC 1997 to a route
// that would go to an external or an internal neighbor.
func IsExportAllowed(attributes *bgp.Attributes, isExternal bool) bool {
	for list := attributes.Communities; len(list) >= communitySize; list = list[communitySize:] {
		switch binary.BigEndian.Uint32(list) {
		case bgp.CommunityNoAdvertise:
			return false
		case bgp.CommunityNoExport, bgp.CommunityNoExportSubconfed:
			if isExternal {
				return false
			}
		}
	}
	return true
}

const (
	communitySize         = config.CommunitySize
	largeCommunitySize    = config.LargeCommunitySize
	extendedCommunitySize = config.ExtendedCommunitySize
	// maxScannedCount is the size up to which a communitySet needs no index.
	maxScannedCount = 16
)

// communitySet holds distinct communities of one kind in wire form, and ranges of them.
type communitySet struct {
	elementSize int
	elements    []byte
	// positions, which is nil for a small set, keeps the cost of a route from being the product of two lengths.
	positions map[string]int
	ranges    []config.CommunityRange
}

func indexCommunities(elementSize int, list []byte) communitySet {
	set, positions := communitySet{elementSize: elementSize}, map[string]int{}
	for element := range slices.Chunk(list, elementSize) {
		if _, isRepeated := positions[string(element)]; !isRepeated {
			positions[string(element)], set.elements = len(positions), append(set.elements, element...)
		}
	}
	if len(positions) > maxScannedCount {
		set.positions = positions
	}
	return set
}

// newCommunitySet returns a set to match or remove.
func newCommunitySet[T config.AnyCommunity](communities []T) communitySet {
	var list []byte
	var ranges []config.CommunityRange
	for _, community := range communities {
		first, isExact := community.GetRange().GetFirst()
		if !isExact {
			ranges = append(ranges, community.GetRange())
			continue
		}
		if _, isExtended := any(community).(config.ExtendedCommunity); isExtended {
			list = appendFourByteForm(config.ExtendedCommunity(community.GetRange()).AppendWire(list), first)
		} else {
			list = community.AppendWire(list)
		}
	}
	set := indexCommunities(getElementSize[T](), list)
	set.ranges = ranges
	return set
}

// appendFourByteForm appends the extended community with a four-byte AS number (RFC 5668) that has fields, if there is one.
func appendFourByteForm(list []byte, fields config.CommunityFields) []byte {
	const fourByteASType = 2 << 8
	wire := binary.BigEndian.AppendUint64(nil, uint64(fourByteASType|fields[2])<<48|uint64(fields[0])<<16|uint64(uint16(fields[1])))
	if config.SplitCommunity(wire) != fields {
		return list
	}
	return append(list, wire...)
}

func getElementSize[T config.AnyCommunity]() int {
	var community T
	return len(community.AppendWire(nil))
}

func (s *communitySet) isEmpty() bool { return len(s.elements)+len(s.ranges) == 0 }

// intersects reports whether the set contains any community of list.
func (s *communitySet) intersects(list []byte) bool {
	return s.intersectsElements(list) || len(s.ranges) > 0 && s.intersectsRanges(list)
}

func (s *communitySet) intersectsRanges(list []byte) bool {
	for ; len(list) > 0; list = list[s.elementSize:] {
		fields := config.SplitCommunity(list[:s.elementSize])
		for index := range s.ranges {
			if s.ranges[index].Contains(fields) {
				return true
			}
		}
	}
	return false
}

func (s *communitySet) intersectsElements(list []byte) bool {
	size := s.elementSize
	if s.positions != nil {
		for ; len(list) > 0; list = list[size:] {
			if _, isFound := s.positions[string(list[:size])]; isFound {
				return true
			}
		}
		return false
	}
	for start := 0; start < len(s.elements); start += size {
		element := s.elements[start : start+size]
		firstWord := binary.NativeEndian.Uint32(element)
		for offset := 0; offset < len(list); offset += size {
			if binary.NativeEndian.Uint32(list[offset:offset+4]) == firstWord && bytes.Equal(list[offset:offset+size], element) {
				return true
			}
		}
	}
	return false
}

// communityEdit removes communities, then adds those that are absent.
type communityEdit struct {
	removals, additions communitySet
}

func newCommunityEdit[T config.AnyCommunity](removals, additions []T) communityEdit {
	var added []byte
	for _, community := range additions {
		added = community.AppendWire(added)
	}
	return communityEdit{newCommunitySet(removals), indexCommunities(getElementSize[T](), added)}
}

func (e *communityEdit) isEmpty() bool { return e.removals.isEmpty() && e.additions.isEmpty() }

// appendEdited uses isPresent as working memory.
func (e *communityEdit) appendEdited(buffer, list []byte, isPresent *[]bool) []byte {
	start, size := len(buffer), e.removals.elementSize
	if e.removals.isEmpty() {
		buffer, list = append(buffer, list...), nil
	}
	for ; len(list) > 0; list = list[size:] {
		if !e.removals.intersects(list[:size]) {
			buffer = append(buffer, list[:size]...)
		}
	}
	additions, kept := &e.additions, communitySet{elementSize: size, elements: buffer[start:]}
	*isPresent = append((*isPresent)[:0], make([]bool, len(additions.positions))...)
	for rest := kept.elements; additions.positions != nil && len(rest) > 0; rest = rest[size:] {
		if position, isFound := additions.positions[string(rest[:size])]; isFound {
			(*isPresent)[position] = true
		}
	}
	for position, rest := 0, additions.elements; len(rest) > 0; position, rest = position+1, rest[size:] {
		if additions.positions != nil && !(*isPresent)[position] || additions.positions == nil && !kept.intersectsElements(rest[:size]) {
			buffer = append(buffer, rest[:size]...)
		}
	}
	return buffer
}
