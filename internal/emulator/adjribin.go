package emulator

import (
	"math/bits"
	"runtime"
	"slices"
	"time"

	"nsfr/internal/bgp"
	"nsfr/internal/route"
	"nsfr/internal/workload"
)

// adjRIBIn holds the routes received from the router, in two bits for each
// prefix of the universe plus the sampled digests. Speaker.mutex guards it.
type adjRIBIn struct {
	universe *workload.Universe
	nextHops [route.FamilyCount][]byte
	// parser treats the session as internal, so that a LOCAL_PREF sent over eBGP changes the digest.
	parser bgp.Parser
	// cache may be nil.
	cache *UpdateCache

	// stale is a subset of held.
	held, stale workload.Bitset
	heldCounts  [route.FamilyCount]int
	digests     []workload.Digest
	digestShift int
	foreign     map[route.Prefix]foreignRoute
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
}

type foreignRoute struct {
	digest  workload.Digest
	isStale bool
}

func newAdjRIBIn(config *Config) *adjRIBIn {
	universe := config.Feed.Universe
	return &adjRIBIn{
		universe:    universe,
		nextHops:    [...][]byte{config.PeerNextHops[route.IPv4].AsSlice(), config.PeerNextHops[route.IPv6].AsSlice()},
		cache:       config.UpdateCache,
		eventMask:   uint32(max(config.RouteEventStride, 1) - 1),
		parser:      bgp.Parser{FourByteAS: true},
		held:        workload.NewBitset(universe.Len()),
		stale:       workload.NewBitset(universe.Len()),
		digests:     make([]workload.Digest, (universe.Len()+config.DigestStride-1)/config.DigestStride),
		digestShift: bits.TrailingZeros(uint(config.DigestStride)),
		foreign:     map[route.Prefix]foreignRoute{},
	}
}

// applyRun applies the sections of a nonempty run.
func (a *adjRIBIn) applyRun(run sectionRun) {
	block, sections := run.block, run.block.sections[run.start:run.end]
	a.prefetch(block.indexes[sections[0].indexes.start:sections[len(sections)-1].indexes.end])
	for position := range sections {
		section := &sections[position]
		if !section.isWithdrawal {
			a.announceSection(block, section)
			continue
		}
		for position := int(section.indexes.start); position < int(section.indexes.end); position++ {
			if index := block.indexes[position]; index != workload.NoIndex {
				a.withdraw(index)
			} else if _, isHeld := a.foreign[block.foreign[position]]; isHeld {
				delete(a.foreign, block.foreign[position])
				a.counters.WithdrawnCount++
			}
		}
	}
}

// prefetch loads the state of indexes in a loop without other work, so that the cache misses overlap.
func (a *adjRIBIn) prefetch(indexes []uint32) {
	held, stale, digests := a.held, a.stale, a.digests
	if a.hasStale == (route.FamilySet{}) {
		stale = nil
	}
	if a.digestShift > 0 {
		digests = nil
	}
	var sum uint64
	for _, index := range indexes {
		if word := int(index / 64); word < len(held) {
			if sum += held[word]; word < len(stale) {
				sum += stale[word]
			}
		}
		if int(index) < len(digests) {
			sum += uint64(digests[index])
		}
	}
	runtime.KeepAlive(sum)
}

func (a *adjRIBIn) announceSection(block *decodedBlock, section *decodedSection) {
	indexes, hasStale, sampleMask := block.indexes[section.indexes.start:section.indexes.end], a.hasStale[section.family], uint32(1)<<a.digestShift-1
	a.counters.AnnouncedCount += int64(len(indexes))
	for offset, index := range indexes {
		if index == workload.NoIndex {
			a.foreign[block.foreign[int(section.indexes.start)+offset]] = foreignRoute{digest: section.digest}
			continue
		}
		if hasStale {
			a.stale.Remove(index)
		}
		wasHeld := a.held.Has(index)
		if !wasHeld {
			a.held.Add(index)
			a.heldCounts[section.family]++
			a.logIfWatched(section.family, index, RouteAdded)
		}
		if index&sampleMask == 0 && a.digests[index>>a.digestShift] != section.digest {
			a.digests[index>>a.digestShift] = section.digest
			if wasHeld {
				a.logIfWatched(section.family, index, RouteChanged)
			}
		}
	}
}

func (a *adjRIBIn) withdraw(index uint32) {
	if a.held.Has(index) {
		family := a.universe.GetFamily(index)
		if a.hasStale[family] {
			a.stale.Remove(index)
		}
		a.held.Remove(index)
		a.heldCounts[family]--
		a.counters.WithdrawnCount++
		a.logRoute(index, RouteWithdrawn)
	}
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
		Foreign:      make(map[route.Prefix]workload.Digest, len(a.foreign)),
	}
	for prefix, foreign := range a.foreign {
		snapshot.Foreign[prefix] = foreign.digest
	}
	return snapshot
}
