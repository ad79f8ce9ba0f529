package workload

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestIndexMatchesLinearSearch(t *testing.T) {
	overlappingPrefixes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) route.Prefix {
		base := rapid.SampledFrom([]uint32{0, 10 << 24, 0xffffc000}).Draw(t, "base")
		length := rapid.SampledFrom([]uint8{0, 19, 20, 21, 22, 23, 24, 24, 24, 25, 32}).Draw(t, "length")
		return route.PrefixFromIPv4(base+rapid.Uint32Range(0, 127).Draw(t, "offset")<<7, length)
	}), 0, 200)
	rapid.Check(t, func(t *rapid.T) {
		present := slices.Compact(slices.SortedFunc(slices.Values(overlappingPrefixes.Draw(t, "present")), route.Prefix.Compare))
		universe := &Universe{prefixes: present, index: newPrefixIndex(present)}
		queries := append(overlappingPrefixes.Draw(t, "others"), present...)
		var batch LookupBatch
		for _, prefix := range queries {
			batch.Prefixes = append(batch.Prefixes, DecodeIPv4Prefix(append(bgp.AppendPrefix(nil, prefix), 0xff, 0xff, 0xff, 0xff)))
		}
		universe.FindIndexes(&batch)
		for position, prefix := range queries {
			expected := uint32(slices.Index(present, prefix))
			if single, _ := universe.FindIndex(prefix); single != expected || batch.Indexes[position] != expected {
				t.Fatalf("%s has index %d alone and %d in a batch, expected %d", prefix, single, batch.Indexes[position], expected)
			}
		}
	})
}
