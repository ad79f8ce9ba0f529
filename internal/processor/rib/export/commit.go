package export

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// The export of an outdated prefix stands still, except for its withdrawal: its published route is neither
// encoded nor replaced until the prefix has been selected under the current revision. That selection is
// compared with what each neighbor holds. Table.mutex guards everything in this file.

// commitState is what one adjRIBOut needs until the outdated prefixes are published again.
type commitState struct {
	// history is nil if the neighbor holds every route under its group's rules.
	history *replacedExport
	// postponed holds the prefixes that the neighbor needs but cannot be sent yet, whatever their next route is.
	postponed [priorityCount]dirtySet
}

// replacedExport holds the outdated prefixes whose routes were sent under rules that a commit has replaced.
// The neighbors with the same history share one, so a commit costs the same for any number of them.
type replacedExport struct {
	dirtySet
	rules *exportRules
	// configVersion is that of the commit.
	configVersion uint32
	// previous, which may be nil, has the prefixes that were still outdated at that commit. This set lacks them.
	previous *replacedExport
}

// iterateChain yields r, which may be nil, and its predecessors.
func (r *replacedExport) iterateChain(yield func(*replacedExport) bool) {
	for r != nil && yield(r) {
		r = r.previous
	}
}

// findSentRules returns the rules under which the route of id was sent, and limits since by their replacement.
func (r *replacedExport) findSentRules(id uint32, current *exportRules, since exportPosition) (*exportRules, exportPosition) {
	for ; r != nil; r = r.previous {
		if r.Has(id) {
			return r.rules, since.getEarlier(r.since)
		}
	}
	return current, since
}

// skipEmpty returns the first element of the chain that has a prefix, or nil.
func (r *replacedExport) skipEmpty() *replacedExport {
	for r != nil && r.Len() == 0 {
		r = r.previous
	}
	return r
}

func (s *commitState) isInCommit() bool { return s.history != nil || s.hasPostponed() }

func (s *commitState) hasPostponed() bool {
	return s.postponed[priorityUrgent].Len()+s.postponed[priorityBulk].Len() > 0
}

// StartCommit keeps the prefixes of outdated from the new export rules, and adds to outdated those whose selection is still
// unpublished. The caller has paused the publication and excludes selection. Stream.Configure follows.
func (t *Table) StartCommit(outdated *bitset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.configVersion++
	if outdated.Len() > 0 {
		t.expeditePendingChanges()
	}
	t.outdated.AddSet(outdated)
	outdated.AddSet(&t.outdated) // A selection that is still unpublished has the previous version.
	t.hasOutdated.Store(t.outdated.Len() > 0)
}

// GetConfigVersion returns Route.ConfigVersion for a selection now. The caller excludes StartCommit.
func (t *Table) GetConfigVersion() uint32 { return t.configVersion }

// HasOutdatedPrefixes reports whether a commit has yet to reach a prefix. It takes no lock.
func (t *Table) HasOutdatedPrefixes() bool { return t.hasOutdated.Load() }

// scheduleComparison records that the neighbor's routes of the outdated prefixes were sent under previousRules,
// except for those from even earlier ones.
func (out *adjRIBOut) scheduleComparison(previousRules *exportRules) {
	t, since := out.table, out.beginTransfer()
	out.scheduleOriginatedDefault(since)
	index := slices.IndexFunc(t.replacedExports, func(r *replacedExport) bool {
		return r.configVersion == t.configVersion && r.previous == out.history && r.rules.key == previousRules.key
	})
	if index >= 0 {
		out.history = t.replacedExports[index]
		return
	}
	added := &replacedExport{rules: previousRules, configVersion: t.configVersion, previous: out.history}
	added.extend(since).AddSet(&t.present)
	added.IntersectSet(&t.outdated)
	for previous := range out.history.iterateChain {
		added.RemoveSet(&previous.Set)
	}
	if added.Len() > 0 {
		out.history, t.replacedExports = added, append(t.replacedExports, added)
	}
}

// listHistories returns the distinct values of commitState.history among the members.
func (g *updateGroup) listHistories() (histories []*replacedExport) {
	for _, member := range g.members {
		if !slices.Contains(histories, member.history) {
			histories = append(histories, member.history)
		}
	}
	return histories
}

// addRoutesInCommit is addRoutes for a group whose members may hold routes under replaced rules.
// They share the encoding of the changes that all of them need.
func (g *updateGroup) addRoutesInCommit(routes []Route, comparisons *routeComparisons, since exportPosition) {
	histories := g.listHistories()
	ownIDs, ownSince := make([][priorityCount][]uint32, len(histories)), since
	var recipients []int
	for index := range routes {
		published, routeSince := &routes[index], since
		recipients = recipients[:0]
		for historyIndex, history := range histories {
			// The watermark must show a change of rules until its routes are sent.
			sentRules, historySince := history.findSentRules(published.ID, g.rules, routeSince)
			if comparisons.isChanged(sentRules, g.rules, published, index) {
				recipients, routeSince = append(recipients, historyIndex), historySince
			}
		}
		if len(recipients) == len(histories) {
			g.addRoute(published, routeSince)
			continue
		}
		ownSince = ownSince.getEarlier(routeSince)
		for _, historyIndex := range recipients {
			ids := &ownIDs[historyIndex][published.getPriority()]
			*ids = append(*ids, published.ID)
		}
	}
	for _, member := range g.members {
		for priority, ids := range ownIDs[slices.Index(histories, member.history)] {
			if len(ids) > 0 {
				member.backlogs[priority].extend(ownSince).AddAll(ids)
			}
		}
	}
}

