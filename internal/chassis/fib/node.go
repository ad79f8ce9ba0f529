package fib

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

const (
	strideBits = 8
	// A prefix that ends n bits into a node, 1 <= n <= 8, has the slot 1<<n | (those
	// n bits). Slot 1 is the default route, in a root only. The children follow.
	firstChildSlot = 2 << strideBits
	slotCount      = firstChildSlot + 1<<strideBits

	slotsPerGroup   = 48
	groupCount      = slotCount / slotsPerGroup
	groupBitmapMask = 1<<slotsPerGroup - 1
	headerWordCount = 2 * groupCount
)

// node is a sparse array that covers 8 address bits: a header of 128 bytes, then
// one nonzero word for each occupied slot. That word is a packed entry, or the
// offset of a child. The slice may extend beyond the node.
//
// The header has 64 bits for each group of 48 slots: their bitmap, and the number
// of occupied slots in earlier groups. Finding a slot thus takes one load. A small
// node has another header, which smallFlag marks.
//
// Once lookups can reach a node, its header never changes, and its other words
// change only atomically.
type node []uint32

func (n node) getGroup(index uint) uint64 {
	return uint64(n[2*index+1])<<32 | uint64(n[2*index])
}

// findSlot returns the index of the word that slot has, or would have if it were occupied.
func (n node) findSlot(slot uint) (index int, isOccupied bool) {
	if n.isSmall() {
		return n.findSmallSlot(slot)
	}
	group, bit := n.getGroup(slot/slotsPerGroup), uint64(1)<<(slot%slotsPerGroup)
	return headerWordCount + int(group>>slotsPerGroup) + bits.OnesCount64(group&(bit-1)), group&bit != 0
}

// loadSlot returns the word of slot, or 0 if it is not occupied.
func (n node) loadSlot(slot uint) uint32 {
	if index, isOccupied := n.findSlot(slot); isOccupied {
		return atomic.LoadUint32(&n[index])
	}
	return 0
}

// getWordCount returns the size of the node, with its header.
func (n node) getWordCount() int {
	if n.isSmall() {
		return n.getSmallWordCount()
	}
	group := n.getGroup(groupCount - 1)
	return headerWordCount + int(group>>slotsPerGroup) + bits.OnesCount64(group&groupBitmapMask)
}

// toggleBit changes the bit of slot in the header, which then needs updateRanks.
func (n node) toggleBit(slot uint) {
	bit := slot % slotsPerGroup
	n[2*(slot/slotsPerGroup)+bit/32] ^= 1 << (bit % 32)
}

// updateRanks derives the header's counts from its bitmaps, after the group of slot.
func (n node) updateRanks(slot uint) {
	const rankShift = slotsPerGroup - 32
	header, first := n[:headerWordCount], slot/slotsPerGroup
	rank := header[2*first+1] >> rankShift
	for index := first; index < groupCount; index++ {
		bitmap := header.getGroup(index) & groupBitmapMask
		header[2*index+1] = rank<<rankShift | uint32(bitmap>>32)
		rank += uint32(bits.OnesCount64(bitmap))
	}
}

// iterateSlots yields each occupied slot and its word, in ascending order.
func (n node) iterateSlots() iter.Seq2[uint, uint32] {
	return func(yield func(uint, uint32) bool) {
		if n.isSmall() {
			for index, slots := 1, uint(n[0]>>1); slots != 0 && yield(slots&slotMask, n[index]); index++ {
				slots >>= slotBitCount
			}
			return
		}
		index := headerWordCount
		for group := range uint(groupCount) {
			for bitmap := n.getGroup(group) & groupBitmapMask; bitmap != 0; bitmap &= bitmap - 1 {
				if !yield(group*slotsPerGroup+uint(bits.TrailingZeros64(bitmap)), n[index]) {
					return
				}
				index++
			}
		}
	}
}
