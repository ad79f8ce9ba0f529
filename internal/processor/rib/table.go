package rib

import (
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/fairqueue"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/mirror"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/route"
)

// table is the Loc-RIB of one address family.
type table struct {
	rib      *RIB
	family   route.Family
	index    *prefixindex.Index
	policies policycache.Registry
	export   *export.Table

	// filters holds, for each prefix, the lowest preference at which a path can
	// affect the best or the backup path, or a value of getPinnedFilter. The
	// selector zeroes a filter before it reads the prefix's paths. An importer
	// reads it after it has written its path, so one of them sees the other.
	filters paged.Array[atomic.Uint32]
	// minTieBreaks holds the lowest tie-break at which a path whose preference
	// equals the filter passes it. It is stored before the filter and loaded after it.
	minTieBreaks paged.Array[atomic.Uint32]
	// dirty has one bit for each prefix that awaits selection.
	dirty    paged.Array[atomic.Uint64]
	hasDirty atomic.Bool
	urgent   fairqueue.Queue
	ownLinks ownLinks
	// isCompactionScheduled is set by scheduleCompaction until it sets isCompactionDue.
	isCompactionScheduled, isCompactionDue atomic.Bool
	// isRestarting is set while the table is in recovery mode or has unresolved entries.
	isRestarting atomic.Bool
	// hasAbandonedEntries requests selectAbandonedEntries.
	hasAbandonedEntries atomic.Bool
	// hasChangedImport is nil, or the argument of RIB.RestrictExport in this epoch.
	hasChangedImport atomic.Pointer[func(netip.Addr) bool]

	// The selection lock guards this group.
	isRecovering           bool
	needsSelectAll         bool
	isReclamationScheduled bool
	visitedKeys            prefixindex.Keys
	localIDs               []uint32
	// keepsUnresolved is set from SelectResolved until SelectAll.
	keepsUnresolved bool
	// maybeUnresolved includes every prefix with flagUnresolved.
	maybeUnresolved bitset.Set
	// mirror is nil unless the RIB is a standby.
	mirror *comparedMirror
	// inheritedEntries keeps its entries while isPromoting is set or any is unresolved.
	inheritedEntries paged.Array[mirror.Entry]
	isPromoting      bool
	promotionPass    promotionPass
	// lateInputs holds those that have suspect prefixes in this table.
	lateInputs []*LateInput
	// loadedFingerprints has those of LoadInstalled, by prefix ID, while any entry is unresolved.
	loadedFingerprints []uint64
	// hasChangedImports is set by RestrictExport. The rules may then accept paths that the flags of a loaded entry omit.
	hasChangedImports bool

	// Writers of this group hold the selection lock and mutex. Readers hold
	// either, except that a selection worker reads only its own states unlocked.
	mutex  sync.Mutex
	states paged.Array[prefixState]
	// retagged holds the outdated prefixes for whose installed path a commit has changed only the communities.
	// Within a commit, retaggedSources holds the sources of such paths, and markAllOutdated has covered markedIDCount IDs.
	retagged, retaggedSources bitset.Set
	markedIDCount             uint32
	// attributes holds the records of bestpath.Append.
	attributes intern.Store
	// replacedCount bounds the number of unreferenced records in attributes.
	replacedCount int
	// isStoreFull is set from a record that did not fit until the next compaction.
	isStoreFull bool
	// unused holds prefixes that had no path at their last selection, of which
	// newUnusedCount were added since the last reclamation.
	unused         bitset.Set
	newUnusedCount int
	entryCounts
	// outdated holds the prefixes whose state may be that of an earlier config. Their filters
	// pass every path. Its readers need the selection lock.
	outdated bitset.Set

	// publishedCounts is a copy of entryCounts as of the last selection pass.
	publishedCounts atomic.Pointer[entryCounts]
}

type entryCounts struct {
	installedCount     int
	unresolvedCount    int
	unresolvedBySource []unresolvedCounts
}

type unresolvedCounts struct{ total, pinned int }

// prefixState is the result of selection for one prefix. It occupies 16 bytes.
type prefixState struct {
	entry route.Entry
	// attributeID names the record to export, or is 0 if there is none.
	attributeID uint32
	localPort   route.PortID
	flags       stateFlags
}

type stateFlags uint8

