package config

import (
	"fmt"
	"slices"

	"nsfr/internal/config/pathpattern"
)

// IndexKind is the part of a route that an IndexKey names.
type IndexKind uint8

// The kinds of IndexKey. Every route has the key of kind IndexAll, and one whose AS path has no other AS that of kind IndexSoleAS.
const (
	IndexAll IndexKind = iota
	IndexAS
	IndexSoleAS
	IndexCommunity
	IndexLargeCommunity
	IndexExtendedCommunity
	IndexCondition
)

// IndexKey is a property of a route that takes one lookup to find.
type IndexKey struct {
	Kind IndexKind
	// IsAdministrator makes a key stand for every community with the first of its fields. The others are 0.
	IsAdministrator bool
	// Value holds the fields of a community. For another kind, its first element is an AS number or an index of Policy.ListConditions.
	Value CommunityFields
}

// maxIndexedASCount is the size of the largest AS list whose terms are listed under each of its numbers.
const maxIndexedASCount = 1024

// PolicyIndex lists the indexes of the terms that can match a route with each key, in ascending order. A term is under
// keys of which a matching route has at least one, except for a route whose AS path is empty or has an AS_SET.
type PolicyIndex map[IndexKey][]uint32

// IndexPolicy omits the terms that no route reaches. getRequirements returns pathpattern.Automaton.FindRequirements for
// a pattern. Of a term's conditions it chooses the one that the fewest other terms share.
func IndexPolicy(terms Policy, asLists map[string]ASList, getRequirements func(pattern string) pathpattern.Requirements) PolicyIndex {
	decidedRuns, conditions := decidedRunSet{}, terms.ListConditions()
	choices, termCounts, isDecided := make([][][]IndexKey, len(terms)), map[IndexKey]int{}, map[string]bool{}
	for termIndex, term := range terms {
		if match := fmt.Sprintf("%#v", term.Match); !isDecided[match] && !isDecided[matchOfAll] {
			var requirements pathpattern.Requirements
			if term.Match.ASPath != "" {
				requirements = getRequirements(term.Match.ASPath)
			}
			isDecided[match] = term.Action != ""
			numberSets := slices.Concat(requirements.NumberSets, term.Match.expandASLists(asLists))
			choices[termIndex] = append(decidedRuns.addTerm(term, requirements.Run), term.Match.listKeySets(numberSets, conditions)...)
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

func makeASKey(as uint32) IndexKey { return IndexKey{Kind: IndexAS, Value: CommunityFields{as}} }

// decidedRun stands for the routes whose path consists of as alone, and that meet conditions, a formatted Match without a pattern.
type decidedRun struct {
	as         uint32
	conditions string
}

// decidedRunSet holds the routes that the terms so far accept or reject.
type decidedRunSet map[decidedRun]bool

// addTerm returns a further key set for term, unless run is nil. In a filter with a term such as "^64501(_64501)*(_7)*$" for each
// downstream AS, every pattern matches the paths of AS 64501 alone, but only the first term is reached by them.
func (s decidedRunSet) addTerm(term Term, run *pathpattern.Run) [][]IndexKey {
	if run == nil {
		return nil
	}
	term.Match.ASPath = ""
	routes, sets := decidedRun{run.AS, fmt.Sprintf("%#v", term.Match)}, appendKeySet(nil, run.Successors, makeASKey)
	if !s[routes] && !s[decidedRun{run.AS, matchOfAll}] {
		sets[0] = append(sets[0], IndexKey{Kind: IndexSoleAS, Value: CommunityFields{run.AS}})
		s[routes] = term.Action != "" && run.MatchesEveryLength
	}
	return sets
}

// expandASLists returns the numbers of each short AS list of m.
func (m *Match) expandASLists(asLists map[string]ASList) (numberSets [][]uint32) {
	for _, name := range [...]string{m.ASList, m.OriginASList} {
		if name == "" || name == NeighborList {
			continue
		}
		var numbers []uint32
		for _, listed := range asLists[name] {
			for as := uint64(listed.Min); as <= uint64(listed.Max) && len(numbers) <= maxIndexedASCount; as++ {
				numbers = append(numbers, uint32(as))
			}
		}
		if len(numbers) <= maxIndexedASCount {
			numberSets = append(numberSets, numbers)
		}
	}
	return numberSets
}

// listKeySets returns at least one set of keys. A matching route has a key of each. A new kind of condition may add one.
func (m *Match) listKeySets(numberSets [][]uint32, conditions []PrefixCondition) (sets [][]IndexKey) {
	for _, numbers := range numberSets {
		sets = appendKeySet(sets, numbers, makeASKey)
	}
	sets = appendCommunityKeys(sets, IndexCommunity, m.Communities)
	sets = appendCommunityKeys(sets, IndexLargeCommunity, m.LargeCommunities)
	sets = appendCommunityKeys(sets, IndexExtendedCommunity, m.ExtendedCommunities)
	for _, condition := range m.ListConditions() {
		sets = append(sets, []IndexKey{{Kind: IndexCondition, Value: CommunityFields{uint32(slices.Index(conditions, condition))}}})
	}
	if len(sets) == 0 {
		return [][]IndexKey{{{Kind: IndexAll}}}
	}
	return sets
}

// appendCommunityKeys appends nothing if a range has several administrators.
func appendCommunityKeys[T AnyCommunity](sets [][]IndexKey, kind IndexKind, communities []T) [][]IndexKey {
	if slices.ContainsFunc(communities, func(community T) bool { return community.GetRange()[0].Min != community.GetRange()[0].Max }) {
		return sets
	}
	return appendKeySet(sets, communities, func(community T) IndexKey {
		first, isExact := community.GetRange().GetFirst()
		if isExact {
			return IndexKey{Kind: kind, Value: first}
		}
		return IndexKey{Kind: kind, IsAdministrator: true, Value: CommunityFields{first[0]}}
	})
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