// finishOutdatedRoutes follows the scheduling of routes. It releases their postponed prefixes, and frees
// the replaced rules that no route follows any more.
func (t *Table) finishOutdatedRoutes(routes []Route) {
	needsIDs := len(t.replacedExports) > 0
	for member := range t.iterateMembers {
		needsIDs = needsIDs || member.hasPostponed()
	}
	if !needsIDs || len(routes) == 0 {
		return
	}
	var set bitset.Set
	for index := range routes {
		set.Add(routes[index].ID)
	}
	ids := set.ToSparse()
	for _, replaced := range t.replacedExports {
		replaced.RemoveSparse(&ids)
	}
	t.replacedExports = slices.DeleteFunc(t.replacedExports, func(r *replacedExport) bool { return r.Len() == 0 })
	for _, replaced := range t.replacedExports {
		replaced.previous = replaced.previous.skipEmpty()
	}
	for member := range t.iterateMembers {
		member.history = member.history.skipEmpty()
		member.releasePostponed(&ids)
	}
}

// releasePostponed schedules the postponed ones of ids that have a route. A withdrawal is never postponed,
// and the neighbor must keep the route of an unresolved entry.
func (out *adjRIBOut) releasePostponed(ids *bitset.Sparse) {
	if !out.hasPostponed() {
		return
	}
	for priority := range priorityCount {
		postponed := &out.postponed[priority]
		released := postponed.IntersectSparse(ids)
		postponed.RemoveSparse(&released)
		released = out.table.present.IntersectSparse(&released)
		if !released.IsEmpty() {
			out.backlogs[priority].extend(postponed.since).AddSparse(&released)
			out.leaveToGroup(priority, &released)
		}
	}
	if !out.hasPostponed() {
		out.postponed = [priorityCount]dirtySet{}
	}
}

// leaveToGroup removes from the backlog of priority those of its prefixes ids that the whole group will be sent.
func (out *adjRIBOut) leaveToGroup(priority priority, ids *bitset.Sparse) {
	if out.isFinishingTransfer(priority) {
		return
	}
	backlog := &out.backlogs[priority]
	for sharedPriority := range priorityCount {
		pending := &out.group.pending[sharedPriority]
		if shared := pending.IntersectSparse(ids); !shared.IsEmpty() {
			since := pending.limitPosition(backlog.since)
			pending.RemoveSparse(&shared)
			out.group.pending[min(priority, sharedPriority)].extend(since).AddSparse(&shared)
			backlog.RemoveSparse(&shared)
		}
	}
}

// postponePrefixes must precede the addition of prefixes, which were pending with priority after since, to its result.
func (out *adjRIBOut) postponePrefixes(priority priority, since exportPosition) *bitset.Set {
	// An urgent change may have superseded the prefix's part of the transfer, which End-of-RIB must follow.
	if priority == priorityUrgent && !out.progress.watermark.IsEndOfRIBSent {
		since.version = 0
	}
	return out.postponed[priority].extend(since)
}

// splitOutdatedPrefixes removes from ids, and returns as outdated, the prefixes whose published or unpublished route
// was selected under an earlier revision. A withdrawal depends on no export rules.
func (t *Table) splitOutdatedPrefixes(ids []uint32) (remaining []uint32, outdated bitset.Sparse) {
	if t.outdated.Len() == 0 {
		return ids, outdated
	}
	remaining = ids[:0]
	for _, id := range ids {
		if t.outdated.Has(id) && (t.present.Has(id) || t.outdatedRoutes.Has(id)) {
			outdated.Append(id)
		} else {
			remaining = append(remaining, id)
		}
	}
	return remaining, outdated
}

// inheritCommit precedes the resumption of the streams. A promotion compares the selected routes
// with the mirror, so the outdated ones become the published ones.
func (t *Table) inheritCommit() {
	for id, published := range t.outdatedRoutes.routes {
		t.setRoute(id, published.AttributeID)
	}
	for member := range t.iterateMembers {
		member.inheritCommit()
	}
	t.outdatedRoutes, t.replacedExports = outdatedRoutes{}, nil
}

// inheritCommit drops what a standby has assumed about the neighbor's outdated routes, because the
// previous processor may have been further. They are recorded after their selection.
func (out *adjRIBOut) inheritCommit() {
	t := out.table
	var unrecorded bitset.Set
	unrecorded.AddSet(&t.outdatedRoutes.Set)
	for priority := range priorityCount {
		unrecorded.AddSet(&out.postponed[priority].Set)
	}
	for replaced := range out.history.iterateChain {
		unrecorded.AddSet(&replaced.Set)
	}
	unrecorded.IntersectSet(&t.present)
	out.commitState = commitState{}
	out.postponePrefixes(priorityBulk, t.position).AddSet(&unrecorded)
}
