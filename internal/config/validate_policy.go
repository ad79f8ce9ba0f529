package config

import (
	"cmp"
	"maps"
	"slices"

	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
)

const maximumPrependCount = 32

func (v *validator) checkChainNames(field path, chain PolicyChain) {
	for _, name := range chain.ListNames() {
		_, isDefined := v.router.Policies[name]
		v.require(isDefined || isBuiltInPolicy(name), field, "policy %q is not defined", name)
	}
}

func (v *validator) checkPolicies() {
	for _, name := range slices.Sorted(maps.Keys(v.router.Policies)) {
		field, terms := path{"policies", name}, v.router.Policies[name]
		v.checkText(field, name)
		v.require(name != "" && !isBuiltInPolicy(name), field, "the name %q is reserved", name)
		isNamed := map[string]bool{}
		for index := range terms {
			term := &terms[index]
			v.checkText(field.With(index, "name"), term.Name)
			v.require(term.Name == "" || !isNamed[term.Name], field.With(index, "name"), "an earlier term is named %q too", term.Name)
			isNamed[term.Name] = true
			v.checkMatch(field.With(index, "match"), &term.Match)
			v.checkSet(field.With(index, "set"), &term.Set)
			v.require(term.Action == "" || term.Action == Accept || term.Action == Reject, field.With(index, "action"),
				"%q is neither accept nor reject", term.Action)
		}
		v.checkConditionCount(field, len(terms.ListConditions()))
	}
	summaries := map[PolicyChain]chainSummary{}
	for index := range v.router.Neighbors {
		v.checkNeighborPolicies(index, summaries)
	}
}

func (v *validator) checkConditionCount(field path, count int) {
	v.require(count <= MaximumConditionCount, field,
		"uses %d prefix lists, but the limit is %d (each distinct covered_by, prefix_length, rpki and default_originate counts as one)",
		count, MaximumConditionCount)
}

func (v *validator) checkMatch(field path, match *Match) {
	for _, use := range [...]struct{ field, name string }{{"prefix_list", match.PrefixList}, {"covered_by", match.CoveredBy}} {
		_, isDefined := v.router.PrefixLists[use.name]
		v.require(isDefined || use.name == "" || use.name == NeighborList, field.With(use.field), "prefix list %q is not defined", use.name)
	}
	for _, use := range [...]struct{ field, name string }{{"as_list", match.ASList}, {"origin_as_list", match.OriginASList}} {
		_, isDefined := v.router.ASLists[use.name]
		v.require(isDefined || use.name == "" || use.name == NeighborList, field.With(use.field), "AS list %q is not defined", use.name)
	}
	for maxLength, ranges := range match.PrefixLength.iterateFamilies {
		for _, lengths := range ranges {
			v.require(lengths.Max <= uint32(maxLength), field.With("prefix_length"),
				"%s exceeds the longest prefix, %d", lengths, maxLength)
		}
	}
	if bounds := match.ASPathLength; bounds.Max != nil {
		v.require(bounds.Min <= *bounds.Max, field.With("as_path_length"), "ge %d exceeds le %d", bounds.Min, *bounds.Max)
	}
	v.checkPattern(field.With("as_path"), match.ASPath)
}

// checkPattern parses each distinct pattern once, and none beyond the limit.
func (v *validator) checkPattern(field path, source string) {
	if source == "" || v.checkedPatterns[source] || v.patternTextSize > pathpattern.MaximumTextSize {
		return
	}
	v.patternTextSize += len(source)
	if v.patternTextSize > pathpattern.MaximumTextSize {
		v.refuse(field, "the as_path patterns up to this one exceed the budget of %d bytes", pathpattern.MaximumTextSize)
		return
	}
	v.checkedPatterns[source] = true
	if err := pathpattern.CheckSyntax(source); err != nil {
		v.require(false, field, "%v", cmp.Or(pathpattern.CheckBrackets(source), err))
	}
}

// permanentAttributes are mandatory, belong to the routes' encoding, or prevent loops and leaks.
var permanentAttributes = []bgp.AttributeType{
	bgp.AttributeOrigin, bgp.AttributeASPath, bgp.AttributeNextHop, bgp.AttributeLocalPreference, bgp.AttributeOriginatorID,
	bgp.AttributeClusterList, bgp.AttributeMPReach, bgp.AttributeMPUnreach, bgp.AttributeAS4Path, bgp.AttributeAS4Aggregator,
	bgp.AttributeOnlyToCustomer,
}

func (v *validator) checkSet(field path, set *Set) {
	v.require(set.Prepend >= 0 && set.Prepend <= maximumPrependCount, field.With("prepend"),
		"%d is not from 0 to %d: it is the number of copies, not an AS number", set.Prepend, maximumPrependCount)
	checkAdditions(v, field.With("add_communities"), set.AddCommunities)
	checkAdditions(v, field.With("add_large_communities"), set.AddLargeCommunities)
	checkAdditions(v, field.With("add_extended_communities"), set.AddExtendedCommunities)
	for _, code := range set.RemoveAttributes {
		if v.require(code >= 1 && code <= 255, field.With("remove_attributes"), "%d is not a type code from 1 to 255", code) {
			v.require(!slices.Contains(permanentAttributes, bgp.AttributeType(code)), field.With("remove_attributes"),
				"%d is %s, which a policy cannot remove", code, bgp.AttributeType(code))
		}
	}
	if hops := set.NextHop; len(hops) > 1 {
		v.require(len(hops) == 2 && hops[0].Address.BitLen()+hops[1].Address.BitLen() == 32+128, field.With("next_hop"),
			"%v is neither one value nor an address of each family", hops)
	}
}

