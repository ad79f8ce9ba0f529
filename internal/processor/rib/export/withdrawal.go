package export

import (
	"cmp"
	"slices"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// MaxImmediateCount is the size of a bulk batch that an idle member sends within a few writes.
const MaxImmediateCount = 256

// mayExceedMessageSize reports whether the longest prefix of family fits no UPDATE with exported.
func (r *exportRules) mayExceedMessageSize(family route.Family, exported exportedRoute) bool {
	if exported.nextHop == nil {
		exported.nextHop = nextHopPlaceholder[:r.key.nextHopSize]
	}
	size := bgp.GetAnnouncementOverheadFor(family, exported.nextHop) + len(exported.block) + bgp.GetPrefixSize(family.MaxLength())
	return size > r.key.maxMessageSize
}

// groupByNewSource returns routeComparisons.routesByNewSource. It needs Exporter.recordLock.
func (t *Table) groupByNewSource(routes []Route) map[route.SourceID][]prefixRoute {
	if t.exporter.host.IsStandby() { // The order of its records has no effect.
		return nil
	}
	routesBySource, records := map[route.SourceID][]prefixRoute{}, t.locRIB.GetRecords()
	for index := range routes {
		if published := &routes[index]; published.hasNewSource() {
			origin, _, _ := bestpath.Split(t.family, records.Get(published.AttributeID))
			routesBySource[origin.Source] = append(routesBySource[origin.Source], prefixRoute{published.ID, published.AttributeID})
		}
	}
	for _, own := range routesBySource {
		slices.SortFunc(own, func(a, b prefixRoute) int { return cmp.Compare(a.id, b.id) })
	}
	return routesBySource
}

// expediteWithdrawals follows addRoutes, and makes urgent the bulk changes that reach a member as a
// withdrawal: the routes that the group's rules reject, and those of which the member has become the source.
func (g *updateGroup) expediteWithdrawals(comparisons *routeComparisons, since exportPosition) {
	if comparisons == nil {
		return
	}
	for _, comparison := range comparisons.byRules {
		if comparison.rules.key == g.rules.key {
			moveToUrgent(&g.pending, comparison.withdrawnIDs)
			for _, member := range g.members {
				moveToUrgent(&member.backlogs, comparison.withdrawnIDs)
			}
		}
	}
	for _, member := range g.members {
		if own := comparisons.routesByNewSource[member.stream.neighbor.source]; len(own) > 0 && member.hasBulkDelay() {
			member.queueOwnWithdrawals(own, since)
		}
	}
}

// moveToUrgent changes the priority of those of ids that are in the bulk set of sets.
func moveToUrgent(sets *[priorityCount]dirtySet, ids []uint32) {
	bulk := &sets[priorityBulk]
	for index := 0; index < len(ids) && bulk.Len() > 0; index++ {
		if id := ids[index]; bulk.Has(id) {
			sets[priorityUrgent].extend(bulk.since).Add(id)
			bulk.Remove(id)
		}
	}
}

// hasBulkDelay reports whether a pending bulk change may wait for more than MaxImmediateCount others.
func (out *adjRIBOut) hasBulkDelay() bool {
	return !out.isIdle(priorityBulk) || out.isInCommit() ||
		out.backlogs[priorityBulk].Len()+out.group.pending[priorityBulk].Len() > MaxImmediateCount
}
