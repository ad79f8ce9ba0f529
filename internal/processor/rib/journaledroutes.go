package rib

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A continued neighbor may hold any route that a prefix has had since its watermark. The standby's streams have recorded the
// current routes, so the journal keeps the replaced ones, and a promotion applies the neighbor's rules to those.
// Whatever it cannot evaluate counts as advertised, unless the rules reject the prefix itself.

const (
	// minJournaledRouteLimit plus two for each prefix bounds the journal of a reader that stays behind.
	minJournaledRouteLimit = 1 << 16
	// maxJournalEvaluationTime bounds the CPU time that a promotion spends on export policies, on each core.
	maxJournalEvaluationTime = 100 * time.Millisecond
)

// journaledRoute is a route that a change has replaced. Its attribute ID is 0 if the standby has never selected it.
type journaledRoute struct {
	prefixRoute
	// sequence is that of the change, as in mirroredEntry.
	sequence uint32
	// source is the neighbor from which this and all earlier routes of the prefix in the journal came, or else LocalSource.
	source route.SourceID
}

// recordChange precedes an exported change of the entry of id.
func (m *mirror) recordChange(id uint32, sequence uint64) {
	mirrored := m.entries.At(id)
	if !m.journaled.Has(id) {
		m.journaled.Add(id)
		mirrored.replacedSource = route.NoSource
	}
	mirrored.sequence = uint32(sequence)
	source := mirrored.entry.Source
	if source == route.NoSource || mirrored.entry.IsIGPRoute() && mirrored.fingerprint == 0 {
		return // No neighbor holds a route.
	}
	// The source of an entry without a fingerprint may be a guess.
	if mirrored.fingerprint == 0 || source != cmp.Or(mirrored.replacedSource, source) {
		source = route.LocalSource
	}
	mirrored.replacedSource = source
	m.replaced = append(m.replaced, journaledRoute{prefixRoute{id, mirrored.attributeID}, mirrored.sequence, source})
	if len(m.replaced) > minJournaledRouteLimit+2*m.entries.Len() {
		m.mergeReplacedRoutes()
	}
}

// mergeReplacedRoutes leaves one route for each prefix. It is unknown if it stands for several.
func (m *mirror) mergeReplacedRoutes() {
	var seen, repeated bitset.Set
	start := len(m.replaced)
	for _, replaced := range slices.Backward(m.replaced) {
		if seen.Has(replaced.id) {
			repeated.Add(replaced.id)
			continue
		}
		seen.Add(replaced.id)
		start--
		m.replaced[start] = replaced
	}
	m.replaced = slices.Delete(m.replaced, 0, start)
	for index, replaced := range m.replaced {
		if repeated.Has(replaced.id) {
			m.replaced[index].attributeID = 0
		}
	}
}

// markLiveAttributes sets the elements of isLive for the records that the mirror refers to.
func (m *mirror) markLiveAttributes(isLive []bool) {
	for id := range uint32(m.entries.Len()) {
		isLive[m.entries.At(id).attributeID] = true
	}
	for _, replaced := range m.replaced {
		isLive[replaced.attributeID] = true
	}
}

// assumeChangesAdvertised adds to each of members the prefixes of the replaced routes that it may hold.
// It needs the selection lock and exportTable.mutex.
func (t *table) assumeChangesAdvertised(members []*adjRIBOut, journal *journalReader) {
	slices.SortFunc(members, func(a, b *adjRIBOut) int {
		return cmp.Compare(b.progress.watermark.Sequence, a.progress.watermark.Sequence)
	})
	rulesByKey, membersByKey := map[filterKey]*exportRules{}, map[filterKey][]*adjRIBOut{}
	for _, out := range members {
		for _, rules := range out.listPossibleRules() {
			key := rules.getFilterKey()
			rulesByKey[key], membersByKey[key] = rules, append(membersByKey[key], out)
		}
	}
	keys := slices.Collect(maps.Keys(rulesByKey))
	timeout := maxJournalEvaluationTime * time.Duration(t.rib.coreCount) / time.Duration(max(len(keys), t.rib.coreCount))
	heldByKey := make([][][]*heldPrefixes, len(keys))
	t.rib.runInParallel(len(keys), func(index int) {
		heldByKey[index] = t.listReplacedRoutes(journal.mirror, rulesByKey[keys[index]], membersByKey[keys[index]], timeout)
	})
	heldByMember := make(map[*adjRIBOut][][]*heldPrefixes, len(members))
	for keyIndex, key := range keys {
		for position, out := range membersByKey[key] {
			heldByMember[out] = append(heldByMember[out], heldByKey[keyIndex][position])
		}
	}
	t.rib.runInParallel(len(members), func(index int) {
		out := members[index]
		for _, held := range slices.Concat(heldByMember[out]...) {
			held.addTo(&out.advertised, new(bitset.Set), out.stream.neighbor.source)
		}
		out.unconfirmed = bitset.Set{}
		out.advertisedCount.Store(int64(out.advertised.Len()))
	})
}

// listReplacedRoutes applies rules, which may be nil, once for all of members, whose watermarks descend.
// It returns, for each member, the disjoint parts of the prefixes that it may hold.
func (t *table) listReplacedRoutes(m *mirror, rules *exportRules, members []*adjRIBOut, timeout time.Duration) [][]*heldPrefixes {
	comparer := routeComparer{family: t.family, records: t.attributes.View, current: routeExporter{rules: rules}}
	filter, deadline := prefixFilter{rules: rules}, workDeadline{timeout: timeout}
	defer deadline.stop()
	var isHeld bitset.Set
	var parts []*heldPrefixes
	remaining, partsByMember := m.replaced, make([][]*heldPrefixes, len(members))
	for position, member := range members {
		part := new(heldPrefixes)
		for len(remaining) > 0 && m.isLater(remaining[len(remaining)-1].sequence, member.progress.watermark.Sequence) {
			replaced := remaining[len(remaining)-1]
			remaining = remaining[:len(remaining)-1]
			if isHeld.Has(replaced.id) || part.all.Has(replaced.id) || !filter.mayPass(replaced.id) {
				continue
			}
			// The standby's own record spares the neighbors without a filter every evaluation.
			isRecorded := member.advertised.Has(replaced.id) || member.unconfirmed.Has(replaced.id)
			isUnknown := rules == nil || replaced.attributeID == 0
			if isRecorded || isUnknown || deadline.hasPassed() || comparer.isExported(replaced.id, replaced.attributeID) {
				part.add(replaced.id, replaced.source)
			}
		}
		if part.all.Len() > 0 {
			isHeld.AddSet(&part.all)
			parts = append(parts, part)
		}
		partsByMember[position] = parts
	}
	return partsByMember
}
