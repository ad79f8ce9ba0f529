package fib

import "math/bits"

// mergeShareDivisor sets the growth of an arena, as a share of its size, after
// which adjacent free blocks are merged.
const mergeShareDivisor = 128

// freeLists holds the offsets of an arena's free blocks, by size class.
//
// While a table loads, all nodes grow and leave blocks that are too small for any
// other. Merging those keeps the arena dense without a second copy of the table.
type freeLists struct {
	offsets [sizeClassCount][]uint32
	// smallOffsets has the blocks of two and of four words.
	smallOffsets [2][]uint32
	wordCount    int
	// mergedWordCount is the arena's size at the latest merge.
	mergedWordCount int
}

func (l *freeLists) add(offset uint32, sizeClass int) {
	if sizeClass > 0 {
		l.offsets[sizeClass] = append(l.offsets[sizeClass], offset)
		l.wordCount += sizeClass * wordsPerSizeClass
	}
}

// take removes a block of sizeClass from the smallest free block that holds one.
func (l *freeLists) take(sizeClass int) (offset uint32, isFound bool) {
	for class := sizeClass; class < sizeClassCount; class++ {
		if list := l.offsets[class]; len(list) > 0 {
			offset, l.offsets[class] = list[len(list)-1], list[:len(list)-1]
			l.wordCount -= class * wordsPerSizeClass
			l.add(offset+uint32(sizeClass*wordsPerSizeClass), class-sizeClass)
			return offset, true
		}
	}
	return 0, false
}

func (l *freeLists) isMergeDue(arenaWordCount int) bool {
	return arenaWordCount-l.mergedWordCount > arenaWordCount/mergeShareDivisor && l.wordCount > wordsPerChunk
}

// mergeAdjacent joins adjacent blocks of a chunk, up to the largest size class.
func (l *freeLists) mergeAdjacent(arenaWordCount int) {
	isFree := l.removeAll(arenaWordCount)
	var start uint32
	sizeClass := 0
	for wordIndex, word := range isFree {
		for ; word != 0; word &= word - 1 {
			offset := uint32(wordIndex*64+bits.TrailingZeros64(word)) * wordsPerSizeClass
			if offset != start+uint32(sizeClass*wordsPerSizeClass) || offset%wordsPerChunk == 0 || sizeClass == sizeClassCount-1 {
				l.add(start, sizeClass)
				start, sizeClass = offset, 0
			}
			sizeClass++
		}
	}
	l.add(start, sizeClass)
	l.mergedWordCount = arenaWordCount
}

// removeAll empties the lists, and returns a bit for each wordsPerSizeClass words that were free.
func (l *freeLists) removeAll(arenaWordCount int) []uint64 {
	isFree := make([]uint64, arenaWordCount/wordsPerSizeClass/64+1)
	for sizeClass, list := range &l.offsets {
		for _, offset := range list {
			for unit := range uint32(sizeClass) {
				index := offset/wordsPerSizeClass + unit
				isFree[index/64] |= 1 << (index % 64)
			}
		}
		l.offsets[sizeClass] = list[:0]
		l.wordCount -= len(list) * sizeClass * wordsPerSizeClass
	}
	return isFree
}
