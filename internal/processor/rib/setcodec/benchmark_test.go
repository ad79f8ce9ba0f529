package setcodec

import (
	"net/netip"
	"testing"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// BenchmarkCodec converts the attribute sets of three generated feeds.
func BenchmarkCodec(b *testing.B) {
	universe, err := workload.NewUniverse(workload.Spec{Seed: 1, IPv4Prefixes: 200_000, FeedCount: 3})
	if err != nil {
		b.Fatal(err)
	}
	codec := newCodec(route.IPv4)
	var plainSets, compactSets [][]byte
	for index := range 3 {
		feed := universe.NewFeed(workload.FeedSpec{ID: index, AS: codec.FirstAS, Style: workload.Packed})
		updates, _ := workload.NewTable(feed, [route.FamilyCount]netip.Addr{netip.AddrFrom4([4]byte(codec.NextHop[:]))}).NewTransfer(route.IPv4, 1).Append(nil, 1<<30, 1<<30)
		for ; len(updates) > 0; updates = updates[bgp.GetMessageLength(updates):] {
			if _, block, _, _ := bgp.SplitUpdate(updates[:bgp.GetMessageLength(updates)]); len(block) > 0 {
				plainSets, compactSets = append(plainSets, block), append(compactSets, codec.AppendCompact(nil, block))
			}
		}
	}
	run := func(name string, convert func(buffer, set []byte) []byte, sets [][]byte) {
		b.Run(name, func(b *testing.B) {
			var buffer []byte
			size := 0
			for b.Loop() {
				for _, set := range sets {
					buffer = convert(buffer[:0], set)
					size += len(buffer)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(sets)), "ns/set")
			b.ReportMetric(float64(size)/float64(b.N*len(sets)), "B/set")
		})
	}
	run("encode", codec.AppendCompact, plainSets)
	run("decode", codec.AppendPlain, compactSets)
}
