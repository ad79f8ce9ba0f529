package fib

import (
	"cmp"
	"sync/atomic"

	"nsfr/internal/wire/route"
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
	filter := t.filter.Load()
	for len(keys) > 0 {
		group := keys[:min(len(keys), lookupGroupSize)]
		t.preloadPaths(group, false)
		for index, key := range group {
			values[index] = t.match(key, filter)
		}
		for index := range group {
			// The common case is spelled out, because the compiler does not inline getEntry.
			if word := atomic.LoadUint32(values[index]); isPoolWord(word) {
				entries[index] = t.pool.getEntry(word)
			} else {
				entries[index] = unpackNarrowEntry(word)
			}
		}
		for index := 0; filter != nil && index < len(group); index++ {
			entries[index] = filter.apply(group[index].Family, entries[index])
		}
		keys, entries = keys[len(group):], entries[len(group):]
	}
}

// preloadPaths brings the memory on the paths of prefixes into the cache, level by
// level: each header, and the word for the prefix or its child. If that slot is
// vacant and isInserting, it takes the whole node, which will be copied. It returns the arena offset
// of the last node on each path, and that of each prefix's word, or 0 if the table lacks that prefix.
func (t *Table) preloadPaths(prefixes []route.Prefix, isInserting bool) (nodeOffsets, wordOffsets [lookupGroupSize]uint32) {
	// The first count elements describe the descents that continue.
	var indexes [lookupGroupSize]uint8
	var offsets [lookupGroupSize]uint32
	var ranges [lookupGroupSize][]uint32
	var links [lookupGroupSize]*uint32
	for index := range prefixes {
		indexes[index], offsets[index] = uint8(index), t.roots[prefixes[index].Family].Load()
	}
	for depth, count := 0, len(prefixes); count > 0; depth++ {
		linkCount := 0
		for position, index := range indexes[:count] {
			slot, current := getPathSlot(prefixes[index], depth), t.arena.getNode(offsets[position])
			wordIndex, isOccupied := current.findSlot(slot)
			nodeOffsets[index] = offsets[position]
			switch {
			case isOccupied:
				ranges[position] = current[wordIndex:][:1]
			case isInserting:
				ranges[position] = current[:current.getWordCount()]
			default:
				ranges[position] = current[:1]
			}
			if isOccupied && slot >= firstChildSlot {
				indexes[linkCount], links[linkCount] = index, &current[wordIndex]
				linkCount++
			} else if isOccupied {
				wordOffsets[index] = offsets[position] + uint32(wordIndex)
			}
		}
		prefetchRanges(ranges[:count])
		count = linkCount
		for position, link := range links[:count] {
			offsets[position] = atomic.LoadUint32(link)
			child := t.arena.getNode(offsets[position])
			ranges[position] = child[:min(len(child), headerWordCount)]
		}
		prefetchRanges(ranges[:count])
	}
	return nodeOffsets, wordOffsets
}

// getPathSlot returns the slot at depth that holds prefix, or the child that leads to it.
func getPathSlot(prefix route.Prefix, depth int) uint {
	bitCount := int(prefix.Length) - depth*strideBits
	if bitCount > strideBits {
		return getChildSlot(prefix, depth)
	}
	return (1<<strideBits | getOctet(prefix, depth)) >> uint(strideBits-bitCount)
}

// changeObserver is called after each change of a table.
type changeObserver func(prefix route.Prefix, previous, value uint64)

// applyChanges first brings the memory that a group of changes will modify into the cache.
func (t *Table) applyChanges(changes Changes, annotations Annotations, onChange changeObserver) error {
	var prefixes [lookupGroupSize]route.Prefix
	var values [lookupGroupSize]uint64
	var groupAnnotations [lookupGroupSize]annotation
	count, totalCount := 0, 0
	err := changes.walkValues(func(prefix route.Prefix, value uint64) {
		prefixes[count], values[count], groupAnnotations[count] = prefix, value, annotations.get(totalCount)
		count, totalCount = count+1, totalCount+1
		if count == lookupGroupSize {
			t.setValues(prefixes[:], values[:], groupAnnotations[:], onChange)
			count = 0
		}
	})
	t.setValues(prefixes[:count], values[:], groupAnnotations[:], onChange)
	return cmp.Or(err, annotations.checkCount(totalCount))
}

// setValues is setValue for a group. A replaced value needs no second descent.
func (t *Table) setValues(prefixes []route.Prefix, values []uint64, annotations []annotation, onChange changeObserver) {
	nodeOffsets, installed := t.preloadPaths(prefixes, true)
	var ranges [2 * lookupGroupSize][]uint32
	rangeCount := 0
	for index := range prefixes {
		offset, count := installed[index], 1
		if offset == 0 || values[index] == 0 {
			copied := t.arena.getNode(nodeOffsets[index])
			offset, count = nodeOffsets[index], copied.getWordCount()
			ranges[rangeCount], rangeCount = copied[:count], rangeCount+int(min(installed[index], 1)) // Only a removal lacks it.
		}
		ranges[rangeCount], rangeCount = t.arena.getAnnotationMemory(offset, count), rangeCount+1
	}
	prefetchRanges(ranges[:rangeCount])
	for index, prefix := range prefixes {
		wordOffset, value := installed[index], values[index]
		if wordOffset == 0 || value == 0 {
			clear(installed[:]) // An insertion or a removal moves nodes.
			onChange(prefix, t.setValue(prefix, value, annotations[index]), value)
			continue
		}
		previous := t.pool.releaseWord(atomic.SwapUint32(&t.arena.getNode(wordOffset)[0], t.pool.acquireWord(value)))
		t.arena.annotate(wordOffset, annotations[index])
		t.recordChange(prefix, previous, value)
		onChange(prefix, previous, value)
	}
}
