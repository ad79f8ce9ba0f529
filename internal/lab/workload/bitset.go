package workload

import (
	"iter"
	"math/bits"
)

// Bitset is a fixed-size set of indexes.
type Bitset []uint64

// NewBitset returns an empty set for the indexes below size.
func NewBitset(size int) Bitset {
	return make(Bitset, (size+63)/64)
}

// Has reports whether index is in the set. A nil set is empty.
func (b Bitset) Has(index uint32) bool {
	word := int(index / 64)
	return word < len(b) && b[word]>>(index%64)&1 != 0
}

// Add inserts index.
func (b Bitset) Add(index uint32) {
	b[index/64] |= 1 << (index % 64)
}

// Remove deletes index.
func (b Bitset) Remove(index uint32) {
	b[index/64] &^= 1 << (index % 64)
}

// Count returns the number of indexes in the set.
func (b Bitset) Count() int {
	count := 0
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// All iterates over the set in ascending order. The caller may remove the current index.
func (b Bitset) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for wordIndex, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
