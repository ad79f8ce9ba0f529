package export

import (
	"slices"
	"sync"
)

// A commit can change every exported route, and a successor repeats such a re-export from its start. Commits can follow
// each other faster than a neighbor reads a table, so a re-export may never end. The routes that it replaces
// still deliver packets. Invariant: a route change does not wait for a re-export, because it is urgent during one.

// The following functions need Table.mutex.

// isReexporting reports whether a bulk change could wait for a re-export.
func (g *updateGroup) isReexporting(t *Table) bool {
	return t.outdated.Len() > 0 || t.reexportVersion > 0 && slices.ContainsFunc(g.members, func(member *adjRIBOut) bool {
		return !member.isAbsent && member.getSentPosition().version < t.reexportVersion
	})
}

// expediteChanges follows the scheduling of the prefixes that listIDs returns.
func (t *Table) expediteChanges(listIDs func() []uint32) {
	getIDs, isReexporting := sync.OnceValue(listIDs), false
	if t.exporter.host.IsStandby() { // The order of its records has no effect.
		return
	}
	for _, group := range t.groups {
		if !group.isReexporting(t) {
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
		t.reexportVersion = 0
	}
}

func listRouteChanges(routes []Route) (ids []uint32) {
	for index := range routes {
		if routes[index].Flags.Has(RouteIsChange) {
			ids = append(ids, routes[index].ID)
		}
	}
	return ids
}

// expeditePendingChanges precedes a re-export. Only a transfer or a long pass leaves more than a small batch pending.
func (t *Table) expeditePendingChanges() {
	maxCount := t.exporter.Limits.SmallBatchSize
	expediteSet := func(sets *[priorityCount]dirtySet) {
		sets[priorityUrgent].addDirtySet(&sets[priorityBulk])
		sets[priorityBulk] = dirtySet{}
	}
	for _, group := range t.groups {
		if t.exporter.host.IsStandby() || group.isReexporting(t) {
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
