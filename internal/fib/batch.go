package fib

import (
	"runtime"
	"sync/atomic"

	"nsfr/internal/route"
)

const (
	// lookupGroupSize is the number of lookups that advance together. It exceeds
	// the number of cache misses that a core can have outstanding.
	lookupGroupSize   = 32
	wordsPerCacheLine = 16
)

// LookupBatch sets entries[i] to the entry of the longest prefix that contains
// the address of keys[i]. It is fastest for keys of their family's maximum length.
// It follows the rules of package fastpath.
//
// A lookup is a chain of dependent loads, most of which miss the cache in a
// large table. LookupBatch takes each step for many keys in one loop, so that
// the processor overlaps their misses.
func (t *Table) LookupBatch(keys []route.Prefix, entries []route.Entry) {
	var values [lookupGroupSize]*uint32
	var offsets [lookupGroupSize]uint32
	for len(keys) > 0 {
		group := keys[:min(len(keys), lookupGroupSize)]
		t.preloadHeaders(group, &offsets)
		for index, key := range group {
			values[index] = t.match(key)
		}
		for index := range group {
			entries[index] = unpackEntry(atomic.LoadUint32(values[index]))
		}
		keys, entries = keys[len(group):], entries[len(group):]
	}
}

// preloadHeaders brings the headers on the paths of prefixes into the cache, level
// by level. It sets offsets to the nodes that hold the prefixes, or to emptyNode.
func (t *Table) preloadHeaders(prefixes []route.Prefix, offsets *[lookupGroupSize]uint32) {
	for index := range prefixes {
		offsets[index] = t.roots[prefixes[index].Family].Load()
	}
	var sum uint32
	for depth, anyChild := 0, uint32(1); anyChild != emptyNode; depth++ {
		anyChild = emptyNode
		for index := range prefixes {
			if prefix := &prefixes[index]; int(prefix.Length) > (depth+1)*strideBits {
				offsets[index] = t.arena.getNode(offsets[index]).loadSlot(getChildSlot(*prefix, depth))
				anyChild |= offsets[index]
			}
		}
		for index := 0; anyChild != emptyNode && index < len(prefixes); index++ {
			header := t.arena.getNode(offsets[index])
			sum += header[headerWordCount-1] + header[wordsPerCacheLine] + header[0]
		}
	}
	runtime.KeepAlive(sum) // Go has no prefetch instruction, and would remove unused loads.
}

// preloadValues brings the memory that a change of prefixes reads into the cache:
// one word for a prefix that exists, and the whole node for a new one.
func (t *Table) preloadValues(prefixes []route.Prefix) {
	var offsets [lookupGroupSize]uint32
	var ranges [lookupGroupSize][]uint32
	t.preloadHeaders(prefixes, &offsets)
	for index, prefix := range prefixes {
		_, slot := locatePrefix(prefix)
		owner := t.arena.getNode(offsets[index])
		if wordIndex, isOccupied := owner.findSlot(slot); isOccupied {
			ranges[index] = owner[wordIndex:][:1]
		} else {
			ranges[index] = owner[headerWordCount:owner.getWordCount()]
		}
	}
	var sum uint32
	for _, words := range ranges[:len(prefixes)] {
		for index := len(words) - 1; index >= 0; index -= wordsPerCacheLine {
			sum += words[index]
		}
	}
	runtime.KeepAlive(sum)
}

// walkPreloaded is like changes.walkValues, but first brings the memory that a
// group of changes will modify into the cache.
func (t *Table) walkPreloaded(changes Changes, visit func(prefix route.Prefix, value uint32)) error {
	var prefixes [lookupGroupSize]route.Prefix
	var values [lookupGroupSize]uint32
	count := 0
	visitGroup := func() {
		t.preloadValues(prefixes[:count])
		for index := range count {
			visit(prefixes[index], values[index])
		}
		count = 0
	}
	err := changes.walkValues(func(prefix route.Prefix, value uint32) {
		prefixes[count], values[count] = prefix, value
		if count++; count == lookupGroupSize {
			visitGroup()
		}
	})
	visitGroup()
	return err
}
