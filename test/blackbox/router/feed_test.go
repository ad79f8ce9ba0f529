//go:build blackbox

package router

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"nsfr/test/blackbox/wire"
)

// sendGroups sends one UPDATE for each groupSize prefixes, without recording it for a later table transfer.
func (s *speaker) sendGroups(prefixes []netip.Prefix, groupSize int, getAttributes func(groupIndex int) wire.AttributeSet) {
	var buffer []byte
	groupIndex := 0
	for group := range slices.Chunk(prefixes, groupSize) {
		if buffer = append(buffer, wire.EncodeAnnouncement(getAttributes(groupIndex), group)...); len(buffer) > 64<<10 {
			s.sendMessage(buffer)
			buffer = buffer[:0]
		}
		groupIndex++
	}
	s.sendMessage(buffer)
}

// sendFullTable sends six prefixes for each attribute set, with AS paths of 3 to 7 numbers, like a public table.
func (s *speaker) sendFullTable(prefixes []netip.Prefix) {
	random := rand.New(rand.NewPCG(uint64(s.as), 0))
	s.sendGroups(prefixes, 6, func(int) wire.AttributeSet {
		path := make([]uint32, 2+random.IntN(5))
		for index := range path {
			path[index] = 1 + random.Uint32N(20_000)
		}
		return s.buildAttributes(wire.AFIIPv4, path...)
	})
}

func (s *speaker) sendWithdrawals(prefixes []netip.Prefix) {
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		s.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(chunk[0]), chunk))
	}
}
