package export

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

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
	lastResult exportChange
	// lastExportInputs and wasExported are the cache of isExported.
	lastExportInputs comparisonInputs
	wasExported      bool
}

// exportChange is the message that a new Loc-RIB route causes under a group's rules.
type exportChange uint8

const (
	changeNone exportChange = iota
	changeAnnouncement
	changeWithdrawal
)

type comparisonInputs struct {
	previousID, currentID     uint32
	previousMask, currentMask uint64
}

func newRouteComparer(t *Table, previousRules, rules *exportRules) *routeComparer {
	return &routeComparer{
		family: t.family, records: t.locRIB.GetRecords(), previous: routeExporter{rules: previousRules},
		current: routeExporter{rules: rules},
	}
}

// compareRecords compares two records of the prefix id. previousID is 0 for a record of another source.
func (c *routeComparer) compareRecords(id, previousID, currentID uint32) exportChange {
	inputs := comparisonInputs{previousID, currentID, c.previous.rules.policy.GetListMask(id), c.current.rules.policy.GetListMask(id)}
	if inputs == c.lastInputs {
		return c.lastResult
	}
	current := c.current.exportRecord(c.family, c.records.Get(currentID), inputs.currentMask)
	c.lastInputs, c.lastResult = inputs, changeAnnouncement
	if current.source == route.NoSource || c.current.rules.mayExceedMessageSize(c.family, current) {
		c.lastResult = changeWithdrawal
	}
	if previousID != 0 {
		previous := c.previous.exportRecord(c.family, c.records.Get(previousID), inputs.previousMask)
		if previous.source == current.source && bytes.Equal(previous.nextHop, current.nextHop) &&
			bytes.Equal(previous.block, current.block) {
			c.lastResult = changeNone
		}
	}
	return c.lastResult
}

// isExported reports whether the current rules pass a record of the prefix id, whatever its encoded size.
func (c *routeComparer) isExported(id, attributeID uint32) bool {
	inputs := comparisonInputs{currentID: attributeID, currentMask: c.current.rules.policy.GetListMask(id)}
	if inputs != c.lastExportInputs {
		c.lastExportInputs = inputs
		c.wasExported = c.current.exportRecord(c.family, c.records.Get(attributeID), inputs.currentMask).source != route.NoSource
	}
	return c.wasExported
}

// routeComparisons tell which routes of one publication reach the neighbors in a form that they hold already,
// and which as a withdrawal.
type routeComparisons struct {
	byRules map[[2]groupKey]*rulesComparison
	// routesByNewSource holds the routes that have replaced one of another source, by ascending prefix ID.
	routesByNewSource map[route.SourceID][]prefixRoute
	// last is the latest result of find, which the members of a group usually share.
	last *rulesComparison
}

// rulesComparison compares the predecessors of routes under sentRules with the routes under rules.
type rulesComparison struct {
	sentRules, rules *exportRules
	// unchanged holds indexes of routes: at first those to compare.
	unchanged bitset.Set
	// withdrawnIDs holds the changed prefixes for which rules give no route.
	withdrawnIDs []uint32
}

func (c *routeComparisons) find(sentRules, rules *exportRules) *rulesComparison {
	if c.last == nil || c.last.sentRules != sentRules || c.last.rules != rules {
		key := [2]groupKey{sentRules.key, rules.key}
		if c.byRules[key] == nil {
			c.byRules[key] = &rulesComparison{sentRules: sentRules, rules: rules}
		}
		c.last = c.byRules[key]
	}
	return c.last
}

// isChanged reports whether a neighbor that was sent the predecessor under sentRules needs the route at index.
func (c *routeComparisons) isChanged(sentRules, rules *exportRules, published *Route, index int) bool {
	if published.needsComparison(sentRules, rules) {
		return !c.find(sentRules, rules).unchanged.Has(uint32(index))
	}
	return !published.Flags.Has(RouteIsUnchanged) && !published.isInvisibleCopy(sentRules, rules)
}

func (p *Route) needsComparison(sentRules, rules *exportRules) bool {
	if p.isInvisibleCopy(sentRules, rules) {
		return false
	}
	return p.hasNewSource() || p.PreviousID != 0 && (p.PreviousID != p.AttributeID || sentRules != rules && sentRules.key != rules.key)
}

