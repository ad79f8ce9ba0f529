package fib

import (
	"math"
	"sync/atomic"

	"nsfr/internal/wire/route"
)

const (
	// poolCapacity gives each route an index of its own, so the pool is never full: a RIB has at most 2^25 prefixes,
	// and a snapshot fewer than 2^26 wide values.
	poolCapacity  = 1 << 26
	poolChunkSize = 1 << 13
	// firstPoolWord is the word of index 0. The words from there on would be the narrow values of the 32 highest sources.
	firstPoolWord = math.MaxUint32 - poolCapacity + 1
)

// entryPool holds the distinct values of a table that are firstPoolWord or above, which includes the wide ones. A word
// of the trie is a lower value, or firstPoolWord plus an index into the pool. The index is private to a replica: streams,
// snapshots and digests have the value.
type entryPool struct {
	// chunks never move or shrink, so lookups read them without a lock.
	chunks [poolCapacity / poolChunkSize]atomic.Pointer[[poolChunkSize]atomic.Uint64]

	indexes map[uint64]uint32
	// referenceCounts has an element for each index that has been used.
	referenceCounts []uint32
	// retired holds the unused indexes that a lookup may still read, and free the others.
	retired, free []uint32
}

func newEntryPool() *entryPool {
	return &entryPool{indexes: map[uint64]uint32{}}
}

func isPoolWord(word uint32) bool { return word >= firstPoolWord }

func (p *entryPool) getSlot(index uint32) *atomic.Uint64 {
	return &p.chunks[index/poolChunkSize].Load()[index%poolChunkSize]
}

func (p *entryPool) getValue(word uint32) uint64 {
	if isPoolWord(word) {
		return p.getSlot(word - firstPoolWord).Load()
	}
	return uint64(word)
}

// getEntry follows the rules of package fastpath.
func (p *entryPool) getEntry(word uint32) route.Entry { return unpackEntry(p.getValue(word)) }

// acquireWord returns the word for value, which the caller must store in the trie.
func (p *entryPool) acquireWord(value uint64) uint32 {
	if value >= firstPoolWord {
		return firstPoolWord + p.acquireIndex(value)
	}
	return uint32(value)
}

func (p *entryPool) acquireIndex(value uint64) uint32 {
	index, isPresent := p.indexes[value]
	if !isPresent {
		index = p.allocateIndex()
		p.indexes[value] = index
		p.getSlot(index).Store(value)
	}
	p.referenceCounts[index]++
	return index
}

func (p *entryPool) allocateIndex() (index uint32) {
	if last := len(p.free) - 1; last >= 0 {
		index, p.free = p.free[last], p.free[:last]
		return index
	}
	index = uint32(len(p.referenceCounts))
	if chunk := &p.chunks[index/poolChunkSize]; chunk.Load() == nil {
		chunk.Store(new([poolChunkSize]atomic.Uint64))
	}
	p.referenceCounts = append(p.referenceCounts, 0)
	return index
}

// releaseWord takes a word that has left the trie, and returns its value.
func (p *entryPool) releaseWord(word uint32) uint64 {
	if isPoolWord(word) {
		return p.releaseIndex(word - firstPoolWord)
	}
	return uint64(word)
}

// releaseIndex stays out of line, so that releaseWord is small enough to inline.
//
//go:noinline
func (p *entryPool) releaseIndex(index uint32) uint64 {
	value := p.getSlot(index).Load()
	p.referenceCounts[index]--
	if p.referenceCounts[index] == 0 {
		delete(p.indexes, value)
		p.retired = append(p.retired, index)
	}
	return value
}

// freeRetired requires that no lookup is in progress that began before the last release.
func (p *entryPool) freeRetired() { p.free, p.retired = append(p.free, p.retired...), p.retired[:0] }
