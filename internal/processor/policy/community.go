package policy

import (
	"bytes"
	"encoding/binary"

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
)

// communitySet holds standard or large communities in wire form.
type communitySet struct {
	elementSize int
	elements    []byte
}

func newCommunitySet(communities []config.Community) communitySet {
	set := communitySet{elementSize: communitySize}
	for _, community := range communities {
		set.elements = binary.BigEndian.AppendUint32(set.elements, uint32(community))
	}
	return set
}

func newLargeCommunitySet(communities []config.LargeCommunity) communitySet {
	set := communitySet{elementSize: largeCommunitySize}
	for _, community := range communities {
		for _, part := range community {
			set.elements = binary.BigEndian.AppendUint32(set.elements, part)
		}
	}
	return set
}

func (s *communitySet) isEmpty() bool { return len(s.elements) == 0 }

// intersects reports whether the set contains any community of list.
func (s *communitySet) intersects(list []byte) bool {
	size := s.elementSize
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

func (e *communityEdit) appendEdited(buffer, list []byte) []byte {
	start, size := len(buffer), e.removals.elementSize
	if e.removals.isEmpty() {
		buffer, list = append(buffer, list...), nil
	}
	for ; len(list) > 0; list = list[size:] {
		if !e.removals.intersects(list[:size]) {
			buffer = append(buffer, list[:size]...)
		}
	}
	for rest := e.additions.elements; len(rest) > 0; rest = rest[size:] {
		if edited := (communitySet{size, buffer[start:]}); !edited.intersects(rest[:size]) {
			buffer = append(buffer, rest[:size]...)
		}
	}
	return buffer
}
