package fib

import "math/bits"

// A node with at most maxSmallSlotCount occupied slots has a header of one word: smallFlag,
// which is the bit of the unused slot 0, and then those slots in ascending order. Sparse
// prefixes would otherwise pay a full header for each octet of their length.
const (
	smallFlag         = 1
	maxSmallSlotCount = 3
	slotBitCount      = 10
	slotMask          = 1<<slotBitCount - 1
)

func (n node) isSmall() bool { return n[0]&smallFlag != 0 }

func (n node) findSmallSlot(slot uint) (index int, isOccupied bool) {
	slots := uint(n[0] >> 1)
	for index = 1; slots != 0 && slots&slotMask < slot; index++ {
		slots >>= slotBitCount
	}
	return index, slots&slotMask == slot
}

func (n node) getSmallWordCount() int {
	return 1 + (bits.Len32(n[0]>>1)+slotBitCount-1)/slotBitCount
}

// nodeBuffer has room for a full header, the slots of a small node and one more.
type nodeBuffer [headerWordCount + maxSmallSlotCount + 1]uint32

// expand returns n, or its copy with a full header in the zeroed buffer if it is small.
func (n node) expand(buffer *nodeBuffer) node {
	if !n.isSmall() {
		return n
	}
	expanded := node(buffer[:])
	for slots := uint(n[0] >> 1); slots != 0; slots >>= slotBitCount {
		expanded.toggleBit(slots & slotMask)
	}
	expanded.updateRanks(0)
	copy(expanded[headerWordCount:], n[1:n.getSmallWordCount()])
	return expanded
}

// shrink is the inverse of expand. The result does not extend beyond the node.
func (n node) shrink(buffer *nodeBuffer) node {
	if n = n[:n.getWordCount()]; n.isSmall() || len(n) > headerWordCount+maxSmallSlotCount {
		return n
	}
	count := 0
	for slot, word := range n.iterateSlots() {
		buffer[0] |= smallFlag | uint32(slot)<<(1+count*slotBitCount)
		count++
		buffer[count] = word
	}
	return buffer[:1+count]
}

// getSmallList returns the free blocks for a small node of wordCount words, and their size.
func (l *freeLists) getSmallList(wordCount int) (offsets *[]uint32, size int) {
	index := (wordCount - 1) / 2
	return &l.smallOffsets[index], 2 * (index + 1)
}

func (l *freeLists) addSmall(offset uint32, wordCount int) {
	offsets, size := l.getSmallList(wordCount)
	*offsets, l.wordCount = append(*offsets, offset), l.wordCount+size
}

// allocateSmall divides a block of the smallest size class if necessary. Only a compaction joins the parts.
func (a *arena) allocateSmall(wordCount int) (offset uint32) {
	offsets, size := a.free.getSmallList(wordCount)
	if len(*offsets) == 0 {
		block := a.allocate(wordsPerSizeClass)
		for start := 0; start < wordsPerSizeClass; start += size {
			a.free.addSmall(block+uint32(start), size)
		}
	}
	last := len(*offsets) - 1
	offset, *offsets, a.free.wordCount = (*offsets)[last], (*offsets)[:last], a.free.wordCount-size
	return offset
}
