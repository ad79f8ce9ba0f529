package emulator

import (
	"math/bits"
	"slices"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// adjRIBIn holds the routes received from the router, in two bits for each
// prefix of the universe plus the sampled digests. Speaker.mutex guards it.
type adjRIBIn struct {
	universe *workload.Universe
	nextHops encodedNextHops
	// parser treats the session as internal, so that a LOCAL_PREF sent over eBGP changes the digest.
	parser bgp.Parser
	// cache may be nil.
	cache *UpdateCache

	// stale is a subset of held.
	held, stale  workload.Bitset
	heldCounts   [route.FamilyCount]int
	digests      []workload.Digest
	digestShift  int
	digestOffset uint32
	foreign      map[route.Prefix]foreignRoute
	// hasStale is set from markStale until sweep, and isComplete from the first End-of-RIB.
	hasStale, isComplete route.FamilySet

	isWatching bool
	// eventMask has no bit in common with the indexes whose events are logged.
	eventMask         uint32
	events            []RouteEvent
	droppedEventCount int
	counters          ReceiveCounters
	// now is the time of the read or sweep in progress.
	now, lastUpdateAt time.Time
	// isPrefetched is set if startRead has loaded a whole bitset.
	isPrefetched bool
}

type foreignRoute struct {
	digest  workload.Digest
	isStale bool
}

func newAdjRIBIn(config *Config) *adjRIBIn {
	universe := config.Feed.Universe
	return &adjRIBIn{
		universe:     universe,
		nextHops:     encodedNextHops{config.PeerNextHops[route.IPv4].AsSlice(), config.PeerNextHops[route.IPv6].AsSlice()},
		cache:        config.UpdateCache,
		eventMask:    uint32(max(config.RouteEventStride, 1) - 1),
		parser:       bgp.Parser{FourByteAS: true},
		held:         workload.NewBitset(universe.Len()),
		stale:        workload.NewBitset(universe.Len()),
		digests:      make([]workload.Digest, (universe.Len()+config.DigestStride-1)/config.DigestStride),
		digestShift:  bits.TrailingZeros(uint(config.DigestStride)),
		digestOffset: uint32(config.DigestOffset),
		foreign:      map[route.Prefix]foreignRoute{},
	}
}

// announce stores the route of section for one prefix of the universe.
func (a *adjRIBIn) announce(index uint32, section *decodedSection) {
	wasStale := a.hasStale[section.family] && a.stale.Has(index)
	if wasStale {
		a.stale.Remove(index)
	}
	wasHeld := a.held.Has(index)
	if !wasHeld {
		a.held.Add(index)
		a.heldCounts[section.family]++
		a.logIfWatched(section.family, index, RouteAdded)
	}
	switch {
	case index&a.getSampleMask() != a.digestOffset:
	case a.digests[index>>a.digestShift] != section.digest:
		a.digests[index>>a.digestShift] = section.digest
		if wasHeld {
			a.logIfWatched(section.family, index, RouteChanged)
		}
	case wasHeld && !wasStale:
		a.counters.DuplicateCount += 1 << a.digestShift
		if a.isWatching {
			a.logRoute(index, RouteRepeated)
		}
	}
}

// getSampleMask returns the bits in which the indexes whose digest is stored equal digestOffset.
func (a *adjRIBIn) getSampleMask() uint32 {
	return 1<<a.digestShift - 1
}

func (a *adjRIBIn) withdraw(index uint32) {
	if !a.held.Has(index) {
		a.counters.DuplicateCount++
		return
	}
	family := a.universe.GetFamily(index)
	if a.hasStale[family] {
		a.stale.Remove(index)
	}
	a.held.Remove(index)
	a.heldCounts[family]--
	a.counters.WithdrawnCount++
	a.logRoute(index, RouteWithdrawn)
}

func (a *adjRIBIn) logIfWatched(family route.Family, index uint32, action RouteAction) {
	if a.isWatching && a.isComplete[family] {
		a.logRoute(index, action)
	}
}

func (a *adjRIBIn) logRoute(index uint32, action RouteAction) {
	if index&a.eventMask != 0 || (action == RouteAdded || action == RouteChanged) && !a.universe.IsStable(index) {
		return
	}
	if len(a.events) == MaxLoggedRoutes {
		a.droppedEventCount++
		return
	}
	a.events = append(a.events, RouteEvent{a.now.UnixNano(), index, action})
}

// visitWords calls visit for each bitset word of family, with the mask of the family's bits.
func (a *adjRIBIn) visitWords(family route.Family, visit func(word uint32, mask uint64)) {
	first, end := a.universe.GetRange(family)
	for index := first; index < end; index = index/64*64 + 64 {
		width := min(64-index%64, end-index)
		visit(index/64, ^uint64(0)>>(64-width)<<(index%64))
	}
}

func (a *adjRIBIn) markStale(family route.Family) {
	a.hasStale[family] = true
	a.visitWords(family, func(word uint32, mask uint64) { a.stale[word] |= a.held[word] & mask })
	for prefix, foreign := range a.foreign {
		if prefix.Family == family {
			a.foreign[prefix] = foreignRoute{foreign.digest, true}
		}
	}
}

// sweep deletes the stale routes of family and returns their number.
func (a *adjRIBIn) sweep(family route.Family, now time.Time) (count int) {
	a.hasStale[family], a.now = false, now
	a.visitWords(family, func(word uint32, mask uint64) {
		stale := a.stale[word] & mask
		a.stale[word] &^= stale
		a.held[word] &^= stale
		for ; stale != 0 && count < MaxLoggedSweep; stale &= stale - 1 {
			a.logRoute(word*64+uint32(bits.TrailingZeros64(stale)), RouteSwept)
			count++
		}
		count += bits.OnesCount64(stale)
	})
	a.heldCounts[family] -= count
	for prefix, foreign := range a.foreign {
		if prefix.Family == family && foreign.isStale {
			delete(a.foreign, prefix)
			count++
		}
	}
	a.counters.SweptCount += int64(count)
	return count
}

func (a *adjRIBIn) countRoutes(family route.Family) int {
	count := a.heldCounts[family]
	for prefix := range a.foreign {
		if prefix.Family == family {
			count++
		}
	}
	return count
}

func (a *adjRIBIn) countStale() int {
	if a.hasStale == (route.FamilySet{}) {
		return 0
	}
	count := a.stale.Count()
	for _, foreign := range a.foreign {
		if foreign.isStale {
			count++
		}
	}
	return count
}

func (a *adjRIBIn) getSnapshot() Snapshot {
	snapshot := Snapshot{
		Held:         slices.Clone(a.held),
		Stale:        slices.Clone(a.stale),
		Digests:      slices.Clone(a.digests),
		DigestStride: 1 << a.digestShift,
		DigestOffset: int(a.digestOffset),
		Foreign:      make(map[route.Prefix]workload.Digest, len(a.foreign)),
	}
	for prefix, foreign := range a.foreign {
		snapshot.Foreign[prefix] = foreign.digest
	}
	return snapshot
}
