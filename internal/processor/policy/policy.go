// Package policy compiles and evaluates import and export policies.
//
// A compiled Policy is immutable and safe for concurrent use. Evaluation has two
// independent parts. The prefix decides only which of the policy's prefix lists
// contain it, which is a bit mask that a caller can cache for each prefix. An
// Evaluator then decides once for each pair of attribute set and mask, without
// allocating. It tests only the terms that an index lists under the route's AS numbers,
// communities and prefix lists, and config.MaximumRouteCost limits those.
package policy

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/config/pathpattern"
	"nsfr/internal/platform/failpoint"
)

// MaxPrefixLists is the number of distinct prefix lists that one policy can use.
const MaxPrefixLists = 64

// Fingerprint identifies the content of a policy or a prefix list. Names do not
// contribute to it.
type Fingerprint [sha256.Size]byte

// Policy is a compiled config.Policy.
type Policy struct {
	terms       []term
	prefixLists []*PrefixList
	fingerprint Fingerprint
	// allTerms lists the index of each term. They are all tested if index is nil.
	allTerms []uint32
	index    *termIndex
}

// The built-in policies.
var (
	AcceptAll = newPolicy([]term{{action: config.Accept}}, nil)
	RejectAll = newPolicy([]term{{action: config.Reject}}, nil)
)

type term struct {
	// listMask has the bit of the term's prefix list, or is 0.
	listMask                      uint64
	pattern                       *pathPattern
	communities, largeCommunities communitySet
	changes                       changes
	action                        config.Action
}

func newPolicy(terms []term, prefixLists []*PrefixList) *Policy {
	var content []byte
	for _, list := range prefixLists {
		content = fmt.Appendf(content, "list %x\n", list.fingerprint)
	}
	allTerms := make([]uint32, len(terms))
	for index, term := range terms {
		allTerms[index] = uint32(index)
		content = fmt.Appendf(content, "term %d %x %v %v %v %q\n",
			term.listMask, term.pattern.getFingerprint(), term.communities, term.largeCommunities, term.changes, term.action)
	}
	return &Policy{terms: terms, prefixLists: prefixLists, fingerprint: sha256.Sum256(content), allTerms: allTerms}
}

// GetFingerprint returns a value that is equal for policies with the same terms and prefix lists.
func (p *Policy) GetFingerprint() Fingerprint { return p.fingerprint }

// GetPrefixLists returns the distinct prefix lists that the policy uses. Bit i
// of a list mask is set if element i contains the prefix.
func (p *Policy) GetPrefixLists() []*PrefixList { return p.prefixLists }

// Library holds the compiled policies of one configuration.
type Library struct {
	localAS     uint32
	policies    map[string]*Policy
	prefixLists map[string]*PrefixList
	patterns    map[string]*pathPattern
	compiler    pathpattern.Compiler
}

// Compile compiles every policy of router. It reuses the unchanged prefix lists and patterns
// of previous, which may be nil. An unchanged Policy of an earlier Library thus retains no second copy.
func Compile(router *config.Router, previous *Library) (*Library, error) {
	library := &Library{
		localAS:     router.AS,
		policies:    map[string]*Policy{string(config.Accept): AcceptAll, string(config.Reject): RejectAll},
		prefixLists: map[string]*PrefixList{},
		patterns:    map[string]*pathPattern{},
	}
	if previous == nil {
		previous = new(Library)
	}
	for name, ranges := range router.PrefixLists {
		if previous.prefixLists[name].hasRanges(ranges) {
			library.prefixLists[name] = previous.prefixLists[name]
		} else {
			library.prefixLists[name] = NewPrefixList(ranges)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(router.Policies)) { // The order decides which patterns fit the budget.
		compiled, err := library.compilePolicy(router.Policies[name], previous)
		if err != nil {
			return nil, fmt.Errorf("policy %q: %w", name, err)
		}
		library.policies[name] = compiled
	}
	return library, nil
}

func (l *Library) compilePolicy(source config.Policy, previous *Library) (*Policy, error) {
	terms := make([]term, len(source))
	var prefixLists []*PrefixList
	for index, sourceTerm := range source {
		pattern, err := l.getPattern(sourceTerm.Match.ASPath, previous)
		if err != nil {
			return nil, err
		}
		terms[index] = term{
			pattern:          pattern,
			communities:      newCommunitySet(sourceTerm.Match.Communities),
			largeCommunities: newLargeCommunitySet(sourceTerm.Match.LargeCommunities),
			changes:          compileChanges(sourceTerm.Set),
			action:           sourceTerm.Action,
		}
		if name := sourceTerm.Match.PrefixList; name != "" {
			list := l.prefixLists[name]
			if list == nil {
				return nil, fmt.Errorf("prefix_list %q is not defined", name)
			}
			if !slices.Contains(prefixLists, list) {
				prefixLists = append(prefixLists, list)
			}
			terms[index].listMask = 1 << slices.Index(prefixLists, list)
		}
	}
	if len(prefixLists) > MaxPrefixLists {
		return nil, fmt.Errorf("%d prefix lists exceed the limit of %d", len(prefixLists), MaxPrefixLists)
	}
	compiled := newPolicy(terms, prefixLists)
	// The failpoint gives fault tests a policy that is as slow as it is long.
	if len(terms) >= minIndexedTermCount && !failpoint.IsEnabled("scan-policy-terms") {
		compiled.index = l.buildTermIndex(source, terms)
	}
	return compiled, nil
}

// getPattern returns nil for an empty expression.
func (l *Library) getPattern(expression string, previous *Library) (*pathPattern, error) {
	if expression != "" && l.patterns[expression] == nil {
		pattern, err := compilePathPattern(&l.compiler, expression, previous.patterns[expression])
		if err != nil {
			return nil, fmt.Errorf("as_path %q: %w", expression, err)
		}
		l.patterns[expression] = pattern
	}
	return l.patterns[expression], nil
}

// GetPolicy returns the policy called name, or RejectAll if there is none.
func (l *Library) GetPolicy(name string) *Policy {
	if policy := l.policies[name]; policy != nil {
		return policy
	}
	return RejectAll
}

// GetImportPolicy returns the policy for routes from neighbor.
func (l *Library) GetImportPolicy(neighbor *config.Neighbor) *Policy {
	return l.getNeighborPolicy(neighbor, neighbor.Import)
}

// GetExportPolicy returns the policy for routes to neighbor.
func (l *Library) GetExportPolicy(neighbor *config.Neighbor) *Policy {
	return l.getNeighborPolicy(neighbor, neighbor.Export)
}

// getNeighborPolicy applies RFC 8212: without a policy, only iBGP passes routes.
func (l *Library) getNeighborPolicy(neighbor *config.Neighbor, name string) *Policy {
	if name == "" && neighbor.AS == l.localAS {
		return AcceptAll
	}
	return l.GetPolicy(name)
}
