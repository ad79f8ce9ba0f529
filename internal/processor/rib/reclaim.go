package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
)

const (
	// minReplacedCount is the least number of replaced paths that starts a compaction.
	minReplacedCount = 64
	// minUnusedCount is the least number of new unused prefixes that starts a reclamation.
	minUnusedCount = 16
	// promotionRecordCount exceeds the Loc-RIB records that the first pass of a promotion adds during a burst.
	promotionRecordCount = 8192
)

// needsCompaction bounds the garbage of an attribute store to about an eighth
// of its size, and the cost of scanning pathCount paths to a constant for each change.
func needsCompaction(replacedCount, setCount, pathCount int) bool {
	return replacedCount > minReplacedCount+max(setCount/8, pathCount/64)
}

// needsReclamation reports whether enough garbage has accumulated, with the
// counts divided by divisor.
func (t *table) needsReclamation(divisor int) (hasAttributes, hasPrefixes bool) {
	hasAttributes = needsCompaction(t.replacedCount/divisor/4, t.attributes.Len(), t.index.Len()) || t.attributes.HasLargeSizeDoubled() ||
		t.isStoreFull || t.isCompactionDue.Load()
	hasPrefixes = t.newUnusedCount/divisor > t.getReclamationThreshold() || t.needsMonitoredPrefixes()
	return hasAttributes, hasPrefixes && !t.index.IsPinned()
}

func (t *table) getReclamationThreshold() int { return minUnusedCount + t.index.Len()/256 }

// reclaimMemory frees Loc-RIB attributes and prefix IDs. It runs between passes.
func (t *table) reclaimMemory() {
	defer t.reservePromotionRecords()
	if t.inheritedEntries.Len() > 0 && !t.isPromoting && t.unresolvedCount == 0 && t.outdated.Len() == 0 {
		t.inheritedEntries.Release()
	}
	if t.unresolvedCount == 0 {
		t.loadedFingerprints = nil
	}
	hasAttributes, hasPrefixes := t.needsReclamation(1)
	// During recovery, outgrown index tables are not worth pausing the importers.
	needsExclusiveAccess := hasPrefixes || t.index.HasRetired() && !t.isRecovering
	if !hasAttributes && !needsExclusiveAccess || t.rib.expectsPromotion() {
		return
	}
	r := t.rib
	if !r.recordLock.TryLock() {
		// Wait for the encoders only if the garbage has doubled meanwhile.
		if areAttributesUrgent, arePrefixesUrgent := t.needsReclamation(2); !areAttributesUrgent && !arePrefixesUrgent {
			return
		}
		r.recordLock.Lock()
	}
	defer r.recordLock.Unlock()
	if hasAttributes {
		t.compactAttributes()
	}
	if needsExclusiveAccess {
		r.access.Lock()
		defer r.access.Unlock()
		t.index.ReleaseRetired()
		t.reclaimPrefixes()
		t.releaseFreeIDs()
	}
}

// reservePromotionRecords makes a standby enlarge the hash table of its records early. That takes 9 ms for a full table.
func (t *table) reservePromotionRecords() {
	if t.mirror != nil && t.attributes.Len() >= promotionRecordCount && !t.rib.expectsPromotion() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.attributes.Reserve(promotionRecordCount)
	}
}

// iterateUnpublished yields the routes that wait for the cards. Call it before
// reading the export.Table, to which they move.
func (t *table) iterateUnpublished(yield func(export.Route) bool) {
	for _, item := range t.rib.publisher.getQueue() {
		for _, published := range item.routes {
			if item.table == t && !yield(published) {
				return
			}
		}
	}
}

func (t *table) compactAttributes() {
	isLive := make([]bool, t.attributes.GetIDLimit())
	// The attribute ID of every prefixState is unpublished, outdated or published.
	for published := range t.iterateUnpublished {
		isLive[published.AttributeID], isLive[published.PreviousID] = true, true
	}
	if t.mirror != nil {
		t.mirror.MarkLiveAttributes(isLive)
	}
	t.export.MarkLiveAttributes(isLive)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.attributes.Compact(isLive)
	previous.Release()
	t.publishRecordBytes()
	t.replacedCount, t.isStoreFull = 0, false
	t.isCompactionDue.Store(false)
}

// reclaimPrefixes frees the IDs of the prefixes that nothing refers to. One
// whose withdrawal is still on its way stays in t.unused for the next time. Its
// time grows with the neighbors, so it gives up between two of them if a promotion is expected.
func (t *table) reclaimPrefixes() {
	if t.index.IsPinned() || t.unused.Len() == 0 {
		return
	}
	exported := t.getExportedPrefixes()
	if exported == nil {
		return
	}
	if t.mirror != nil {
		t.trimJournal()
		exported.AddSet(t.mirror.GetJournaled())
		exported.AddSet(&t.mirror.differing)
		exported.AddSet(&t.mirror.uncompared)
	}
	for _, late := range t.lateInputs {
		exported.AddSet(&late.suspect[t.family])
	}
	t.addMonitoredPrefixes(exported)
	// A slow reader can keep a whole table waiting, so those prefixes must cost no lookup.
	var freeIDs []uint32
	for id := range t.unused.All() {
		if !exported.Has(id) && *t.states.At(id) == (prefixState{}) {
			freeIDs = append(freeIDs, id)
		}
	}
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if t.rib.expectsPromotion() {
			return
		}
		// The exclusive access lock excludes every writer of the column.
		in := neighbor.received[t.family]
		unanswered := in.queries.getUnanswered()
		freeIDs = slices.DeleteFunc(freeIDs, func(id uint32) bool { return in.paths.Get(id) != 0 || unanswered.Has(id) })
	}
	if !t.export.ForgetUnconfirmed(freeIDs) {
		return
	}
	t.unused.IntersectSet(exported)
	t.newUnusedCount = 0
	for _, id := range freeIDs {
		t.index.Remove(id)
	}
	t.policies.Invalidate(freeIDs)
	t.export.ForgetPrefixes(freeIDs)
}

// getExportedPrefixes returns the prefixes that a stream may yet have to withdraw, or nil if a promotion is expected.
func (t *table) getExportedPrefixes() *bitset.Set {
	var exported bitset.Set
	for published := range t.iterateUnpublished {
		exported.Add(published.ID)
	}
	if !t.export.AddReferencedPrefixes(&exported) {
		return nil
	}
	return &exported
}
