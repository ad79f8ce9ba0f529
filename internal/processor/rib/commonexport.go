package rib

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A successor cannot tell which config has chosen a pinned source, nor which export policy its predecessor had
// applied. A provisional route is common for a neighbor if each of those policies gives it the same UPDATE.

// commonExport finds the common routes of one neighbor. It is immutable.
type commonExport struct {
	// earlier has the config under which they are sent, and rules its exportRules by family.
	earlier *earlierExport
	rules   [route.FamilyCount]*exportRules
	// alternatives holds, by family, the rules with each of the other policies.
	alternatives [route.FamilyCount][]*exportRules
}

// commonRoutes holds the provisional routes that are common for one neighbor.
type commonRoutes struct {
	bitset.Set
	export *commonExport
}

// RelaxDeferral selects and publishes each deferred prefix again, after calls of DeferReceivers and DeferAdvertisement
// that defer less. earlierPolicies has, for the neighbors whose export rules differ in nothing else, the
// policies of the earlier configs that may have chosen a source. Call it at most once in a recovery.
func (r *RIB) RelaxDeferral(earlierPolicies map[netip.Addr][]*policy.Policy) {
	r.Commit(func(tx *Transaction) {
		if previous := r.receiverDeferral.Load(); previous != nil {
			deferral := *previous
			deferral.common = map[netip.Addr]*commonExport{}
			for neighbor := range tx.previous.iterateNeighbors {
				if policies := earlierPolicies[neighbor.address]; len(policies) > 0 && deferral.earlier[neighbor.address] == nil {
					deferral.common[neighbor.address] = r.newCommonExport(neighbor, policies)
				}
			}
			r.receiverDeferral.CompareAndSwap(previous, &deferral) // The deferral may have ended.
		}
		for _, t := range r.tables {
			tx.changesRules = t.markDeferredOutdated() || tx.changesRules
		}
	})
}

// newCommonExport needs the exclusion of commits.
func (r *RIB) newCommonExport(neighbor *Neighbor, policies []*policy.Policy) *commonExport {
	export := &commonExport{earlier: r.newEarlierExport(neighbor)}
	for _, t := range r.tables {
		config := neighbor.config
		export.rules[t.family] = t.newExportRules(&config, export.earlier.local, &comparisonParameters)
		for _, config.Export = range policies {
			export.alternatives[t.family] = append(export.alternatives[t.family], t.newExportRules(&config, export.earlier.local, &comparisonParameters))
		}
	}
	return export
}

// markDeferredOutdated reports whether a prefix is pinned or unpinned. It needs the selection lock.
func (t *table) markDeferredOutdated() (hasDeferred bool) {
	if !t.isRecovering {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.index.GetIDLimit() {
		if t.states.At(id).flags.has(flagPinned | flagUnpinned) {
			t.markOutdated(id)
			hasDeferred = true
		}
	}
	return hasDeferred
}

// findCommonRoutes returns, for each commonExport, the indexes of the common ones of routes.
// After maxComparisonTime it leaves the remaining routes to the full selection. Only the publisher calls it.
func (t *table) findCommonRoutes(routes []publishedRoute) map[netip.Addr]*commonRoutes {
	deferral := t.rib.receiverDeferral.Load()
	if deferral == nil || len(deferral.common) == 0 {
		return nil
	}
	comparisons := &routeComparisons{byRules: map[[2]groupKey]*rulesComparison{}}
	for _, export := range deferral.common {
		for _, alternative := range export.alternatives[t.family] {
			comparisons.find(alternative, export.rules[t.family])
		}
	}
	t.runComparisons(comparisons, routes, func(comparer *routeComparer, published publishedRoute) bool {
		return published.flags.has(routeIsProvisional) && !published.flags.has(routeIsWithheld) &&
			comparer.compareRecords(published.id, published.attributeID, published.attributeID) == changeNone
	})
	results := map[netip.Addr]*commonRoutes{}
	for address, export := range deferral.common {
		indexes := &commonRoutes{export: export}
		indexes.AddAllBelow(uint32(len(routes)))
		for _, alternative := range export.alternatives[t.family] {
			indexes.RetainSet(&comparisons.find(alternative, export.rules[t.family]).unchanged)
		}
		results[address] = indexes
	}
	return results
}

// runComparisons adds to each of comparisons the indexes of the routes for which isUnchanged is true.
// After maxComparisonTime it skips those without routeIsPaced.
func (t *table) runComparisons(comparisons *routeComparisons, routes []publishedRoute, isUnchanged func(*routeComparer, publishedRoute) bool) {
	list, start := slices.Collect(maps.Values(comparisons.byRules)), time.Now()
	t.rib.exporter.encoding.RLock()
	defer t.rib.exporter.encoding.RUnlock()
	t.rib.runInParallel(len(list), func(listIndex int) {
		comparison := list[listIndex]
		comparer := newRouteComparer(t, comparison.sentRules, comparison.rules)
		deadline := workDeadline{timeout: maxComparisonTime - time.Since(start)}
		defer deadline.stop()
		for index, published := range routes {
			if (published.flags.has(routeIsPaced) || !deadline.hasPassed()) && isUnchanged(comparer, published) {
				comparison.unchanged.Add(uint32(index))
			}
		}
	})
}

// recordCommonRoutes applies the results of findCommonRoutes after the publication of routes. It needs mutex.
func (e *exportTable) recordCommonRoutes(routes []publishedRoute, results map[netip.Addr]*commonRoutes) {
	position := slices.IndexFunc(e.earlierExports, func(earlier *earlierExport) bool { return earlier.isProvisional && !earlier.isWithheld })
	if position < 0 {
		return
	}
	provisional := e.earlierExports[position]
	for address, indexes := range results {
		ids := provisional.common[address]
		if ids == nil {
			ids = &commonRoutes{export: indexes.export}
			provisional.common[address] = ids
		}
		for index, published := range routes {
			if indexes.Has(uint32(index)) {
				ids.Add(published.id)
			} else {
				ids.Remove(published.id)
			}
		}
	}
}
