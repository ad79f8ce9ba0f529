package emulator

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
)

const (
	// minCachedSectionCount keeps out the scattered UPDATEs that only one speaker receives.
	minCachedSectionCount = 8
	prefixesPerSlot       = 4
)

// UpdateCache lets speakers that are sent the same UPDATEs, apart from the next
// hop, decode each only once. Every speaker still compares every byte that it
// receives. It is safe for concurrent use.
//
// The cache may lose or confuse entries, because a hit is always verified.
type UpdateCache struct {
	store *UpdateStore
	seed  maphash.Seed
	// slots maps the hash of an UPDATE to a sectionAddress.
	slots []atomic.Uint32
}

// cacheScratch is the reusable memory of UpdateCache.add.
type cacheScratch struct {
	sections  []decodedSection
	addresses []sectionAddress
}

// NewUpdateCache returns a cache that keeps its UPDATEs in store.
func NewUpdateCache(store *UpdateStore) *UpdateCache {
	return &UpdateCache{store: store, seed: maphash.MakeSeed(), slots: make([]atomic.Uint32, 1<<bits.Len(uint(store.prefixCount/prefixesPerSlot)))}
}

// getSlot hashes the length and the IPv4 routes, which exclude the next hop.
func (c *UpdateCache) getSlot(message []byte) *atomic.Uint32 {
	routes, _, nlri, _ := bgp.SplitUpdate(message) // A malformed message matches nothing.
	if len(nlri) > 0 {
		routes = nlri
	}
	return &c.slots[(maphash.Bytes(c.seed, routes)+uint64(len(message)))&uint64(len(c.slots)-1)]
}

// add stores the sections of block that have a message and no foreign prefix.
func (c *UpdateCache) add(block *decodedBlock, scratch *cacheScratch) {
	if len(block.sections) < minCachedSectionCount {
		return
	}
	scratch.sections = scratch.sections[:0]
	for _, section := range block.sections {
		hasForeign := len(block.foreign) > 0 && slices.Contains(block.indexes[section.indexes.start:section.indexes.end], workload.NoIndex)
		if section.message.end > 0 && !hasForeign {
			scratch.sections = append(scratch.sections, section)
		}
	}
	scratch.addresses = c.store.appendSections(scratch.addresses[:0], block, scratch.sections)
	// Of the sections that share a slot, the first is the one that a reader needs.
	for position, address := range slices.Backward(scratch.addresses) {
		c.getSlot(block.getMessage(&scratch.sections[position])).Store(address)
	}
}

// visitCandidate calls UpdateStore.visitRun for the run that may start with message.
func (c *UpdateCache) visitCandidate(message []byte, visit func(sectionRun)) {
	c.store.visitRun(c.getSlot(message).Load(), visit)
}