const (
	// flagUnresolved marks an entry from the cards that no path backs yet.
	flagUnresolved stateFlags = 1 << iota
	// flagPinned makes the prefix keep its source during recovery.
	flagPinned
	// flagLoadedStale marks an unresolved entry that the cards held as stale.
	flagLoadedStale
	// flagOriginated announces the local route in BGP.
	flagOriginated
	// flagInherited marks an entry from the mirror whose attributes are unknown. Its
	// next selection is published even if it changes nothing.
	flagInherited
	// flagNeedsRecord marks the default prefix while a neighbor has default_originate.
	flagNeedsRecord
	// flagLacksSet marks a prefix for whose multipath set no ID was free. A collection that frees one selects it again.
	flagLacksSet

	// configuredFlags outlast a selection.
	configuredFlags = flagOriginated | flagNeedsRecord
)

func (f stateFlags) has(flag stateFlags) bool {
	return f&flag != 0
}

func newTable(r *RIB, family route.Family, isRecovering bool) *table {
	t := &table{
		rib:          r,
		family:       family,
		filters:      paged.NewSharedArray[atomic.Uint32](&r.pool, prefixindex.Capacity),
		minTieBreaks: paged.NewSharedArray[atomic.Uint32](&r.pool, prefixindex.Capacity),
		dirty:        paged.NewSharedArray[atomic.Uint64](&r.pool, prefixindex.Capacity/64),
		states:       paged.NewSharedArray[prefixState](&r.pool, prefixindex.Capacity),
		attributes:   intern.NewStore(&r.pool),
		isRecovering: isRecovering,
	}
	t.export = r.exporter.NewTable(family, t, &t.policies, &r.pool)
	if r.isStandby.Load() {
		t.mirror = newMirror(t)
	}
	t.publishCounts()
	t.isRestarting.Store(isRecovering)
	t.index = prefixindex.New(&r.pool, family, func(idCount int) {
		t.filters.Grow(idCount)
		t.minTieBreaks.Grow(idCount)
		t.dirty.Grow(idCount / 64)
		t.states.Grow(idCount)
		t.export.Grow(idCount)
	})
	t.policies.SetIndex(t.index)
	t.export.SetIndex(t.index)
	return t
}

// outdatedFilter passes every path. Unlike 0, it does not make those of a table transfer urgent.
const outdatedFilter = pathclass.MaxPreference + 1 + uint32(route.NoSource)

// getPinnedFilter returns the filter that passes the paths of source and no other.
func getPinnedFilter(source route.SourceID) uint32 {
	return pathclass.MaxPreference + 1 + uint32(source)
}

// setFilter makes the filter of id pass the paths whose score can reach threshold.
func (t *table) setFilter(id uint32, threshold uint64) {
	t.minTieBreaks.At(id).Store(uint32(threshold))
	t.filters.At(id).Store(uint32(threshold >> 32))
}

// losesTie reports whether a path that passes filter can be ignored nevertheless.
// A filter of 0 has no tie-break, because the prefix may be in selection.
func (t *table) losesTie(id, filter, preference, tieBreak uint32) bool {
	return preference == filter && filter != 0 && tieBreak < t.minTieBreaks.At(id).Load()
}

func passesFilter(filter uint32, source route.SourceID, preference uint32) bool {
	return preference >= filter || filter == getPinnedFilter(source) || filter == outdatedFilter
}

// markDirty schedules the selection of a prefix. The caller wakes the selector.
func (t *table) markDirty(id uint32) {
	t.setDirtyBits(id/64, 1<<(id%64))
}

// markEachDirty is markDirty for each of ids, with one atomic operation for
// those in a row that share a word. scratch is as long as ids.
func (t *table) markEachDirty(ids, scratch []uint32) {
	wordIndexes := scratch[:len(ids)]
	for position, id := range ids {
		wordIndexes[position] = id / 64
	}
	t.dirty.Prefetch(wordIndexes)
	var mask uint64
	for position, wordIndex := range wordIndexes {
		mask |= 1 << (ids[position] % 64)
		if position+1 == len(ids) || wordIndexes[position+1] != wordIndex {
			t.setDirtyBits(wordIndex, mask)
			mask = 0
		}
	}
}

func (t *table) setDirtyBits(wordIndex uint32, mask uint64) {
	if word := t.dirty.At(wordIndex); word.Load()&mask != mask {
		word.Or(mask)
	}
	if !t.hasDirty.Load() {
		t.hasDirty.Store(true)
	}
}

