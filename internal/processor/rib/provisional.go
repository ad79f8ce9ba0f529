package rib

import (
	"net/netip"
	"slices"
)

// A route is provisional if recovery mode has kept a source that an earlier config chose, and the export
// rules of some neighbor have changed since. For the other neighbors its UPDATE is that of the earlier
// config. It therefore stays in exportTable.outdated until the full selection, and only they are sent it.

// DeferReceivers makes each pinned route provisional, for every neighbor that is not in
// unchangedReceivers. Call it before the Commit that changes the export rules.
func (r *RIB) DeferReceivers(unchangedReceivers map[netip.Addr]bool) {
	for _, t := range r.tables {
		t.unchangedReceivers.Store(&unchangedReceivers)
	}
}

// getDeferralFlags returns the flags of a pinned route of source, which are 0 if every neighbor may be sent it.
func (t *table) getDeferralFlags(source *Neighbor) stateFlags {
	switch {
	case t.defersAdvertisement(source):
		return flagProvisional | flagWithheld
	case t.unchangedReceivers.Load() != nil:
		return flagProvisional
	}
	return 0
}

// getProvisionalRules returns nil if the neighbor must be sent no provisional route. It needs exportTable.mutex.
func (out *adjRIBOut) getProvisionalRules() *exportRules {
	if unchanged := out.table.unchangedReceivers.Load(); unchanged == nil || !(*unchanged)[out.stream.neighbor.address] {
		return nil
	}
	return out.group.rules
}

// recordProvisionalRoute follows the publication of a route with routeIsProvisional. It needs mutex.
func (e *exportTable) recordProvisionalRoute(published *publishedRoute) {
	e.outdated.Add(published.id)
	e.unknown.Remove(published.id)
	if !slices.ContainsFunc(e.earlierExports, func(earlier *earlierExport) bool { return earlier.isProvisional }) {
		e.earlierExports = append(e.earlierExports, &earlierExport{isProvisional: true})
	}
	for _, earlier := range e.earlierExports {
		if earlier.isProvisional && !published.flags.has(routeIsWithheld) {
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
