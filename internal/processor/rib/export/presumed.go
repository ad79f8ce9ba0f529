package export

import (
	"cmp"
	"maps"
	"slices"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A successor lacks part of an Adj-RIB-Out if it had no standby, if that had not recorded everything, or if the neighbor
// was sent routes under other rules. It knows those rules, so it presumes that the neighbor holds what passes them.
//
// That costs nothing at the takeover. The rules are evaluated only before the presumption about a prefix would be lost:
// when its route is replaced, and when the neighbor's present rules reject it. A prefix that passes joins adjRIBOut.earlier.
// A route whose attributes are unknown passes unless the rules reject its prefix.

// presumption is guarded by Table.mutex.
type presumption struct {
	// presumedRules are distinct. A nil element stands for unknown rules, which may pass every route.
	presumedRules []*exportRules
	// presumedVersion is the version up to which the routes must be sent before the presumption ends,
	// unless End-of-RIB ends it.
	presumedVersion uint64
}

// filterKey is the part of a groupKey that decides which routes pass.
type filterKey groupKey

// getFilterKey accepts a nil receiver.
func (r *exportRules) getFilterKey() filterKey {
	if r == nil {
		return filterKey{}
	}
	key := filterKey(r.key)
	key.maxMessageSize, key.hasFourByteAS = 0, false
	return key
}

// presumeRules accepts nil.
func (p *presumption) presumeRules(rules *exportRules) {
	if !slices.ContainsFunc(p.presumedRules, func(other *exportRules) bool { return other.getFilterKey() == rules.getFilterKey() }) {
		p.presumedRules = append(slices.Clip(p.presumedRules), rules)
	}
}

// endFinishedPresumption needs Table.mutex.
func (out *adjRIBOut) endFinishedPresumption() {
	t := out.table
	if len(out.presumedRules) == 0 || out.hasStaleRoutes || t.unknown.Len() > 0 {
		return
	}
	if out.heldWithdrawals.limitPosition(out.getSentPosition()).version >= max(out.presumedVersion, t.knownVersion) {
		out.presumption = presumption{}
	}
}

// presumedPrefixes holds prefixes for which every neighbor but the route's source may have a route.
type presumedPrefixes struct {
	all      bitset.Set
	bySource map[route.SourceID][]uint32
}

func (h *presumedPrefixes) add(id uint32, source route.SourceID) {
	if h.bySource == nil {
		h.bySource = map[route.SourceID][]uint32{}
	}
	if !h.all.Has(id) {
		h.all.Add(id)
		h.bySource[source] = append(h.bySource[source], id)
	}
}

// addTo adds to set those that receiver may hold and excluded lacks. It accepts a nil receiver.
func (h *presumedPrefixes) addTo(set, excluded *bitset.Set, receiver route.SourceID) {
	if h == nil {
		return
	}
	ownIDs := slices.DeleteFunc(slices.Clone(h.bySource[receiver]), set.Has)
	set.AddDifference(&h.all, excluded)
	for _, id := range ownIDs {
		set.Remove(id)
	}
}

// prefixRoute is a prefix with the attribute ID of one of its routes.
type prefixRoute struct{ id, attributeID uint32 }

// formerRoute is a route that neighbors may have been sent. If only a previous processor has had
// its attributes, its attribute ID is 0 and source is set.
type formerRoute struct {
	prefixRoute
	source route.SourceID
}

// prefixFilter applies the part of a policy that depends only on the prefix.
type prefixFilter struct {
	// rules may be nil.
	rules   *exportRules
	results map[uint64]bool
}

// mayPass reports false if the rules reject every route of id.
func (f *prefixFilter) mayPass(id uint32) bool {
	return f.rules == nil || f.mayPassMask(f.rules.policy.GetListMask(id))
}

// mayPassPrefix is mayPass for a prefix that need not have an ID.
func (f *prefixFilter) mayPassPrefix(prefix route.Prefix) bool {
	if f.rules == nil {
		return true
	}
	return f.mayPassMask(f.rules.policy.MatchPrefix(prefix))
}

func (f *prefixFilter) mayPassMask(mask uint64) bool {
	result, isKnown := f.results[mask]
	if !isKnown {
		if f.results == nil {
			f.results = map[uint64]bool{}
		}
		result = f.rules.policy.MayAccept(mask)
		f.results[mask] = result
	}
	return result
}

// presumptionResults holds the prefixes that pass each of several rules.
type presumptionResults map[filterKey]*presumedPrefixes

// evaluatePresumptions applies each of rulesByKey to routes. The caller holds Exporter.recordLock.
func (t *Table) evaluatePresumptions(rulesByKey map[filterKey]*exportRules, routes []formerRoute) presumptionResults {
	const partSize = 256 // The first export of a takeover waits for about 2,000 routes.
	if len(routes) == 0 {
		return nil
	}
	keys, parts := slices.Collect(maps.Keys(rulesByKey)), slices.Collect(slices.Chunk(routes, partSize))
	sources, records := make([][]route.SourceID, len(keys)*len(parts)), t.locRIB.GetRecords()
	t.exporter.runInParallel(len(sources), func(index int) {
		rules, part := rulesByKey[keys[index/len(parts)]], parts[index%len(parts)]
		comparer, filter := newRouteComparer(t, nil, rules), prefixFilter{rules: rules}
		sources[index] = make([]route.SourceID, len(part))
		for position, former := range part {
			// Later records load while this one is evaluated.
			const distance = 4
			records.PrefetchDescriptor(part[min(position+2*distance, len(part)-1)].attributeID)
			if id := part[min(position+distance, len(part)-1)].attributeID; id != 0 {
				records.PrefetchString(id)
			}
			switch {
			case former.attributeID == 0 && filter.mayPass(former.id):
				sources[index][position] = cmp.Or(former.source, route.LocalSource)
			case former.attributeID != 0 && (rules == nil || comparer.isExported(former.id, former.attributeID)):
				origin, _, _ := bestpath.Split(t.family, records.Get(former.attributeID))
				sources[index][position] = origin.Source
			}
		}
	})
	results := presumptionResults{}
	for keyIndex, key := range keys {
		results[key] = new(presumedPrefixes)
		for partIndex, part := range parts {
			for position, source := range sources[keyIndex*len(parts)+partIndex] {
				if source != route.NoSource {
					results[key].add(part[position].id, source)
				}
			}
		}
	}
	return results
}

// replacedRoutes holds the prefixes of one publication whose previous routes the neighbors with a presumption may hold.
type replacedRoutes struct {
	// expired holds those that the cards have removed. A continued connection has the journal for them.
	replaced, expired presumptionResults
}

// findReplacedRoutes precedes the publication of routes. It returns nil if no neighbor has a presumption.
func (t *Table) findReplacedRoutes(routes []Route) *replacedRoutes {
	rulesByKey := map[filterKey]*exportRules{}
	t.mutex.Lock()
	for member := range t.iterateMembers {
		for _, rules := range member.presumedRules {
			rulesByKey[rules.getFilterKey()] = rules
		}
	}
	t.mutex.Unlock()
	if len(rulesByKey) == 0 {
		return nil
	}
	t.exporter.recordLock.RLock()
	defer t.exporter.recordLock.RUnlock()
	replaced, expired := t.listReplacedRoutes(routes)
	return &replacedRoutes{t.evaluatePresumptions(rulesByKey, replaced), t.evaluatePresumptions(rulesByKey, expired)}
}

// listReplacedRoutes returns the routes that routes replace.
func (t *Table) listReplacedRoutes(routes []Route) (replaced, expired []formerRoute) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// resolved holds the prefixes whose first route in routes stands for the unknown one.
	var resolved bitset.Set
	for index := range routes {
		published := &routes[index]
		flags, former := published.Flags, formerRoute{prefixRoute{published.ID, *t.attributeIDs.At(published.ID)}, published.PreviousSource}
		if flags.Has(RouteIsExpired) {
			expired = append(expired, formerRoute{prefixRoute: prefixRoute{id: published.ID}})
		}
		switch {
		case former.attributeID != 0:
			if former.attributeID != published.AttributeID {
				replaced = append(replaced, former)
			}
		case flags.Has(RouteIsUnchanged) && !flags.Has(RouteIsDisplaced), flags.Has(RouteIsExpired) && !t.unknown.Has(published.ID):
		case flags.Has(RouteIsDisplaced), resolved.Has(published.ID), t.unknown.Has(published.ID) && !flags.Has(RouteMatchesMirror),
			flags.Has(RouteIsResolved) && flags.Has(RouteIsUrgent):
			replaced = append(replaced, former)
		case flags.Has(RouteIsResolved | RouteMatchesMirror):
			resolved.Add(published.ID)
		}
	}
	return replaced, expired
}

