package rib

import (
	"slices"
	"sync"

	"nsfr/internal/wire/route"
)

// A commit can change every exported route, and a successor repeats such a re-export from its start. Commits can follow
// each other faster than a neighbor reads a table, so a re-export may never end. The routes that it replaces
// still deliver packets. Invariant: a route change does not wait for a re-export, because it is urgent during one.

// classifyChange adds to the flags of a route from source that the worker has just selected. It is a route change
// unless the previous processor had it, or new import rules for the installed path explain it. The caller holds table.mutex.
func (w *worker) classifyChange(published *publishedRoute, source route.SourceID) {
	t, isReclassified := w.table, w.reclassifier.installed.Has(published.id)
	switch {
	case published.flags.has(routeMatchesMirror):
	case isReclassified && source == published.previousSource:
		published.flags = published.flags&^routeIsUrgent | routeIsReclassified
	case !isReclassified || !t.rib.reselector.isSelecting && !t.urgent.isInRound() || t.isDirty(published.id):
		published.flags |= routeIsChange
	}
}

// The following functions need exportTable.mutex.

// isReexporting reports whether a bulk change could wait for a re-export.
func (g *updateGroup) isReexporting(e *exportTable) bool {
	return e.outdated.Len() > 0 || e.reexportVersion > 0 && slices.ContainsFunc(g.members, func(member *adjRIBOut) bool {
		return !member.isAbsent && member.getSentPosition().version < e.reexportVersion
	})
}

// expediteChanges follows the scheduling of the prefixes that listIDs returns.
func (t *table) expediteChanges(listIDs func() []uint32) {
	e, getIDs, isReexporting := &t.export, sync.OnceValue(listIDs), false
	if t.rib.isStandby.Load() { // The order of its records has no effect.
		return
	}
	for _, group := range e.groups {
		if !group.isReexporting(e) {
			continue
		}
		isReexporting = true
		moveToUrgent(&group.pending, getIDs())
		// The group's batch supersedes the others.
		unsharedIDs := slices.DeleteFunc(slices.Clone(getIDs()), group.pending[priorityUrgent].Has)
		for _, member := range group.members {
			moveToUrgent(&member.backlogs, unsharedIDs)
		}
	}
	if !isReexporting {
		e.reexportVersion = 0
	}
}

func listRouteChanges(routes []publishedRoute) (ids []uint32) {
	for index := range routes {
		if routes[index].flags.has(routeIsChange) {
			ids = append(ids, routes[index].id)
		}
	}
	return ids
}

// expediteUnsentChanges precedes a re-export. Only a transfer or a long pass leaves more than a small batch unsent.
func (t *table) expediteUnsentChanges() {
	e, maxCount := &t.export, t.rib.exporter.limits.smallBatchSize
	expediteSet := func(sets *[priorityCount]dirtySet) {
		sets[priorityUrgent].addDirtySet(&sets[priorityBulk])
		sets[priorityBulk] = dirtySet{}
	}
	for _, group := range e.groups {
		if t.rib.isStandby.Load() || group.isReexporting(e) {
			continue
		}
		if group.pending[priorityBulk].Len() <= maxCount {
			expediteSet(&group.pending)
		}
		for _, member := range group.members {
			count := member.backlogs[priorityBulk].Len()
			for _, queued := range member.queues[priorityBulk] {
				count += queued.batch.prefixCount
			}
			if count <= maxCount && !member.isAbsent {
				member.spillQueue(priorityBulk, 0)
				expediteSet(&member.backlogs)
			}
		}
	}
}
