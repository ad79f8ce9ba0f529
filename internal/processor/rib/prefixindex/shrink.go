package prefixindex

import (
	"math/bits"
	"slices"
)

// minShrinkCount is the least number of newly freed IDs for which Shrink works.
const minShrinkCount = 1 << 16

// Shrink returns memory after many calls of Remove, and calls onFreeRange for each
// range of free IDs so that the owner can do the same. It needs exclusive access.
func (x *Index) Shrink(onFreeRange func(start, end uint32)) {
	x.shrunkFreeCount = min(x.shrunkFreeCount, len(x.freeIDs))
	if len(x.freeIDs) < x.shrunkFreeCount+max(minShrinkCount, x.Len()/8) {
		return
	}
	x.shrunkFreeCount = len(x.freeIDs)
	if slotCount := max(initialSlotCount, 1<<bits.Len(uint(2*x.Len()))); slotCount < x.table.Load().slots.Len() {
		x.rebuildTable(slotCount)
		x.ReleaseRetired()
	}
	slices.Sort(x.freeIDs)
	for first, last := 0, 0; last < len(x.freeIDs); last++ {
		if start, end := x.freeIDs[first], x.freeIDs[last]+1; last+1 == len(x.freeIDs) || x.freeIDs[last+1] != end {
			x.tags.Discard(start, end)
			x.addresses.Discard(start, end)
			onFreeRange(start, end)
			first = last + 1
		}
	}
	slices.Reverse(x.freeIDs) // The lowest IDs are reused first, so the ranges stay free.
}
