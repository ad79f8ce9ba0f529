package policy

import (
	"nsfr/internal/bgp"
	"nsfr/internal/config"
)

// changes is a compiled config.Set.
type changes struct {
	hasLocalPreference, hasMED bool
	localPreference, med       uint32
	prependCount               int
	standard, large            communityEdit
}

func compileChanges(set config.Set) changes {
	compiled := changes{
		prependCount: set.Prepend,
		standard:     communityEdit{newCommunitySet(set.RemoveCommunities), newCommunitySet(set.AddCommunities)},
		large:        communityEdit{newLargeCommunitySet(set.RemoveLargeCommunities), newLargeCommunitySet(set.AddLargeCommunities)},
	}
	if set.LocalPreference != nil {
		compiled.hasLocalPreference, compiled.localPreference = true, *set.LocalPreference
	}
	if set.MED != nil {
		compiled.hasMED, compiled.med = true, *set.MED
	}
	return compiled
}

// Evaluator holds the scratch memory for applying policies. The zero value is
// ready for use by one goroutine at a time.
type Evaluator struct {
	matchedTerms []int
	scratch      []byte
}

// Apply reports whether policy accepts a route with the given attributes and
// list mask, and if so applies the policy's changes to attributes. prependAS is
// the AS number that a prepend action adds. The slices that Apply stores in
// attributes are valid until the evaluator's next call, so a route that passes
// two policies needs two evaluators.
func (e *Evaluator) Apply(policy *Policy, attributes *bgp.Attributes, listMask uint64, prependAS uint32) bool {
	if !e.matchTerms(policy, attributes, listMask) {
		return false
	}
	e.scratch = e.scratch[:0]
	for _, index := range e.matchedTerms {
		e.applyChanges(&policy.terms[index].changes, attributes, prependAS)
	}
	return true
}

// matchTerms records the matching terms up to the deciding one, and reports
// whether that accepts.
func (e *Evaluator) matchTerms(policy *Policy, attributes *bgp.Attributes, listMask uint64) bool {
	e.matchedTerms = e.matchedTerms[:0]
	for index := range policy.terms {
		term := &policy.terms[index]
		if !term.matches(attributes, listMask) {
			continue
		}
		e.matchedTerms = append(e.matchedTerms, index)
		if term.action != "" {
			return term.action == config.Accept
		}
	}
	return false
}

func (e *Evaluator) applyChanges(changes *changes, attributes *bgp.Attributes, prependAS uint32) {
	if changes.hasLocalPreference {
		attributes.SetLocalPreference(changes.localPreference)
	}
	if changes.hasMED {
		attributes.SetMED(changes.med)
	}
	if changes.prependCount > 0 {
		e.scratch = attributes.PrependAS(e.scratch, prependAS, changes.prependCount)
	}
	if !changes.standard.isEmpty() {
		attributes.Communities = e.editCommunities(&changes.standard, attributes.Communities)
	}
	if !changes.large.isEmpty() {
		attributes.LargeCommunities = e.editCommunities(&changes.large, attributes.LargeCommunities)
	}
}

func (e *Evaluator) editCommunities(edit *communityEdit, list []byte) []byte {
	start := len(e.scratch)
	e.scratch = edit.appendEdited(e.scratch, list)
	return e.scratch[start:]
}