// hasNewSource reports whether the route is a bulk change that replaces a route of another source.
func (p *Route) hasNewSource() bool {
	return p.PreviousID == 0 && p.PreviousSource != route.NoSource && !p.Flags.Has(RouteIsUrgent|RouteMatchesMirror|RouteIsReclassified)
}

// listComparisons returns the comparisons that the publication of routes needs, without their results.
func (t *Table) listComparisons(routes []Route) *routeComparisons {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	comparisons := &routeComparisons{byRules: map[[2]groupKey]*rulesComparison{}}
	for _, group := range t.groups {
		for _, history := range group.listHistories() {
			for index := range routes {
				published := &routes[index]
				sentRules, _ := history.findSentRules(published.ID, group.rules, exportPosition{})
				if published.needsComparison(sentRules, group.rules) {
					comparisons.find(sentRules, group.rules).unchanged.Add(uint32(index))
				}
			}
		}
	}
	return comparisons
}

// maxComparisonTime bounds how long a publication delays the next one. The remaining route changes
// are then sent without a comparison. Those of the reselector are exempt, because it paces them.
// It is elapsed time and not CPU time, because a withdrawal waits for it however many processes share the CPUs.
const maxComparisonTime = 500 * time.Millisecond

// compareRoutes returns nil if no bulk change has a predecessor. Only the publisher calls it.
func (t *Table) compareRoutes(routes []Route) *routeComparisons {
	if !slices.ContainsFunc(routes, func(published Route) bool { return published.PreviousID != 0 || published.hasNewSource() }) {
		return nil
	}
	comparisons := t.listComparisons(routes)
	var parts []comparisonPart
	partSize := comparisonPartSize
	if t.exporter.IsSuspended() {
		partSize = promotionComparisonPartSize
	}
	for _, comparison := range comparisons.byRules {
		for indexes := range slices.Chunk(slices.Collect(comparison.unchanged.All()), partSize) {
			parts = append(parts, comparisonPart{rulesComparison: comparison, indexes: indexes})
		}
	}
	var isOverdue atomic.Bool
	timer := time.AfterFunc(maxComparisonTime, func() { isOverdue.Store(true) })
	defer timer.Stop()
	t.exporter.recordLock.RLock()
	defer t.exporter.recordLock.RUnlock()
	comparisons.routesByNewSource = t.groupByNewSource(routes)
	t.exporter.runInParallel(len(parts), func(index int) { parts[index].compareRoutes(t, routes, &isOverdue) })
	for _, part := range parts {
		for position, index := range part.indexes {
			if part.changes[position] != changeNone {
				part.unchanged.Remove(index)
			}
			if part.changes[position] == changeWithdrawal {
				part.withdrawnIDs = append(part.withdrawnIDs, routes[index].ID)
			}
		}
	}
	return comparisons
}

// comparisonPartSize is the number of comparisons that is worth another core. Every stream waits for those of a promotion.
const comparisonPartSize, promotionComparisonPartSize = 2048, 128

// comparisonPart is the share of a rulesComparison that one goroutine runs.
type comparisonPart struct {
	*rulesComparison
	// changes has the result for each of indexes.
	indexes []uint32
	changes []exportChange
}

func (p *comparisonPart) compareRoutes(t *Table, routes []Route, isOverdue *atomic.Bool) {
	comparer := newRouteComparer(t, p.sentRules, p.rules)
	getRoute := func(position int) *Route { return &routes[p.indexes[min(position, len(p.indexes)-1)]] }
	p.changes = make([]exportChange, len(p.indexes))
	for position := range p.indexes {
		// Later records load while this one is compared.
		const distance = 4
		far, near, published := getRoute(position+2*distance), getRoute(position+distance), getRoute(position)
		comparer.records.PrefetchDescriptor(far.AttributeID)
		comparer.records.PrefetchDescriptor(far.PreviousID)
		comparer.records.PrefetchString(near.AttributeID)
		comparer.records.PrefetchString(near.PreviousID)
		p.changes[position] = changeAnnouncement
		if published.Flags.Has(RouteIsPaced) || !isOverdue.Load() {
			p.changes[position] = comparer.compareRecords(published.ID, published.PreviousID, published.AttributeID)
		}
	}
}
