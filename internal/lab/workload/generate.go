package workload

import (
	"math"
	"slices"

	"nsfr/internal/wire/route"
)

// lengthPercents is the prefix length distribution of the January 2024
// Internet table, by family.
var lengthPercents = [route.FamilyCount][65]float64{
	route.IPv4: {
		8: 0.002, 9: 0.002, 10: 0.004, 11: 0.012, 12: 0.033, 13: 0.064, 14: 0.133, 15: 0.23,
		16: 1.50, 17: 0.91, 18: 1.53, 19: 2.76, 20: 4.72, 21: 5.63, 22: 12.04, 23: 10.70, 24: 59.62,
		25: 0.03, 26: 0.02, 28: 0.02, 29: 0.02, 32: 0.02,
	},
	route.IPv6: {
		24: 0.04, 26: 0.03, 28: 0.12, 29: 2.73, 30: 0.39, 31: 0.19, 32: 14.08, 33: 1.80, 34: 1.65, 35: 0.65,
		36: 3.74, 37: 0.55, 38: 1.02, 39: 0.85, 40: 8.38, 41: 0.56, 42: 1.44, 43: 0.63, 44: 8.97,
		45: 0.97, 46: 2.11, 47: 1.76, 48: 47.13, 56: 0.06, 64: 0.15,
	},
}

// specialOctets are the first octets of the IPv4 ranges that contain private,
// loopback, link-local, benchmark or documentation addresses. Labs number their
// links from those.
var specialOctets = []uint64{10, 100, 127, 169, 172, 192, 198, 203}

// nestedPercents of the placements fall inside a shorter prefix. After
// collisions, 51% of the IPv4 and 57% of the IPv6 prefixes are covered, as in
// the same table.
var nestedPercents = [route.FamilyCount]uint32{route.IPv4: 50, route.IPv6: 60}

const (
	// siblingPercent of the prefixes are followed by the adjacent prefix of the same length.
	siblingPercent = 55
	// maxUncoveredAttempts bounds the search for unused IPv4 space, which very large tables exhaust.
	maxUncoveredAttempts = 8
)

// prefixGenerator places the prefixes of one family, shortest first.
type prefixGenerator struct {
	family   route.Family
	random   stream
	prefixes []route.Prefix
	// covered holds the IPv4 /24 blocks that lie inside a prefix.
	covered Bitset
}

// generatePrefixes returns count distinct prefixes in address order.
func generatePrefixes(family route.Family, count int, seed uint64) []route.Prefix {
	if count == 0 {
		return nil
	}
	generator := prefixGenerator{family: family, random: stream(seed), prefixes: make([]route.Prefix, 0, count)}
	if family == route.IPv4 {
		generator.covered = NewBitset(1 << 24)
	}
	cumulative := 0.0
	for length, percent := range lengthPercents[family] {
		if percent == 0 {
			continue
		}
		cumulative += percent
		// What exceeds 40% of the prefixes of one length moves to the next length.
		capacity := float64(len(generator.prefixes)) + math.Ldexp(0.4, length)
		generator.placeLength(uint8(length), int(min(math.Round(float64(count)*cumulative/100), capacity)))
	}
	slices.SortFunc(generator.prefixes, route.Prefix.Compare)
	return generator.prefixes
}

// placeLength adds prefixes of one length until there are total prefixes.
func (g *prefixGenerator) placeLength(length uint8, total int) {
	parentCount := uint32(len(g.prefixes))
	used := make(map[uint64]struct{}, total-len(g.prefixes))
	step := uint64(1) << (64 - length)
	for len(g.prefixes) < total {
		for address := g.drawAddress(parentCount) &^ (step - 1); len(g.prefixes) < total; address += step {
			if _, taken := used[address]; taken || !g.isRoutable(address) {
				break
			}
			used[address] = struct{}{}
			g.addPrefix(route.Prefix{High: address, Length: length, Family: g.family})
			if !g.random.drawPercent(siblingPercent) {
				break
			}
		}
	}
}

func (g *prefixGenerator) drawAddress(parentCount uint32) uint64 {
	if parentCount > 0 && g.random.drawPercent(nestedPercents[g.family]) {
		parent := g.prefixes[g.random.drawBelow(parentCount)]
		return parent.High | g.random.next()>>parent.Length
	}
	if g.family == route.IPv6 {
		return uint64(0x24+g.random.drawBelow(9))<<56 | g.random.next()>>8
	}
	address := g.random.next()
	for attempt := 0; attempt < maxUncoveredAttempts && (g.covered.Has(uint32(address>>40)) || !g.isRoutable(address)); attempt++ {
		address = g.random.next()
	}
	return address
}

func (g *prefixGenerator) isRoutable(address uint64) bool {
	octet := address >> 56
	return g.family == route.IPv6 || octet > 0 && octet < 224 && !slices.Contains(specialOctets, octet)
}

func (g *prefixGenerator) addPrefix(prefix route.Prefix) {
	g.prefixes = append(g.prefixes, prefix)
	if g.family == route.IPv6 || prefix.Length > 24 || g.covered.Has(uint32(prefix.High>>40)) {
		return
	}
	for block := range uint32(1) << (24 - prefix.Length) {
		g.covered.Add(uint32(prefix.High>>40) + block)
	}
}
