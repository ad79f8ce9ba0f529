package workload

import (
	"math"
	"testing"

	"nsfr/internal/wire/route"
)

func TestTransferredIndexesMatchTheEncodedRoutes(t *testing.T) {
	universe := newTestUniverse(t, Spec{Seed: 1, IPv4Prefixes: 1000, IPv6Prefixes: 1000})
	for _, style := range []Style{Packed, AddressOrdered, Unpacked} {
		for _, family := range route.Families {
			feed := universe.NewFeed(FeedSpec{AS: 65001, Style: style})
			transfer := NewTable(feed, testNextHops).NewTransfer(family, 3)
			data, _ := transfer.Append(nil, math.MaxInt, 300)
			encoded, indexes := decodeTransfer(t, data).digests, feed.FindTransferredIndexes(transfer.GetProgress())
			for index := range uint32(universe.Len()) {
				if _, isEncoded := encoded[universe.GetPrefix(index)]; isEncoded != (indexes.Has(index) && feed.Announces(index, Initial)) {
					t.Fatalf("style %s, %s: index %d is encoded: %t, expected %t", style, family, index, isEncoded, !isEncoded)
				}
			}
		}
	}
}
