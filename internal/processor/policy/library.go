package policy

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/config/pathpattern"
	"nsfr/internal/platform/failpoint"
)

// Library holds the compiled policies of one configuration.
type Library struct {
	localAS uint32
	// loopASes is the result of listLoopASes.
	loopASes *asList
	// policies holds each configured policy, and each chain that a neighbor uses.
	policies    map[config.PolicyChain]*Policy
	prefixLists map[string]*PrefixList
	asLists     map[string]*asList
	patterns    map[string]*pathPattern
	compiler    pathpattern.Compiler
}

// Compile compiles every policy of router. It reuses the unchanged prefix lists and patterns
// of previous, which may be nil. An unchanged Policy of an earlier Library thus retains no second copy.
func Compile(router *config.Router, previous *Library) (*Library, error) {
	library := &Library{
		localAS:     router.AS,
		loopASes:    listLoopASes(router),
		policies:    map[config.PolicyChain]*Policy{"accept": AcceptAll, "reject": RejectAll},
		prefixLists: map[string]*PrefixList{},
		asLists:     map[string]*asList{},
		patterns:    map[string]*pathPattern{},
	}
	if previous == nil {
		previous = new(Library)
	}
	for name, ranges := range router.PrefixLists {
		list, fingerprint := previous.prefixLists[name], hashRanges(ranges)
		if list == nil || list.fingerprint != fingerprint {
			list = newPrefixList(ranges, fingerprint)
		}
		library.prefixLists[name] = list
	}
	for name, numbers := range router.ASLists {
		library.asLists[name] = newASList(numbers)
	}
	var chains []config.PolicyChain
	for _, name := range slices.Sorted(maps.Keys(router.Policies)) { // The order decides which patterns fit the budget.
		chains = append(chains, config.PolicyChain(name))
	}
	for index := range router.Neighbors {
		chains = append(chains, router.Neighbors[index].Import, router.Neighbors[index].Export)
	}
	for _, chain := range chains {
		if chain == "" || library.policies[chain] != nil {
			continue
		}
		compiled, err := library.compileChain(router, chain, previous)
		if err != nil {
			return nil, fmt.Errorf("policy %q: %w", chain, err)
		}
		library.policies[chain] = compiled
	}
	return library, nil
}

// CompileMatch returns a policy that accepts the routes which satisfy match. That names no list.
func CompileMatch(match config.Match) (*Policy, error) {
	const name = "match"
	library, err := Compile(&config.Router{Policies: map[string]config.Policy{name: {{Match: match, Action: config.Accept}}}}, nil)
	if err != nil {
		return nil, err
	}
	return library.GetPolicy(name), nil
}

// compileChain returns a policy in which config.NeighborList is an empty list, unless the config has one of that name.
func (l *Library) compileChain(router *config.Router, chain config.PolicyChain, previous *Library) (*Policy, error) {
	source := router.JoinPolicies(chain)
	compiled := &Policy{conditions: source.ListConditions(), terms: make([]term, 0, len(source))}
	if len(compiled.conditions) > MaxPrefixLists {
		return nil, fmt.Errorf("%d prefix lists exceed the limit of %d", len(compiled.conditions), MaxPrefixLists)
	}
	if err := l.compileConditions(compiled); err != nil {
		return nil, err
	}
	hash, selectingHash, addedSize := sha256.New(), sha256.New(), 0
	for _, name := range chain.ListNames() {
		terms := router.FindPolicy(name)
		for index := range terms {
			added, err := l.compileTerm(compiled, &terms[index], previous)
			if err != nil {
				return nil, err
			}
			added.changes.source = &MatchedTerm{Policy: name, Index: index, Term: &terms[index]}
			compiled.allTerms, compiled.terms = append(compiled.allTerms, uint32(len(compiled.terms))), append(compiled.terms, added)
			addedSize += added.changes.addedSize + added.changes.prependedSize
			if err := added.writeContent(terms[index], hash, selectingHash); err != nil {
				return nil, err
			}
		}
	}
	// The failpoint gives fault tests a policy that is as slow as it is long.
	if len(source) >= minIndexedTermCount && !failpoint.IsEnabled("scan-policy-terms") {
		compiled.index = l.buildTermIndex(source, router.ASLists, compiled.terms)
	}
	compiled.termsFingerprint, compiled.selectingTermsFingerprint = Fingerprint(hash.Sum(nil)), Fingerprint(selectingHash.Sum(nil))
	if addedSize > MaxIgnoredAddedSize { // The communities can decide whether a route is too large.
		compiled.selectingTermsFingerprint = compiled.termsFingerprint
	}
	if compiled.usesNeighborList {
		compiled.neighborASList = l.getASList(config.NeighborList)
	}
	compiled.updateFingerprint()
	return compiled, nil
}

// writeContent gives hash all of a term that was compiled from source, and selectingHash the part that selection depends on.
func (t *term) writeContent(source config.Term, hash, selectingHash io.Writer) error {
	if t.changes.standard.isEmpty() && t.changes.large.isEmpty() && t.changes.extended.isEmpty() {
		return json.NewEncoder(io.MultiWriter(hash, selectingHash)).Encode(t.describeContent(source))
	}
	err := json.NewEncoder(hash).Encode(t.describeContent(source))
	set := &source.Set
	set.AddCommunities, set.AddLargeCommunities, set.AddExtendedCommunities = nil, nil, nil
	set.RemoveCommunities, set.RemoveLargeCommunities, set.RemoveExtendedCommunities = nil, nil, nil
	if source.Action == "" && reflect.ValueOf(*set).IsZero() {
		return err
	}
	return cmp.Or(err, json.NewEncoder(selectingHash).Encode(t.describeContent(source)))
}

