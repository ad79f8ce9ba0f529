package rib

import (
	"sync"
	"sync/atomic"
	"weak"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/prefixindex"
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
	// words is replaced by a longer copy as the index grows. A result that a
	// concurrent search stores in the old one is computed again.
	words atomic.Pointer[[]atomic.Uint32]
}

func (c *membershipCache) getWords() []atomic.Uint32 {
	old, required := c.words.Load(), int(c.index.GetIDLimit()/idsPerMembershipWord)+1
	if len(*old) >= required {
		return *old
	}
	words := make([]atomic.Uint32, required+required/2)
	for index := range *old {
		words[index].Store((*old)[index].Load())
	}
	c.words.CompareAndSwap(old, &words)
	return words
}

func getMembershipShift(id uint32) uint32 {
	return id % idsPerMembershipWord * 2
}

// addMatches sets bit in the mask of each of ids that the list contains.
func (c *membershipCache) addMatches(ids []uint32, masks []uint64, bit uint64) {
	words, masks, common := c.getWords(), masks[:len(ids)], uint32(membershipKnown)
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
			bits = membershipKnown | uint32(countTrue(c.list.Contains(c.index.GetPrefix(id))))
			word.Or(bits << getMembershipShift(id))
		}
		masks[position] |= uint64(bits&membershipMatches) * bit
	}
}

// boundPolicy is a policy with the membership caches of its prefix lists in one table.
type boundPolicy struct {
	*policy.Policy
	caches []*membershipCache
}

// getListMasks stores, for each of ids, the mask of the lists that match it.
// scratch must be as long as ids.
func (p *boundPolicy) getListMasks(ids []uint32, masks []uint64, scratch []uint32) {
	masks, wordIndexes := masks[:len(ids)], scratch[:len(ids)]
	clear(masks)
	for position, id := range ids {
		wordIndexes[position] = id / idsPerMembershipWord
	}
	for listIndex, cache := range p.caches {
		paged.PrefetchSlice(cache.getWords(), wordIndexes)
		cache.addMatches(ids, masks, 1<<listIndex)
	}
}

func (p *boundPolicy) getListMask(id uint32) uint64 {
	var masks [1]uint64
	for listIndex, cache := range p.caches {
		cache.addMatches([]uint32{id}, masks[:], 1<<listIndex)
	}
	return masks[0]
}

// membershipRegistry shares one cache among the policies that use equal prefix
// lists. A cache lives as long as a boundPolicy refers to it.
type membershipRegistry struct {
	mutex  sync.Mutex
	caches map[policy.Fingerprint]weak.Pointer[membershipCache]
}

func (t *table) bindPolicy(compiled *policy.Policy) boundPolicy {
	registry := &t.memberships
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.caches == nil {
		registry.caches = make(map[policy.Fingerprint]weak.Pointer[membershipCache])
	}
	bound := boundPolicy{Policy: compiled}
	for _, list := range compiled.GetPrefixLists() {
		cache := registry.caches[list.GetFingerprint()].Value()
		if cache == nil {
			cache = &membershipCache{list: list, index: t.index}
			cache.words.Store(new([]atomic.Uint32))
			registry.caches[list.GetFingerprint()] = weak.Make(cache)
		}
		bound.caches = append(bound.caches, cache)
	}
	return bound
}

// invalidate drops the cached results of prefix IDs that are about to be reused.
func (r *membershipRegistry) invalidate(ids []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
