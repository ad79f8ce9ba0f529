package rib

import (
	"maps"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// takeoverExport stands in for the Adj-RIB-Out of a neighbor that retains the routes of a previous
// processor: it is assumed to hold each route that passes its export rules of the takeover.
type takeoverExport struct {
	rules *exportRules
	// isReplaced is set once a commit has changed the neighbor's export rules.
	isReplaced bool
}

// retentionCheck finds the prefixes of one publication for which its neighbors may hold an obsolete route.
type retentionCheck struct {
	takeoverExport
	neighbors []*Neighbor
	// idsBySource is the result, by the source of the held route.
	idsBySource map[route.SourceID][]uint32
}

// comparisonParameters stand in for those of a future session. They affect only the encoding of a route.
var comparisonParameters = SessionParameters{FourByteAS: true, MaxMessageSize: bgp.MaxMessageLength}

// addStaleHolder needs exportTable.mutex, and n.mutex or the exclusion of commits.
func (t *table) addStaleHolder(n *Neighbor) {
	e := &t.export
	e.staleHolders.Add(uint32(n.source))
	if _, isKnown := e.takeoverExports[n.source]; isKnown {
		return
	}
	if e.takeoverExports == nil {
		e.takeoverExports = map[route.SourceID]takeoverExport{}
	}
	e.takeoverExports[n.source] = takeoverExport{rules: t.newExportRules(&n.config, t.rib.topology.Load().settings.getIdentity(), &comparisonParameters)}
}

// markExportReplaced precedes a change of the export rules of source.
func (e *exportTable) markExportReplaced(source route.SourceID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if export, isKnown := e.takeoverExports[source]; isKnown {
		e.takeoverExports[source] = takeoverExport{export.rules, true}
	}
}

// listRetentionChecks returns the checks without their results, and the attribute ID that each of routes replaces.
func (t *table) listRetentionChecks(routes []publishedRoute) (checks []*retentionCheck, replacedIDs []uint32) {
	type checkKey struct {
		rules      groupKey
		isReplaced bool
	}
	e := &t.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.takeoverExports) == 0 {
		return nil, nil
	}
	checksByKey := map[checkKey]*retentionCheck{}
	for n := range t.rib.topology.Load().iterateNeighbors {
		if export, isKnown := e.takeoverExports[n.source]; isKnown && n.retainedPrefixes[t.family] == nil {
			key := checkKey{export.rules.key, export.isReplaced}
			if checksByKey[key] == nil {
				checksByKey[key] = &retentionCheck{takeoverExport: export, idsBySource: map[route.SourceID][]uint32{}}
			}
			checksByKey[key].neighbors = append(checksByKey[key].neighbors, n)
		}
	}
	if len(checksByKey) == 0 {
		return nil, nil
	}
	replacedIDs = make([]uint32, len(routes))
	for index := range routes {
		published := &routes[index]
		// The attributes of an unresolved entry are unknown, so those of its first route stand for them.
		if replacedIDs[index] = *e.attributeIDs.At(published.id); replacedIDs[index] == 0 && published.flags.has(routeIsResolved|routeMatchesMirror) {
			replacedIDs[index] = published.attributeID
		}
	}
	return slices.Collect(maps.Values(checksByKey)), replacedIDs
}

// checkRetention precedes the publication of routes. After maxComparisonTime, it leaves the remaining routes to
// End-of-RIB. An urgent change needs no check, because it displaces its prefix. Only the publisher calls it.
func (t *table) checkRetention(routes []publishedRoute) []*retentionCheck {
	checks, replacedIDs := t.listRetentionChecks(routes)
	if len(checks) == 0 {
		return nil
	}
	start := time.Now()
	t.rib.exporter.encoding.RLock()
	defer t.rib.exporter.encoding.RUnlock()
	t.rib.runInParallel(len(checks), func(checkIndex int) {
		check := checks[checkIndex]
		comparer := newRouteComparer(t, check.rules, check.rules)
		deadline := workDeadline{timeout: maxComparisonTime - time.Since(start)}
		defer deadline.stop()
		for index, replacedID := range replacedIDs {
			published := &routes[index]
			if replacedID == 0 || published.flags.has(routeIsUrgent) || replacedID == published.attributeID && !check.isReplaced {
				continue
			}
			if (published.flags.has(routeIsPaced) || !deadline.hasPassed()) && comparer.isExported(published.id, replacedID) {
				origin, _, _ := splitBestPath(t.family, comparer.records.Get(replacedID))
				check.idsBySource[origin.source] = append(check.idsBySource[origin.source], published.id)
			}
		}
	})
	return checks
}

// recordRetention passes the results of checks to the neighbors' current or next streams. It needs exportTable.mutex.
func (t *table) recordRetention(checks []*retentionCheck) {
	for _, check := range checks {
		for _, n := range check.neighbors {
			for source, ids := range check.idsBySource {
				if source != n.source && t.export.staleHolders.Has(uint32(n.source)) {
					n.lastSent[t.family].retained.AddAll(ids)
				}
			}
		}
	}
}

// takeRetention applies recordRetention to an open stream. It needs exportTable.mutex, and either
// out.chunkMutex or the goroutine of Export.
func (out *adjRIBOut) takeRetention() {
	if added := &out.stream.neighbor.lastSent[out.table.family]; added.retained.Len() > 0 {
		out.retained.AddSet(&added.retained)
		*added = sentRecord{}
	}
}
