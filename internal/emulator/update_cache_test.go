package emulator

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"runtime/debug"
	"testing"

	"nsfr/internal/bgp"
	"nsfr/internal/route"
	"nsfr/internal/workload"
)

// encodeUpdates returns a table, a foreign route and churn, one UPDATE in each element.
func encodeUpdates(feed *workload.Feed, nextHops [route.FamilyCount]netip.Addr) (messages [][]byte) {
	table, churn := workload.NewTable(feed, nextHops), workload.NewChurn([]*workload.Feed{feed}, 1)
	var stream []byte
	for family, foreign := range []string{"192.0.2.0/24", "2001:db8::/32"} {
		stream, _ = table.NewTransfer(route.Family(family), 1).Append(stream, math.MaxInt, math.MaxInt)
		stream = table.AppendAnnouncements(stream, &workload.Attributes{}, []route.Prefix{route.MustParsePrefix(foreign)})
	}
	for range 2000 {
		change, _ := churn.Next()
		stream = table.AppendRoute(stream, change.Index, change.Variant)
	}
	for stream = append(stream, 0, 0, 0, 0); len(stream) > 4; {
		_, length, _ := bgp.ParseHeader(stream, bgp.MaxMessageLength)
		messages, stream = append(messages, stream[:length]), stream[length:]
	}
	return messages
}

// Each speaker gets the same UPDATEs with its own next hops, but some are dropped or have a wrong bit.
func TestCachedUpdatesEqualDecodedOnes(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	universe, err := workload.NewUniverse(workload.Spec{IPv4Prefixes: 20_000, IPv6Prefixes: 500, FeedCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	feed, cache, random := universe.NewFeed(workload.FeedSpec{AS: routerAS}), NewUpdateCache(universe), rand.New(rand.NewPCG(1, 2))
	nextHops, hitCount, messageCount := routerNextHops, 0, 0
	for speaker := range 60 {
		nextHops = [...]netip.Addr{nextHops[0].Next(), nextHops[1].Next()}
		cached := newAdjRIBIn(&Config{Feed: feed, PeerNextHops: nextHops, DigestStride: 1, UpdateCache: cache})
		plain := newAdjRIBIn(&Config{Feed: feed, PeerNextHops: nextHops, DigestStride: 1})
		var cachedUpdates, plainUpdates pendingUpdates
		for _, message := range encodeUpdates(feed, nextHops) {
			if choice := random.IntN(300); choice == 0 {
				continue
			} else if choice == 1 {
				message[bgp.HeaderLength+random.IntN(len(message)-bgp.HeaderLength)] ^= 1 << random.IntN(8)
			}
			if actual, expected := cached.processUpdate(&cachedUpdates, message), plain.processUpdate(&plainUpdates, message); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("UPDATE %x gives %v, expected %v", message, actual, expected)
			}
			if messageCount++; cachedUpdates.cached.block != nil {
				hitCount++
			}
		}
		cached.applyPending(&cachedUpdates)
		plain.applyPending(&plainUpdates)
		if !reflect.DeepEqual(cached.getSnapshot(), plain.getSnapshot()) || !reflect.DeepEqual(cached.events, plain.events) || cached.counters != plain.counters {
			t.Fatalf("speaker %d differs with the cache: counters %+v, expected %+v", speaker, cached.counters, plain.counters)
		}
	}
	if hitCount < messageCount/2 {
		t.Errorf("%d of %d UPDATEs were cached, expected at least half", hitCount, messageCount)
	}
}
