package export

import "nsfr/internal/processor/rib/bitset"

// outdatedRoutes holds the changes that a commit has outdated between their selection and their publication.
// Each is published as part of its prefix's next selection. Table.mutex guards it.
type outdatedRoutes struct {
	// dirtySet holds the keys of routes. It keeps every watermark and End-of-RIB behind them.
	dirtySet
	routes map[uint32]Route
}

// removeOutdatedRoutes keeps, in place, the withdrawals and the routes of the current revision, each merged with the outdated
// change of its prefix. The cards have had none of routes before firstSequence. The result since precedes all of those changes.
func (t *Table) removeOutdatedRoutes(routes []Route, firstSequence uint64) (current []Route, since exportPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outdated := &t.outdatedRoutes
	since = outdated.limitPosition(exportPosition{t.position.version, min(t.position.sequence, max(firstSequence, 1)-1)})
	if t.outdated.Len() == 0 {
		return routes, since
	}
	var added, addedChanges, seen bitset.Set
	current = routes[:0]
	for _, published := range routes {
		isOutdated := published.ConfigVersion != t.configVersion && t.outdated.Has(published.ID)
		if isOutdated && published.Flags.Has(RouteIsUnchanged) {
			continue
		}
		if previous, hasPrevious := outdated.routes[published.ID]; hasPrevious {
			published = mergeRoutes(previous, published)
			delete(outdated.routes, published.ID)
		}
		if !isOutdated || published.AttributeID == 0 {
			if len(t.replacedExports) > 0 && seen.Has(published.ID) {
				published.PreviousID = 0 // That route was not sent under the replaced rules.
			}
			seen.Add(published.ID)
			current = append(current, published)
			continue
		}
		if outdated.routes == nil {
			outdated.routes = map[uint32]Route{}
		}
		outdated.routes[published.ID] = published
		outdated.extend(since).Add(published.ID)
		added.Add(published.ID)
		if published.Flags.Has(RouteIsChange | RouteIsUrgent) {
			addedChanges.Add(published.ID)
		}
	}
	if added.Len() > 0 {
		t.locRIB.ExpediteSelection(added.All())
		t.locRIB.ExpediteUrgentSelection(addedChanges.All())
	}
	return current, since
}

// mergeRoutes returns the change that has the effect of first and then second.
func mergeRoutes(first, second Route) Route {
	merged := second
	merged.PreviousSource = first.PreviousSource
	if second.PreviousID != 0 {
		merged.PreviousID = first.PreviousID
	}
	merged.Flags = (first.Flags | second.Flags) &^ RouteIsUnchanged
	if !second.Flags.Has(RouteIsUnchanged) {
		merged.Flags &^= RouteMatchesMirror
	}
	if merged.PreviousID != 0 && merged.PreviousID == merged.AttributeID {
		merged.Flags |= RouteIsUnchanged
	}
	return merged
}

// finishPublication follows the scheduling of the result of removeOutdatedRoutes.
func (o *outdatedRoutes) finishPublication() {
	if len(o.routes) == 0 {
		*o = outdatedRoutes{}
	}
	if o.Len() > len(o.routes) {
		for id := range o.All() {
			if _, isOutdated := o.routes[id]; !isOutdated {
				o.Remove(id)
			}
		}
	}
}
