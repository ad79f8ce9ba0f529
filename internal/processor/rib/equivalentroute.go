package rib

import (
	"bytes"
	"net/netip"
	"slices"

	"nsfr/internal/wire/bgp"
)

// A withheld route is equivalent for a neighbor if that neighbor's earlier export rules give it the same UPDATE
// as its predecessor, and applied to that predecessor. It is sent under those rules, which reveals nothing new.

// findEquivalentRoutes returns, for each neighbor in receiverDeferral.earlier, the indexes of the withheld routes that have
// the UPDATE of their predecessor. After maxComparisonTime it omits the remaining routes. Only the publisher calls it.
func (t *table) findEquivalentRoutes(routes []publishedRoute) map[netip.Addr]*commonRoutes {
	isComparable := func(published publishedRoute) bool {
		return published.flags.has(routeIsWithheld) && published.previousID != 0 && published.attributeID != 0
	}
	deferral := t.rib.receiverDeferral.Load()
	if deferral == nil || len(deferral.earlier) == 0 || !slices.ContainsFunc(routes, isComparable) {
		return nil
	}
	comparisons := &routeComparisons{byRules: map[[2]groupKey]*rulesComparison{}}
	for _, export := range deferral.earlier {
		comparisons.find(export.rules[t.family], export.rules[t.family])
	}
	t.runComparisons(comparisons, routes, func(comparer *routeComparer, published publishedRoute) bool {
		return isComparable(published) && comparer.differsOnlyInPreference(published.previousID, published.attributeID) &&
			comparer.compareRecords(published.id, published.previousID, published.attributeID) == changeNone
	})
	results := map[netip.Addr]*commonRoutes{}
	for address, export := range deferral.earlier {
		results[address] = &commonRoutes{Set: comparisons.find(export.rules[t.family], export.rules[t.family]).unchanged, export: export}
	}
	return results
}

// differsOnlyInPreference reports whether the records previousID and currentID are equal except for LOCAL_PREF.
// Any other difference may come from a new path, which the earlier import may reject.
func (c *routeComparer) differsOnlyInPreference(previousID, currentID uint32) bool {
	encodeRecord := func(e *routeExporter, id uint32) []byte {
		_, _, block := splitBestPath(c.family, c.records.Get(id))
		if e.parser.FourByteAS = true; e.parser.ParseAttributes(block, false, &e.attributes) != nil {
			return block
		}
		e.attributes.Present.Remove(bgp.AttributeLocalPreference)
		e.block = e.attributes.Append(e.block[:0], true)
		return e.block
	}
	return previousID == currentID || bytes.Equal(encodeRecord(&c.previous, previousID), encodeRecord(&c.current, currentID))
}

// recordEquivalentRoute updates withheld.common for the prefix id, whose route has index in equivalents.
// It needs mutex, and the prefix must still be in the earlierExport of the route's predecessor.
func (e *exportTable) recordEquivalentRoute(withheld *earlierExport, id uint32, index int, equivalents map[netip.Addr]*commonRoutes) {
	for address, ids := range withheld.common {
		if indexes := equivalents[address]; indexes == nil || !indexes.Has(uint32(index)) {
			ids.Remove(id)
		}
	}
	position := slices.IndexFunc(e.earlierExports, func(earlier *earlierExport) bool { return earlier.prefixes.Has(id) })
	if position >= 0 && e.earlierExports[position] == withheld {
		return // The route is equivalent only where its predecessor was.
	}
	for address, indexes := range equivalents {
		ids := withheld.common[address]
		if ids == nil || ids.export != indexes.export {
			ids = &commonRoutes{export: indexes.export}
			withheld.common[address] = ids
		}
		if position >= 0 && indexes.Has(uint32(index)) && e.earlierExports[position].allowsExport(indexes.export) {
			ids.Add(id)
		} else {
			ids.Remove(id)
		}
	}
}

// allowsExport reports whether the rules of export apply to the routes of earlier, which must not have isWithheld.
func (earlier *earlierExport) allowsExport(export *commonExport) bool {
	return earlier.isProvisional || !earlier.isMirrored && earlier.version <= export.earlier.version
}
