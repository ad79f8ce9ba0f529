package export

import (
	"slices"
	"time"

	"nsfr/internal/processor/policy"
)

// groupID is the key of an updateGroup's rules, and the hash of its filters.
type groupID struct {
	rules   groupKey
	filters policy.Fingerprint
}

// updateGroup is a set of streams that get the same UPDATEs. The first member
// that runs out of work encodes the pending prefixes for all.
type updateGroup struct {
	id    groupID
	rules *exportRules
	// filters must pass a restricted route too.
	filters []*exportRules
	members []*adjRIBOut
	pending [priorityCount]dirtySet
}

// addRoutes schedules those of routes that the members would notice.
func (g *updateGroup) addRoutes(routes []Route, comparisons *routeComparisons, since exportPosition) {
	if slices.ContainsFunc(g.members, func(member *adjRIBOut) bool { return member.history != nil }) {
		g.addRoutesInCommit(routes, comparisons, since)
		return
	}
	for index := range routes {
		if published := &routes[index]; comparisons.isChanged(g.rules, g.rules, published, index) {
			g.addRoute(published, since)
		}
	}
}

func (g *updateGroup) addRoute(published *Route, since exportPosition) {
	urgent, bulk := &g.pending[priorityUrgent], &g.pending[priorityBulk]
	if published.Flags.Has(RouteIsUrgent) || urgent.Has(published.ID) {
		urgent.extend(since).Add(published.ID)
		bulk.Remove(published.ID)
	} else {
		bulk.extend(since).Add(published.ID)
	}
}

// encodeSmallBatches serves the groups that have an idle member. A stream then
// wakes once, and does not wait for an encoder. After maxEncodeTime it leaves the rest to the streams.
func (t *Table) encodeSmallBatches() {
	var claims []func(*encoder) bool
	t.mutex.Lock()
	for _, group := range t.groups {
		for priority := range priorityCount {
			dirty := &group.pending[priority]
			isDue := func() bool {
				return dirty.Len() > 0 && dirty.Len() <= t.exporter.Limits.SmallBatchSize &&
					slices.ContainsFunc(group.members, func(member *adjRIBOut) bool { return member.isIdle(priority) })
			}
			if isDue() {
				claims = append(claims, func(encoder *encoder) bool {
					if !isDue() {
						return false
					}
					t.newBatch(dirty, encoder)
					group.distributeBatch(encoder, priority, dirty)
					return true
				})
			}
		}
	}
	t.mutex.Unlock()
	start := time.Now()
	t.exporter.runInParallel(len(claims), func(index int) {
		if time.Since(start) <= maxEncodeTime {
			_ = t.encodeNextBatch(claims[index]) // The RIB does not close while the publisher runs.
		}
	})
}
