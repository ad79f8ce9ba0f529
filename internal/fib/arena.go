package fib

import "math/bits"

// Pools grow by fixed chunks, so growth copies nothing and a small table stays small.
const (
	nodesPerChunk = 128
	wordsPerChunk = 8192
	// sizeClassCount covers blocks of 1, 2, 4, ... 512 words.
	sizeClassCount = 10
)

// nodePool hands out nodes by index. Index 0 is the first root, so no child has it.
type nodePool struct {
	chunks      []*[nodesPerChunk]node
	count       uint32
	freeIndexes []uint32
}

func (p *nodePool) get(index uint32) *node {
	return &p.chunks[index/nodesPerChunk][index%nodesPerChunk]
}

func (p *nodePool) allocate() uint32 {
	if len(p.freeIndexes) > 0 {
		return popLast(&p.freeIndexes)
	}
	if p.count%nodesPerChunk == 0 {
		p.chunks = append(p.chunks, new([nodesPerChunk]node))
	}
	p.count++
	return p.count - 1
}

// free releases a node whose bitmaps are empty.
func (p *nodePool) free(index uint32) {
	p.freeIndexes = append(p.freeIndexes, index)
}

// block is the offset of a sparse array in a wordArena. The array has one word
// for each set bit of its bitmap, and its capacity is the next power of two.
// The block of an empty bitmap has no meaning.
type block uint32

// wordArena stores sparse arrays of nonzero 32-bit words.
type wordArena struct {
	chunks        []*[wordsPerChunk]uint32
	end           int
	freeBlocks    [sizeClassCount][]block
	freeWordCount int
}

func (a *wordArena) get(array block, rank int) *uint32 {
	return &a.chunks[array/wordsPerChunk][(uint(array)+uint(rank))%wordsPerChunk]
}

func (a *wordArena) getWords(array block, count int) []uint32 {
	if count == 0 {
		return nil
	}
	return a.chunks[array/wordsPerChunk][array%wordsPerChunk:][:count]
}

func (a *wordArena) getAll(bitmap []uint64, array block) []uint32 {
	return a.getWords(array, countBits(bitmap))
}

// set stores word at index of a sparse array and returns the previous word.
// The word 0 stands for an absent element.
func (a *wordArena) set(bitmap []uint64, array *block, index uint, word uint32) (previous uint32) {
	rank := countBitsBelow(bitmap, index)
	if hasBit(bitmap, index) {
		previous = *a.get(*array, rank)
	}
	switch {
	case previous != 0 && word != 0:
		*a.get(*array, rank) = word
	case word != 0:
		count := countBits(bitmap)
		*array = a.resize(*array, count, count+1)
		words := a.getWords(*array, count+1)
		copy(words[rank+1:], words[rank:])
		words[rank] = word
		toggleBit(bitmap, index)
	case previous != 0:
		words := a.getAll(bitmap, *array)
		copy(words[rank:], words[rank+1:])
		*array = a.resize(*array, len(words), len(words)-1)
		toggleBit(bitmap, index)
	}
	return previous
}

// store copies words into a new block.
func (a *wordArena) store(words []uint32) block {
	array := a.resize(0, 0, len(words))
	copy(a.getWords(array, len(words)), words)
	return array
}

// resize returns a block for newCount words that starts with the words of array.
func (a *wordArena) resize(array block, oldCount, newCount int) block {
	oldClass, newClass := getSizeClass(oldCount), getSizeClass(newCount)
	if oldClass == newClass {
		return array
	}
	var resized block
	if newCount > 0 {
		resized = a.allocate(newClass)
		copy(a.getWords(resized, newCount), a.getWords(array, oldCount))
	}
	if oldCount > 0 {
		a.freeBlocks[oldClass] = append(a.freeBlocks[oldClass], array)
		a.freeWordCount += 1 << oldClass
	}
	return resized
}

func (a *wordArena) allocate(sizeClass int) block {
	size := 1 << sizeClass
	if len(a.freeBlocks[sizeClass]) > 0 {
		a.freeWordCount -= size
		return popLast(&a.freeBlocks[sizeClass])
	}
	if capacity := len(a.chunks) * wordsPerChunk; a.end+size > capacity {
		a.chunks = append(a.chunks, new([wordsPerChunk]uint32))
		a.end = capacity
	}
	a.end += size
	return block(a.end - size)
}

// isFragmented reports whether free blocks make up a third of a large arena.
func (a *wordArena) isFragmented() bool {
	return a.freeWordCount > 32*wordsPerChunk && a.freeWordCount > a.end/3
}

// getSizeClass returns log2 of the capacity for count words, or -1 for none.
func getSizeClass(count int) int {
	if count == 0 {
		return -1
	}
	return bits.Len(uint(count - 1))
}

func popLast[T any](stack *[]T) T {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
