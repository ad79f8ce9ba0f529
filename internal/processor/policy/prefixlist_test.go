package policy

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

func TestPrefixListAgreesWithLinearSearch(t *testing.T) {
	// Few addresses make the prefixes nest.
	addresses := rapid.SampledFrom([]string{"10.0.0.0", "10.0.1.255", "10.128.0.0", "a00::", "2001:db8::1", "2001:db8:8000::"})
	prefixes := rapid.Custom(func(t *rapid.T) netip.Prefix {
		address := netip.MustParseAddr(addresses.Draw(t, "address"))
		return netip.PrefixFrom(address, rapid.IntRange(0, address.BitLen()).Draw(t, "length")).Masked()
	})
	ranges := rapid.Custom(func(t *rapid.T) config.PrefixRange {
		prefix := prefixes.Draw(t, "prefix")
		minLength := rapid.IntRange(prefix.Bits(), prefix.Addr().BitLen()).Draw(t, "ge")
		maxLength := rapid.IntRange(minLength, prefix.Addr().BitLen()).Draw(t, "le")
		return config.PrefixRange{Prefix: prefix, MinLength: uint8(minLength), MaxLength: uint8(maxLength)}
	})
	rapid.Check(t, func(t *rapid.T) {
		source := rapid.SliceOfN(ranges, 0, 20).Draw(t, "ranges")
		list := NewPrefixList(source)
		for range 50 {
			prefix := prefixes.Draw(t, "query")
			expected := slices.ContainsFunc(source, func(r config.PrefixRange) bool {
				return r.Prefix.Contains(prefix.Addr()) && int(r.MinLength) <= prefix.Bits() && prefix.Bits() <= int(r.MaxLength)
			})
			if list.Contains(route.PrefixFrom(prefix)) != expected {
				t.Fatalf("prefix %s: expected %t", prefix, expected)
			}
		}
	})
}

func BenchmarkLargePrefixList(b *testing.B) {
	random, ranges := rand.New(rand.NewPCG(1, 1)), make(config.PrefixList, 500_000)
	for index := range ranges {
		prefix := route.PrefixFromIPv4(random.Uint32(), uint8(20+random.IntN(5)))
		ranges[index] = config.PrefixRange{Prefix: prefix.NetIP(), MinLength: prefix.Length, MaxLength: 24}
	}
	list := NewPrefixList(ranges)
	b.Run("compile", func(b *testing.B) {
		for b.Loop() {
			NewPrefixList(ranges)
		}
	})
	b.Run("contains", func(b *testing.B) {
		for b.Loop() {
			list.Contains(route.PrefixFromIPv4(random.Uint32(), 24))
		}
	})
}
