package bgp

import (
	"bytes"
	"slices"
)

const largeCommunitySize = 12

// removeDuplicateLargeCommunities applies RFC 8092 section 3. It returns list
// itself if that has no duplicate, and otherwise a sorted copy.
func removeDuplicateLargeCommunities(list []byte) []byte {
	const typicalCount = 16 // Lists up to this length need no allocation.
	values := make([][]byte, 0, typicalCount)
	for rest := list; len(rest) > 0; rest = rest[largeCommunitySize:] {
		values = append(values, rest[:largeCommunitySize])
	}
	slices.SortFunc(values, bytes.Compare)
	if values = slices.CompactFunc(values, bytes.Equal); len(values)*largeCommunitySize == len(list) {
		return list
	}
	return slices.Concat(values...)
}
