package rib

import (
	"nsfr/internal/wire/route"
)

// LoadInstalled adds entries that were read back from the cards, in any order.
// Call it only before FinishLoading. Sessions may import meanwhile.
//
// Every entry starts unresolved: it stays in the FIB and is neither advertised
// nor withdrawn. When its source resends the prefix, it keeps that source and
// its backup port until SelectAll, and is advertised. When its source withdraws
// the prefix, sends a rejected route, is swept or loses its port, the prefix
// moves to the best path known so far.
func (r *RIB) LoadInstalled(installed []route.Change) error {
	return r.loadTables(installed, func(t *table, changes []route.Change) error {
		return visitPrefixes(t, changes, getChangePrefix, t.loadEntry)
	})
}

// loadTables calls load for each table, with the selection lock held.
func (r *RIB) loadTables(changes []route.Change, load func(*table, []route.Change) error) (err error) {
	r.runBetweenBatches(func() {
		for _, table := range r.tables {
			if err = load(table, changes); err != nil {
				return
			}
		}
	})
	return err
}

func getChangePrefix(change *route.Change) route.Prefix { return change.Prefix }

func (t *table) loadEntry(id uint32, installed *route.Change) {
	state := *t.states.At(id)
	state.entry = installed.Entry
	state.flags |= flagUnresolved | flagPinned
	if state.entry.Stale {
		state.flags |= flagLoadedStale
	}
	t.setState(id, state)
	t.filters.At(id).Store(getPinnedFilter(state.entry.Source))
}

// FinishLoading starts selection in a recovering RIB. Set the ports, local
// routes and neighbors first: an entry whose source or port is missing is resolved.
func (r *RIB) FinishLoading() {
	r.runBetweenBatches(func() {
		r.selector.isLoading = false
		for _, table := range r.tables {
			table.maybeUnresolved.AddAllBelow(table.index.GetIDLimit())
			table.hasAbandonedEntries.Store(true)
			for neighbor := range r.topology.Load().iterateNeighbors {
				neighbor.received[table.family].programStaleMarks()
			}
		}
	})
}

// SelectAll ends recovery mode for family: every prefix moves to its best path.
// An unresolved entry with no alternative stays until its source is swept. The
// selection is asynchronous, and Sync and AllowEndOfRIB wait for it.
func (r *RIB) SelectAll(family route.Family) {
	r.runBetweenBatches(func() {
		if table := r.tables[family]; table.isRecovering {
			table.isRecovering, table.needsSelectAll = false, true
			r.selector.expedite.Notify()
		}
	})
}

// HoldWithdrawals delays or releases the withdrawals of family to every
// neighbor. A held withdrawal is dropped if its prefix is advertised again.
func (r *RIB) HoldWithdrawals(family route.Family, isHeld bool) {
	export := &r.tables[family].export
	if export.isHoldingWithdrawals.Swap(isHeld) && !isHeld {
		export.wakeMembers()
	}
}

// HoldExport delays or releases the export of family to the neighbor, except for
// the running batch and the repairs of unresolved entries.
func (n *Neighbor) HoldExport(family route.Family, isHeld bool) {
	if n.isExportHeld[family].Swap(isHeld) && !isHeld {
		if out := n.sent[family].Load(); out != nil {
			out.wake.Notify()
		}
	}
}

// markAbandonedEntries and findAbandonedEntries need the selection lock.
func (t *table) markAbandonedEntries() {
	if t.hasAbandonedEntries.Swap(false) {
		for _, id := range t.findAbandonedEntries() {
			t.markDirty(id)
		}
	}
}

// findAbandonedEntries returns the unresolved entries that can no longer be resent.
func (t *table) findAbandonedEntries() (ids []uint32) {
	if t.unresolvedCount == 0 {
		return nil
	}
	topology := t.rib.topology.Load()
	resends := make([]resendState, len(t.unresolvedBySource))
	for source := range resends {
		if in := topology.getAdjRIBIn(route.SourceID(source), t.family); in != nil {
			in.mutex.RLock()
			resends[source] = in.resendState
			in.mutex.RUnlock()
		}
	}
	if t.rib.selector.isLoading {
		t.maybeUnresolved.AddAllBelow(t.index.GetIDLimit())
	}
	for id := range t.maybeUnresolved.All() {
		if state := t.states.At(id); !state.flags.has(flagUnresolved) {
			t.maybeUnresolved.Remove(id)
		} else if !resends[state.entry.Source].awaitsEntry(state) || !topology.isPortUp(state.entry.Port, t.family) {
			ids = append(ids, id)
		}
	}
	return ids
}

// resendState tells which of the unresolved entries that name a neighbor are awaited.
type resendState struct {
	isAwaited bool
	// hasExpiredMarks excludes those that were loaded with a stale mark.
	hasExpiredMarks bool
}

func (s resendState) awaitsEntry(state *prefixState) bool {
	return s.isAwaited && (!s.hasExpiredMarks || !state.flags.has(flagLoadedStale))
}
