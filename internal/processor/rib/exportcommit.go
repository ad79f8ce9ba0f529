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
	unchecked []*ruleSet
	// unsent holds the outdated routes that the neighbor needs, with the rules of their configs.
	unsent [priorityCount][]*ruleSet
	// postponed holds the other outdated prefixes that the neighbor needs, whatever their next route is.
	postponed dirtySet
}

// ruleSet holds outdated prefixes, and the rules that apply to their published routes.
type ruleSet struct {
	dirtySet
	rules *exportRules
}

func (s *commitState) isInCommit() bool {
	return len(s.unchecked)+len(s.unsent[priorityUrgent])+len(s.unsent[priorityBulk]) > 0 || s.postponed.Len() > 0
}

// limitPositionBySets applies dirtySet.limitPosition for each of sets.
func limitPositionBySets(position exportPosition, sets []*ruleSet) exportPosition {
	for _, set := range sets {
		position = set.limitPosition(position)
	}
	return position
}

// findUnchecked returns nil if the route of id was sent under the group's rules.
func (s *commitState) findUnchecked(id uint32) *ruleSet {
	for _, unchecked := range s.unchecked {
		if unchecked.Has(id) {
			return unchecked
		}
	}
	return nil
}

// removeUnsent reports whether the neighbor has yet to be sent the outdated route of id, and with
// which priority. If so it limits since by that route's position.
func (s *commitState) removeUnsent(id uint32, since *exportPosition) (isUnsent bool, maxPriority priority) {
	maxPriority = priorityBulk
	remove := func(set *dirtySet, priority priority) {
		if set.Has(id) {
			isUnsent, maxPriority, *since = true, min(maxPriority, priority), set.limitPosition(*since)
			set.Remove(id)
		}
	}
	remove(&s.postponed, priorityBulk)
	for priority := range priorityCount {
		for _, unsent := range s.unsent[priority] {
			remove(&unsent.dirtySet, priority)
		}
	}
	return isUnsent, maxPriority
}

// releaseEmptySets frees the memory of a finished commit.
func (s *commitState) releaseEmptySets() {
	for _, sets := range []*[]*ruleSet{&s.unchecked, &s.unsent[priorityUrgent], &s.unsent[priorityBulk]} {
		*sets = slices.DeleteFunc(*sets, func(set *ruleSet) bool { return set.Len() == 0 })
	}
	if !s.isInCommit() {
		*s = commitState{}
	}
}

// scheduleComparison records that the neighbor's routes were sent under previousRules,
// except for those from even earlier ones. Every prefix must be outdated.
func (out *adjRIBOut) scheduleComparison(previousRules *exportRules) {
	out.table.export.rulesVersion++
	added := &ruleSet{rules: previousRules}
	added.extend(out.beginTransfer()).AddSet(&out.table.export.present)
	for _, unchecked := range out.unchecked {
		added.RemoveSet(&unchecked.Set)
	}
	if added.Len() > 0 {
		out.unchecked = append(out.unchecked, added)
	}
}

// findSentRules returns the rules that apply to the published route of id, or nil if its config has none for the neighbor.
func (out *adjRIBOut) findSentRules(id uint32) *exportRules {
	e := &out.table.export
	if unchecked := out.findUnchecked(id); unchecked != nil {
		return unchecked.rules
	}
	if !e.outdated.Has(id) {
		return out.group.rules
	}
	for _, earlier := range e.earlierExports {
		if earlier.prefixes.Has(id) {
			return out.findEarlierRules(earlier)
		}
	}
	return nil
}

// inheritCommit drops what a standby has assumed about the neighbor's outdated routes, because the
// previous processor may have been further. They count as advertised until their export shows otherwise.
func (out *adjRIBOut) inheritCommit() {
	e, unrecorded := &out.table.export, out.postponed.Set
	for _, set := range slices.Concat(out.unchecked, out.unsent[priorityUrgent], out.unsent[priorityBulk]) {
		unrecorded.AddSet(&set.Set)
	}
	unrecorded.RetainSet(&e.present)
	out.advertised.AddSet(&unrecorded)
	out.commitState, out.resumedVersion = commitState{}, e.configVersion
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

// takeOutdatedPrefixes takes over those of a batch, which came from source.
func (out *adjRIBOut) takeOutdatedPrefixes(batch *exportBatch, source *dirtySet, priority priority, isExpedited bool) {
	if batch.outdated.IsEmpty() {
		return
	}
	var ids bitset.Set
	ids.AddSparse(&batch.outdated)
	out.scheduleOutdated(&ids, priority, source.since)
	source.RemoveSparse(&batch.outdated)
	if isExpedited {
		out.table.expediteSelection(&ids)
	}
}

// expediteSelection keeps the postponed prefixes ids from waiting for the reselector.
func (t *table) expediteSelection(ids *bitset.Set) {
	if ids.Len() > 0 {
		for id := range ids.All() {
			t.markDirty(id)
		}
		t.rib.selector.wake.Notify()
	}
}

// addRoutesInCommit is addRoutes for a group whose members may hold different forms of a route.
// They share the encoding of the changes that all of them need.
func (g *updateGroup) addRoutesInCommit(routes []publishedRoute, comparisons *routeComparisons, since exportPosition) {
	type recipient struct {
		member   *adjRIBOut
		since    exportPosition
		priority priority
	}
	var recipients []recipient
	for index := range routes {
		published, groupSince := routes[index], since
		recipients = recipients[:0]
		for _, member := range g.members {
			// The watermark must show a change of rules or a transfer until its routes are sent.
			sentRules, memberSince := g.rules, since
			if unchecked := member.findUnchecked(published.id); unchecked != nil {
				sentRules, memberSince = unchecked.rules, unchecked.limitPosition(memberSince)
				unchecked.Remove(published.id)
			}
			isUnsent, priority := member.removeUnsent(published.id, &memberSince)
			rules := comparisons.findSelectedRules(member, &published)
			if published.flags.has(routeIsProvisional) && published.flags.has(routeIsUnchanged) && sentRules.key != g.rules.key {
				rules = sentRules // The full selection compares it with the group's rules.
			}
			if rules != nil && !isUnsent && !comparisons.isChanged(sentRules, rules, &published, index) {
				ensureRuleSet(&member.unchecked, rules).extend(memberSince).Add(published.id) // The neighbor holds this route under rules.
				continue
			}
			// The group's rules do not apply to a route that is still outdated, so no comparison under them counts.
			isIncomparable := sentRules.key != g.rules.key && !published.flags.has(routeIsUnchanged) && member.table.export.outdated.Has(published.id)
			if isUnsent && published.attributeID != 0 || isIncomparable || comparisons.isChanged(sentRules, g.rules, &published, index) {
				if priority == priorityUrgent || published.flags.has(routeIsUrgent) {
					priority, published.flags = priorityUrgent, published.flags|routeIsUrgent
				}
				recipients, groupSince = append(recipients, recipient{member, memberSince, priority}), groupSince.getEarlier(memberSince)
			}
		}
		if len(recipients) == len(g.members) {
			g.addRoute(&published, groupSince)
			continue
		}
		for _, recipient := range recipients {
			recipient.member.backlogs[recipient.priority].extend(recipient.since).Add(published.id)
		}
	}
	for _, member := range g.members {
		member.releaseEmptySets()
	}
}
