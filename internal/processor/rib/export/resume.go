package export

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// The functions in this file are part of a promotion, and need Table.mutex.

// resume continues from the watermark of the previous processor.
func (out *adjRIBOut) resume(promotion *Promotion) {
	watermark, unknown := out.stream.resumedWatermarks[out.table.family], promotion.Unknown
	t, progress := out.table, &out.progress
	if watermark.IsEndOfRIBSent {
		out.earlierRoutes, out.presumption = earlierRoutes{}, presumption{}
	}
	out.isEndOfRIBRequested.Store(watermark.IsEndOfRIBSent)
	out.isResumed, out.hasInheritedRoutes, out.reportedTransferVersion = true, true, progress.transferVersion
	progress.watermark = watermark
	if out.backlogs[priorityBulk].Len() > 0 || out.hasPostponed() || out.hasStaleRoutes || unknown.Len() > 0 {
		out.presumeRules(out.group.rules)
	}
	out.presumeEarlierExports(promotion)
	lacksJournal := watermark.Sequence < promotion.JournalStart
	if !progress.isCoveredBy(watermark) || lacksJournal {
		out.scheduleTable()
		t.reexportVersion = t.position.version
	}
	if promotion.PostponedChanges.Len() > 0 {
		out.postponePrefixes(priorityBulk, exportPosition{t.position.version, watermark.Sequence}).AddSet(promotion.PostponedChanges)
	}
	if lacksJournal {
		out.expandPendingPrefixes(promotion)
		out.earlier.AddSet(&out.copiedIDs)
		out.copiedIDs.RemoveSet(unknown) // Their selection makes them pending.
		out.scheduleEarlierRoutes(&out.copiedIDs, exportPosition{t.position.version - 1, watermark.Sequence})
	}
	progress.refreshRequest, out.pendingCopy = max(progress.refreshRequest, watermark.Refresh), pendingCopy{}
	out.extendPresumption()
}

// extendPresumption keeps the presumption until everything that is pending now has been sent.
func (out *adjRIBOut) extendPresumption() {
	if len(out.presumedRules) > 0 {
		out.table.position.version++
		out.presumedVersion = out.table.position.version
	}
}

// inheritUnrecorded takes over the prefixes that the standby has yet to record, and returns the members that continue.
// Unless a change or a transfer is pending for such a prefix, their streams only record it.
func (g *updateGroup) inheritUnrecorded(promotion *Promotion) (resumed []*adjRIBOut) {
	resumed = slices.DeleteFunc(slices.Clone(g.members), func(out *adjRIBOut) bool { return out.isAbsent })
	for priority := range priorityCount {
		g.pending[priority].RemoveSet(promotion.Unknown)
	}
	for _, out := range g.members {
		for priority := range priorityCount {
			out.spillQueue(priority, 0)
			if len(resumed) > 0 {
				out.backlogs[priority].addDirtySet(&g.pending[priority])
			}
		}
		if out.isAbsent {
			out.inheritAbsence(promotion)
			continue
		}
		out.recordBufferedBatch()
		unrecorded := &out.backlogs[priorityBulk]
		unrecorded.addDirtySet(&out.backlogs[priorityUrgent])
		unrecorded.RemoveSet(promotion.Unknown)
		out.table.inherited.AddSet(&unrecorded.Set)
		out.current, out.backlogs[priorityUrgent] = queuedBatch{}, dirtySet{}
	}
	if len(resumed) > 0 {
		g.pending = [priorityCount]dirtySet{}
	}
	return resumed
}

// presumeEarlierExports covers the routes that the neighbor was sent under other rules than its present ones.
func (out *adjRIBOut) presumeEarlierExports(promotion *Promotion) {
	progress, current := &out.progress, out.table.revision
	progress.watermark.Revision, progress.hasEarlierRules = min(progress.watermark.Revision, current), false
	for revision := progress.watermark.Revision; revision < current; revision++ {
		var rules *exportRules
		if config := promotion.FindConfig(out.stream.neighbor.address, revision); config != nil {
			rules = out.newExportRules(config)
		}
		if rules.getFilterKey() != out.group.rules.getFilterKey() {
			out.presumeRules(rules)
			progress.hasEarlierRules = true
		}
	}
}

// scheduleEarlierRoutes makes each of prefixes, which the neighbor may hold, pending. Those without a route are urgent.
func (out *adjRIBOut) scheduleEarlierRoutes(prefixes *bitset.Set, since exportPosition) {
	t := out.table
	out.backlogs[priorityBulk].extend(since).AddSet(prefixes)
	moveToUrgent(&out.backlogs, prefixes.AppendDifference(nil, &t.present))
}

// listPossibleRules returns the distinct rules under which the neighbor may hold routes.
func (out *adjRIBOut) listPossibleRules() []*exportRules {
	possible := out.presumption
	possible.presumeRules(out.group.rules)
	return possible.presumedRules
}

// inheritAbsence adds what the standby has withdrawn from the neighbor within the journal, because the previous processor may
// not have done so. Most of those are repeats, and so not urgent. The presumption covers the unknown prefixes.
func (out *adjRIBOut) inheritAbsence(promotion *Promotion) {
	out.unconfirmed.IntersectSet(promotion.Mirror.GetJournaled())
	out.expandPendingPrefixes(promotion)
	out.unconfirmed.AddSet(&out.copiedIDs)
	out.takeAdditions()
	out.earlier.AddSet(&out.unconfirmed)
	out.backlogs[priorityBulk].extend(out.table.position).AddSet(&out.unconfirmed)
	for _, set := range []*bitset.Set{&out.earlier, &out.backlogs[priorityUrgent].Set, &out.backlogs[priorityBulk].Set} {
		set.RemoveSet(promotion.Unknown)
	}
	out.unconfirmed, out.pendingCopy = bitset.Set{}, pendingCopy{}
}
