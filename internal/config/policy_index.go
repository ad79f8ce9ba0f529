package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"nsfr/internal/config/pathpattern"
)

// The cost of a term is the time of its test, in units of about 50 ns.
const (
	// MaximumPolicyCost limits the terms that every route is tested against, and those of each IndexKey.
	// Selection evaluates policies without a timeout, so this bounds the time of a commit and of a failover during one.
	MaximumPolicyCost = 64
	// slowPatternCost is that of a term whose pattern has no DFA. Any other term costs 1.
	slowPatternCost = 10
)

// IndexKind is the part of a route that an IndexKey names.
type IndexKind uint8

// The kinds of IndexKey. Every route has the key of kind IndexAll.
const (
	IndexAll IndexKind = iota
	IndexAS
	IndexCommunity
	IndexLargeCommunity
	IndexPrefixList
)

// IndexKey is a property of a route that takes one lookup to find.
type IndexKey struct {
	Kind IndexKind
	// Value holds an AS number or a community in its first element, or a large community.
	Value      [3]uint32
	PrefixList string
}

// PolicyIndex lists the indexes of the terms that can match a route with each key, in ascending order. A term is under
// keys of which a matching route has at least one, except for a route whose AS path is empty or has an AS_SET.
type PolicyIndex map[IndexKey][]uint32

// IndexPolicy omits the terms that no route reaches. getRequiredNumbers returns pathpattern.Automaton.FindRequiredNumbers for
// a pattern. Of a term's conditions it chooses the one that the fewest other terms share.
func IndexPolicy(terms Policy, getRequiredNumbers func(pattern string) [][]uint32) PolicyIndex {
	choices, termCounts, isDecided := make([][][]IndexKey, len(terms)), map[IndexKey]int{}, map[string]bool{}
	for termIndex, term := range terms {
		if match := fmt.Sprintf("%#v", term.Match); !isDecided[match] && !isDecided[matchOfAll] {
			isDecided[match], choices[termIndex] = term.Action != "", term.Match.listKeySets(getRequiredNumbers)
		}
		for _, key := range slices.Concat(choices[termIndex]...) {
			termCounts[key]++
		}
	}
	countSharingTerms := func(keys []IndexKey) (count int) {
		for _, key := range keys {
			count = max(count, termCounts[key])
		}
		return count
	}
	index := PolicyIndex{}
	for termIndex, keySets := range choices {
		if len(keySets) == 0 {
			continue
		}
		for _, key := range slices.MinFunc(keySets, func(a, b []IndexKey) int { return countSharingTerms(a) - countSharingTerms(b) }) {
			if listed := index[key]; len(listed) == 0 || listed[len(listed)-1] != uint32(termIndex) {
				index[key] = append(listed, uint32(termIndex))
			}
		}
	}
	return index
}

var matchOfAll = fmt.Sprintf("%#v", Match{})

// listKeySets returns at least one set of keys. A matching route has a key of each. A new kind of condition may add one.
func (m *Match) listKeySets(getRequiredNumbers func(pattern string) [][]uint32) (sets [][]IndexKey) {
	if m.ASPath != "" {
		for _, numbers := range getRequiredNumbers(m.ASPath) {
			sets = appendKeySet(sets, numbers, func(as uint32) IndexKey { return IndexKey{Kind: IndexAS, Value: [3]uint32{as}} })
		}
	}
	sets = appendKeySet(sets, m.Communities, func(c Community) IndexKey {
		return IndexKey{Kind: IndexCommunity, Value: [3]uint32{uint32(c)}}
	})
	sets = appendKeySet(sets, m.LargeCommunities, func(c LargeCommunity) IndexKey { return IndexKey{Kind: IndexLargeCommunity, Value: c} })
	if m.PrefixList != "" {
		sets = append(sets, []IndexKey{{Kind: IndexPrefixList, PrefixList: m.PrefixList}})
	}
	if len(sets) == 0 {
		return [][]IndexKey{{{Kind: IndexAll}}}
	}
	return sets
}

func appendKeySet[T any](sets [][]IndexKey, values []T, makeKey func(T) IndexKey) [][]IndexKey {
	if len(values) == 0 {
		return sets
	}
	keys := make([]IndexKey, len(values))
	for index, value := range values {
		keys[index] = makeKey(value)
	}
	return append(sets, keys)
}

func (k IndexKey) describeRoutes() string {
	switch k.Kind {
	case IndexAS:
		return fmt.Sprintf("a route through AS %d", k.Value[0])
	case IndexCommunity:
		return fmt.Sprintf("a route with the community %v", Community(k.Value[0]))
	case IndexLargeCommunity:
		return fmt.Sprintf("a route with the large community %v", LargeCommunity(k.Value))
	case IndexPrefixList:
		return fmt.Sprintf("a route in the prefix list %q", k.PrefixList)
	default:
		return "every route"
	}
}

// compiledPatterns holds the patterns of one config that fit its budget.
type compiledPatterns struct {
	compiler        pathpattern.Compiler
	automata        map[string]pathpattern.Automaton
	requiredNumbers map[string][][]uint32
}

func (p *compiledPatterns) getRequiredNumbers(source string) [][]uint32 {
	if _, isKnown := p.requiredNumbers[source]; !isKnown {
		p.requiredNumbers[source] = p.automata[source].FindRequiredNumbers()
	}
	return p.requiredNumbers[source]
}

func (p *compiledPatterns) getCost(term *Term) int {
	if term.Match.ASPath != "" && p.automata[term.Match.ASPath].States == nil {
		return slowPatternCost
	}
	return 1
}

// checkPolicyCost refuses a policy in which the terms of one key exceed MaximumPolicyCost.
func (v *validator) checkPolicyCost(name string, patterns *compiledPatterns) {
	terms, totalCost := v.router.Policies[name], 0
	for index := range terms {
		totalCost += patterns.getCost(&terms[index])
	}
	if totalCost <= MaximumPolicyCost {
		return
	}
	index := IndexPolicy(terms, patterns.getRequiredNumbers)
	getCost := func(key IndexKey) (cost int) {
		for _, termIndex := range index[key] {
			cost += patterns.getCost(&terms[termIndex])
		}
		return cost
	}
	costliest := slices.MaxFunc(slices.Collect(maps.Keys(index)), func(a, b IndexKey) int {
		return cmp.Or(getCost(a)-getCost(b), cmp.Compare(b.Kind, a.Kind), slices.Compare(b.Value[:], a.Value[:]),
			strings.Compare(b.PrefixList, a.PrefixList))
	})
	if cost := getCost(costliest); cost > MaximumPolicyCost {
		v.refuse(path{"policies", name}, "%s is tested against %d terms (%s), which cost %d units, but the limit is %d: "+
			`give each term a whole AS number as in "_174_", a community or a prefix list of its own, or join terms as in "_(174|3356)_"`,
			costliest.describeRoutes(), len(index[costliest]), formatTermIndexes(index[costliest]), cost, MaximumPolicyCost)
	}
}

func formatTermIndexes(indexes []uint32) string {
	const maxListedCount = 5
	var texts []string
	for _, index := range indexes[:min(len(indexes), maxListedCount)] {
		texts = append(texts, fmt.Sprintf("[%d]", index))
	}
	if len(indexes) > maxListedCount {
		texts = append(texts, fmt.Sprintf("and more up to [%d]", indexes[len(indexes)-1]))
	}
	return strings.Join(texts, ", ")
}
