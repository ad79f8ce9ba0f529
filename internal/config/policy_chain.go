package config

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// PolicyChain names the policies of one direction of a session, whose terms are evaluated as one
// policy. A file writes one name or a list. Line breaks separate the names, because no name contains one.
type PolicyChain string

// NewPolicyChain returns the chain of names.
func NewPolicyChain(names ...string) PolicyChain { return PolicyChain(strings.Join(names, "\n")) }

// ListNames returns nil for the empty chain.
func (c PolicyChain) ListNames() []string {
	if c == "" {
		return nil
	}
	return strings.Split(string(c), "\n")
}

// String joins the names with commas.
func (c PolicyChain) String() string { return strings.Join(c.ListNames(), ", ") }

// SelectForm implements yamlfile.Union.
func (c *PolicyChain) SelectForm(kind yaml.Kind) (form any, store func() error) {
	if kind != yaml.SequenceNode {
		return nil, nil
	}
	var names []string
	return &names, func() error {
		*c = NewPolicyChain(names...)
		return nil
	}
}

// MarshalYAML implements yaml.Marshaler.
func (c PolicyChain) MarshalYAML() (any, error) {
	if names := c.ListNames(); len(names) > 1 {
		return names, nil
	}
	return string(c), nil
}

// normalize writes the names of the built-in policies in lower case.
func (c PolicyChain) normalize() PolicyChain {
	names := c.ListNames()
	for index, name := range names {
		if isBuiltInPolicy(name) {
			names[index] = strings.ToLower(name)
		}
	}
	return NewPolicyChain(names...)
}

// FindPolicy returns a configured or built-in policy, or nil.
func (r *Router) FindPolicy(name string) Policy {
	if isBuiltInPolicy(name) {
		return Policy{{Action: Action(strings.ToLower(name))}}
	}
	return r.Policies[name]
}

// JoinPolicies returns the terms of the policies of chain, in order.
func (r *Router) JoinPolicies(chain PolicyChain) (terms Policy) {
	for _, name := range chain.ListNames() {
		terms = append(terms, r.FindPolicy(name)...)
	}
	return terms
}

// iterateChains yields each chain of a neighbor once, with the first field that names it.
func (r *Router) iterateChains(yield func(field path, chain PolicyChain) bool) {
	isSeen := map[PolicyChain]bool{"": true}
	for index := range r.Neighbors {
		for _, use := range r.listChainUses(index) {
			if isSeen[use.chain] {
				continue
			}
			isSeen[use.chain] = true
			if !yield(use.field, use.chain) {
				return
			}
		}
	}
}

// chainUse is one direction of one neighbor.
type chainUse struct {
	// field is that of the peer group if the neighbor inherits the chain.
	field    path
	chain    PolicyChain
	isImport bool
}

func (r *Router) listChainUses(neighborIndex int) [2]chainUse {
	neighbor := &r.Neighbors[neighborIndex]
	group := r.PeerGroups[neighbor.PeerGroup]
	makeUse := func(name string, chain, inherited PolicyChain) chainUse {
		if chain == inherited.normalize() {
			return chainUse{path{"peer_groups", neighbor.PeerGroup, name}, chain, name == "import"}
		}
		return chainUse{path{"neighbors", neighborIndex, name}, chain, name == "import"}
	}
	return [2]chainUse{makeUse("import", neighbor.Import, group.Import), makeUse("export", neighbor.Export, group.Export)}
}

// MaximumConditionCount is the width of the bit set in which package policy keeps the results of PrefixConditions.
const MaximumConditionCount = 64

// PrefixCondition is a part of a Match that depends on the route's prefix. It is evaluated before the
// terms, and gives one bit of a mask. Only one of PrefixList, Lengths and OriginStates is set.
type PrefixCondition struct {
	PrefixList string
	// IsCovering adds the subnets of the list's prefixes.
	IsCovering bool
	// Lengths is the text of a PrefixLengths: the ranges of the equivalent list, joined by commas.
	Lengths string
	// OriginStates has a flag for each matching OriginState.
	OriginStates [OriginStateCount]bool
}

// IsRPKI reports whether the condition also depends on the route's origin AS.
func (c PrefixCondition) IsRPKI() bool { return c.OriginStates != [OriginStateCount]bool{} }

// ListLengthRanges returns the prefix list that is equivalent to Lengths.
func (c PrefixCondition) ListLengthRanges() (ranges PrefixList) {
	for text := range strings.SplitSeq(c.Lengths, ",") {
		var parsed PrefixRange
		if parsed.UnmarshalText([]byte(text)) == nil {
			ranges = append(ranges, parsed)
		}
	}
	return ranges
}

// ListConditions returns the conditions of m that depend on the prefix.
func (m *Match) ListConditions() (conditions []PrefixCondition) {
	var states [OriginStateCount]bool
	for _, state := range m.RPKI {
		states[state] = true
	}
	for _, condition := range [...]PrefixCondition{
		{PrefixList: m.PrefixList}, {PrefixList: m.CoveredBy, IsCovering: m.CoveredBy != ""},
		{Lengths: m.PrefixLength.formatRanges()}, {OriginStates: states},
	} {
		if condition != (PrefixCondition{}) {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

// ListConditions returns the distinct conditions of the terms, in the order of their bits. Those of RPKI come last.
func (p Policy) ListConditions() []PrefixCondition {
	var lists, states []PrefixCondition
	isListed := map[PrefixCondition]bool{}
	for index := range p {
		for _, condition := range p[index].Match.ListConditions() {
			switch {
			case isListed[condition]:
			case condition.IsRPKI():
				states = append(states, condition)
			default:
				lists = append(lists, condition)
			}
			isListed[condition] = true
		}
	}
	return slices.Concat(lists, states)
}