// describeContent returns what the fingerprint covers of a term that was compiled from source.
func (t *term) describeContent(source config.Term) []any {
	match := &source.Match
	source.Name, match.PrefixList, match.CoveredBy, match.ASList, match.OriginASList = "", "", "", "", ""
	if t.further == nil {
		return []any{source, t.listMask}
	}
	return []any{source, t.listMask, t.further.asList.getFingerprint(), t.further.originASList.getFingerprint()}
}

func (l *Library) compileConditions(compiled *Policy) error {
	for bit, condition := range compiled.conditions {
		switch name := condition.PrefixList; {
		case condition.IsRPKI():
			for state, isMatch := range condition.OriginStates {
				if isMatch {
					compiled.stateMasks[state] |= 1 << bit
				}
			}
		case name == "":
			compiled.prefixLists = append(compiled.prefixLists, NewPrefixList(condition.ListLengthRanges()))
		case l.prefixLists[name] == nil && name != config.NeighborList:
			return fmt.Errorf("prefix_list %q is not defined", name)
		default:
			compiled.usesNeighborList = compiled.usesNeighborList || name == config.NeighborList
			compiled.prefixLists = append(compiled.prefixLists, l.getPrefixList(name).getVariant(condition.IsCovering, false))
		}
	}
	return nil
}

var emptyPrefixList, emptyASList = NewPrefixList(nil), newASList(nil)

func (l *Library) getPrefixList(name string) *PrefixList {
	return cmp.Or(l.prefixLists[name], emptyPrefixList)
}

func (l *Library) getASList(name string) *asList { return cmp.Or(l.asLists[name], emptyASList) }

func (l *Library) compileTerm(policy *Policy, source *config.Term, previous *Library) (term, error) {
	match := &source.Match
	pattern, err := l.getPattern(match.ASPath, previous)
	compiled := term{
		pattern:          pattern,
		communities:      newCommunitySet(match.Communities),
		largeCommunities: newCommunitySet(match.LargeCommunities),
		changes:          compileChanges(source.Set),
		action:           source.Action,
	}
	for _, condition := range match.ListConditions() {
		compiled.listMask |= 1 << slices.Index(policy.conditions, condition)
	}
	findASList := func(name string) *asList {
		switch name {
		case "":
			return nil
		case config.NeighborList:
			policy.usesNeighborList = true
			return neighborASList
		default:
			return l.getASList(name)
		}
	}
	if match.ASList != "" || match.OriginASList != "" || match.ASPathLength != (config.PathLength{}) || len(match.ExtendedCommunities) > 0 {
		maxLength := cmp.Or(match.ASPathLength.Max, new(uint32(math.MaxUint32)))
		compiled.further = &furtherConditions{
			asList: findASList(match.ASList), originASList: findASList(match.OriginASList),
			pathLength:          config.NumberRange{Min: match.ASPathLength.Min, Max: *maxLength},
			extendedCommunities: newCommunitySet(match.ExtendedCommunities),
		}
	}
	return compiled, err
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

// GetPolicy returns a configured policy or a neighbor's chain, without any neighbor's settings, or else RejectAll.
func (l *Library) GetPolicy(chain config.PolicyChain) *Policy {
	return cmp.Or(l.policies[chain], RejectAll)
}

// GetImportPolicy returns the policy for routes from neighbor.
func (l *Library) GetImportPolicy(neighbor *config.Neighbor) *Policy {
	return l.bindPolicy(neighbor, neighbor.Import, newImportRules(neighbor, l.loopASes))
}

// GetExportPolicy returns the policy for routes to neighbor.
func (l *Library) GetExportPolicy(neighbor *config.Neighbor) *Policy {
	return l.bindPolicy(neighbor, neighbor.Export, newExportRules(neighbor))
}

// bindPolicy applies RFC 8212: without a policy, only iBGP passes routes. The result shares its terms with that of other neighbors.
func (l *Library) bindPolicy(neighbor *config.Neighbor, chain config.PolicyChain, rules sessionRules) *Policy {
	shared := l.GetPolicy(chain)
	if chain == "" && neighbor.AS == l.localAS {
		shared = AcceptAll
	}
	if !shared.usesNeighborList && rules == (sessionRules{}) {
		return shared
	}
	bound := *shared
	bound.session, bound.prefixLists = rules, slices.Clone(shared.prefixLists)
	for bit, condition := range shared.conditions {
		if condition.PrefixList == config.NeighborList && neighbor.PrefixList != "" {
			bound.prefixLists[bit] = l.getPrefixList(neighbor.PrefixList).getVariant(condition.IsCovering, true)
		}
	}
	if shared.usesNeighborList && neighbor.ASList != "" {
		bound.neighborASList = l.getASList(neighbor.ASList)
	}
	if rules.originatesDefault { // An export policy has no bits of RPKI.
		bound.prefixLists = append(bound.prefixLists, defaultRoutes)
	}
	bound.updateFingerprint()
	return &bound
}
