package policy

import (
	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

// changes is a compiled config.Set.
type changes struct {
	hasLocalPreference, hasMED  bool
	localPreference, med        uint32
	prependCount, prependedSize int
	addedSize                   int
	standard, large             communityEdit
}

func compileChanges(set config.Set) changes {
	compiled := changes{
		prependCount: set.Prepend,
		standard:     communityEdit{newCommunitySet(set.RemoveCommunities), newCommunitySet(set.AddCommunities)},
		large:        communityEdit{newLargeCommunitySet(set.RemoveLargeCommunities), newLargeCommunitySet(set.AddLargeCommunities)},
	}
	compiled.addedSize = len(compiled.standard.additions.elements) + len(compiled.large.additions.elements)
	if set.Prepend > 0 {
		const segmentHeaderSize, asSize = 2, 4
		compiled.prependedSize = segmentHeaderSize + asSize*set.Prepend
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
	scratch   []byte
	isPresent []bool
	// matchedChanges belong to the terms that the last route matched.
	matchedChanges []*changes
	candidates     []uint32
}

// Apply reports whether policy accepts a route with the given attributes and
// list mask, and if so applies the policy's changes to attributes. prependAS is
// the AS number that a prepend action adds. The slices that Apply stores in
// attributes are valid until the evaluator's next call, so a route that passes
// two policies needs two evaluators. Additions that fit no UPDATE reject the route.
func (e *Evaluator) Apply(policy *Policy, attributes *bgp.Attributes, listMask uint64, prependAS uint32) bool {
	if !e.ApplyForSelection(policy, attributes, listMask, prependAS) || e.ExceedsAddedSize(attributes, config.MaximumAddedSize) {
		return false
	}
	e.EditCommunities(attributes)
	return true
}

// ApplyForSelection is Apply without the changes of communities, on which
// best-path selection does not depend.
func (e *Evaluator) ApplyForSelection(policy *Policy, attributes *bgp.Attributes, listMask uint64, prependAS uint32) bool {
	e.matchedChanges, e.scratch = e.matchedChanges[:0], e.scratch[:0]
	if !e.matchTerms(policy, attributes, listMask) {
		e.matchedChanges = e.matchedChanges[:0]
		return false
	}
	for _, changes := range e.matchedChanges {
		if changes.hasLocalPreference {
			attributes.SetLocalPreference(changes.localPreference)
		}
		if changes.hasMED {
			attributes.SetMED(changes.med)
		}
		if changes.prependCount > 0 {
			e.scratch = attributes.PrependAS(e.scratch, prependAS, changes.prependCount)
		}
	}
	return true
}

// ExceedsAddedSize reports whether the communities and AS numbers of the last call of ApplyForSelection
// add more than limit bytes to attributes, or more than config.MaximumAddedSize after any term.
// Call it before EditCommunities.
func (e *Evaluator) ExceedsAddedSize(attributes *bgp.Attributes, limit int) bool {
	addedSize := 0
	for _, changes := range e.matchedChanges {
		addedSize, limit = addedSize+changes.addedSize, limit-changes.prependedSize
	}
	if addedSize <= limit {
		return false // The sum is an upper bound: it ignores duplicates and removals.
	}
	edited := bgp.Attributes{Communities: attributes.Communities, LargeCommunities: attributes.LargeCommunities}
	for _, changes := range e.matchedChanges {
		if changes.addedSize > config.MaximumAddedSize {
			return true
		}
		e.applyCommunityEdits(changes, &edited)
		addedSize = len(edited.Communities) + len(edited.LargeCommunities) - len(attributes.Communities) - len(attributes.LargeCommunities)
		if addedSize > config.MaximumAddedSize {
			return true
		}
	}
	return addedSize > limit
}

// EditCommunities completes the last call of ApplyForSelection.
func (e *Evaluator) EditCommunities(attributes *bgp.Attributes) {
	for _, changes := range e.matchedChanges {
		e.applyCommunityEdits(changes, attributes)
	}
}

func (e *Evaluator) applyCommunityEdits(changes *changes, attributes *bgp.Attributes) {
	if !changes.standard.isEmpty() {
		attributes.Communities = e.editList(&changes.standard, attributes.Communities)
	}
	if !changes.large.isEmpty() {
		attributes.LargeCommunities = e.editList(&changes.large, attributes.LargeCommunities)
	}
}

// matchTerms records the changes of the matching terms up to the deciding one,
// and reports whether that accepts.
func (e *Evaluator) matchTerms(policy *Policy, attributes *bgp.Attributes, listMask uint64) bool {
	candidates := policy.allTerms
	if policy.index != nil {
		candidates = e.findCandidates(policy.index, attributes, listMask)
	}
	for _, index := range candidates {
		term := &policy.terms[index]
		// The cheapest conditions come first.
		if listMask&term.listMask != term.listMask ||
			!term.communities.isEmpty() && !term.communities.intersects(attributes.Communities) ||
			!term.largeCommunities.isEmpty() && !term.largeCommunities.intersects(attributes.LargeCommunities) ||
			term.pattern != nil && !term.pattern.matches(attributes.ASPath) {
			continue
		}
		e.matchedChanges = append(e.matchedChanges, &term.changes)
		if term.action != "" {
			return term.action == config.Accept
		}
	}
	return false
}

func (e *Evaluator) editList(edit *communityEdit, list []byte) []byte {
	start := len(e.scratch)
	e.scratch = edit.appendEdited(e.scratch, list, &e.isPresent)
	return e.scratch[start:]
}
