package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// ExpectPaths states that the neighbor will probably send count paths of family before
// its next sweep or flush. It affects only the speed of their import.
func (n *Neighbor) ExpectPaths(family route.Family, count int) {
	in := n.received[family]
	in.modify(func() { in.paths.Expect(count) })
}

// MarkStale marks every route of family as stale, in constant time. Stale routes
// are selected and exported like any other. The FIB does not change unless
// PublishStaleMarks is in effect.
func (n *Neighbor) MarkStale(family route.Family) {
	in, publishesMarks := n.received[family], false
	in.modify(func() {
		in.isExpiryImminent = in.isExpiryImminent && in.staleCount > 0 // A standby sees no sweep of zero routes.
		if in.isExpiryImminent {
			in.markAllDirty()
		}
		in.markAllStale()
		publishesMarks = in.publishesMarks
	})
	if publishesMarks {
		n.PublishStaleMarks(family)
	}
}

// PublishStaleMarks sets Entry.Stale on the neighbor's installed entries that
// are stale or unresolved, and keeps those marks current until the next sweep
// or flush of family.
func (n *Neighbor) PublishStaleMarks(family route.Family) {
	in := n.received[family]
	n.rib.runBetweenBatches(func() {
		in.modify(func() { in.publishesMarks = true })
		in.programStaleMarks()
	})
}

// PublishRecoveryMarks is PublishStaleMarks for every route that a takeover awaits from the
// neighbor. ExpireStale no longer spares any of them.
func (n *Neighbor) PublishRecoveryMarks(family route.Family) {
	in := n.received[family]
	n.rib.runBetweenBatches(func() {
		in.modify(func() {
			if in.staleCount > 0 || in.isAwaited {
				in.spared, in.publishesMarks = bitset.Set{}, true
			}
		})
		in.programStaleMarks()
	})
}

// PrepareExpiry makes each stale path of family lose to another neighbor's copy, until the next sweep or flush. At the
// deadline the cards then have no entry that they would move to its backup, or remove, although its next hop is still right.
func (n *Neighbor) PrepareExpiry(family route.Family) {
	in := n.received[family]
	in.modify(func() {
		if in.staleCount > 0 && !in.isExpiryImminent {
			in.isExpiryImminent = true
			in.markAllDirty()
		}
	})
}

// isAboutToExpire needs the path of id to exist.
func (in *adjRIBIn) isAboutToExpire(id uint32) bool { return in.isExpiryImminent && in.isStale(id) }

// SweepStale deletes the stale routes of family and returns their number. It
// also resolves the unresolved entries whose source is this neighbor.
func (n *Neighbor) SweepStale(family route.Family) (sweptCount int) {
	in := n.received[family]
	in.modify(func() {
		sweptCount = in.deleteStalePaths()
		in.paths.EndExpectation(in.table.index.GetIDLimit())
	})
	in.stopAwaiting()
	return sweptCount
}

// ExpireStale is like SweepStale, but keeps the routes and unresolved entries that
// were not yet stale when AdoptPaths or LoadInstalled got them.
func (n *Neighbor) ExpireStale(family route.Family) (sweptCount int) {
	in := n.received[family]
	in.modify(func() { sweptCount, in.hasExpiredMarks = in.deleteExpiringPaths(), true })
	in.table.reportAbandonedEntries()
	return sweptCount
}

// Flush deletes every route of family, and resolves the unresolved entries
// whose source is this neighbor. The neighbor has deleted this router's routes too.
func (n *Neighbor) Flush(family route.Family) {
	n.ClearAdvertisedStale(family)
	n.FlushReceived(family)
}

// FlushReceived is Flush for a neighbor that retains this router's routes.
func (n *Neighbor) FlushReceived(family route.Family) {
	in := n.received[family]
	if n.awaitsRemoval.Load() || n.awaitsReset.Load() {
		return
	}
	in.modify(in.deleteAllPaths)
	in.stopAwaiting()
	if !n.rib.isStandby.Load() {
		n.rib.callWhenPublished(func() {}) // The withdrawals must not wait for the end of an interval.
	}
}

// programStaleMarks does nothing unless in.publishesMarks is set. The caller
// holds the selection lock.
func (in *adjRIBIn) programStaleMarks() {
	in.table.programEntries(in.findUnmarkedEntries(), func(entry *route.Entry) { entry.Stale = true })
}

