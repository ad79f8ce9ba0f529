package intern

import "math/bits"

const (
	bucketSize = 8
	lowBits    = 0x0101010101010101
	highBits   = 0x8080808080808080
)

// bucket is 32 bytes of the hash table, with up to eight IDs. Its slots fill in
// order, and word operations search all of them without a branch.
type bucket struct {
	// tags has one byte for each slot: 0 if it is empty, or a value of getTag.
	tags   uint64
	lowID  [bucketSize]uint16
	highID [bucketSize]uint8
}

func getTag(hash uint32) uint64 {
	return uint64(hash>>24) | 0x80
}

// matchTag returns a mask with the top bit set in the byte of each slot that has
// the tag of hash, and rarely in that of another occupied slot.
func (b *bucket) matchTag(hash uint32) uint64 {
	differences := b.tags ^ getTag(hash)*lowBits
	return (differences - lowBits) &^ differences & highBits
}

// getID returns the ID in the first slot of a nonzero result of matchTag.
func (b *bucket) getID(matches uint64) uint32 {
	slot := bits.TrailingZeros64(matches) / 8 % bucketSize
	return uint32(b.highID[slot])<<16 | uint32(b.lowID[slot])
}

func (b *bucket) isFull() bool {
	return b.tags>>63 != 0
}

// add needs a bucket that is not full.
func (b *bucket) add(hash, id uint32) {
	slot := uint(bits.TrailingZeros64(^b.tags&highBits)) / 8 % bucketSize
	b.tags |= getTag(hash) << (8 * slot)
	b.lowID[slot], b.highID[slot] = uint16(id), uint8(id>>16)
}
