package rib

import "nsfr/internal/processor/rib/bitset"

// overtakenRoutes holds the changes that a commit has overtaken between their selection and their publication.
// Each is published as part of its prefix's next selection. exportTable.mutex guards it.
type overtakenRoutes struct {
	// dirtySet holds the keys of routes. It keeps every watermark and End-of-RIB behind them.
	dirtySet
	routes map[uint32]publishedRoute
}

// removeOvertakenRoutes keeps, in place, the withdrawals and the routes of the current revision, each merged with the overtaken
// change of its prefix. The cards have had none of routes before firstSequence. The result since precedes all of those changes.
func (t *table) removeOvertakenRoutes(routes []publishedRoute, firstSequence uint64) (current []publishedRoute, since exportPosition) {
	e := &t.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	overtaken := &e.overtaken
	since = overtaken.limitPosition(exportPosition{e.position.version, min(e.position.sequence, max(firstSequence, 1)-1)})
	if e.outdated.Len() == 0 {
		return routes, since
	}
	var added, addedChanges, seen bitset.Set
	current = routes[:0]
	for _, published := range routes {
		isOvertaken := published.configVersion != e.configVersion && e.outdated.Has(published.id)
		if isOvertaken && published.flags.has(routeIsUnchanged) {
			continue
		}
		if previous, hasPrevious := overtaken.routes[published.id]; hasPrevious {
			published = mergeRoutes(previous, published)
			delete(overtaken.routes, published.id)
		}
		if !isOvertaken || published.attributeID == 0 {
			if len(e.replacedExports) > 0 && seen.Has(published.id) {
				published.previousID = 0 // That route was not sent under the replaced rules.
			}
			seen.Add(published.id)
			current = append(current, published)
			continue
		}
		if overtaken.routes == nil {
			overtaken.routes = map[uint32]publishedRoute{}
		}
		overtaken.routes[published.id] = published
		overtaken.extend(since).Add(published.id)
		added.Add(published.id)
		if published.flags.has(routeIsChange | routeIsUrgent) {
			addedChanges.Add(published.id)
		}
	}
	if added.Len() > 0 {
		t.expediteSelection(added.All())
		t.expediteUrgentSelection(addedChanges.All())
	}
	return current, since
}

// mergeRoutes returns the change that has the effect of first and then second.
func mergeRoutes(first, second publishedRoute) publishedRoute {
	merged := second
	merged.previousSource = first.previousSource
	if second.previousID != 0 {
		merged.previousID = first.previousID
	}
	merged.flags = (first.flags | second.flags) &^ routeIsUnchanged
	if !second.flags.has(routeIsUnchanged) {
		merged.flags &^= routeMatchesMirror
	}
	if merged.previousID != 0 && merged.previousID == merged.attributeID {
		merged.flags |= routeIsUnchanged
	}
	return merged
}

// finishPublication follows the scheduling of the result of removeOvertakenRoutes.
func (o *overtakenRoutes) finishPublication() {
	if len(o.routes) == 0 {
		*o = overtakenRoutes{}
	}
	if o.Len() > len(o.routes) {
		for id := range o.All() {
			if _, isOvertaken := o.routes[id]; !isOvertaken {
				o.Remove(id)
			}
		}
	}
}
