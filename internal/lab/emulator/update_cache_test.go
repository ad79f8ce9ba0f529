package emulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func newTestUniverse(t *testing.T) *workload.Universe {
	t.Helper()
	universe, err := workload.NewUniverse(workload.Spec{IPv4Prefixes: 10_000, IPv6Prefixes: 1000, FeedCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	return universe
}

// encodeUpdates returns a table, a foreign route and churn, one UPDATE in each element.
func encodeUpdates(feed *workload.Feed, nextHops [route.FamilyCount]netip.Addr, session int) [][]byte {
	table, churn := workload.NewTable(feed, nextHops), workload.NewChurn([]*workload.Feed{feed}, uint64(session))
	var stream []byte
	for family, foreign := range []string{"192.0.2.0/24", "2001:db8::/32"} {
		stream, _ = table.NewTransfer(route.Family(family), session).Append(stream, math.MaxInt, math.MaxInt)
		stream = table.AppendAnnouncements(stream, &workload.Attributes{}, []route.Prefix{route.MustParsePrefix(foreign)})
	}
	for range 1000 {
		change, _ := churn.Next()
		stream = table.AppendRoute(stream, change.Index, change.Variant)
	}
	return splitMessages(stream)
}

// corruptUpdates drops some messages, and flips a bit or zeroes the IPv4 next hop in others.
func corruptUpdates(messages [][]byte, random *rand.Rand) [][]byte {
	return slices.DeleteFunc(messages, func(message []byte) bool {
		choice, offset := random.IntN(500), bgp.GetNextHopOffset(route.IPv4)
		if choice == 1 {
			message[bgp.HeaderLength+random.IntN(len(message)-bgp.HeaderLength)] ^= 1 << random.IntN(8)
		} else if choice == 2 && len(message) >= offset+4 {
			clear(message[offset:][:4])
		}
		return choice == 0
	})
}

// joinMessages returns a copy of messages with four readable bytes behind it.
func joinMessages(messages ...[]byte) []byte {
	return slices.Grow(slices.Concat(messages...), 4)
}

// receiveUpdates processes data as one read, but continues after errors. batchedCount counts
// the UPDATEs that processUpdates handled together with an earlier one.
func receiveUpdates(received *adjRIBIn, pending *pendingUpdates, data []byte) (failures []error, batchedCount int64) {
	received.startRead(received.now, len(data))
	batchedCount = -received.counters.UpdateCount
	for ; len(data) > 0; batchedCount-- {
		size, err := received.processUpdates(pending, data, bgp.GetMessageLength(data))
		if data = data[size:]; err != nil {
			failures = append(failures, err)
		}
	}
	received.applyPending(pending)
	return failures, batchedCount + received.counters.UpdateCount
}

// receivePlainly decodes and applies each message by itself, without any fast path.
func receivePlainly(received *adjRIBIn, messages [][]byte) (failures []error) {
	var pending pendingUpdates
	for _, message := range messages {
		received.counters.UpdateCount++
		if err := received.decodeUpdate(&pending.decoder, &pending.update, joinMessages(message)); err != nil {
			failures = append(failures, err)
		}
		if block := pending.decoder.finishBlock(received.universe); len(block.sections) > 0 {
			received.applySections(sectionRun{block, block.sections})
		}
		pending.decoder.resetBlock()
	}
	return failures
}

// newSessionCaches returns a cache for each of three sessions, because the receivers of a test are not in the same session together.
func newSessionCaches(store *UpdateStore) []*UpdateCache {
	return []*UpdateCache{NewUpdateCache(store), NewUpdateCache(store), NewUpdateCache(store)}
}

// compareReceivers sends one session for each of caches, in reads of random sizes, through the fast
// paths and through receivePlainly. It returns the share of batched UPDATEs.
func compareReceivers(universe *workload.Universe, caches []*UpdateCache, router int, seed uint64) (batchedShare float64, err error) {
	random, nextHops := rand.New(rand.NewPCG(seed, uint64(router))), routerNextHops
	for range seed {
		nextHops = [...]netip.Addr{nextHops[0].Next(), nextHops[1].Next()}
	}
	config := Config{Feed: universe.NewFeed(workload.FeedSpec{}), PeerNextHops: nextHops, DigestStride: 1 << random.IntN(12), RouteEventStride: 1 << random.IntN(7)}
	config.DigestOffset = random.IntN(config.DigestStride) &^ (config.RouteEventStride - 1)
	fast, plain := newAdjRIBIn(&config), newAdjRIBIn(&config)
	var pending pendingUpdates
	var batchedCount int64
	for session := range caches {
		fast.cache = caches[session]
		// The third session changes every route's attributes.
		feed := universe.NewFeed(workload.FeedSpec{ID: router, AS: routerAS + uint32(session/2), Style: workload.Packed})
		for messages := corruptUpdates(encodeUpdates(feed, nextHops, session), random); len(messages) > 0; {
			changeState(random, fast, plain)
			count := min(1+random.IntN(1<<random.IntN(12)), len(messages))
			failures, batched := receiveUpdates(fast, &pending, joinMessages(messages[:count]...))
			if expected := receivePlainly(plain, messages[:count]); !reflect.DeepEqual(failures, expected) {
				return 0, fmt.Errorf("errors are %v, expected %v", failures, expected)
			}
			if fast.counters != plain.counters || fast.heldCounts != plain.heldCounts || !fast.lastUpdateAt.Equal(fast.now) {
				return 0, fmt.Errorf("counters are %+v and %v, expected %+v and %v", fast.counters, fast.heldCounts, plain.counters, plain.heldCounts)
			}
			if !reflect.DeepEqual(fast.getSnapshot(), plain.getSnapshot()) || !slices.Equal(fast.events, plain.events) {
				return 0, fmt.Errorf("snapshots or events differ in session %d", session)
			}
			fast.events, plain.events = nil, nil
			messages, batchedCount = messages[count:], batchedCount+batched
		}
	}
	return float64(batchedCount) / float64(fast.counters.UpdateCount), nil
}

// changeState advances the time of receivers, and may apply one random transition to all of them.
func changeState(random *rand.Rand, receivers ...*adjRIBIn) {
	choice, family := random.IntN(16), route.Family(random.IntN(route.FamilyCount))
	for _, received := range receivers {
		received.now = received.now.Add(time.Millisecond)
		switch choice {
		case 0, 1:
			received.markStale(family)
		case 2:
			received.sweep(family, received.now)
		case 3:
			received.isComplete[family] = true
		case 4:
			received.isWatching = true
		}
	}
}

func TestFastPathsEqualPlainOne(t *testing.T) {
	universe := newTestUniverse(t)
	caches := newSessionCaches(NewUpdateStore(universe))
	const seedCount = 30
	var meanShare float64
	for seed := range uint64(seedCount) {
		batchedShare, err := compareReceivers(universe, caches, 0, seed)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		meanShare += batchedShare / seedCount
	}
	if meanShare < 0.5 {
		t.Errorf("%.2f of the UPDATEs were cached, expected at least 0.5", meanShare)
	}
}

// The routers' UPDATEs exceed the store, so segments are overwritten while other speakers read.
func TestFastPathsEqualPlainOneInFullStore(t *testing.T) {
	universe := newTestUniverse(t)
	store := NewUpdateStore(universe)
	var group sync.WaitGroup
	for router := range 8 {
		caches := newSessionCaches(store)
		for seed := range uint64(4) {
			group.Go(func() {
				if _, err := compareReceivers(universe, caches, router, seed); err != nil {
					t.Errorf("router %d, seed %d: %v", router, seed, err)
				}
			})
		}
	}
	group.Wait()
}

// Only the first header of a run is parsed, so the comparison must cover the others.
func TestCachedRunEndsAtAnyWrongByte(t *testing.T) {
	const messageCount = 10
	universe := newTestUniverse(t)
	feed := universe.NewFeed(workload.FeedSpec{AS: routerAS})
	for _, family := range route.Families {
		stream, _ := workload.NewTable(feed, routerNextHops).NewTransfer(family, 1).Append(nil, math.MaxInt, math.MaxInt)
		messages, cache := splitMessages(stream)[:messageCount], NewUpdateCache(NewUpdateStore(universe))
		received := newAdjRIBIn(&Config{Feed: feed, PeerNextHops: routerNextHops, DigestStride: 1, UpdateCache: cache})
		receiveUpdates(received, new(pendingUpdates), joinMessages(messages...))
		offset := 0
		for expectedCount, message := range messages {
			start := offset
			for ; offset < start+len(message); offset++ {
				data, count := joinMessages(messages...), -1
				data[offset] ^= 1 << (offset % 8)
				unmatched := slices.Clone(data[start:])
				cache.visitCandidate(messages[0], func(run sectionRun) { count = len(run.matchMessages(data, &received.nextHops).sections) })
				if count != expectedCount || !slices.Equal(data[start:], unmatched) {
					t.Fatalf("%s, wrong byte at offset %d: %d UPDATEs match, expected %d and no change to the others", family, offset, count, expectedCount)
				}
			}
		}
	}
}