func (in *adjRIBIn) findUnmarkedEntries() (ids []uint32) {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	if !in.publishesMarks {
		return nil
	}
	for id := range in.table.index.GetIDLimit() {
		state := in.table.states.At(id)
		if state.entry.Source == in.neighbor.source && !state.entry.Stale && (in.isExpiring(id) || state.flags.has(flagUnresolved)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// hasStaleMark reports whether the FIB entry of the path of id must be marked stale.
func (in *adjRIBIn) hasStaleMark(id uint32) bool {
	return in.publishesMarks && in.isExpiring(id)
}

// isExpiring reports whether the path of id, which must exist, ends at the deadline of the neighbor's restart.
func (in *adjRIBIn) isExpiring(id uint32) bool {
	return in.isStale(id) && !in.spared.Has(id)
}

func (in *adjRIBIn) markAllStale() {
	in.staleCount, in.refreshed, in.spared = in.paths.Len(), bitset.Set{}, bitset.Set{}
}

// isStale reports whether the path of id, which must exist, is stale.
func (in *adjRIBIn) isStale(id uint32) bool {
	return in.staleCount > 0 && !in.refreshed.Has(id)
}

// refreshPaths clears the stale mark of ids, whose cells were previous.
func (in *adjRIBIn) refreshPaths(ids, previous []uint32) {
	for start, end := 0, 0; start < len(ids); start = end {
		end = start + 1
		if previous[start] == 0 {
			in.refreshed.Add(ids[start])
			continue
		}
		if !in.publishesMarks && !in.isExpiryImminent {
			for end < len(ids) && previous[end] != 0 {
				end++
			}
		} else if in.isStale(ids[start]) {
			in.markCellDirty(ids[start], previous[start])
		}
		// A path that existed was stale exactly if it is new in the set.
		refreshedCount := in.refreshed.Len()
		if end == start+1 {
			in.refreshed.Add(ids[start])
		} else {
			in.refreshed.AddAll(ids[start:end])
		}
		in.staleCount -= in.refreshed.Len() - refreshedCount
	}
}

func (in *adjRIBIn) deleteStalePaths() int {
	in.spared = bitset.Set{}
	return in.deleteExpiringPaths()
}

func (in *adjRIBIn) deleteExpiringPaths() int {
	pathCount := in.paths.Len()
	if in.staleCount == pathCount && in.spared.Len() == 0 {
		in.deleteAllPaths()
	} else if in.staleCount > 0 {
		in.deletePaths(in.listExpiringPaths())
	}
	in.publishesMarks, in.isExpiryImminent = false, false
	if in.staleCount == 0 {
		in.refreshed = bitset.Set{}
	}
	return pathCount - in.paths.Len()
}

func (in *adjRIBIn) listExpiringPaths() []uint32 {
	if in.paths.IsDense() {
		var unrefreshed bitset.Set
		unrefreshed.AddAllBelow(in.table.index.GetIDLimit())
		unrefreshed.RemoveSet(&in.refreshed)
		return slices.DeleteFunc(unrefreshed.AppendDifference(nil, &in.spared), func(id uint32) bool { return in.paths.Get(id) == 0 })
	}
	ids := make([]uint32, 0, in.staleCount)
	for id := range in.paths.All() {
		if in.isExpiring(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (in *adjRIBIn) deletePaths(ids []uint32) {
	absent, scratch := make([]uint32, importBatchSize), make([]uint32, 2*importBatchSize)
	for batch := range slices.Chunk(ids, importBatchSize) {
		in.storePaths(batch, absent, scratch)
	}
}

func (in *adjRIBIn) deleteAllPaths() {
	in.markAllDirty()
	in.neighbor.routeChangeCount.Add(uint64(in.paths.Len()))
	in.replacedCount += max(in.paths.Len(), in.sets.Len())
	in.paths.Release()
	in.reportFlush()
	in.sets.ClearAnnotations()
	in.publishesMarks, in.isExpiryImminent = false, false
	in.classes, in.acceptedCount, in.staleCount, in.refreshed = pathclass.NewTable(), 0, 0, bitset.Set{}
}

// stopAwaiting declares that the neighbor will resend no unresolved entry.
func (in *adjRIBIn) stopAwaiting() {
	in.modify(func() {
		if in.isAwaited {
			in.isAwaited, in.withdrawn = false, bitset.Set{}
			in.table.reportAbandonedEntries()
		}
	})
}

func (t *table) reportAbandonedEntries() {
	t.hasAbandonedEntries.Store(true)
	t.rib.selector.wake.Notify()
}

// MarkExpired states that the neighbor's next sweep or flush of family follows a
// missed deadline, so that its withdrawals are due within 2 s. Neither
// HoldWithdrawals nor pacing delays them.
func (n *Neighbor) MarkExpired(family route.Family) {
	n.received[family].hasMissedDeadline.Store(true)
	n.rib.tables[family].export.MarkExpired(n.source)
	n.rib.suspendPacing()
}

// SetExpiryDue states whether the withdrawals of expired routes are pending. Table
// transfers are not imported meanwhile, and so cause no export either.
func (r *RIB) SetExpiryDue(isDue bool) {
	r.importer.scheduler.SetExpiryDue(isDue)
}
