package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// LoadInstalled adds entries that were read back from the cards, in any order.
// Call it only before FinishLoading, and set the ports, local routes and neighbors
// first. Sessions may import meanwhile.
//
// Every entry starts unresolved: it stays in the FIB and is neither advertised
// nor withdrawn. When its source resends the prefix, it keeps that source and
// its backup port until SelectAll, and is advertised. When its source withdraws
// the prefix, sends a rejected route, is swept or loses its port, the prefix
// moves to the best path known so far, even before FinishLoading. If there is
// none, it becomes an unresolved entry of the neighbor on its backup port, until
// any neighbor sends a path.
func (r *RIB) LoadInstalled(installed []route.Change) error {
	return r.loadTables(installed, func(t *table, changes []route.Change) error {
		var abandonedIDs []uint32
		isAbandoned := t.newAbandonmentTest()
		err := visitPrefixes(t, changes, getChangePrefix, func(id uint32, installed *route.Change) {
			t.loadEntry(id, r.nextHops.GetLocalEntry(installed.Entry))
			t.loadFingerprint(id, installed.Fingerprint)
			if isAbandoned(t.states.At(id)) {
				abandonedIDs = append(abandonedIDs, id)
			}
		})
		slices.Sort(abandonedIDs)
		t.selectAtOnce(slices.Compact(abandonedIDs))
		return err
	})
}

// LoadExpired adds prefixes whose routes the cards have removed or replaced at a
// deadline, and which neighbors may still hold. Each is advertised with its current
// route or else withdrawn, and HoldWithdrawals does not apply to it.
func (r *RIB) LoadExpired(expired []route.Change) error {
	r.suspendPacing()
	return r.loadTables(expired, func(t *table, changes []route.Change) error {
		var expired bitset.Set
		err := visitPrefixes(t, changes, getChangePrefix, func(id uint32, _ *route.Change) { expired.Add(id) })
		if t.outdated.Len() > 0 && !r.selector.isLoading.Load() { // A promotion may have left the current routes unknown.
			t.selectAtOnce(slices.Collect(expired.All()))
		}
		var routes []export.Route
		for id := range expired.All() {
			published := export.Route{ID: id, AttributeID: t.states.At(id).attributeID}
			published.Flags = export.RouteIsUrgent | export.RouteIsDisplaced | export.RouteIsExpired
			if !t.outdated.Has(id) {
				published.ConfigVersion = t.export.GetConfigVersion()
			}
			routes = append(routes, published)
			t.markDirty(id) // Only a selection finds that an ID is unused.
		}
		r.publisher.program(t, nil, routes)
		return err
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

func (t *table) loadEntry(id uint32, entry route.Entry) {
	state := *t.states.At(id)
	state.setUnresolved(entry)
	state.flags |= flagPinned
	t.setState(id, state)
	t.filters.At(id).Store(getPinnedFilter(entry.Source))
}

func (s *prefixState) setUnresolved(entry route.Entry) {
	s.entry, s.attributeID = entry, 0
	s.flags |= flagUnresolved
	if entry.Stale {
		s.flags |= flagLoadedStale
	}
}

// FinishLoading starts selection in a recovering RIB.
func (r *RIB) FinishLoading() {
	r.runBetweenBatches(func() {
		r.selector.isLoading.Store(false)
		for _, table := range r.tables {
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
func (r *RIB) SelectAll(family route.Family) { r.endRecoveryMode(family, false) }

// SelectResolved is SelectAll, except that each entry which its source may still
// resend stays until SelectAll.
func (r *RIB) SelectResolved(family route.Family) { r.endRecoveryMode(family, true) }

func (r *RIB) endRecoveryMode(family route.Family, keepsUnresolved bool) {
	r.runBetweenBatches(func() {
		switch t := r.tables[family]; {
		case t.isRecovering:
			t.isRecovering, t.needsSelectAll, t.keepsUnresolved = false, true, keepsUnresolved
			r.callWhenPublished(func() { t.export.SetEarlierPolicies(nil) })
		case t.keepsUnresolved && !keepsUnresolved:
			t.keepsUnresolved = false
			t.markStatesDirty(func(state *prefixState) bool { return state.flags.has(flagUnresolved) })
		default:
			return
		}
		r.selector.expedite.Notify()
	})
}

// findAbandonedEntries returns the unresolved entries that can no longer be resent.
// It needs the selection lock.
func (t *table) findAbandonedEntries() (ids []uint32) {
	if t.unresolvedCount == 0 {
		t.maybeUnresolved = bitset.Set{}
		return nil
	}
	isAbandoned := t.newAbandonmentTest()
	for id := range t.maybeUnresolved.All() {
		if state := t.states.At(id); !state.flags.has(flagUnresolved) {
			t.maybeUnresolved.Remove(id)
		} else if isAbandoned(state) {
			ids = append(ids, id)
		}
	}
	return ids
}

// newAbandonmentTest returns a test for unresolved entries, as of the time of this call.
func (t *table) newAbandonmentTest() func(*prefixState) bool {
	topology := t.rib.topology.Load()
	resends := make([]resendState, len(topology.neighbors))
	for neighbor := range topology.iterateNeighbors {
		resends[neighbor.source] = neighbor.received[t.family].getResendState()
	}
	return func(state *prefixState) bool {
		source := int(state.entry.Source)
		return source >= len(resends) || !resends[source].awaitsEntry(state) || !topology.isPortUp(state.entry.Port, t.family)
	}
}

func (in *adjRIBIn) getResendState() resendState {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.resendState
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

// mayResend reports whether the neighbor is awaited and has not withdrawn the prefix id.
func (in *adjRIBIn) mayResend(id uint32) bool {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.isAwaited && !in.hasExpiredMarks && !in.withdrawn.Has(id)
}

// getPort returns the neighbor's own port.
func (in *adjRIBIn) getPort() route.PortID {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.rules.port
}

// IsRecovering reports whether a family is in recovery mode.
func (r *RIB) IsRecovering() (isRecovering bool) {
	r.runBetweenBatches(func() { isRecovering = r.tables[route.IPv4].isRecovering || r.tables[route.IPv6].isRecovering })
	return isRecovering
}

// IsEvaluatingCommit reports whether an installed source may be the choice of an earlier config.
func (r *RIB) IsEvaluatingCommit() bool { return r.hasOutdatedPrefixes() }

// HoldWithdrawals delays or releases the withdrawals of family to every neighbor,
// except those of expired routes, of entries that had no other path, and of queries. A held withdrawal is dropped if its prefix is
// advertised again. A release does not block, and takes effect behind everything
// that was imported or requested before it.
func (r *RIB) HoldWithdrawals(family route.Family, isHeld bool) {
	r.tables[family].export.HoldWithdrawals(isHeld)
}
