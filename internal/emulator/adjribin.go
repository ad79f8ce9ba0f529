package emulator

import (
	"bytes"
	"math/bits"
	"runtime"
	"slices"
	"time"

	"nsfr/internal/bgp"
	"nsfr/internal/route"
	"nsfr/internal/workload"
)

// lookupBatchSize is the number of IPv4 announcements that are looked up together.
const lookupBatchSize = 512

// adjRIBIn holds the routes received from the router, in two bits for each
// prefix of the universe plus the sampled digests. Speaker.mutex guards it.
type adjRIBIn struct {
	universe *workload.Universe
	nextHops [route.FamilyCount][]byte
	// parser treats the session as internal, so that a LOCAL_PREF sent over eBGP changes the digest.
	parser bgp.Parser

	// fresh is the subset of held that is not stale.
	held, fresh workload.Bitset
	heldCounts  [route.FamilyCount]int
	digests     []workload.Digest
	digestShift int
	foreign     map[route.Prefix]foreignRoute
	// hasStale is set from markStale until sweep, and isComplete from the first End-of-RIB.
	hasStale, isComplete route.FamilySet

	isWatching        bool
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
		parser:      bgp.Parser{FourByteAS: true},
		held:        workload.NewBitset(universe.Len()),
		fresh:       workload.NewBitset(universe.Len()),
		digests:     make([]workload.Digest, (universe.Len()+config.DigestStride-1)/config.DigestStride),
		digestShift: bits.TrailingZeros(uint(config.DigestStride)),
		foreign:     map[route.Prefix]foreignRoute{},
	}
}

// processUpdate applies an UPDATE that lies in workspace.buffer. Its IPv4
// announcements may stay in the workspace until flushBatch. The router must
// send no malformed attribute, so any error resets the session.
func (a *adjRIBIn) processUpdate(workspace *readWorkspace, message []byte) error {
	update := &workspace.update
	if err := a.parser.ParseUpdate(message, update); err != nil {
		if bgp.IsTreatAsWithdraw(err) {
			return bgp.NewNotification(bgp.MalformedAttributeList)
		}
		return err
	}
	a.counters.UpdateCount++
	a.lastUpdateAt = a.now
	for section := range update.Withdrawn {
		if routes := &update.Withdrawn[section]; len(routes.NLRI) > 0 {
			a.flushBatch(workspace)
			if err := visitPrefixes(routes, a.withdraw); err != nil {
				return err
			}
		}
	}
	for section := range update.Announced {
		if routes := &update.Announced[section]; len(routes.NLRI) > 0 {
			if err := a.announceRoutes(workspace, routes, workload.DigestReceived(&update.Attributes)); err != nil {
				return err
			}
		}
	}
	return nil
}

func visitPrefixes(routes *bgp.Routes, visit func(route.Prefix)) error {
	for nlri := routes.NLRI; len(nlri) > 0; {
		prefix, size := bgp.DecodePrefix(routes.Family, nlri)
		if size == 0 {
			return bgp.ErrInvalidNLRI
		}
		visit(prefix)
		nlri = nlri[size:]
	}
	return nil
}

func (a *adjRIBIn) announceRoutes(workspace *readWorkspace, routes *bgp.Routes, digest workload.Digest) error {
	if expected := a.nextHops[routes.Family]; expected != nil && !bytes.Equal(routes.NextHop, expected) {
		a.counters.WrongNextHopCount++
	}
	if routes.Family == route.IPv6 {
		return visitPrefixes(routes, func(prefix route.Prefix) {
			a.counters.AnnouncedCount++
			if index, found := a.universe.FindIndex(prefix); found {
				a.announce(index, digest)
			} else {
				a.foreign[prefix] = foreignRoute{digest: digest}
			}
		})
	}
	prefixes, digests := workspace.batch.Prefixes, workspace.digests
	for nlri := routes.NLRI; len(nlri) > 0; {
		size := bgp.GetPrefixSize(nlri[0])
		if nlri[0] > 32 || size > len(nlri) {
			return bgp.ErrInvalidNLRI
		}
		prefixes, digests = append(prefixes, workload.DecodeIPv4Prefix(nlri[:5])), append(digests, digest)
		nlri = nlri[size:]
	}
	workspace.batch.Prefixes, workspace.digests = prefixes, digests
	if len(prefixes) >= lookupBatchSize {
		a.flushBatch(workspace)
	}
	return nil
}

// flushBatch applies the IPv4 announcements collected in workspace.
func (a *adjRIBIn) flushBatch(workspace *readWorkspace) {
	batch := &workspace.batch
	a.universe.FindIndexes(batch)
	// Loading the digests in a loop without other work overlaps their cache misses.
	var sum workload.Digest
	digests, shift := a.digests, a.digestShift&31
	for _, index := range batch.Indexes {
		if sample := int(index >> shift); sample < len(digests) {
			sum += digests[sample]
		}
	}
	runtime.KeepAlive(sum)
	for position, index := range batch.Indexes {
		if index != workload.NoIndex {
			a.announce(index, workspace.digests[position])
		} else {
			prefix := batch.Prefixes[position]
			a.foreign[route.PrefixFromIPv4(prefix.Address, prefix.Length)] = foreignRoute{digest: workspace.digests[position]}
		}
	}
	a.counters.AnnouncedCount += int64(len(batch.Prefixes))
	batch.Prefixes, workspace.digests = batch.Prefixes[:0], workspace.digests[:0]
}

func (a *adjRIBIn) announce(index uint32, digest workload.Digest) {
	a.fresh.Add(index)
	wasHeld := a.held.Has(index)
	if !wasHeld {
		a.held.Add(index)
		a.heldCounts[a.universe.GetFamily(index)]++
		a.logIfWatched(index, RouteAdded)
	}
	if sample := index >> a.digestShift; sample<<a.digestShift == index && a.digests[sample] != digest {
		a.digests[sample] = digest
		if wasHeld {
			a.logIfWatched(index, RouteChanged)
		}
	}
}

func (a *adjRIBIn) withdraw(prefix route.Prefix) {
	if index, found := a.universe.FindIndex(prefix); found && a.held.Has(index) {
		a.held.Remove(index)
		a.fresh.Remove(index)
		a.heldCounts[prefix.Family]--
		a.counters.WithdrawnCount++
		a.logRoute(index, RouteWithdrawn)
	} else if _, isHeld := a.foreign[prefix]; isHeld {
		delete(a.foreign, prefix)
		a.counters.WithdrawnCount++
	}
}

func (a *adjRIBIn) logIfWatched(index uint32, action RouteAction) {
	if a.isWatching && a.isComplete[a.universe.GetFamily(index)] && a.universe.IsStable(index) {
		a.logRoute(index, action)
	}
}

func (a *adjRIBIn) logRoute(index uint32, action RouteAction) {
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
	a.visitWords(family, func(word uint32, mask uint64) { a.fresh[word] &^= mask })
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
		stale := a.held[word] &^ a.fresh[word] & mask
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
	count := a.held.Count() - a.fresh.Count()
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
		Stale:        slices.Clone(a.held),
		Digests:      slices.Clone(a.digests),
		DigestStride: 1 << a.digestShift,
		Foreign:      make(map[route.Prefix]workload.Digest, len(a.foreign)),
	}
	for word, fresh := range a.fresh {
		snapshot.Stale[word] &^= fresh
	}
	for prefix, foreign := range a.foreign {
		snapshot.Foreign[prefix] = foreign.digest
	}
	return snapshot
}
