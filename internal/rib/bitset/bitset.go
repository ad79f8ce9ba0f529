// Package bitset provides a growable set of dense IDs with a constant-time count.
package bitset

import (
	"iter"
	"math/bits"
)

// Set holds one bit for each ID up to the largest one added. The zero value is
// the empty set.
type Set struct {
	words []uint64
	count int
}

// Len returns the number of IDs in the set.
func (s *Set) Len() int {
	return s.count
}

// Has reports whether the set contains id.
func (s *Set) Has(id uint32) bool {
	index := int(id / 64)
	return index < len(s.words) && s.words[index]>>(id%64)&1 != 0
}

// Add inserts id.
func (s *Set) Add(id uint32) {
	if missing := int(id/64) + 1 - len(s.words); missing > 0 {
		s.words = append(s.words, make([]uint64, missing)...)
	}
	word := &s.words[id/64]
	s.count += int(^*word >> (id % 64) & 1)
	*word |= 1 << (id % 64)
}

// Remove deletes id.
func (s *Set) Remove(id uint32) {
	if s.Has(id) {
		s.words[id/64] &^= 1 << (id % 64)
		s.count--
	}
}

// AddSet inserts every ID of other.
func (s *Set) AddSet(other *Set) {
	if other.count == 0 {
		return
	}
	if missing := len(other.words) - len(s.words); missing > 0 {
		s.words = append(s.words, make([]uint64, missing)...)
	}
	for index, word := range other.words {
		s.count += bits.OnesCount64(word &^ s.words[index])
		s.words[index] |= word
	}
}

// All yields the IDs in ascending order. The loop may remove the current ID.
func (s *Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if s.count == 0 {
			return
		}
		for index, word := range s.words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
