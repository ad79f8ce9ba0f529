package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// commitState is what one adjRIBOut needs until the outdated prefixes are published again.
// exportTable.mutex guards it.
type commitState struct {
	// unchecked has one element for each earlier exportRules under which the neighbor
	// holds routes. The elements are disjoint.
	unchecked []uncheckedSet
	// postponed holds the outdated prefixes that the neighbor needs, whatever their next route is.
	postponed dirtySet
}

// uncheckedSet holds outdated prefixes whose published routes were sent under rules.
type uncheckedSet struct {
	dirtySet
	rules *exportRules
}

func (s *commitState) isInCommit() bool {
	return len(s.unchecked) > 0 || s.postponed.Len() > 0
}

// limitPosition is that of each dirtySet.
func (s *commitState) limitPosition(position exportPosition) exportPosition {
	for index := range s.unchecked {
		position = s.unchecked[index].limitPosition(position)
	}
	return s.postponed.limitPosition(position)
}

// findUnchecked returns nil if the route of id was sent under the group's rules.
func (s *commitState) findUnchecked(id uint32) *uncheckedSet {
	for index := range s.unchecked {
		if s.unchecked[index].Has(id) {
			return &s.unchecked[index]
		}
	}
	return nil
}

// scheduleComparison records that the neighbor's routes were sent under previousRules,
// except for those from even earlier ones. Every prefix must be outdated.
func (out *adjRIBOut) scheduleComparison(previousRules *exportRules) {
	added := uncheckedSet{rules: previousRules}
	added.extend(out.beginTransfer()).AddSet(&out.table.export.present)
	for index := range out.unchecked {
		added.RemoveSet(&out.unchecked[index].Set)
	}
	if added.Len() > 0 {
		out.unchecked = append(out.unchecked, added)
	}
}

// predatesCommits reports whether the neighbor's rules and session settings are those of every outdated route's config.
func (out *adjRIBOut) predatesCommits() bool {
	return out.stream.neighbor.exportVersion.Load() <= out.table.export.baseVersion && len(out.unchecked) == 0
}

// acceptsOutdatedRoutes reports whether a transfer need not wait for the evaluation of a commit.
func (out *adjRIBOut) acceptsOutdatedRoutes() bool {
	return out.predatesCommits() && !out.table.export.isBehindPredecessor
}

// findSentRules returns the rules that apply to the published route of id, or nil if its config has none for the neighbor.
func (out *adjRIBOut) findSentRules(id uint32) *exportRules {
	if unchecked := out.findUnchecked(id); unchecked != nil {
		return unchecked.rules
	}
	if out.table.export.outdated.Has(id) && !out.predatesCommits() {
		return nil
	}
	return out.group.rules
}

// inheritCommit drops what a standby has assumed about the neighbor's outdated routes, because the
// previous processor may have been further. They count as advertised until their export shows otherwise.
func (out *adjRIBOut) inheritCommit() {
	e, unrecorded := &out.table.export, out.postponed.Set
	for index := range out.unchecked {
		unrecorded.AddSet(&out.unchecked[index].Set)
	}
	unrecorded.RetainSet(&e.present)
	out.advertised.AddSet(&unrecorded)
	out.commitState = commitState{}
	out.postponed.extend(e.position).AddSet(&unrecorded)
}

// removeOutdatedRoutes removes from ids, and returns as outdated, the prefixes whose route
// was selected under an earlier config. A withdrawal depends on no export rules.
func (e *exportTable) removeOutdatedRoutes(ids []uint32) (remaining []uint32, outdated bitset.Sparse) {
	if e.outdated.Len() == 0 {
		return ids, outdated
	}
	remaining = ids[:0]
	for _, id := range ids {
		if e.outdated.Has(id) && e.present.Has(id) {
			outdated.Append(id)
		} else {
			remaining = append(remaining, id)
		}
	}
	return remaining, outdated
}

// postponePrefixes takes over the outdated prefixes of a batch, which came from source.
func (out *adjRIBOut) postponePrefixes(batch *exportBatch, source *dirtySet) {
	if !batch.outdated.IsEmpty() {
		out.postponed.extend(source.since).AddSparse(&batch.outdated)
		source.RemoveSparse(&batch.outdated)
	}
}

// expediteSelection keeps the route changes that a commit has overtaken from waiting for the reselector.
func (t *table) expediteSelection(outdated *bitset.Sparse) {
	if !outdated.IsEmpty() {
		for id := range outdated.All() {
			t.markDirty(id)
		}
		t.rib.selector.wake.Notify()
	}
}

// addRoutesInCommit is addRoutes for a group whose members may hold different forms of a route.
// They share the encoding of the changes that all of them need.
func (g *updateGroup) addRoutesInCommit(routes []publishedRoute, comparisons *routeComparisons, since exportPosition) {
	type recipient struct {
		member *adjRIBOut
		since  exportPosition
	}
	var recipients []recipient
	for index := range routes {
		published, groupSince := &routes[index], since
		recipients = recipients[:0]
		for _, member := range g.members {
			// The watermark must show a change of rules or a transfer until its routes are sent.
			sentRules, memberSince, isPostponed := g.rules, since, member.postponed.Has(published.id)
			if unchecked := member.findUnchecked(published.id); unchecked != nil {
				sentRules, memberSince = unchecked.rules, unchecked.limitPosition(memberSince)
				unchecked.Remove(published.id)
			}
			if isPostponed {
				memberSince = member.postponed.limitPosition(memberSince)
				member.postponed.Remove(published.id)
			}
			if isPostponed && published.attributeID != 0 || comparisons.isChanged(sentRules, g.rules, published, index) {
				recipients, groupSince = append(recipients, recipient{member, memberSince}), groupSince.getEarlier(memberSince)
			}
		}
		if len(recipients) == len(g.members) {
			g.addRoute(published, groupSince)
			continue
		}
		for _, recipient := range recipients {
			recipient.member.backlogs[priorityBulk].extend(recipient.since).Add(published.id)
		}
	}
	for _, member := range g.members {
		member.unchecked = slices.DeleteFunc(member.unchecked, func(unchecked uncheckedSet) bool { return unchecked.Len() == 0 })
		if !member.isInCommit() {
			member.commitState = commitState{}
		}
	}
}