// recordKnownRoute follows the publication of a route. It needs mutex.
func (t *Table) recordKnownRoute(published *Route) {
	// An unresolved entry is published without a route when it expires or is outdated.
	isKnown := published.AttributeID != 0 || !published.Flags.Has(RouteIsUnchanged|RouteIsExpired)
	if isKnown && t.unknown.Has(published.ID) {
		t.unknown.Remove(published.ID)
		t.knownVersion = t.position.version
	}
}

// recordReplacedRoutes is part of the publication. It accepts nil, and needs Table.mutex.
func (t *Table) recordReplacedRoutes(replaced *replacedRoutes) {
	if replaced == nil {
		return
	}
	for member := range t.iterateMembers {
		for _, rules := range member.presumedRules {
			member.addPresumedPrefixes(replaced.replaced[rules.getFilterKey()])
			if member.hasStaleRoutes {
				member.addPresumedPrefixes(replaced.expired[rules.getFilterKey()])
			}
		}
	}
}

// addPresumedRules makes the encoder evaluate the rules of a member that gets its batch. It needs Table.mutex.
func (e *encoder) addPresumedRules(member *adjRIBOut) {
	for _, rules := range member.presumedRules {
		if key := rules.getFilterKey(); key != member.group.rules.getFilterKey() && !member.isAbsent {
			if e.presumedRules == nil {
				e.presumedRules = map[filterKey]*exportRules{}
			}
			e.presumedRules[key] = rules
		}
	}
}

// evaluateRejectedRoutes follows encodeBatch.
func (e *encoder) evaluateRejectedRoutes(t *Table) {
	if len(e.presumedRules) == 0 {
		return
	}
	var rejected bitset.Set
	var routes []formerRoute
	rejected.UseArray()
	rejected.AddAll(e.rejectedIDs)
	for position, id := range e.ids {
		if e.attributeIDs[position] != 0 && rejected.Has(id) {
			routes = append(routes, formerRoute{prefixRoute: prefixRoute{id, e.attributeIDs[position]}})
		}
	}
	e.batch.presumed, e.presumedRules = t.evaluatePresumptions(e.presumedRules, routes), nil
}
