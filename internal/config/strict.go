package config

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/config/pathpattern"
	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

// This file holds the rules that only a new config must satisfy. A committed
// revision must open in every later release, so one that breaks them runs with
// the meaning that accepts no more routes than any reading of its text.

// CheckNew returns the reasons why the config cannot be committed, or start a
// new router. It is nil for every result of Parse.
func (r *Router) CheckNew() error {
	return r.refusals
}

// fieldsThatMayBeEmpty mean what they say when they are empty or 0. Any other
// such field would silently get its default, or lose a condition or a limit.
var fieldsThatMayBeEmpty = []string{
	"name", "description", "card", "prepend", "chassis", "fabric_paths", "bgp", "bfd", "set",
	"ports", "interfaces", "peer_groups", "neighbors", "routes", "prefix_lists", "drain", "as_lists", "policies",
}

// termID names a term of a policy.
type termID struct {
	policy string
	index  int
}

// findTerm returns the term that field lies in, and the rest of field.
func findTerm(field path) (id termID, rest path, ok bool) {
	if len(field) < 4 || field[0] != "policies" {
		return termID{}, nil, false
	}
	return termID{field[1].(string), field[2].(int)}, field[3:], true
}

// checkDocument refuses the text that YAML or a default would silently change.
func (v *validator) checkDocument(document *yamlfile.Document) {
	for _, ambiguity := range document.Ambiguities {
		v.refuse(ambiguity.Path, "%w", ambiguity.Cause)
		if id, rest, ok := findTerm(ambiguity.Path); ok && rest[0] == "match" && errors.Is(ambiguity.Cause, yamlfile.ErrLeadingTag) {
			v.distrustCondition(id, rest[1:])
		}
	}
	emptyPaths := map[string]bool{}
	for _, field := range document.EmptyFields {
		name := field.Path[len(field.Path)-1].(string)
		if slices.Contains(fieldsThatMayBeEmpty, name) {
			continue
		}
		v.refuse(field.Path, "is empty or 0: give it a value, or omit it")
		switch id, rest, isInTerm := findTerm(field.Path); {
		case !isInTerm:
			emptyPaths[field.Path.String()] = true
		case name == "action":
			v.router.Policies[id.policy][id.index].Action = Reject
		case rest[0] == "match" && !field.IsMapping: // "match: {}" does mean every route.
			v.distrustCondition(id, rest[1:])
		}
	}
	v.rejectWithoutPolicy(emptyPaths)
	if document.Root != nil {
		visitPasswords(document.Root, v.checkPasswordComment)
	}
}

// rejectWithoutPolicy keeps an empty policy name from passing every iBGP route.
func (v *validator) rejectWithoutPolicy(emptyPaths map[string]bool) {
	for index := range v.router.Neighbors {
		neighbor := &v.router.Neighbors[index]
		for name, policy := range map[string]*PolicyChain{"import": &neighbor.Import, "export": &neighbor.Export} {
			if *policy == "" && (emptyPaths[path{"neighbors", index, name}.String()] || emptyPaths[path{"peer_groups", neighbor.PeerGroup, name}.String()]) {
				*policy = PolicyChain(Reject)
			}
		}
	}
}

// distrustCondition makes a condition with an unknown meaning hold for every
// route in a term that rejects, and for none in any other term. An empty
// condition stands for the whole match.
func (v *validator) distrustCondition(id termID, condition path) {
	term := &v.router.Policies[id.policy][id.index]
	if term.Action != Reject {
		v.disabledTerms[id] = true
		return
	}
	for tag, field := range yamlfile.IterateFields(reflect.ValueOf(&term.Match).Elem()) {
		if len(condition) == 0 || condition[0] == tag.Name {
			field.SetZero()
		}
	}
}

// removeDisabledTerms runs last, because it changes the indexes of terms.
func (v *validator) removeDisabledTerms() {
	if len(v.disabledTerms) == 0 {
		return
	}
	for name, terms := range v.router.Policies {
		var kept Policy
		for index, term := range terms {
			if !v.disabledTerms[termID{name, index}] {
				kept = append(kept, term)
			}
		}
		v.router.Policies[name] = kept
	}
}

// checkPasswordComment refuses an unquoted password that a "#" seems to cut short.
func (v *validator) checkPasswordComment(_, _, value *yaml.Node) {
	if value.Style == 0 && len(value.LineComment) > 1 && value.LineComment[1] != ' ' {
		cause := errors.New(`YAML ends the value at " #": put a password with "#" in quotes, or start the comment with "# "`)
		v.refusals.add(&yamlfile.Error{Line: value.Line, Path: path{passwordKey}, Cause: cause})
	}
}

