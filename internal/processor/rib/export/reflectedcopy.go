package export

import (
	"bytes"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A client has a copy of each path from each of its reflectors. The best path moves between them when a reflector fails or
// returns, and twice for each change, because the copies arrive one after the other (journal/reflected-copies.md).
//
// Invariant: an external neighbor is sent nothing when the published route of a prefix is replaced by a copy: a route of an internal
// neighbor that differs only in its source, ORIGINATOR_ID and CLUSTER_LIST. No export policy can match those, and
// neither source is external. So the neighbor's route, and any change that is still pending for it, are the same for both.

// routeReplacement is a route of a publication, by its index, with the attribute ID that was published before.
type routeReplacement struct{ index, previousID uint32 }

// Topology is a snapshot of the neighbors.
type Topology interface {
	// IsInternalSource reports whether source is a neighbor in the router's AS.
	IsInternalSource(source route.SourceID) bool
}

// markReflectedCopies sets routeIsCopy in routes. It precedes their publication, and needs Exporter.publishMutex.
func (t *Table) markReflectedCopies(routes []Route) {
	current := t.locRIB.GetTopology()
	replacements := t.listInternalReplacements(routes, current)
	if len(replacements) == 0 {
		return
	}
	t.exporter.recordLock.RLock()
	defer t.exporter.recordLock.RUnlock()
	records := t.locRIB.GetRecords()
	getIDs := func(position int) [2]uint32 {
		replacement := replacements[min(position, len(replacements)-1)]
		return [2]uint32{replacement.previousID, routes[replacement.index].AttributeID}
	}
	var lastIDs [2]uint32
	isCopy := false
	for position, replacement := range replacements {
		// Later records load while these are compared.
		const distance = 4
		ids, near, far := getIDs(position), getIDs(position+distance), getIDs(position+2*distance)
		for index := range ids {
			records.PrefetchDescriptor(far[index])
			records.PrefetchString(near[index])
		}
		if ids != lastIDs {
			lastIDs, isCopy = ids, areCopies(current, t.family, records.Get(ids[0]), records.Get(ids[1]))
		}
		if isCopy {
			routes[replacement.index].Flags |= routeIsCopy
		}
	}
}

// listInternalReplacements returns those of routes that replace a route of an internal neighbor.
func (t *Table) listInternalReplacements(routes []Route, current Topology) (replacements []routeReplacement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range routes {
		published := &routes[index]
		if published.AttributeID == 0 || !current.IsInternalSource(published.PreviousSource) {
			continue
		}
		if previousID := *t.attributeIDs.At(published.ID); previousID != 0 {
			replacements = append(replacements, routeReplacement{uint32(index), previousID})
		}
	}
	return replacements
}

// areCopies compares two records of bestpath.Append. A record can outlast its neighbor, whose source ID an external one may get.
func areCopies(current Topology, family route.Family, first, second []byte) bool {
	isInternal := func(origin bestpath.Origin) bool {
		return (origin.Kind == bestpath.KindClient || origin.Kind == bestpath.KindNonClient) && current.IsInternalSource(origin.Source)
	}
	firstOrigin, firstNextHop, firstBlock := bestpath.Split(family, first)
	secondOrigin, secondNextHop, secondBlock := bestpath.Split(family, second)
	return isInternal(firstOrigin) && isInternal(secondOrigin) && bytes.Equal(firstNextHop, secondNextHop) &&
		bgp.EqualExceptReflection(firstBlock, secondBlock)
}

// isInvisibleCopy reports whether a neighbor that was sent the published route under sentRules holds this one under rules.
func (p *Route) isInvisibleCopy(sentRules, rules *exportRules) bool {
	return p.Flags.Has(routeIsCopy) && !rules.key.isInternal && (sentRules == rules || sentRules.key == rules.key)
}
