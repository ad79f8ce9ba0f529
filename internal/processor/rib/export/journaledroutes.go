package export

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
)

// A continued neighbor may hold any route that a prefix has had since its watermark. The standby's streams have recorded the
// current routes, so the journal keeps the replaced ones, and a promotion applies the neighbor's rules to those.
// Whatever it cannot evaluate counts as advertised, unless the rules reject the prefix itself.

// maxJournalEvaluationTime bounds the CPU time that a promotion spends on export policies, on each core.
const maxJournalEvaluationTime = 100 * time.Millisecond

// assumeChangesAdvertised adds to each of members the prefixes of the replaced routes that it may hold.
// It needs Table.mutex.
func (t *Table) assumeChangesAdvertised(members []*adjRIBOut, promotion *Promotion) {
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
	coreCount := t.exporter.host.GetCoreCount()
	timeout := maxJournalEvaluationTime * time.Duration(coreCount) / time.Duration(max(len(keys), coreCount))
	presumedByKey := make([][][]*presumedPrefixes, len(keys))
	t.exporter.runInParallel(len(keys), func(index int) {
		presumedByKey[index] = t.findPresumedPrefixes(promotion, rulesByKey[keys[index]], membersByKey[keys[index]], timeout)
	})
	presumedByMember := make(map[*adjRIBOut][][]*presumedPrefixes, len(members))
	for keyIndex, key := range keys {
		for position, out := range membersByKey[key] {
			presumedByMember[out] = append(presumedByMember[out], presumedByKey[keyIndex][position])
		}
	}
	t.exporter.runInParallel(len(members), func(index int) {
		out := members[index]
		for _, presumed := range slices.Concat(presumedByMember[out]...) {
			presumed.addTo(&out.advertised, new(bitset.Set), out.stream.neighbor.source)
		}
		out.unconfirmed = bitset.Set{}
		out.advertisedCount.Store(int64(out.advertised.Len()))
	})
}

// findPresumedPrefixes applies rules, which may be nil, once for all of members, whose watermarks descend.
// It returns, for each member, the disjoint parts of the prefixes that it may hold.
func (t *Table) findPresumedPrefixes(
	promotion *Promotion, rules *exportRules, members []*adjRIBOut, timeout time.Duration,
) [][]*presumedPrefixes {
	comparer := routeComparer{family: t.family, records: promotion.Records, current: routeExporter{rules: rules}}
	filter, deadline := prefixFilter{rules: rules}, workDeadline{timeout: timeout}
	defer deadline.stop()
	var isPresumed bitset.Set
	var parts []*presumedPrefixes
	reader, partsByMember := promotion.Mirror.NewReplacedReader(), make([][]*presumedPrefixes, len(members))
	for position, member := range members {
		part := new(presumedPrefixes)
		for replaced := range reader.ReadAfter(member.progress.watermark.Sequence) {
			if isPresumed.Has(replaced.ID) || part.all.Has(replaced.ID) || !filter.mayPass(replaced.ID) {
				continue
			}
			// The standby's own record spares the neighbors without a filter every evaluation.
			isRecorded := member.advertised.Has(replaced.ID) || member.unconfirmed.Has(replaced.ID)
			isUnknown := rules == nil || replaced.AttributeID == 0
			if isRecorded || isUnknown || deadline.hasPassed() || comparer.isExported(replaced.ID, replaced.AttributeID) {
				part.add(replaced.ID, replaced.Source)
			}
		}
		if part.all.Len() > 0 {
			isPresumed.AddSet(&part.all)
			parts = append(parts, part)
		}
		partsByMember[position] = parts
	}
	return partsByMember
}
