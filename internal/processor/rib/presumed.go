package rib

import (
	"maps"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A successor lacks part of an Adj-RIB-Out if it had no standby, if that had not recorded everything, or if the neighbor
// was sent routes under other rules. It knows those rules, so it presumes that the neighbor holds what passes them.
//
// That costs nothing at the takeover. The rules are evaluated only before the presumption about a prefix would be lost:
// when its route is replaced, and when the neighbor's present rules reject it. A prefix that passes joins adjRIBOut.earlier.

// presumption is guarded by exportTable.mutex.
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

// endFinishedPresumption needs exportTable.mutex.
func (out *adjRIBOut) endFinishedPresumption() {
	if len(out.presumedRules) > 0 && !out.holdsStaleRoutes && out.getSentPosition().version >= out.presumedVersion {
		out.presumption = presumption{}
	}
}

// heldPrefixes holds prefixes for which every neighbor but the route's source may have a route.
type heldPrefixes struct {
	all      bitset.Set
	bySource map[route.SourceID][]uint32
}

func (h *heldPrefixes) add(id uint32, source route.SourceID) {
	if h.bySource == nil {
		h.bySource = map[route.SourceID][]uint32{}
	}
	if !h.all.Has(id) {
		h.all.Add(id)
		h.bySource[source] = append(h.bySource[source], id)
	}
}

// addTo adds to set those that receiver may hold. It accepts a nil receiver.
func (h *heldPrefixes) addTo(set *bitset.Set, receiver route.SourceID) {
	if h == nil {
		return
	}
	ownIDs := slices.DeleteFunc(slices.Clone(h.bySource[receiver]), set.Has)
	set.AddSet(&h.all)
	for _, id := range ownIDs {
		set.Remove(id)
	}
}

// prefixRoute is a prefix with the attribute ID of one of its routes.
type prefixRoute struct{ id, attributeID uint32 }

// presumptionResults holds the prefixes that pass each of several rules.
type presumptionResults map[filterKey]*heldPrefixes

// evaluatePresumptions applies each of rulesByKey to routes. The caller holds exporter.encoding.
func (t *table) evaluatePresumptions(rulesByKey map[filterKey]*exportRules, routes []prefixRoute) presumptionResults {
	const partSize = 8192
	keys, parts := slices.Collect(maps.Keys(rulesByKey)), slices.Collect(slices.Chunk(routes, partSize))
	sources, records := make([][]route.SourceID, len(keys)*len(parts)), t.getRecords()
	t.rib.runInParallel(len(sources), func(index int) {
		rules, part := rulesByKey[keys[index/len(parts)]], parts[index%len(parts)]
		comparer := newRouteComparer(t, nil, rules)
		sources[index] = make([]route.SourceID, len(part))
		for position, presumed := range part {
			if rules == nil || comparer.isExported(presumed.id, presumed.attributeID) {
				origin, _, _ := splitBestPath(t.family, records.Get(presumed.attributeID))
				sources[index][position] = origin.source
			}
		}
	})
	results := presumptionResults{}
	for keyIndex, key := range keys {
		results[key] = new(heldPrefixes)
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

// addTo adds to set the prefixes that receiver may hold under presumedRules.
func (r presumptionResults) addTo(set *bitset.Set, presumedRules []*exportRules, receiver route.SourceID) {
	for _, rules := range presumedRules {
		r[rules.getFilterKey()].addTo(set, receiver)
	}
}

// replacedRoutes holds the prefixes of one publication whose previous routes the neighbors with a presumption may hold.
type replacedRoutes struct {
	passed presumptionResults
	// unknown holds those of a previous processor, whose attributes this one has never had.
	unknown heldPrefixes
}

// findReplacedRoutes precedes the publication of routes. It returns nil if no neighbor has a presumption.
func (t *table) findReplacedRoutes(routes []publishedRoute) *replacedRoutes {
	e, rulesByKey := &t.export, map[filterKey]*exportRules{}
	e.mutex.Lock()
	for member := range e.iterateMembers {
		for _, rules := range member.presumedRules {
			rulesByKey[rules.getFilterKey()] = rules
		}
	}
	e.mutex.Unlock()
	if len(rulesByKey) == 0 {
		return nil
	}
	t.rib.exporter.encoding.RLock()
	defer t.rib.exporter.encoding.RUnlock()
	replaced := new(replacedRoutes)
	replaced.passed = t.evaluatePresumptions(rulesByKey, e.listReplacedRoutes(routes, &replaced.unknown))
	return replaced
}

// listReplacedRoutes returns the published routes that routes replace, and adds the prefixes of unknown ones to unknown.
func (e *exportTable) listReplacedRoutes(routes []publishedRoute, unknown *heldPrefixes) (known []prefixRoute) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The attributes of an unresolved entry are unknown, so those of its first route stand for them.
	var resolved bitset.Set
	for index := range routes {
		published := &routes[index]
		switch replacedID := *e.attributeIDs.At(published.id); {
		case published.flags.has(routeIsExpired):
			unknown.add(published.id, route.NoSource)
		case replacedID != 0 && replacedID != published.attributeID:
			known = append(known, prefixRoute{published.id, replacedID})
		case replacedID != 0 || published.flags.has(routeIsUnchanged) && !published.flags.has(routeIsDisplaced):
		case published.flags.has(routeIsDisplaced) || resolved.Has(published.id):
			unknown.add(published.id, published.previousSource)
		case published.flags.has(routeIsResolved) && published.flags.has(routeIsUrgent):
			unknown.add(published.id, published.previousSource)
		case published.flags.has(routeIsResolved | routeMatchesMirror):
			resolved.Add(published.id)
		}
	}
	return known
}

// recordReplacedRoutes is part of the publication. It accepts nil, and needs exportTable.mutex.
func (e *exportTable) recordReplacedRoutes(replaced *replacedRoutes) {
	if replaced == nil {
		return
	}
	for member := range e.iterateMembers {
		source := member.stream.neighbor.source
		replaced.passed.addTo(&member.additions, member.presumedRules, source)
		// A continued connection counts every prefix with an unknown route as advertised.
		if member.holdsStaleRoutes && len(member.presumedRules) > 0 {
			replaced.unknown.addTo(&member.additions, source)
		}
	}
}

// addPresumedRules makes the encoder evaluate the rules of a member that gets its batch. It needs exportTable.mutex.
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
func (e *encoder) evaluateRejectedRoutes(t *table) {
	if len(e.presumedRules) == 0 {
		return
	}
	var rejected bitset.Set
	var routes []prefixRoute
	rejected.UseArray()
	rejected.AddAll(e.rejectedIDs)
	for position, id := range e.ids {
		if e.attributeIDs[position] != 0 && rejected.Has(id) {
			routes = append(routes, prefixRoute{id, e.attributeIDs[position]})
		}
	}
	e.batch.presumed, e.presumedRules = t.evaluatePresumptions(e.presumedRules, routes), nil
}