// checkNewPolicies refuses the terms that cannot do what they seem to, and
// compiles the patterns in the order that package policy uses.
func (v *validator) checkNewPolicies() {
	isTooBroad := map[string]bool{}
	patterns := compiledPatterns{automata: map[string]pathpattern.Automaton{}, requirements: map[string]pathpattern.Requirements{}}
	for _, name := range slices.Sorted(maps.Keys(v.router.Policies)) {
		v.checkAddedSize(name)
		for index, term := range v.router.Policies[name] {
			field, source := path{"policies", name, index, "match"}, term.Match.ASPath
			if term.Action == Reject {
				v.checkRejectedLists(field, &term.Match)
			}
			if _, isChecked := isTooBroad[source]; v.checkedPatterns[source] && !isChecked {
				isTooBroad[source] = v.checkNewPattern(field.With("as_path"), source, &patterns)
			}
			if isTooBroad[source] && term.Action != Reject {
				v.disabledTerms[termID{name, index}] = true
			}
		}
		if !patterns.compiler.IsExhausted() {
			v.checkPolicyCost(path{"policies", name}, v.router.Policies[name], &patterns)
		}
	}
	for field, chain := range v.router.iterateChains {
		if len(chain.ListNames()) > 1 && v.refusals.count == 0 {
			v.checkPolicyCost(field, v.router.JoinPolicies(chain), &patterns)
		}
	}
}

// checkRejectedLists refuses an empty list in a term that rejects.
func (v *validator) checkRejectedLists(field path, match *Match) {
	for _, use := range [...]struct{ field, name string }{{"prefix_list", match.PrefixList}, {"covered_by", match.CoveredBy}} {
		if list, isDefined := v.router.PrefixLists[use.name]; isDefined && use.name != "" && len(list) == 0 {
			v.refuse(field.With(use.field), "prefix list %q is empty, so the term rejects nothing", use.name)
		}
	}
	for _, use := range [...]struct{ field, name string }{{"as_list", match.ASList}, {"origin_as_list", match.OriginASList}} {
		if list, isDefined := v.router.ASLists[use.name]; isDefined && use.name != "" && len(list) == 0 {
			v.refuse(field.With(use.field), "AS list %q is empty, so the term rejects nothing", use.name)
		}
	}
}

// MaximumAddedSize is the number of bytes that a policy can add to the smallest route
// within an UPDATE of the largest size, 65,535 bytes (RFC 8654).
const MaximumAddedSize = 65_280

// checkAddedSize refuses the first term whose routes get more than MaximumAddedSize bytes of
// communities, with those of the earlier terms that match every route.
func (v *validator) checkAddedSize(policyName string) {
	standard, large, extended := map[Community]bool{}, map[LargeCommunity]bool{}, map[ExtendedCommunity]bool{}
	for index, term := range v.router.Policies[policyName] {
		set, matchesAll := &term.Set, reflect.ValueOf(term.Match).IsZero()
		size := CommunitySize*countEdited(standard, set.RemoveCommunities, set.AddCommunities, matchesAll) +
			LargeCommunitySize*countEdited(large, set.RemoveLargeCommunities, set.AddLargeCommunities, matchesAll) +
			ExtendedCommunitySize*countEdited(extended, set.RemoveExtendedCommunities, set.AddExtendedCommunities, matchesAll)
		if size > MaximumAddedSize && term.Action != Reject {
			v.refuse(path{"policies", policyName, index, "set"}, "a route would get %d bytes of communities, but an UPDATE has room for %d", size, MaximumAddedSize)
			return
		}
	}
}

// countEdited returns the size of common after an edit. It stores the additions only if isCommon is set.
func countEdited[T comparable](common map[T]bool, removals, additions []T, isCommon bool) int {
	for _, community := range removals {
		delete(common, community)
	}
	added := map[T]bool{}
	for _, community := range additions {
		if !common[community] {
			added[community] = true
		}
	}
	count := len(common) + len(added)
	if isCommon {
		maps.Copy(common, added)
	}
	return count
}

// checkNewPattern reports whether source matches far more paths than it seems
// to. Of the patterns beyond the budget, it refuses only the first for that.
func (v *validator) checkNewPattern(field path, source string, patterns *compiledPatterns) (isTooBroad bool) {
	compiler, breadthError := &patterns.compiler, pathpattern.CheckBrackets(source)
	var compileError error
	if !compiler.IsExhausted() {
		automaton, err := compiler.Compile(source)
		if compileError = cmp.Or(err, compiler.CheckBudget()); compileError == nil {
			patterns.automata[source] = automaton
			breadthError = cmp.Or(breadthError, automaton.CheckBreadth(source))
		}
	}
	if err := cmp.Or(breadthError, pathpattern.CheckLiterals(source), compileError); err != nil {
		v.refuse(field, "%w", err)
	}
	return breadthError != nil
}

// checkNewRoutes refuses to announce a prefix that every neighbor must reject.
func (v *validator) checkNewRoutes() {
	for index := range v.router.Routes {
		if static := &v.router.Routes[index]; static.Originate && route.PrefixFrom(static.Prefix).IsMartian() {
			v.refuse(path{"routes", index, "originate"}, "%s is not a routable unicast prefix", static.Prefix)
			static.Originate = false
		}
	}
}
