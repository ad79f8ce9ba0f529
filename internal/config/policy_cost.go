package config

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"nsfr/internal/config/pathpattern"
)

// The cost of a term is the time of its test, in units of about 50 ns. Selection evaluates policies
// without a timeout, so the limits bound the time of a commit and of a failover during one.
const (
	// MaximumPolicyCost limits the terms that every route is tested against.
	MaximumPolicyCost = 64
	// MaximumRouteCost limits the terms of all keys of one route: those of every route, of the prefix lists that contain one
	// prefix, of routeASCount AS numbers and of routeCommunityCount communities. Each of the latter is chosen to add the most,
	// so any other AS number or community adds at most as much as the last chosen one. No route's cost outgrows its size.
	MaximumRouteCost                  = 128
	routeASCount, routeCommunityCount = 10, 32
	// A term costs 1, or slowPatternCost if its pattern has no DFA. Each AS list adds 1, as do rangesPerUnit ranges of communities.
	slowPatternCost, rangesPerUnit = 10, 8
)

func (r *costlyRoute) describeRoutes(key IndexKey) string {
	fields := key.Value
	switch {
	case key.IsAdministrator:
		return fmt.Sprintf("a route with a community of %d", fields[0])
	case key.Kind == IndexAS:
		return fmt.Sprintf("a route through AS %d", fields[0])
	case key.Kind == IndexSoleAS:
		return fmt.Sprintf("a route through no AS but %d", fields[0])
	case key.Kind == IndexCommunity:
		return fmt.Sprintf("a route with the community %v", Community(fields[0]<<16|fields[1]))
	case key.Kind == IndexLargeCommunity:
		return fmt.Sprintf("a route with the large community %v", LargeCommunity{fields[0], fields[1], fields[2]})
	case key.Kind == IndexExtendedCommunity:
		return fmt.Sprintf("a route with an extended community of %d", fields[0])
	case key.Kind == IndexAll:
		return "every route"
	case r.conditions[fields[0]].PrefixList != "":
		return fmt.Sprintf("a route in the prefix list %q", r.conditions[fields[0]].PrefixList)
	default:
		return "a route with a matching prefix_length or rpki"
	}
}

// compiledPatterns holds the patterns of one config that fit its budget.
type compiledPatterns struct {
	compiler     pathpattern.Compiler
	automata     map[string]pathpattern.Automaton
	requirements map[string]pathpattern.Requirements
}

func (p *compiledPatterns) getRequirements(source string) pathpattern.Requirements {
	if _, isKnown := p.requirements[source]; !isKnown {
		p.requirements[source] = p.automata[source].FindRequirements()
	}
	return p.requirements[source]
}

func (p *compiledPatterns) getCost(term *Term) int {
	match, set, cost := &term.Match, &term.Set, 1
	if match.ASPath != "" && p.automata[match.ASPath].States == nil {
		cost = slowPatternCost
	}
	for _, name := range [...]string{match.ASList, match.OriginASList} {
		cost += min(len(name), 1)
	}
	rangeCount := countRanges(match.Communities, set.RemoveCommunities) + countRanges(match.LargeCommunities, set.RemoveLargeCommunities) +
		countRanges(match.ExtendedCommunities, set.RemoveExtendedCommunities)
	return cost + rangeCount/rangesPerUnit
}

func countRanges[T AnyCommunity](matched, removed []T) (count int) {
	for _, community := range slices.Concat(matched, removed) {
		if _, isExact := community.GetRange().GetFirst(); !isExact {
			count++
		}
	}
	return count
}

// costlyRoute is a set of keys that one route may have, with the terms that it is tested against.
type costlyRoute struct {
	index      PolicyIndex
	conditions []PrefixCondition
	termCosts  []int
	isTested   []bool
	cost       int
	// keys omits the key of every route, and those that added no term.
	keys []IndexKey
}

func (r *costlyRoute) getAddedCost(key IndexKey) (cost int) {
	for _, termIndex := range r.index[key] {
		if !r.isTested[termIndex] {
			cost += r.termCosts[termIndex]
		}
	}
	return cost
}

func (r *costlyRoute) addKey(key IndexKey) {
	addedCost := r.getAddedCost(key)
	if addedCost > 0 && key.Kind != IndexAll {
		r.keys = append(r.keys, key)
	}
	r.cost += addedCost
	for _, termIndex := range r.index[key] {
		r.isTested[termIndex] = true
	}
}

// listKeys returns the keys of the index that have one of kinds, in a fixed order.
func (r *costlyRoute) listKeys(kinds ...IndexKind) []IndexKey {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(r.index)), func(key IndexKey) bool { return !slices.Contains(kinds, key.Kind) })
	slices.SortFunc(keys, func(a, b IndexKey) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), slices.Compare(a.Value[:], b.Value[:]),
			strings.Compare(strconv.FormatBool(a.IsAdministrator), strconv.FormatBool(b.IsAdministrator)))
	})
	return keys
}

// addCostliestKeys adds up to count of keys, each time the one that adds the most. It stops above MaximumRouteCost.
func (r *costlyRoute) addCostliestKeys(keys []IndexKey, count int) {
	for ; count > 0 && r.cost <= MaximumRouteCost; count-- {
		var costliest IndexKey
		maxCost := 0
		for _, key := range keys {
			if cost := r.getAddedCost(key); cost > maxCost {
				costliest, maxCost = key, cost
			}
		}
		if maxCost == 0 {
			return
		}
		r.addKey(costliest)
	}
}

