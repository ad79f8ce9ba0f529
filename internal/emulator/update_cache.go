package emulator

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
	"weak"

	"nsfr/internal/bgp"
	"nsfr/internal/route"
	"nsfr/internal/workload"
)

const (
	// cachedBlockCount holds two tables of 1M routes.
	cachedBlockCount = 1 << 10
	// minCachedSectionCount keeps out the scattered UPDATEs that only one speaker receives.
	minCachedSectionCount = 8
	prefixesPerSlot       = 4
	// positionBits hold the position of a section in its block.
	positionBits = 16
)

// UpdateCache lets speakers that are sent the same UPDATEs, apart from the next
// hop, decode each only once. Every speaker still compares every byte that it
// receives. It is safe for concurrent use.
//
// The cache may lose or confuse entries, because a hit is always verified. Its
// blocks last until the next garbage collection.
type UpdateCache struct {
	seed maphash.Seed
	// slots maps the hash of an UPDATE to a block number and a section's position.
	slots      []atomic.Uint32
	blocks     [cachedBlockCount]atomic.Pointer[weak.Pointer[decodedBlock]]
	addedCount atomic.Uint32
}

// NewUpdateCache returns a cache for speakers whose feeds belong to universe.
func NewUpdateCache(universe *workload.Universe) *UpdateCache {
	return &UpdateCache{seed: maphash.MakeSeed(), slots: make([]atomic.Uint32, 1<<bits.Len(uint(universe.Len()/prefixesPerSlot)))}
}

// getSlot hashes the length and the IPv4 routes, which exclude the next hop.
func (c *UpdateCache) getSlot(message []byte) *atomic.Uint32 {
	routes, _, nlri, _ := bgp.SplitUpdate(message) // A malformed message matches nothing.
	if len(nlri) > 0 {
		routes = nlri
	}
	return &c.slots[(maphash.Bytes(c.seed, routes)+uint64(len(message)))&uint64(len(c.slots)-1)]
}

// add stores a copy of block.
func (c *UpdateCache) add(block *decodedBlock) {
	if len(block.sections) < minCachedSectionCount {
		return
	}
	number := c.addedCount.Add(1) % cachedBlockCount
	stored := &decodedBlock{slices.Clone(block.sections), slices.Clone(block.indexes), block.foreign, slices.Clone(block.messages)}
	c.blocks[number].Store(new(weak.Make(stored)))
	// Of the sections that share a slot, the first is the one that a reader needs.
	for position, section := range slices.Backward(block.sections) {
		if section.message.end > 0 {
			c.getSlot(block.messages[section.message.start:section.message.end]).Store(number<<positionBits | uint32(position))
		}
	}
}

// find returns an empty run that message may extend.
func (c *UpdateCache) find(message []byte) sectionRun {
	slot := c.getSlot(message).Load()
	if pointer := c.blocks[slot>>positionBits].Load(); pointer != nil {
		position := int(slot % (1 << positionBits))
		return sectionRun{pointer.Value(), position, position}
	}
	return sectionRun{}
}

// sectionRun is a range of the sections of a block.
type sectionRun struct {
	block      *decodedBlock
	start, end int
}

// extend adds the next section if message equals its UPDATE with a next hop from nextHops.
func (r *sectionRun) extend(message []byte, nextHops *[route.FamilyCount][]byte) (isExtended bool) {
	if r.block == nil || r.end >= len(r.block.sections) {
		return false
	}
	section := &r.block.sections[r.end]
	cached, start, end := r.block.messages[section.message.start:section.message.end], section.nextHop.start, section.nextHop.end
	if len(cached) != len(message) || !bytes.Equal(cached[:start], message[:start]) || !bytes.Equal(cached[end:], message[end:]) ||
		!section.isWithdrawal && !bytes.Equal(message[start:end], nextHops[section.family]) {
		return false
	}
	r.end++
	return true
}