func checkAdditions[T AnyCommunity](v *validator, field path, communities []T) {
	for _, community := range communities {
		if _, isExact := community.GetRange().GetFirst(); !isExact {
			v.require(false, field, "%v is a range, which a policy can match or remove but not add", community)
		}
	}
}

// chainSummary holds what the terms of a chain demand of a neighbor that uses it.
type chainSummary struct {
	conditionCount               int
	needsPrefixList, needsASList bool
	matchesRPKI                  bool
	nextHopKeywords              map[string]bool
}

func summarizeChain(terms Policy) chainSummary {
	summary := chainSummary{conditionCount: len(terms.ListConditions()), nextHopKeywords: map[string]bool{}}
	for index := range terms {
		match := &terms[index].Match
		summary.needsPrefixList = summary.needsPrefixList || match.PrefixList == NeighborList || match.CoveredBy == NeighborList
		summary.needsASList = summary.needsASList || match.ASList == NeighborList || match.OriginASList == NeighborList
		summary.matchesRPKI = summary.matchesRPKI || len(match.RPKI) > 0
		for _, nextHop := range terms[index].Set.NextHop {
			summary.nextHopKeywords[nextHop.Keyword] = true
		}
	}
	return summary
}

// checkNeighborPolicies checks the chains of one neighbor against its other settings.
func (v *validator) checkNeighborPolicies(neighborIndex int, summaries map[PolicyChain]chainSummary) {
	field, neighbor := path{"neighbors", neighborIndex}, &v.router.Neighbors[neighborIndex]
	_, hasPrefixList := v.router.PrefixLists[cmp.Or(neighbor.PrefixList, NeighborList)]
	_, hasASList := v.router.ASLists[cmp.Or(neighbor.ASList, NeighborList)]
	v.require(hasPrefixList || neighbor.PrefixList == "", field.With("prefix_list"), "prefix list %q is not defined", neighbor.PrefixList)
	v.require(hasASList || neighbor.ASList == "", field.With("as_list"), "AS list %q is not defined", neighbor.ASList)
	for _, use := range v.router.listChainUses(neighborIndex) {
		summary, isKnown := summaries[use.chain]
		if !isKnown {
			summary = summarizeChain(v.router.JoinPolicies(use.chain))
			summaries[use.chain] = summary
		}
		const missingFormat = "is required, because policy %s matches " + NeighborList
		v.require(!summary.needsPrefixList || hasPrefixList || neighbor.PrefixList != "", field.With("prefix_list"),
			missingFormat, use.chain)
		v.require(!summary.needsASList || hasASList || neighbor.ASList != "", field.With("as_list"), missingFormat, use.chain)
		if use.isImport {
			v.require(!summary.nextHopKeywords[NextHopSelf], use.field,
				"policy %s sets next_hop: self, which applies only on export", use.chain)
		} else {
			v.require(!summary.nextHopKeywords[NextHopDiscard], use.field,
				"policy %s sets next_hop: discard, which applies only on import", use.chain)
			v.require(!summary.matchesRPKI, use.field,
				"policy %s matches rpki, which applies only on import: add a community there, and match that on export", use.chain)
		}
		if !use.isImport && IsEnabled(neighbor.DefaultOriginate) {
			v.checkConditionCount(use.field, summary.conditionCount+1)
		} else if len(use.chain.ListNames()) > 1 {
			v.checkConditionCount(use.field, summary.conditionCount)
		}
	}
	v.checkExternalSettings(field, neighbor)
}

func (v *validator) checkExternalSettings(field path, neighbor *Neighbor) {
	if neighbor.AS == v.router.AS {
		const format = "applies only to eBGP, but the neighbor is in the local AS %d"
		v.require(neighbor.LocalAS == 0, field.With("local_as"), format, neighbor.AS)
		v.require(neighbor.Role == bgp.NoRole, field.With("role"), format, neighbor.AS)
		v.require(!IsEnabled(neighbor.RemovePrivateAS), field.With("remove_private_as"), format, neighbor.AS)
	} else if neighbor.LocalAS != 0 {
		v.checkAS(field.With("local_as"), neighbor.LocalAS)
		v.require(neighbor.LocalAS != neighbor.AS, field.With("local_as"), "%d is the neighbor's own AS", neighbor.LocalAS)
	}
	v.require(neighbor.Role != bgp.NoRole || !IsEnabled(neighbor.RequireRole), field.With("require_role"), "needs a role")
}

// IsEnabled reads a setting whose default is false.
func IsEnabled(setting *bool) bool { return setting != nil && *setting }