// addCostliestLists adds the costliest set of prefix lists that contain one prefix, or all lists if they fit the limit.
func (r *costlyRoute) addCostliestLists(prefixLists map[string]PrefixList) {
	keys := r.listKeys(IndexCondition)
	costs := make([]int, len(keys))
	for index, key := range keys {
		costs[index] = r.getAddedCost(key)
	}
	getCost := func(listMask uint64) (cost int) {
		for ; listMask != 0; listMask &= listMask - 1 {
			cost += costs[bits.TrailingZeros64(listMask)]
		}
		return cost
	}
	costliest := uint64(1)<<len(keys) - 1
	if r.cost+getCost(costliest) > MaximumRouteCost {
		lists := make([]PrefixList, len(keys))
		for index, key := range keys {
			lists[index] = r.conditions[key.Value[0]].listPossiblePrefixes(prefixLists)
		}
		costliest = slices.MaxFunc(findListMasks(lists), func(a, b uint64) int { return getCost(a) - getCost(b) })
	}
	for ; costliest != 0; costliest &= costliest - 1 {
		r.addKey(keys[bits.TrailingZeros64(costliest)])
	}
}

// listPossiblePrefixes returns a list that contains each prefix for which the condition can hold.
func (c PrefixCondition) listPossiblePrefixes(prefixLists map[string]PrefixList) PrefixList {
	switch {
	case c.Lengths != "":
		return c.ListLengthRanges()
	case c.IsRPKI() || c.PrefixList == NeighborList:
		return PrefixCondition{Lengths: "0.0.0.0/0 le 32,::/0 le 128"}.ListLengthRanges()
	case !c.IsCovering:
		return prefixLists[c.PrefixList]
	}
	ranges := slices.Clone(prefixLists[c.PrefixList])
	for index := range ranges {
		ranges[index].MaxLength = uint8(ranges[index].Prefix.Addr().BitLen())
	}
	return ranges
}

// findListMasks returns, in ascending order, sets of lists that have a prefix in common, among them each maximal one.
// Bit i of a mask stands for lists[i].
func findListMasks(lists []PrefixList) []uint64 {
	type listedRange struct {
		PrefixRange
		listIndex int
	}
	var ranges []listedRange
	for listIndex, list := range lists {
		for _, prefixRange := range list {
			ranges = append(ranges, listedRange{prefixRange, listIndex})
		}
	}
	slices.SortFunc(ranges, func(a, b listedRange) int { return a.Prefix.Compare(b.Prefix) })
	const maxLength = 128
	// masks holds, by length, the lists with a range that matches all such subnets of prefix.
	type coveringPrefix struct {
		prefix netip.Prefix
		masks  [maxLength + 1]uint64
	}
	stack, found := make([]coveringPrefix, 1), map[uint64]bool{0: true}
	for _, listed := range ranges {
		for len(stack) > 1 && !stack[len(stack)-1].prefix.Overlaps(listed.Prefix) {
			stack = stack[:len(stack)-1]
		}
		if stack[len(stack)-1].prefix != listed.Prefix {
			stack = append(stack, coveringPrefix{listed.Prefix, stack[len(stack)-1].masks})
		}
		masks := &stack[len(stack)-1].masks
		for length := listed.MinLength; length <= min(listed.MaxLength, maxLength); length++ {
			masks[length] |= 1 << listed.listIndex
			found[masks[length]] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// checkPolicyCost refuses a policy or a chain that exceeds MaximumPolicyCost or MaximumRouteCost.
func (v *validator) checkPolicyCost(field path, terms Policy, patterns *compiledPatterns) {
	totalCost := 0
	route := costlyRoute{termCosts: make([]int, len(terms)), isTested: make([]bool, len(terms))}
	for index := range terms {
		route.termCosts[index] = patterns.getCost(&terms[index])
		totalCost += route.termCosts[index]
	}
	if totalCost <= MaximumPolicyCost {
		return
	}
	route.index, route.conditions = IndexPolicy(terms, v.router.ASLists, patterns.getRequirements), terms.ListConditions()
	route.addKey(IndexKey{Kind: IndexAll})
	limit := MaximumPolicyCost
	if route.cost <= limit {
		limit = MaximumRouteCost
		route.addCostliestKeys(route.listKeys(IndexAS, IndexSoleAS), routeASCount)
		route.addCostliestKeys(route.listKeys(IndexCommunity, IndexLargeCommunity, IndexExtendedCommunity), routeCommunityCount)
		route.addCostliestLists(v.router.PrefixLists)
	}
	if route.cost > limit {
		v.refuse(field, "%s, which cost %d units, but the limit is %d: "+
			`give each term a whole AS number as in "_174_", a community or a prefix list of its own, or join terms as in "_(174|3356)_"`,
			route.describeTerms(), route.cost, limit)
	}
}

// describeTerms names the key with the most terms, and the first terms.
func (r *costlyRoute) describeTerms() string {
	routes := r.describeRoutes(IndexKey{Kind: IndexAll})
	if len(r.keys) > 0 {
		routes = r.describeRoutes(slices.MaxFunc(r.keys, func(a, b IndexKey) int { return len(r.index[a]) - len(r.index[b]) }))
	}
	if len(r.keys) > 1 {
		routes += fmt.Sprintf(", with %d more of the policy's AS numbers, communities and prefix lists,", len(r.keys)-1)
	}
	var termIndexes []uint32
	for termIndex, isTested := range r.isTested {
		if isTested {
			termIndexes = append(termIndexes, uint32(termIndex))
		}
	}
	return fmt.Sprintf("%s is tested against %d terms (%s)", routes, len(termIndexes), formatTermIndexes(termIndexes))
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
