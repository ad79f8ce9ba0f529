package fib

import "sync/atomic"

const (
	// An arena grows by chunks, so growth copies nothing and a small table stays small.
	wordsPerChunk = 8192
	// wordsPerSizeClass is the granularity of allocation, and so the alignment of all but small nodes.
	wordsPerSizeClass = wordsPerCacheLine
	sizeClassCount    = (headerWordCount+slotCount)/wordsPerSizeClass + 1
	// emptyNode is the offset of the only node without occupied slots. An absent
	// child therefore reads as an empty one.
	emptyNode = 0
)

// arena stores nodes, which it names by their offset in words.
type arena struct {
	index atomic.Pointer[chunkIndex]
	// annotations is parallel to the chunks, and no lookup reads it.
	annotations []*[wordsPerChunk]annotation
	// hasNewFingerprint is set if the last call of annotate has replaced a known fingerprint with another.
	hasNewFingerprint bool
	// end is the offset of the first word that was never allocated.
	end  int
	free freeLists
	// retired holds the nodes that were replaced, but that a lookup may still read.
	retired []uint32
}

// chunkIndex lists the chunks of an arena, followed by nil elements.
type chunkIndex struct {
	chunks []*[wordsPerChunk]uint32
	// previous stays reachable for lookups that the garbage collector does not see.
	previous *chunkIndex
}

func (a *arena) initialize() {
	a.index.Store(&chunkIndex{chunks: []*[wordsPerChunk]uint32{{}}})
	a.annotations = []*[wordsPerChunk]annotation{{}}
	a.end = headerWordCount // The empty node.
}

func (a *arena) getNode(offset uint32) node {
	return a.index.Load().chunks[offset/wordsPerChunk][offset%wordsPerChunk:]
}

// setSlot stores word in a slot of the node at offset, or vacates the slot if word
// is 0. If that changes the header, the result is a new node, which the caller
// must link in place of the old one.
func (a *arena) setSlot(offset uint32, slot uint, word uint32) (result, previous uint32) {
	current := a.getNode(offset)
	index, isOccupied := current.findSlot(slot)
	if isOccupied {
		previous = current[index]
	}
	switch {
	case word == previous:
		return offset, previous
	case word != 0 && isOccupied:
		atomic.StoreUint32(&current[index], word)
		return offset, previous
	case offset != emptyNode:
		a.retired = append(a.retired, offset)
	}
	current = current.expand(new(nodeBuffer))
	index, _ = current.findSlot(slot)
	if current = current[:current.getWordCount()]; word != 0 {
		result = a.joinNode(slot, current[:index], []uint32{word}, current[index:])
	} else {
		result = a.joinNode(slot, current[:index], nil, current[index+1:])
	}
	a.moveAnnotations(result, offset, index-headerWordCount)
	return result, previous
}

// joinNode stores the concatenation of three parts as a node, with the bit of toggledSlot changed.
func (a *arena) joinNode(toggledSlot uint, head, middle, tail []uint32) uint32 {
	wordCount := len(head) + len(middle) + len(tail)
	if wordCount == headerWordCount {
		return emptyNode
	}
	join := func(joined node) node {
		copy(joined, head)
		copy(joined[len(head):], middle)
		copy(joined[len(head)+len(middle):], tail)
		joined.toggleBit(toggledSlot)
		joined.updateRanks(toggledSlot)
		return joined
	}
	if wordCount <= headerWordCount+maxSmallSlotCount {
		return a.storeNode(join(new(nodeBuffer)[:]))
	}
	offset := a.allocate(wordCount)
	join(a.getNode(offset))
	return offset
}

// storeNode stores a copy of source.
func (a *arena) storeNode(source node) uint32 {
	source = source.shrink(new(nodeBuffer))
	offset := a.allocate(len(source))
	copy(a.getNode(offset), source)
	clear(a.getSlotAnnotations(offset))
	return offset
}

func (a *arena) allocate(wordCount int) uint32 {
	if wordCount < wordsPerSizeClass {
		return a.allocateSmall(wordCount)
	}
	sizeClass := getSizeClass(wordCount)
	size := sizeClass * wordsPerSizeClass
	if offset, isFound := a.free.take(sizeClass); isFound {
		return offset
	}
	if chunk := (a.end + size - 1) / wordsPerChunk; chunk != (a.end-1)/wordsPerChunk {
		a.addChunk(chunk)
		a.end = chunk * wordsPerChunk
	}
	a.end += size
	return uint32(a.end - size)
}

func (a *arena) addChunk(chunk int) {
	index := a.index.Load()
	if chunk == len(index.chunks) {
		index = &chunkIndex{chunks: make([]*[wordsPerChunk]uint32, 2*chunk), previous: index}
		copy(index.chunks, index.previous.chunks)
		a.index.Store(index)
	}
	index.chunks[chunk] = new([wordsPerChunk]uint32)
	a.annotations = append(a.annotations, new([wordsPerChunk]annotation))
}

// freeRetired makes the retired nodes available for reuse. Every lookup that
// began before they were unlinked must have ended.
func (a *arena) freeRetired() {
	for _, offset := range a.retired {
		if retired := a.getNode(offset); retired.isSmall() {
			a.free.addSmall(offset, retired.getWordCount())
		} else {
			a.free.add(offset, getSizeClass(retired.getWordCount()))
		}
	}
	a.retired = a.retired[:0]
	if a.free.isMergeDue(a.end) {
		a.free.mergeAdjacent(a.end)
	}
}

// isFragmented reports whether free blocks make up a third of a large arena.
func (a *arena) isFragmented() bool {
	return a.free.wordCount > 32*wordsPerChunk && a.free.wordCount > a.end/3
}

func getSizeClass(wordCount int) int {
	return (wordCount + wordsPerSizeClass - 1) / wordsPerSizeClass
}
