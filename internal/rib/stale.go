package rib

import (
	"slices"

	"nsfr/internal/rib/bitset"
	"nsfr/internal/route"
)

// MarkStale marks every route of family as stale, in the FIB too. Stale routes
// are selected and exported like any other.
func (n *Neighbor) MarkStale(family route.Family) {
	in := n.received[family]
	n.rib.runBetweenPasses(func() {
		in.modify(func() { in.staleCount, in.refreshed = in.paths.Len(), bitset.Set{} })
		in.table.markEntriesStale(n.source)
		n.rib.publisher.fib.MarkStale(n.source, family)
	})
}

// SweepStale deletes the stale routes of family and returns their number. It
// also resolves the unresolved entries whose source is this neighbor.
func (n *Neighbor) SweepStale(family route.Family) (sweptCount int) {
	in := n.received[family]
	in.modify(func() { sweptCount = in.deleteStalePaths() })
	in.stopAwaiting()
	return sweptCount
}

// ExpireStale is like SweepStale, but of the unresolved entries it resolves
// only those that were already stale when LoadInstalled got them.
func (n *Neighbor) ExpireStale(family route.Family) (sweptCount int) {
	in := n.received[family]
	n.rib.runBetweenPasses(func() {
		in.modify(func() {
			sweptCount = in.deleteStalePaths()
			for id := range in.table.index.GetIDLimit() {
				if state := in.table.states.At(id); state.flags.has(flagLoadedStale) && state.entry.Source == n.source {
					in.withdrawn.Add(id)
					in.table.markDirty(id)
				}
			}
		})
	})
	return sweptCount
}

// Flush deletes every route of family, and resolves the unresolved entries
// whose source is this neighbor.
func (n *Neighbor) Flush(family route.Family) {
	in := n.received[family]
	in.modify(in.deleteAllPaths)
	in.stopAwaiting()
}

func (t *table) markEntriesStale(source route.SourceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.staleSources.Add(uint32(source))
	for id := range t.index.GetIDLimit() {
		if entry := &t.states.At(id).entry; entry.Source == source {
			entry.Stale = true
		}
	}
}

// isStale reports whether the path of id, which must exist, is stale.
func (in *adjRIBIn) isStale(id uint32) bool {
	return in.staleCount > 0 && !in.refreshed.Has(id)
}

// refreshPaths clears the stale mark of ids, whose cells were previous.
func (in *adjRIBIn) refreshPaths(ids, previous []uint32) {
	for position, id := range ids {
		if previous[position] != 0 && in.isStale(id) {
			in.staleCount--
			in.markCellDirty(id, previous[position])
		}
		in.refreshed.Add(id)
	}
}

func (in *adjRIBIn) deleteStalePaths() int {
	staleCount := in.staleCount
	if staleCount == in.paths.Len() {
		in.deleteAllPaths()
	} else if staleCount > 0 {
		staleIDs := make([]uint32, 0, staleCount)
		for id := range in.paths.All() {
			if in.isStale(id) {
				staleIDs = append(staleIDs, id)
			}
		}
		absent, scratch := make([]uint32, importBatchSize), make([]uint32, 2*importBatchSize)
		for ids := range slices.Chunk(staleIDs, importBatchSize) {
			in.storePaths(ids, absent, scratch)
		}
	}
	in.refreshed = bitset.Set{}
	return staleCount
}

func (in *adjRIBIn) deleteAllPaths() {
	in.markAllDirty()
	in.neighbor.routeChangeCount.Add(uint64(in.paths.Len()))
	in.replacedCount += in.paths.Len()
	in.paths.Release()
	in.sets.ClearAnnotations()
	in.classes, in.acceptedCount, in.staleCount, in.refreshed = newClassTable(), 0, 0, bitset.Set{}
}

// stopAwaiting declares that the neighbor will resend no unresolved entry.
func (in *adjRIBIn) stopAwaiting() {
	in.modify(func() {
		if in.isAwaited {
			in.isAwaited, in.withdrawn = false, bitset.Set{}
			in.table.hasAbandonedEntries.Store(true)
			in.table.rib.selector.wake.Notify()
		}
	})
}
