package fib

import (
	"fmt"
	"sync/atomic"

	"nsfr/internal/wire/route"
)

const (
	// poolCapacity is the number of nonzero words without a source. It exceeds the entries that 1,000 remote
	// next hops in both families, each with each other as its backup, can form.
	poolCapacity  = 1<<sourceShift - 1
	poolChunkSize = 1 << 12
)

// entryPool holds the distinct wide values of a table. A word of the trie is 0, a narrow value, or an index
// into the pool, which is told apart by having no source. The index is private to a replica: streams,
// snapshots and digests have the value.
type entryPool struct {
	// chunks never move or shrink, so lookups read them without a lock.
	chunks [(poolCapacity + 1) / poolChunkSize]atomic.Pointer[[poolChunkSize]atomic.Uint64]

	indexes map[uint64]uint32
	// referenceCounts has an element for each index that has been used, and one for index 0.
	referenceCounts []uint32
	// retired holds the unused indexes that a lookup may still read, and free the others.
	retired, free []uint32
}

func newEntryPool() *entryPool {
	return &entryPool{indexes: map[uint64]uint32{}, referenceCounts: []uint32{0}}
}

func isPoolIndex(word uint32) bool { return word-1 < poolCapacity }

func (p *entryPool) getSlot(index uint32) *atomic.Uint64 {
	return &p.chunks[index/poolChunkSize].Load()[index%poolChunkSize]
}

func (p *entryPool) getValue(word uint32) uint64 {
	if isPoolIndex(word) {
		return p.getSlot(word).Load()
	}
	return uint64(word)
}

// getEntry follows the rules of package fastpath.
func (p *entryPool) getEntry(word uint32) route.Entry { return unpackEntry(p.getValue(word)) }

// acquireWord returns the word for value, which the caller must store in the trie.
func (p *entryPool) acquireWord(value uint64) uint32 {
	if isWide(value) {
		return p.acquireIndex(value)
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
	if index > poolCapacity {
		panic(fmt.Sprintf("the FIB has more than %d distinct entries with recursive next hops", poolCapacity))
	}
	if chunk := &p.chunks[index/poolChunkSize]; chunk.Load() == nil {
		chunk.Store(new([poolChunkSize]atomic.Uint64))
	}
	p.referenceCounts = append(p.referenceCounts, 0)
	return index
}

// releaseWord takes a word that has left the trie, and returns its value.
func (p *entryPool) releaseWord(word uint32) uint64 {
	if isPoolIndex(word) {
		return p.releaseIndex(word)
	}
	return uint64(word)
}

// releaseIndex stays out of line, so that releaseWord is small enough to inline.
//
//go:noinline
func (p *entryPool) releaseIndex(index uint32) uint64 {
	value := p.getValue(index)
	p.referenceCounts[index]--
	if p.referenceCounts[index] == 0 {
		delete(p.indexes, value)
		p.retired = append(p.retired, index)
	}
	return value
}

// freeRetired requires that no lookup is in progress that began before the last release.
func (p *entryPool) freeRetired() { p.free, p.retired = append(p.free, p.retired...), p.retired[:0] }
