package rib

import (
	"bytes"
	"maps"
	"slices"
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

func newRouteComparer(t *table, previousRules, rules *exportRules) *routeComparer {
	return &routeComparer{family: t.family, records: t.getRecords(), previous: routeExporter{rules: previousRules}, current: routeExporter{rules: rules}}
}

// compareRecords compares two records of the prefix id. previousID is 0 for a record of another source.
func (c *routeComparer) compareRecords(id, previousID, currentID uint32) exportChange {
	inputs := comparisonInputs{previousID, currentID, c.previous.rules.policy.getListMask(id), c.current.rules.policy.getListMask(id)}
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
		if previous.source == current.source && bytes.Equal(previous.nextHop, current.nextHop) && bytes.Equal(previous.block, current.block) {
			c.lastResult = changeNone
		}
	}
	return c.lastResult
}

// isExported reports whether the current rules pass a record of the prefix id, whatever its encoded size.
func (c *routeComparer) isExported(id, attributeID uint32) bool {
	inputs := comparisonInputs{currentID: attributeID, currentMask: c.current.rules.policy.getListMask(id)}
	if inputs != c.lastExportInputs {
		c.lastExportInputs = inputs
		c.wasExported = c.current.exportRecord(c.family, c.records.Get(attributeID), inputs.currentMask).source != route.NoSource
	}
	return c.wasExported
}

// routeComparisons tell which routes of one publication reach the neighbors in a form that they hold already,
// and which as a withdrawal.
type routeComparisons struct {
	// rulesVersion is that of the exportTable when the comparisons were listed.
	rulesVersion uint64
	byRules      map[[2]groupKey]*rulesComparison
	// selectedRules holds the export rules of the configs that a commit has replaced between a selection and this publication.
	selectedRules map[memberVersion]*exportRules
	// idsByNewSource holds the prefixes whose route has replaced that of another source.
	idsByNewSource map[route.SourceID][]uint32
	// last is the latest result of find, which the members of a group usually share.
	last *rulesComparison
}

type memberVersion struct {
	member        *adjRIBOut
	configVersion uint32
}

// findSelectedRules returns nil unless a commit has overtaken the route, and the member has rules in its config.
func (c *routeComparisons) findSelectedRules(member *adjRIBOut, published *publishedRoute) *exportRules {
	if c == nil || len(c.selectedRules) == 0 || published.flags.has(routeIsProvisional) || !member.table.export.outdated.Has(published.id) {
		return nil
	}
	return c.selectedRules[memberVersion{member, published.configVersion}]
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
func (c *routeComparisons) isChanged(sentRules, rules *exportRules, published *publishedRoute, index int) bool {
	if published.needsComparison(sentRules, rules) {
		return !c.find(sentRules, rules).unchanged.Has(uint32(index))
	}
	return !published.flags.has(routeIsUnchanged)
}

func (p *publishedRoute) needsComparison(sentRules, rules *exportRules) bool {
	return p.hasNewSource() || p.previousID != 0 && (p.previousID != p.attributeID || sentRules != rules && sentRules.key != rules.key)
}

// hasNewSource reports whether the route is a bulk change that replaces a route of another source.
func (p *publishedRoute) hasNewSource() bool {
	return p.previousID == 0 && p.previousSource != route.NoSource && !p.flags.has(routeIsUrgent|routeMatchesMirror)
}

// listComparisons returns the comparisons that the publication of routes needs, without their results.
func (e *exportTable) listComparisons(routes []publishedRoute) *routeComparisons {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	comparisons := &routeComparisons{rulesVersion: e.rulesVersion, byRules: map[[2]groupKey]*rulesComparison{}, selectedRules: map[memberVersion]*exportRules{}}
	// prefixes is nil for all routes.
	addRoutes := func(sentRules, rules *exportRules, prefixes *bitset.Set) {
		for index := range routes {
			if published := &routes[index]; (prefixes == nil || prefixes.Has(published.id)) && published.needsComparison(sentRules, rules) {
				comparisons.find(sentRules, rules).unchanged.Add(uint32(index))
			}
		}
	}
	for _, group := range e.groups {
		addRoutes(group.rules, group.rules, nil)
		for _, member := range group.members {
			for index := range member.unchecked {
				addRoutes(member.unchecked[index].rules, group.rules, &member.unchecked[index].Set)
			}
		}
	}
	for _, earlier := range e.earlierExports {
		comparisons.addOvertakenRoutes(e, earlier, routes)
	}
	return comparisons
}

// addOvertakenRoutes lists a comparison under the rules of earlier for each of routes that was selected under it.
func (c *routeComparisons) addOvertakenRoutes(e *exportTable, earlier *earlierExport, routes []publishedRoute) {
	isOvertaken := func(published publishedRoute) bool { return published.configVersion == earlier.version }
	if earlier.version == 0 || earlier.isMirrored || !slices.ContainsFunc(routes, isOvertaken) {
		return
	}
	for member := range e.iterateMembers {
		rules := member.findEarlierRules(earlier)
		if rules == nil || !member.isInCommit() {
			continue
		}
		c.selectedRules[memberVersion{member, earlier.version}] = rules
		for index, published := range routes {
			if unchecked := member.findUnchecked(published.id); unchecked != nil && isOvertaken(published) && published.needsComparison(unchecked.rules, rules) {
				c.find(unchecked.rules, rules).unchanged.Add(uint32(index))
			}
		}
	}
}

// maxComparisonTime bounds how long a publication delays the next one. The remaining route changes
// are then sent without a comparison. Those of the reselector are exempt, because it paces them.
const maxComparisonTime = 500 * time.Millisecond

// compareRoutes returns nil if no bulk change has a predecessor. Only the publisher calls it.
func (t *table) compareRoutes(routes []publishedRoute) *routeComparisons {
	if !slices.ContainsFunc(routes, func(published publishedRoute) bool { return published.previousID != 0 || published.hasNewSource() }) {
		return nil
	}
	comparisons := t.export.listComparisons(routes)
	list, start := slices.Collect(maps.Values(comparisons.byRules)), time.Now()
	t.rib.exporter.encoding.RLock()
	defer t.rib.exporter.encoding.RUnlock()
	comparisons.idsByNewSource = t.groupByNewSource(routes)
	t.rib.runInParallel(len(list), func(listIndex int) {
		comparison := list[listIndex]
		comparer := newRouteComparer(t, comparison.sentRules, comparison.rules)
		deadline := workDeadline{timeout: maxComparisonTime - time.Since(start)}
		defer deadline.stop()
		for index := range comparison.unchanged.All() {
			published, change := &routes[index], changeAnnouncement
			if published.flags.has(routeIsPaced) || !deadline.hasPassed() {
				change = comparer.compareRecords(published.id, published.previousID, published.attributeID)
			}
			if change != changeNone {
				comparison.unchanged.Remove(index)
			}
			if change == changeWithdrawal {
				comparison.withdrawnIDs = append(comparison.withdrawnIDs, published.id)
			}
		}
	})
	return comparisons
}
