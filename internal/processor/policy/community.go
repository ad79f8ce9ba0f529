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
	communitySize      = 4
	largeCommunitySize = 12
	// maxScannedCount is the size up to which a communitySet needs no index.
	maxScannedCount = 16
)

// communitySet holds distinct standard or large communities in wire form.
type communitySet struct {
	elementSize int
	elements    []byte
	// positions, which is nil for a small set, keeps the cost of a route from being the product of two lengths.
	positions map[string]int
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

func newCommunitySet(communities []config.Community) communitySet {
	var list []byte
	for _, community := range communities {
		list = binary.BigEndian.AppendUint32(list, uint32(community))
	}
	return indexCommunities(communitySize, list)
}

func newLargeCommunitySet(communities []config.LargeCommunity) communitySet {
	var list []byte
	for _, community := range communities {
		for _, part := range community {
			list = binary.BigEndian.AppendUint32(list, part)
		}
	}
	return indexCommunities(largeCommunitySize, list)
}

func (s *communitySet) isEmpty() bool { return len(s.elements) == 0 }

// intersects reports whether the set contains any community of list.
func (s *communitySet) intersects(list []byte) bool {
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
		if additions.positions != nil && !(*isPresent)[position] || additions.positions == nil && !kept.intersects(rest[:size]) {
			buffer = append(buffer, rest[:size]...)
		}
	}
	return buffer
}
