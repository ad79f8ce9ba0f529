package rib

import (
	"bytes"
	"maps"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/route"
)

// routeComparer finds the changes that a neighbor would not notice. An Adj-RIB-Out
// stores no attributes, so it exports the previous route again.
type routeComparer struct {
	family            route.Family
	records           intern.View
	previous, current routeExporter
	// lastInputs and lastResult cache a comparison, which adjacent prefixes often share.
	lastInputs comparisonInputs
	lastResult bool
}

type comparisonInputs struct {
	previousID, currentID     uint32
	previousMask, currentMask uint64
}

func newRouteComparer(t *table, previousRules, rules *exportRules) *routeComparer {
	return &routeComparer{family: t.family, records: t.getRecords(), previous: routeExporter{rules: previousRules}, current: routeExporter{rules: rules}}
}

// isUnchanged compares two records of the prefix id. Neither attribute ID is 0.
func (c *routeComparer) isUnchanged(id, previousID, currentID uint32) bool {
	inputs := comparisonInputs{previousID, currentID, c.previous.rules.policy.getListMask(id), c.current.rules.policy.getListMask(id)}
	if inputs != c.lastInputs {
		previous := c.previous.exportRecord(c.family, c.records.Get(previousID), inputs.previousMask)
		current := c.current.exportRecord(c.family, c.records.Get(currentID), inputs.currentMask)
		c.lastInputs = inputs
		c.lastResult = previous.source == current.source && bytes.Equal(previous.nextHop, current.nextHop) && bytes.Equal(previous.block, current.block)
	}
	return c.lastResult
}

// findUnchangedRoutes returns, for each group, the indexes of the routes that it
// exports in the same form as their predecessors. Only the publisher calls it.
func (t *table) findUnchangedRoutes(routes []publishedRoute) map[*updateGroup]bitset.Set {
	var indexes []uint32
	for index := range routes {
		if routes[index].previousID != 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	t.export.mutex.Lock()
	groups := slices.Collect(maps.Values(t.export.groups))
	t.export.mutex.Unlock()
	t.rib.exporter.encoding.RLock()
	defer t.rib.exporter.encoding.RUnlock()
	sets := make([]bitset.Set, len(groups))
	t.rib.runInParallel(len(groups), func(groupIndex int) {
		comparer := newRouteComparer(t, groups[groupIndex].rules, groups[groupIndex].rules)
		for _, index := range indexes {
			if changed := &routes[index]; comparer.isUnchanged(changed.id, changed.previousID, changed.attributeID) {
				sets[groupIndex].Add(index)
			}
		}
	})
	unchanged := make(map[*updateGroup]bitset.Set, len(groups))
	for groupIndex, group := range groups {
		unchanged[group] = sets[groupIndex]
	}
	return unchanged
}

// omitUnchangedPrefixes removes the prefixes that batch.previousRules export in the same form.
func (e *encoder) omitUnchangedPrefixes(t *table) {
	comparer, count := newRouteComparer(t, e.batch.previousRules, e.rules), 0
	for position, id := range e.ids {
		if attributeID := e.attributeIDs[position]; attributeID == 0 || !comparer.isUnchanged(id, attributeID, attributeID) {
			e.ids[count], e.attributeIDs[count] = id, attributeID
			count++
		}
	}
	e.ids, e.attributeIDs = e.ids[:count], e.attributeIDs[:count]
}
