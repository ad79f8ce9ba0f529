// Package policy compiles and evaluates import and export policies.
//
// A compiled Policy is immutable and safe for concurrent use. Evaluation has two
// independent parts. The prefix decides only which of the policy's prefix lists
// contain it, which is a bit mask that a caller can cache for each prefix. The route's
// RPKI state adds further bits. An Evaluator then decides once for each pair of attribute set
// and mask, without allocating. It tests only the terms that an index lists under the route's
// AS numbers, communities and mask bits, and config.MaximumRouteCost limits those.
//
// A neighbor's Policy is a chain of configured ones, bound to that neighbor's own lists and to
// the settings that filter or change routes (session.go). Its fingerprint covers all of them.
package policy

import (
	"crypto/sha256"
	"fmt"

	"nsfr/internal/config"
)

// MaxPrefixLists is the number of distinct prefix lists that one policy can use.
const MaxPrefixLists = config.MaximumConditionCount

// MaxIgnoredAddedSize is the size of communities and AS numbers that a policy can add to any route that import accepts.
const MaxIgnoredAddedSize = 2 << 10

// Fingerprint identifies the content of a policy or a prefix list. Names do not
// contribute to it.
type Fingerprint [sha256.Size]byte

// Policy is a compiled chain of config.Policy.
type Policy struct {
	terms []term
	// allTerms lists the index of each term. They are all tested if index is nil.
	allTerms []uint32
	index    *termIndex
	// conditions has the meaning of each bit of a mask. prefixLists has an element for each that is not of RPKI.
	conditions  []config.PrefixCondition
	prefixLists []*PrefixList
	stateMasks  [config.OriginStateCount]uint64

	neighborASList *asList
	session        sessionRules
	// usesNeighborList is set if a term matches config.NeighborList.
	usesNeighborList bool

	termsFingerprint, fingerprint Fingerprint
	// selectingTermsFingerprint and selectionFingerprint omit the changes of communities.
	selectingTermsFingerprint, selectionFingerprint Fingerprint
}

// The built-in policies.
var (
	AcceptAll = compileBuiltInPolicy(config.Accept)
	RejectAll = compileBuiltInPolicy(config.Reject)
)

func compileBuiltInPolicy(action config.Action) *Policy {
	compiled, err := new(Library).compileChain(new(config.Router), config.PolicyChain(action), nil)
	if err != nil {
		panic(err)
	}
	return compiled
}

type term struct {
	// listMask has the bits of the term's conditions.
	listMask                      uint64
	pattern                       *pathPattern
	communities, largeCommunities communitySet
	// further is nil unless the term has one of those conditions.
	further *furtherConditions
	changes changes
	action  config.Action
}

// furtherConditions holds those that most terms lack.
type furtherConditions struct {
	asList, originASList *asList
	pathLength           config.NumberRange
	extendedCommunities  communitySet
}

// updateFingerprint follows each change of a policy that is not shared yet.
func (p *Policy) updateFingerprint() {
	p.fingerprint, p.selectionFingerprint = p.hashWithTerms(p.termsFingerprint), p.hashWithTerms(p.selectingTermsFingerprint)
}

func (p *Policy) hashWithTerms(terms Fingerprint) Fingerprint {
	session := p.session
	session.otherLoopASes = nil // Its address is no content.
	content := fmt.Appendf(nil, "%x %x %v %v %x\n",
		terms, p.neighborASList.getFingerprint(), p.stateMasks, session, p.session.otherLoopASes.getFingerprint())
	for _, list := range p.prefixLists {
		content = append(content, list.fingerprint[:]...)
	}
	return sha256.Sum256(content)
}

// GetFingerprint returns a value that is equal for policies with the same terms, lists and settings.
func (p *Policy) GetFingerprint() Fingerprint { return p.fingerprint }

// GetSelectionFingerprint returns a value that is equal for policies that differ only in their changes of communities, and
// add at most MaxIgnoredAddedSize bytes. ApplyForSelection gives the same result under those.
func (p *Policy) GetSelectionFingerprint() Fingerprint { return p.selectionFingerprint }

// GetPrefixLists returns the distinct prefix lists that the policy uses. Bit i
// of a list mask is set if element i contains the prefix.
func (p *Policy) GetPrefixLists() []*PrefixList { return p.prefixLists }

// UsesRPKI reports whether a list mask needs the bits of GetStateMask.
func (p *Policy) UsesRPKI() bool { return p.stateMasks != [config.OriginStateCount]uint64{} }

// GetStateMask returns the bits that a route with state adds to its list mask. States
// that the policy does not distinguish have the same bits.
func (p *Policy) GetStateMask(state config.OriginState) uint64 { return p.stateMasks[state] }
