package rib

import (
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/wire/route"
)

// A route is provisional if recovery mode has kept a source that an earlier config chose, and the export
// rules of some neighbor have changed since. It stays in exportTable.outdated until the full selection,
// and is sent only under the export rules of that config.

// receiverDeferral holds those rules. It is immutable.
type receiverDeferral struct {
	// unchanged holds the neighbors that still have them, and earlier the rules of the others, where they are known.
	unchanged map[netip.Addr]bool
	earlier   map[netip.Addr]*commonExport
	// common has an element for each of the remaining neighbors whose possible rules are known.
	common map[netip.Addr]*commonExport
}

// DeferReceivers makes each pinned route provisional. It precedes a Commit after which only the neighbors in unchanged
// have the export rules of every config that may have chosen a source. Those in previouslyUnchanged have them now.
func (r *RIB) DeferReceivers(unchanged, previouslyUnchanged map[netip.Addr]bool) {
	r.configuration.Lock()
	defer r.configuration.Unlock()
	deferral := &receiverDeferral{unchanged: unchanged, earlier: map[netip.Addr]*commonExport{}}
	if previous := r.receiverDeferral.Load(); previous != nil {
		maps.Copy(deferral.earlier, previous.earlier)
		deferral.common = previous.common
	}
	for neighbor := range r.topology.Load().iterateNeighbors {
		if previouslyUnchanged[neighbor.address] && !unchanged[neighbor.address] {
			deferral.earlier[neighbor.address] = r.newCommonExport(neighbor, nil)
		}
	}
	r.receiverDeferral.Store(deferral)
}

// newEarlierExport returns the current export rules of neighbor. It needs RIB.configuration.
func (r *RIB) newEarlierExport(neighbor *Neighbor) *earlierExport {
	return &earlierExport{
		version: r.tables[route.IPv4].export.configVersion, local: r.topology.Load().settings.getIdentity(),
		neighbors: map[*Neighbor]NeighborConfig{neighbor: neighbor.config},
	}
}

// EndReceiverDeferral frees the earlier rules. It follows the publication of the full selection.
func (r *RIB) EndReceiverDeferral() { r.receiverDeferral.Store(nil) }

// isMovedWithoutPin reports whether the selection moves an installed route to a new config while paths are missing.
func (w *worker) isMovedWithoutPin(id uint32, previous *prefixState) bool {
	return w.table.isRecovering && w.earlier == nil && w.table.outdated.Has(id) &&
		previous.entry.Source != route.NoSource && !previous.flags.has(flagPinned|flagUnresolved)
}

// getUnpinnedFlags returns the flags of an item that a commit has moved to the best path known so far. They last until the full
// selection or the withdrawal of its path. A route that a pin would not have given may be one that no config sends under a changed export.
func (w *worker) getUnpinnedFlags(item *selectionItem, previous *prefixState) stateFlags {
	t, state := w.table, &item.state
	switch {
	case !t.isRecovering || item.isUnused || state.entry.Source == route.LocalSource,
		item.hasLostPath && !item.isRejected && !previous.flags.has(flagUnresolved):
		return 0
	case state.attributeID == 0:
		return flagUnpinned
	case t.rib.receiverDeferral.Load() == nil:
		return 0
	case previous.flags.has(flagWithheld|flagUnresolved) || previous.entry.Source != state.entry.Source,
		previous.attributeID != state.attributeID && t.defersAdvertisement(w.topology.neighbors[state.entry.Source]):
		return flagUnpinned | flagProvisional | flagWithheld
	}
	return flagUnpinned | flagProvisional
}

// markUncertainOutdated precedes a promotion into recovery mode. What the standby has selected under the
// current config lacks the awaited paths, and the mirror may follow an earlier one. It needs the selection lock.
func (t *table) markUncertainOutdated() {
	if !t.isRecovering || t.rib.receiverDeferral.Load() == nil {
		return
	}
	t.markAllOutdated()
	t.export.mutex.Lock()
	defer t.export.mutex.Unlock()
	t.export.outdated.AddSet(&t.outdated)
	t.export.hasOutdated.Store(t.export.outdated.Len() > 0)
}

// getProvisionalRules returns nil if the neighbor must be sent no such provisional route. It needs exportTable.mutex.
func (out *adjRIBOut) getProvisionalRules(isWithheld bool) *exportRules {
	switch deferral, address := out.table.rib.receiverDeferral.Load(), out.stream.neighbor.address; {
	case deferral == nil:
	case deferral.unchanged[address]:
		return out.group.rules
	case deferral.earlier[address] != nil && !isWithheld:
		return out.findEarlierRules(deferral.earlier[address].earlier)
	}
	return nil
}

// recordProvisionalRoute follows the publication of a route with routeIsProvisional. equivalents is the
// result of findEquivalentRoutes, in which the route has index. It needs mutex.
func (e *exportTable) recordProvisionalRoute(published *publishedRoute, index int, equivalents map[netip.Addr]*commonRoutes) {
	e.outdated.Add(published.id)
	e.unknown.Remove(published.id)
	isWithheld := published.flags.has(routeIsWithheld)
	isMatching := func(earlier *earlierExport) bool { return earlier.isProvisional && earlier.isWithheld == isWithheld }
	if !slices.ContainsFunc(e.earlierExports, isMatching) {
		e.earlierExports = append(e.earlierExports, &earlierExport{isProvisional: true, isWithheld: isWithheld, isOverdue: true, common: map[netip.Addr]*commonRoutes{}})
	}
	if isWithheld {
		e.recordEquivalentRoute(e.earlierExports[slices.IndexFunc(e.earlierExports, isMatching)], published.id, index, equivalents)
	}
	for _, earlier := range e.earlierExports {
		if isMatching(earlier) {
			earlier.prefixes.Add(published.id)
		} else {
			earlier.prefixes.Remove(published.id)
		}
	}
}

// markUnpublishedProvisionalOutdated precedes a change of configVersion. The publication that ends the
// provisional state may be queued too, and would not end it with the previous version. It needs the selection lock.
func (t *table) markUnpublishedProvisionalOutdated() {
	for published := range t.iterateUnpublished {
		if published.flags.has(routeIsProvisional) {
			t.mutex.Lock()
			t.markOutdated(published.id)
			t.mutex.Unlock()
		}
	}
}
