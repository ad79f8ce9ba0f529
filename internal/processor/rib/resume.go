package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// The functions in this file are part of a promotion, and need exportTable.mutex. unknown is the result of adoptMirror.

// resume continues from the watermark of the previous processor. The journal has the changes after journalStart.
func (out *adjRIBOut) resume(watermark Watermark, journalStart uint64, unknown *bitset.Set, findConfig FindConfigFunc) {
	e, progress := &out.table.export, &out.progress
	if watermark.IsEndOfRIBSent {
		out.earlierRoutes, out.presumption = earlierRoutes{}, presumption{}
	}
	out.isEndOfRIBRequested.Store(watermark.IsEndOfRIBSent)
	out.isResumed, out.holdsInheritedRoutes, out.reportedTransferVersion = true, true, progress.transferVersion
	progress.watermark = watermark
	if out.backlogs[priorityBulk].Len() > 0 || out.hasPostponed() || out.holdsStaleRoutes || unknown.Len() > 0 {
		out.presumeRules(out.group.rules)
	}
	out.presumeEarlierExports(findConfig)
	lacksJournal := watermark.Sequence < journalStart
	if !progress.isCoveredBy(watermark) || lacksJournal {
		out.scheduleTable()
		e.reexportVersion = e.position.version
	}
	if deferred := &out.table.promotionPass.deferredChanges; deferred.Len() > 0 {
		out.postponePrefixes(priorityBulk, exportPosition{e.position.version, watermark.Sequence}).AddSet(deferred)
	}
	if lacksJournal {
		out.expandOwedPrefixes(unknown)
		out.earlier.AddSet(&out.owed)
		out.owed.RemoveSet(unknown) // Their selection makes them due.
		out.scheduleEarlierRoutes(&out.owed, exportPosition{e.position.version - 1, watermark.Sequence})
	}
	progress.refreshRequest, out.owedCopy = max(progress.refreshRequest, watermark.Refresh), owedCopy{}
	out.extendPresumption()
}

// extendPresumption keeps the presumption until everything that is due now has been sent.
func (out *adjRIBOut) extendPresumption() {
	if len(out.presumedRules) > 0 {
		out.table.export.position.version++
		out.presumedVersion = out.table.export.position.version
	}
}

// inheritUnrecorded takes over the prefixes that the standby has yet to record, and returns the members that continue.
// Unless a change or a transfer is due for such a prefix, their streams only record it.
func (g *updateGroup) inheritUnrecorded(journaled, unknown *bitset.Set) (resumed []*adjRIBOut) {
	resumed = slices.DeleteFunc(slices.Clone(g.members), func(out *adjRIBOut) bool { return out.isAbsent })
	for priority := range priorityCount {
		g.pending[priority].RemoveSet(unknown)
	}
	for _, out := range g.members {
		for priority := range priorityCount {
			out.spillQueue(priority, 0)
			if len(resumed) > 0 {
				out.backlogs[priority].addDirtySet(&g.pending[priority])
			}
		}
		if out.isAbsent {
			out.inheritAbsence(journaled, unknown)
			continue
		}
		out.recordDeferredBatch()
		unrecorded := &out.backlogs[priorityBulk]
		unrecorded.addDirtySet(&out.backlogs[priorityUrgent])
		unrecorded.RemoveSet(unknown)
		out.table.export.inherited.AddSet(&unrecorded.Set)
		out.current, out.backlogs[priorityUrgent] = queuedBatch{}, dirtySet{}
	}
	if len(resumed) > 0 {
		g.pending = [priorityCount]dirtySet{}
	}
	return resumed
}

// presumeEarlierExports covers the routes that the neighbor was sent under other rules than its present ones.
func (out *adjRIBOut) presumeEarlierExports(findConfig FindConfigFunc) {
	progress, current := &out.progress, out.table.export.revision
	progress.watermark.Revision, progress.hasEarlierRules = min(progress.watermark.Revision, current), false
	for revision := progress.watermark.Revision; revision < current; revision++ {
		var rules *exportRules
		if config := findConfig(out.stream.neighbor.address, revision); config != nil {
			rules = out.newExportRules(config, out.group.rules.key.local)
		}
		if rules.getFilterKey() != out.group.rules.getFilterKey() {
			out.presumeRules(rules)
			progress.hasEarlierRules = true
		}
	}
}

// scheduleEarlierRoutes makes each of prefixes, which the neighbor may hold, due. Those without a route are urgent.
func (out *adjRIBOut) scheduleEarlierRoutes(prefixes *bitset.Set, since exportPosition) {
	e := &out.table.export
	out.backlogs[priorityBulk].extend(since).AddSet(prefixes)
	moveToUrgent(&out.backlogs, prefixes.AppendDifference(nil, &e.present))
}

// listPossibleRules returns the distinct rules under which the neighbor may hold routes.
func (out *adjRIBOut) listPossibleRules() []*exportRules {
	possible := out.presumption
	possible.presumeRules(out.group.rules)
	return possible.presumedRules
}

// inheritAbsence adds what the standby has withdrawn from the neighbor within the journal, because the previous processor may
// not have done so. Most of those are repeats, and so not urgent. The presumption covers the prefixes of unknown.
func (out *adjRIBOut) inheritAbsence(journaled, unknown *bitset.Set) {
	out.unconfirmed.RetainSet(journaled)
	out.expandOwedPrefixes(unknown)
	out.unconfirmed.AddSet(&out.owed)
	out.takeAdditions()
	out.earlier.AddSet(&out.unconfirmed)
	out.backlogs[priorityBulk].extend(out.table.export.position).AddSet(&out.unconfirmed)
	for _, set := range []*bitset.Set{&out.earlier, &out.backlogs[priorityUrgent].Set, &out.backlogs[priorityBulk].Set} {
		set.RemoveSet(unknown)
	}
	out.unconfirmed, out.owedCopy = bitset.Set{}, owedCopy{}
}
