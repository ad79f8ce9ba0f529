package export

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// This file tells the RIB which records and prefix IDs it may free.

// MarkLiveAttributes sets the elements of isLive for the records that the table refers to.
func (t *Table) MarkLiveAttributes(isLive []bool) {
	t.mutex.Lock()
	for id := range t.index.GetIDLimit() {
		isLive[*t.attributeIDs.At(id)] = true
	}
	for _, published := range t.outdatedRoutes.routes {
		isLive[published.AttributeID] = true
	}
	t.mutex.Unlock()
}

// AddReferencedPrefixes adds to exported the prefixes that a stream may yet have to withdraw. It reports false, and stops,
// if a promotion is expected. The caller holds the access lock exclusively.
func (t *Table) AddReferencedPrefixes(exported *bitset.Set) (isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batches := make(map[*exportBatch]bool)
	for member := range t.iterateMembers {
		if t.exporter.host.ExpectsPromotion() {
			return false
		}
		for _, set := range []*bitset.Set{&member.advertised, &member.earlier, member.getAdditions(), &member.copiedIDs,
			&member.excludedIDs} {
			exported.AddSet(set)
		}
		for _, queued := range slices.Concat(member.queues[:]...) {
			batches[queued.batch] = true
		}
		batches[member.current.batch], batches[member.buffered.batch] = true, true
	}
	delete(batches, nil)
	for batch := range batches {
		if !batch.isExpress {
			exported.AddSparse(&batch.prefixes)
		}
	}
	return true
}

// MeasureReferencedPrefixes counts the prefixes of unused that streams refer to, and divides that
// count among their neighbors in proportion to their own.
func (t *Table) MeasureReferencedPrefixes(unused *bitset.Set) (neighbors []*Neighbor, shares []float64, count int64) {
	t.exporter.access.Lock()
	defer t.exporter.access.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var all, referenced bitset.Set
	sum := 0
	for member := range t.iterateMembers {
		referenced.Clear()
		referenced.AddSet(&member.advertised)
		for _, queued := range slices.Concat(member.queues[:]...) {
			if !queued.batch.isExpress {
				referenced.AddSparse(&queued.batch.prefixes)
			}
		}
		referenced.IntersectSet(unused)
		referenced.RemoveSet(&t.present)
		all.AddSet(&referenced)
		neighbors, shares, sum = append(neighbors, member.stream.neighbor), append(shares, float64(referenced.Len())), sum+referenced.Len()
	}
	for index := range shares {
		shares[index] *= float64(all.Len()) / float64(max(sum, 1))
	}
	return neighbors, shares, int64(all.Len())
}

// ForgetStalePrefixes lets the IDs of prefixes be freed. A neighbor that retains their routes then deletes them at End-of-RIB.
func (t *Table) ForgetStalePrefixes(prefixes *bitset.Set) {
	t.exporter.access.Lock() // It keeps Export from using the sets.
	defer t.exporter.access.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.iterateMembers {
		if member.hasStaleRoutes {
			member.takeAdditions()
			member.earlier.RemoveSet(prefixes)
		}
	}
}

// ForgetUnconfirmed removes ids, whose withdrawals no neighbor can lack any more, from each adjRIBOut.unconfirmed.
// It reports false as soon as a promotion is expected.
func (t *Table) ForgetUnconfirmed(ids []uint32) bool {
	var forgotten bitset.Set
	forgotten.UseArray()
	forgotten.AddAll(ids)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.iterateMembers {
		if t.exporter.host.ExpectsPromotion() {
			return false
		}
		member.unconfirmed.RemoveSet(&forgotten)
	}
	return true
}

// ForgetPrefixes follows the release of the prefix IDs freeIDs.
func (t *Table) ForgetPrefixes(freeIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range freeIDs {
		t.unknown.Remove(id)
		t.hold.exempt.Remove(id)
		t.hold.expired.Remove(id)
	}
}

// DiscardRange returns the memory of the free prefix IDs from start until end to the operating system.
func (t *Table) DiscardRange(start, end uint32) { t.attributeIDs.Discard(start, end) }
