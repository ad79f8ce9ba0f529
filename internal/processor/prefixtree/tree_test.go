package prefixtree

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

// generatePrefix sets few bits, so that prefixes often cover each other.
func generatePrefix(random *rand.Rand) route.Prefix {
	bytes := make([]byte, []int{4, 16}[random.IntN(2)])
	for index := range bytes {
		bytes[index] = byte(random.Uint32()) & 0x81 & -byte(random.IntN(2))
	}
	address, _ := netip.AddrFromSlice(bytes)
	return route.PrefixFrom(netip.PrefixFrom(address, random.IntN(address.BitLen()+1)))
}

func TestSearchEqualsLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 30, 1000, 20_000} {
		entries := make([]Entry[int], count)
		for index := range entries {
			entries[index] = Entry[int]{generatePrefix(random), index}
		}
		slices.SortFunc(entries, func(a, b Entry[int]) int { return a.Prefix.Compare(b.Prefix) })
		tree := New(entries)
		for range 200 {
			prefix := generatePrefix(random)
			var actual, expected []int
			for entry := range tree.IterateCovering(prefix) {
				actual = append(actual, entry.Value)
			}
			for _, entry := range slices.Backward(entries) {
				if entry.Prefix.Length <= prefix.Length && entry.Prefix.NetIP().Contains(prefix.Addr()) {
					expected = append(expected, entry.Value)
				}
			}
			if !slices.Equal(actual, expected) || tree.HasCovering(prefix) != (len(expected) > 0) {
				t.Fatalf("among %d entries, %v cover %s, expected %v", count, actual, prefix, expected)
			}
		}
	}
}
