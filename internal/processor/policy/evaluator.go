package policy

import (
	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// changes is a compiled config.Set.
type changes struct {
	hasLocalPreference, hasMED  bool
	localPreference, med        uint32
	prependCount, prependedSize int
	addedSize                   int
	standard, large, extended   communityEdit
	// removedTypes and nextHop are nil if the term has no such change.
	removedTypes *typeSet
	nextHop      *NextHop
	source       *MatchedTerm
}

// NextHop is the effect of config.Set.NextHop.
type NextHop struct {
	IsDiscard, IsSelf bool
	// Addresses is nil for a family that keeps its next hop. It must not be modified.
	Addresses [route.FamilyCount][]byte
}

// MatchedTerm names a term of a configured policy.
type MatchedTerm struct {
	Policy string
	Index  int
	*config.Term
}

func compileChanges(set config.Set) changes {
	compiled := changes{
		prependCount: set.Prepend,
		standard:     newCommunityEdit(set.RemoveCommunities, set.AddCommunities),
		large:        newCommunityEdit(set.RemoveLargeCommunities, set.AddLargeCommunities),
		extended:     newCommunityEdit(set.RemoveExtendedCommunities, set.AddExtendedCommunities),
	}
	for _, edit := range [...]*communityEdit{&compiled.standard, &compiled.large, &compiled.extended} {
		compiled.addedSize += len(edit.additions.elements)
	}
	if len(set.RemoveAttributes) > 0 {
		compiled.removedTypes = new(newTypeSet(set.RemoveAttributes))
	}
	for _, value := range set.NextHop {
		if compiled.nextHop == nil {
			compiled.nextHop = &NextHop{IsDiscard: value.Keyword == config.NextHopDiscard, IsSelf: value.Keyword == config.NextHopSelf}
		}
		if value.Address.IsValid() {
			compiled.nextHop.Addresses[route.FamilyOf(value.Address)] = value.Address.AsSlice()
		}
	}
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
	patternRuns []patternRun
	scratch     []byte
	isPresent   []bool
	// matchedChanges belong to the terms that the last route matched.
	matchedChanges []*changes
	candidates     []uint32
	numbers        []uint32
	rejection      string
}

// GetRejection returns ReasonLoop or ReasonLeak if that has rejected the last route, and otherwise "".
func (e *Evaluator) GetRejection() string { return e.rejection }

// ListMatchedTerms returns the terms that the last route matched, up to the deciding one.
func (e *Evaluator) ListMatchedTerms() []MatchedTerm {
	terms := make([]MatchedTerm, len(e.matchedChanges))
	for index, changes := range e.matchedChanges {
		terms[index] = *changes.source
	}
	return terms
}

// ForgetTerms empties ListMatchedTerms, for a route that may not reach the policy.
func (e *Evaluator) ForgetTerms() { e.matchedChanges = e.matchedChanges[:0] }

// GetNextHop returns the last change of the next hop that applies to the last route, which is of family, or nil.
func (e *Evaluator) GetNextHop(family route.Family) (last *NextHop) {
	for _, changes := range e.matchedChanges {
		if next := changes.nextHop; next != nil && (next.IsDiscard || next.IsSelf || next.Addresses[family] != nil) {
			last = next
		}
	}
	return last
}

// Apply reports whether policy accepts a route with the given attributes and
// list mask, and if so applies the policy's changes to attributes, except for GetNextHop. prependAS
// is the sender's AS: the neighbor's on import, and Policy.GetLocalAS on export. The slices that Apply stores in
// attributes are valid until the evaluator's next call, so a route that passes
// two policies needs two evaluators. Additions that fit no UPDATE reject the route.
func (e *Evaluator) Apply(policy *Policy, attributes *bgp.Attributes, listMask uint64, prependAS uint32) bool {
	if !e.ApplyForSelection(policy, attributes, listMask, prependAS) || e.ExceedsAddedSize(attributes, config.MaximumAddedSize) {
		return false
	}
	e.EditCommunities(attributes)
	return true
}

// ApplyForSelection is Apply without the changes on which best-path selection
// does not depend: those of communities, and the removal of attributes other than MED.
func (e *Evaluator) ApplyForSelection(policy *Policy, attributes *bgp.Attributes, listMask uint64, prependAS uint32) bool {
	e.matchedChanges, e.scratch = e.matchedChanges[:0], e.scratch[:0]
	e.rejection = policy.session.findRejection(attributes, prependAS)
	if e.rejection != "" || !policy.OriginatesDefault(listMask) && !e.matchTerms(policy, attributes, listMask) {
		return false
	}
	e.applySessionChanges(&policy.session, attributes, prependAS)
	for _, changes := range e.matchedChanges {
		if changes.removedTypes != nil && changes.removedTypes.has(bgp.AttributeMED) {
			attributes.MED = 0
			attributes.Present.Remove(bgp.AttributeMED)
		}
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
	edited := *attributes
	for _, changes := range e.matchedChanges {
		if changes.addedSize > config.MaximumAddedSize {
			return true
		}
		e.applyCommunityEdits(changes, &edited)
		addedSize = getCommunitiesSize(&edited) - getCommunitiesSize(attributes)
		if addedSize > config.MaximumAddedSize {
			return true
		}
	}
	return addedSize > limit
}

func getCommunitiesSize(attributes *bgp.Attributes) int {
	return len(attributes.Communities) + len(attributes.LargeCommunities) + len(attributes.ExtendedCommunities)
}

// EditCommunities completes the last call of ApplyForSelection.
func (e *Evaluator) EditCommunities(attributes *bgp.Attributes) {
	for _, changes := range e.matchedChanges {
		e.applyCommunityEdits(changes, attributes)
	}
}

func (e *Evaluator) applyCommunityEdits(changes *changes, attributes *bgp.Attributes) {
	if changes.removedTypes != nil {
		e.removeAttributes(changes.removedTypes, attributes)
	}
	if !changes.extended.isEmpty() {
		attributes.ExtendedCommunities = e.editList(&changes.extended, attributes.ExtendedCommunities)
	}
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
	isBatched := len(candidates) >= minBatchedTermCount && isOneSequence(attributes.ASPath)
	var mismatches uint32
	for position, index := range candidates {
		if isBatched && position%patternBatchSize == 0 {
			mismatches = e.findMismatches(policy.terms, candidates[position:], attributes.ASPath)
		}
		if mismatches>>(position%patternBatchSize)&1 != 0 {
			continue
		}
		term := &policy.terms[index]
		// The cheapest conditions come first.
		if listMask&term.listMask != term.listMask ||
			!term.communities.isEmpty() && !term.communities.intersects(attributes.Communities) ||
			!term.largeCommunities.isEmpty() && !term.largeCommunities.intersects(attributes.LargeCommunities) ||
			term.further != nil && !term.further.matches(policy, attributes) ||
			term.pattern != nil && (!isBatched || term.pattern.states == nil) && !term.pattern.matches(attributes.ASPath) {
			continue
		}
		e.matchedChanges = append(e.matchedChanges, &term.changes)
		if term.action != "" {
			return term.action == config.Accept
		}
	}
	return false
}

func (c *furtherConditions) matches(policy *Policy, attributes *bgp.Attributes) bool {
	resolveList := func(list *asList) *asList {
		if list == neighborASList {
			return policy.neighborASList
		}
		return list
	}
	return c.pathLength.Contains(uint32(attributes.PathLength)) &&
		(c.originASList == nil || resolveList(c.originASList).containsOrigin(attributes.ASPath)) &&
		(c.asList == nil || resolveList(c.asList).intersects(attributes.ASPath)) &&
		(c.extendedCommunities.isEmpty() || c.extendedCommunities.intersects(attributes.ExtendedCommunities))
}

func (e *Evaluator) editList(edit *communityEdit, list []byte) []byte {
	start := len(e.scratch)
	e.scratch = edit.appendEdited(e.scratch, list, &e.isPresent)
	return e.scratch[start:]
}
