package workload

import (
	"bytes"
	"maps"
	"math"
	"net/netip"
	"testing"

	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"pgregory.net/rapid"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var testNextHops = [route.FamilyCount]netip.Addr{netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("2001:db8::1")}

type decodedTransfer struct {
	digests                     map[route.Prefix]Digest
	updateCount, attributeBytes int
}

func decodeTransfer(t rapid.TB, data []byte) decodedTransfer {
	decoded := decodedTransfer{digests: map[route.Prefix]Digest{}}
	parser := bgp.Parser{FourByteAS: true}
	for ; len(data) > 0; data = data[bgp.GetMessageLength(data):] {
		message := data[:bgp.GetMessageLength(data)]
		var update bgp.Update
		if err := parser.ParseUpdate(message, &update); err != nil {
			t.Fatalf("UPDATE %x: %v", message, err)
		}
		_, block, _, _ := bgp.SplitUpdate(message)
		decoded.updateCount++
		decoded.attributeBytes += len(block)
		for _, routes := range update.Announced {
			prefixes, err := bgp.DecodePrefixes(nil, routes.Family, routes.NLRI)
			if err != nil {
				t.Fatalf("UPDATE %x: %v", message, err)
			}
			for _, prefix := range prefixes {
				if _, isDuplicate := decoded.digests[prefix]; isDuplicate {
					t.Fatalf("prefix %s is announced twice", prefix)
				}
				decoded.digests[prefix] = DigestReceived(&update.Attributes)
			}
		}
	}
	return decoded
}

func encodeTransfer(feed *Feed, family route.Family, sessionNumber int) []byte {
	data, _ := NewTable(feed, testNextHops).NewTransfer(family, sessionNumber).Append(nil, math.MaxInt, math.MaxInt)
	return data
}

func TestTransferMatchesFeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		universe, err := NewUniverse(Spec{
			Seed:             rapid.Uint64().Draw(t, "seed"),
			IPv4Prefixes:     rapid.IntRange(0, 600).Draw(t, "IPv4 prefixes"),
			IPv6Prefixes:     rapid.IntRange(0, 300).Draw(t, "IPv6 prefixes"),
			ExtraCommunities: rapid.SampledFrom([]int{0, 0, 50, MaxExtraCommunities}).Draw(t, "extra communities"),
		})
		if err != nil {
			t.Fatal(err)
		}
		feed := universe.NewFeed(FeedSpec{
			AS:       4200000001,
			Internal: rapid.Bool().Draw(t, "internal"),
			Fraction: rapid.SampledFrom([]float64{0, 0.2}).Draw(t, "fraction"),
			Style:    rapid.SampledFrom([]Style{Packed, AddressOrdered, Unpacked}).Draw(t, "style"),
		})
		family := rapid.SampledFrom(route.Families[:]).Draw(t, "family")
		table, churn := NewTable(feed, testNextHops), NewChurn([]*Feed{feed}, 1)
		transfer := table.NewTransfer(family, 1)
		if rapid.Bool().Draw(t, "prepared") {
			transfer.Prepare()
		}
		variants := map[uint32]Variant{}
		for range rapid.IntRange(0, 100).Draw(t, "change count") {
			change, found := churn.Next()
			if !found {
				break
			}
			variants[change.Index] = change.Variant
			table.SetVariant(change.Index, change.Variant)
			if universe.GetFamily(change.Index) == family {
				transfer.Invalidate(change.Index)
			}
		}
		var data []byte
		routeCount := 0
		for sizeStep := rapid.IntRange(1, 2000).Draw(t, "size step"); !transfer.IsDone(); {
			var added int
			data, added = transfer.Append(data, len(data)+sizeStep, 40)
			routeCount += added
		}
		expected := map[route.Prefix]Digest{}
		var attributes Attributes
		for index, end := universe.GetRange(family); index < end; index++ {
			if feed.Announces(index, variants[index]) {
				feed.GetAttributes(index, variants[index], &attributes)
				expected[universe.GetPrefix(index)] = attributes.Digest()
			}
		}
		if actual := decodeTransfer(t, data).digests; !maps.Equal(actual, expected) || routeCount != len(expected) {
			t.Fatalf("the transfer counted %d and encoded %d routes, which differ from the expected %d", routeCount, len(actual), len(expected))
		}
	})
}

func TestFeedsResembleRealFeeds(t *testing.T) {
	universe := newTestUniverse(t, Spec{Seed: 1, IPv4Prefixes: 150_000})
	decode := func(id int, style Style) decodedTransfer {
		return decodeTransfer(t, encodeTransfer(universe.NewFeed(FeedSpec{ID: id, AS: 65001, Style: style}), route.IPv4, 1))
	}
	for style, expected := range map[Style]float64{Packed: 6, AddressOrdered: 2, Unpacked: 1} {
		decoded := decode(0, style)
		checkNear(t, string(style)+" prefixes per UPDATE", float64(len(decoded.digests))/float64(decoded.updateCount), expected, expected/10)
	}
	var updateCount, attributeBytes int
	for id := range 6 {
		decoded := decode(id, Packed)
		updateCount, attributeBytes = updateCount+decoded.updateCount, attributeBytes+decoded.attributeBytes
	}
	checkNear(t, "bytes per attribute set", float64(attributeBytes)/float64(updateCount), 52, 3)
}

func TestOrderChangesWithEachSession(t *testing.T) {
	universe := newTestUniverse(t, Spec{IPv4Prefixes: 5000})
	for _, style := range []Style{Packed, AddressOrdered, Unpacked} {
		feed := universe.NewFeed(FeedSpec{AS: 65001, Style: style})
		if bytes.Equal(encodeTransfer(feed, route.IPv4, 1), encodeTransfer(feed, route.IPv4, 2)) {
			t.Errorf("sessions 1 and 2 of style %s have the same order", style)
		}
	}
}

func TestIndependentDecoderAcceptsFeed(t *testing.T) {
	feed := newTestUniverse(t, Spec{IPv4Prefixes: 2000, IPv6Prefixes: 1000}).NewFeed(FeedSpec{AS: 4200000001})
	for _, family := range route.Families {
		for data := encodeTransfer(feed, family, 1); len(data) > 0; data = data[bgp.GetMessageLength(data):] {
			if _, err := gobgp.ParseBGPMessage(data[:bgp.GetMessageLength(data)]); err != nil {
				t.Fatalf("GoBGP rejects UPDATE %x: %v", data[:bgp.GetMessageLength(data)], err)
			}
		}
	}
}

func BenchmarkTransfer(b *testing.B) {
	universe := newTestUniverse(b, Spec{IPv4Prefixes: 1_000_000})
	for _, style := range []Style{Packed, AddressOrdered, Unpacked} {
		b.Run(string(style), func(b *testing.B) {
			table := NewTable(universe.NewFeed(FeedSpec{AS: 65001, Style: style}), testNextHops)
			var buffer []byte
			for b.Loop() {
				for transfer := table.NewTransfer(route.IPv4, 1); !transfer.IsDone(); {
					buffer, _ = transfer.Append(buffer[:0], 1<<17, math.MaxInt)
				}
			}
		})
	}
}