// markPathDirty calls markDirty if a change of the path can affect selection.
func (t *table) markPathDirty(id uint32, source route.SourceID, preference uint32) {
	if passesFilter(t.filters.At(id).Load(), source, preference) {
		t.markDirty(id)
	}
}

// markStatesDirty calls markDirty for the matching prefixes. The caller holds
// the selection lock.
func (t *table) markStatesDirty(matches func(*prefixState) bool) {
	for id := range t.index.GetIDLimit() {
		if matches(t.states.At(id)) {
			t.markDirty(id)
		}
	}
}

// takeDirty moves the dirty prefixes to ids, in ascending order.
func (t *table) takeDirty(ids []uint32) []uint32 {
	if !t.hasDirty.Swap(false) {
		return ids
	}
	for index := range (t.index.GetIDLimit() + 63) / 64 {
		if t.dirty.At(index).Load() == 0 {
			continue
		}
		for word := t.dirty.At(index).Swap(0); word != 0; word &= word - 1 {
			ids = append(ids, index*64+uint32(bits.TrailingZeros64(word)))
		}
	}
	return ids
}

// setState replaces the state of a prefix and maintains the counters. The
// caller holds the selection lock and t.mutex.
func (t *table) setState(id uint32, next prefixState) {
	state := t.states.At(id)
	t.countState(state, -1)
	t.countState(&next, 1)
	if state.attributeID != next.attributeID && state.attributeID != 0 {
		t.replacedCount++
		t.attributes.RecordReplacement(state.attributeID)
	}
	*state = next
	if next.flags.has(flagUnresolved) {
		t.maybeUnresolved.Add(id)
	}
}

// getChange returns the installed state of a prefix. The caller holds t.mutex.
func (t *table) getChange(id uint32) route.Change {
	state := t.states.At(id)
	return route.Change{Prefix: t.index.GetPrefix(id), Entry: state.entry, Fingerprint: t.getFingerprint(state.attributeID)}
}

// getFingerprint accepts an attributeID of 0. The caller holds t.mutex, or the selection lock outside a parallel pass.
func (t *table) getFingerprint(attributeID uint32) uint64 {
	return bestpath.GetFingerprint(&t.attributes.View, attributeID)
}

// GetRecords returns a view that is valid while RIB.recordLock is held shared.
func (t *table) GetRecords() intern.View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.attributes.View
}

func (c *entryCounts) countState(state *prefixState, delta int) {
	if state.entry.Source != route.NoSource {
		c.installedCount += delta
	}
	if state.flags.has(flagUnresolved) {
		source := state.entry.Source
		c.unresolvedCount += delta
		counts := c.getUnresolvedCounts(source)
		counts.total += delta
		counts.pinned += delta * hotloop.CountTrue(state.flags.has(flagPinned))
		c.unresolvedBySource = hotloop.SetElement(c.unresolvedBySource, int(source), counts)
	}
}

func (c *entryCounts) getUnresolvedCounts(source route.SourceID) unresolvedCounts {
	if int(source) >= len(c.unresolvedBySource) {
		return unresolvedCounts{}
	}
	return c.unresolvedBySource[source]
}

// publishCounts needs the selection lock.
func (t *table) publishCounts() {
	t.publishedCounts.Store(&entryCounts{t.installedCount, t.unresolvedCount, slices.Clone(t.unresolvedBySource)})
}

// visitPrefixes assigns IDs to the items of the table's family, and calls visit
// for each with t.mutex held. The caller holds the selection lock.
func visitPrefixes[T any](t *table, items []T, getPrefix func(*T) route.Prefix, visit func(id uint32, item *T)) error {
	const prefetchWindowSize = 64
	var selected [importBatchSize]*T
	var ids [importBatchSize]uint32
	keys := &t.visitedKeys
	for batch := range slices.Chunk(items, importBatchSize) {
		keys.Reset()
		for index := range batch {
			if prefix := getPrefix(&batch[index]); prefix.Family == t.family {
				selected[keys.Len()] = &batch[index]
				keys.Add(prefix)
			}
		}
		if err := t.index.Resolve(keys, ids[:]); err != nil {
			return err
		}
		t.mutex.Lock()
		for position, id := range ids[:keys.Len()] {
			if position%prefetchWindowSize == 0 {
				window := ids[position:min(position+prefetchWindowSize, keys.Len())]
				t.states.Prefetch(window)
				t.filters.Prefetch(window)
			}
			visit(id, selected[position])
		}
		t.mutex.Unlock()
	}
	t.publishCounts()
	return nil
}
