package rib

import (
	"sync"
	"sync/atomic"
	"weak"

	"nsfr/internal/policy"
	"nsfr/internal/rib/prefixindex"
)

const (
	idsPerMembershipWord = 16
	idsPerMembershipPage = 1 << 14

	// The two bits that a membership cache holds for each prefix.
	membershipMatches = 1
	membershipKnown   = 2
)

type membershipPage [idsPerMembershipPage / idsPerMembershipWord]atomic.Uint32

// membershipCache remembers which prefixes match one prefix list, so that the
// list is searched once for each prefix and not once for each path. It is safe
// for concurrent use.
type membershipCache struct {
	list  *policy.PrefixList
	index *prefixindex.Index
	pages [prefixindex.Capacity / idsPerMembershipPage]atomic.Pointer[membershipPage]
}

// getBits returns the two bits of a prefix.
func (c *membershipCache) getBits(id uint32) uint32 {
	page := c.pages[id/idsPerMembershipPage].Load()
	if page == nil {
		return 0
	}
	return page[id%idsPerMembershipPage/idsPerMembershipWord].Load() >> (id % idsPerMembershipWord * 2) & 3
}

func (c *membershipCache) getWord(id uint32) (word *atomic.Uint32, shift uint32) {
	page := &c.pages[id/idsPerMembershipPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(membershipPage))
	}
	return &page.Load()[id%idsPerMembershipPage/idsPerMembershipWord], id % idsPerMembershipWord * 2
}

// searchList computes, stores and returns the two bits of a prefix.
func (c *membershipCache) searchList(id uint32) uint32 {
	bits := uint32(membershipKnown)
	if c.list.Contains(c.index.GetPrefix(id)) {
		bits |= membershipMatches
	}
	word, shift := c.getWord(id)
	word.Or(bits << shift)
	return bits
}

// boundPolicy is a policy with the membership caches of its prefix lists in one table.
type boundPolicy struct {
	*policy.Policy
	caches []*membershipCache
}

// getListMasks stores, for each of ids, the mask of the lists that match it.
func (p *boundPolicy) getListMasks(ids []uint32, masks []uint64) {
	masks = masks[:len(ids)]
	clear(masks)
	for listIndex, cache := range p.caches {
		for position, id := range ids {
			bits := cache.getBits(id)
			if bits == 0 {
				bits = cache.searchList(id)
			}
			masks[position] |= uint64(bits&membershipMatches) << (listIndex & 63)
		}
	}
}

func (p *boundPolicy) getListMask(id uint32) uint64 {
	var masks [1]uint64
	p.getListMasks([]uint32{id}, masks[:])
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
		for _, id := range ids {
			word, shift := cache.getWord(id)
			word.And(^(3 << shift))
		}
	}
}
