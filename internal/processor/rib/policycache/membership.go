// Package policycache remembers, by prefix ID, what the prefix lists and the RPKI records say about each prefix of one table.
//
// A Registry binds each policy to its caches. The Bound policy then turns a prefix ID into the list mask that package policy
// takes. Import, selection and export all fill the caches, with atomic operations. They hold a lock of the RIB that keeps the
// prefix IDs valid, and the owner of that lock invalidates an ID before its reuse. The Registry's mutex is a leaf.
package policycache

import (
	"sync"
	"sync/atomic"
	"weak"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/route"
)

const (
	idsPerMembershipWord = 16

	// The two bits that a membership cache holds for each prefix.
	membershipMatches = 1
	membershipKnown   = 2
)

// membershipCache remembers which prefixes match one prefix list, so that the
// list is searched once for each prefix and not once for each path. It is safe
// for concurrent use.
type membershipCache struct {
	list  *policy.PrefixList
	index *prefixindex.Index
	words growingArray[atomic.Uint32, uint32, *atomic.Uint32]
}

// growingArray holds cached results, with 0 for none. It is replaced by a longer copy as
// the index grows. A result that is stored in the old one meanwhile is computed again.
type growingArray[Element any, Value any, Pointer interface {
	*Element
	Load() Value
	Store(Value)
}] struct {
	elements atomic.Pointer[[]Element]
}

// get returns at least minLength elements.
func (a *growingArray[Element, Value, Pointer]) get(minLength int) []Element {
	old := a.elements.Load()
	if old != nil && len(*old) >= minLength {
		return *old
	}
	elements := make([]Element, minLength+minLength/2)
	for index := 0; old != nil && index < len(*old); index++ {
		Pointer(&elements[index]).Store(Pointer(&(*old)[index]).Load())
	}
	a.elements.CompareAndSwap(old, &elements)
	return elements
}

// getWords returns nil for a private list. Hundreds of those would each need a cache for the whole table.
func (c *membershipCache) getWords() []atomic.Uint32 {
	if c.list.IsPrivate() {
		return nil
	}
	return c.words.get(int(c.index.GetIDLimit()/idsPerMembershipWord) + 1)
}

func getMembershipShift(id uint32) uint32 {
	return id % idsPerMembershipWord * 2
}

// addMatches sets bit in the mask of each of ids that the list contains.
func (c *membershipCache) addMatches(ids []uint32, masks []uint64, bit uint64) {
	words, masks, common := c.getWords(), masks[:len(ids)], uint32(membershipKnown)
	if words == nil {
		for position, id := range ids {
			masks[position] |= uint64(hotloop.CountTrue(c.list.Contains(c.index.GetPrefix(id)))) * bit
		}
		return
	}
	for position, id := range ids {
		bits := words[id/idsPerMembershipWord].Load() >> getMembershipShift(id)
		masks[position] |= uint64(bits&membershipMatches) * bit
		common &= bits
	}
	if common == membershipKnown {
		return
	}
	for position, id := range ids {
		word := &words[id/idsPerMembershipWord]
		bits := word.Load() >> getMembershipShift(id)
		if bits&membershipKnown == 0 {
			bits = membershipKnown | uint32(hotloop.CountTrue(c.list.Contains(c.index.GetPrefix(id))))
			word.Or(bits << getMembershipShift(id))
		}
		masks[position] |= uint64(bits&membershipMatches) * bit
	}
}

// Bound is a policy with the membership caches of its prefix lists in one table.
type Bound struct {
	*policy.Policy
	caches []*membershipCache
	// Origins is nil unless the policy depends on RPKI states.
	Origins *OriginCache
}

// DependsOnPrefix reports whether two paths with the same attributes can have different results.
func (p *Bound) DependsOnPrefix() bool { return len(p.caches) > 0 || p.Origins != nil }

// GetListMasks stores, for each of ids, the mask of the lists that match it.
// scratch must be as long as ids.
func (p *Bound) GetListMasks(ids []uint32, masks []uint64, scratch []uint32) {
	masks, wordIndexes := masks[:len(ids)], scratch[:len(ids)]
	clear(masks)
	for position, id := range ids {
		wordIndexes[position] = id / idsPerMembershipWord
	}
	if p.Origins != nil {
		paged.PrefetchSlice(p.Origins.GetSummaries(), ids)
	}
	for listIndex, cache := range p.caches {
		if words := cache.getWords(); words != nil {
			paged.PrefetchSlice(words, wordIndexes)
		}
		cache.addMatches(ids, masks, 1<<listIndex)
	}
}

// GetListMask is GetListMasks for one prefix.
func (p *Bound) GetListMask(id uint32) uint64 {
	var masks [1]uint64
	for listIndex, cache := range p.caches {
		cache.addMatches([]uint32{id}, masks[:], 1<<listIndex)
	}
	return masks[0]
}

// MatchPrefix is GetListMask for a prefix that need not have an ID.
func (p *Bound) MatchPrefix(prefix route.Prefix) (mask uint64) {
	for listIndex, cache := range p.caches {
		mask |= uint64(hotloop.CountTrue(cache.list.Contains(prefix))) << listIndex
	}
	return mask
}

// Registry shares one cache among the policies that use equal prefix
// lists. A cache lives as long as a Bound refers to it.
type Registry struct {
	mutex   sync.Mutex
	caches  map[policy.Fingerprint]weak.Pointer[membershipCache]
	Origins OriginCache
}

// SetIndex precedes every other call.
func (r *Registry) SetIndex(index *prefixindex.Index) { r.Origins.index = index }

// Bind returns compiled with the caches of its prefix lists.
func (r *Registry) Bind(compiled *policy.Policy) Bound {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.caches == nil {
		r.caches = make(map[policy.Fingerprint]weak.Pointer[membershipCache])
	}
	bound := Bound{Policy: compiled}
	if compiled.UsesRPKI() {
		bound.Origins = &r.Origins
	}
	for _, list := range compiled.GetPrefixLists() {
		if list.IsPrivate() {
			bound.caches = append(bound.caches, &membershipCache{list: list, index: r.Origins.index})
			continue
		}
		cache := r.caches[list.GetFingerprint()].Value()
		if cache == nil {
			cache = &membershipCache{list: list, index: r.Origins.index}
			r.caches[list.GetFingerprint()] = weak.Make(cache)
		}
		bound.caches = append(bound.caches, cache)
	}
	return bound
}

// Invalidate drops the cached results of prefix IDs that are about to be reused.
func (r *Registry) Invalidate(ids []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids {
		r.Origins.Invalidate(id)
	}
	for fingerprint, pointer := range r.caches {
		cache := pointer.Value()
		if cache == nil {
			delete(r.caches, fingerprint)
			continue
		}
		words := cache.getWords()
		for _, id := range ids {
			words[id/idsPerMembershipWord].And(^((membershipKnown | membershipMatches) << getMembershipShift(id)))
		}
	}
}
