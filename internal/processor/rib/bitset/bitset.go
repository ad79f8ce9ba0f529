// Package bitset provides a growable set of dense IDs with a constant-time count.
package bitset

import (
	"iter"
	"math/bits"
	"slices"

	"nsfr/internal/processor/rib/paged"
)

// Set holds one bit for each ID up to the largest one added. The zero value is
// the empty set.
type Set struct {
	words []uint64
	// summary has one bit for each nonzero word, so a nearly empty set is cheap to search.
	summary []uint64
	count   int
}

// Len returns the number of IDs in the set.
func (s *Set) Len() int {
	return s.count
}

// Has reports whether the set contains id.
func (s *Set) Has(id uint32) bool {
	return s.hasWord(id/64) && s.words[id/64]>>(id%64)&1 != 0
}

func (s *Set) hasWord(index uint32) bool {
	return int(index/64) < len(s.summary) && s.summary[index/64]>>(index%64)&1 != 0
}

// Add inserts id.
func (s *Set) Add(id uint32) {
	s.addBits(id/64, 1<<(id%64))
}

// AddAllBelow inserts every ID below idLimit.
func (s *Set) AddAllBelow(idLimit uint32) {
	s.addBits(idLimit/64, 1<<(idLimit%64)-1)
	for index := range idLimit / 64 {
		s.addBits(index, ^uint64(0))
	}
}

// addBits does not store to a word that stays the same, so its cache line stays clean.
func (s *Set) addBits(index uint32, mask uint64) {
	if int(index) >= len(s.words) {
		s.grow(int(index) + 1)
	}
	if added := mask &^ s.words[index]; added != 0 {
		s.count += bits.OnesCount64(added)
		s.words[index] |= added
		s.summary[index/64] |= 1 << (index % 64)
	}
}

// grow doubles the capacity. The smaller steps of append leave four times the garbage.
func (s *Set) grow(wordCount int) {
	if wordCount > cap(s.words) {
		s.words = append(make([]uint64, 0, 1<<bits.Len(uint(wordCount-1))), s.words...)
	}
	// A new page that is read before it is written faults twice, and flushes every core's TLB.
	clear(s.words[len(s.words):wordCount])
	s.words = s.words[:wordCount]
	s.summary = append(s.summary, make([]uint64, (wordCount+63)/64-len(s.summary))...)
}

// Remove deletes id.
func (s *Set) Remove(id uint32) {
	s.removeBits(id/64, 1<<(id%64))
}

func (s *Set) removeBits(index uint32, mask uint64) {
	if !s.hasWord(index) {
		return
	}
	s.count -= bits.OnesCount64(s.words[index] & mask)
	if s.words[index] &^= mask; s.words[index] == 0 {
		s.summary[index/64] &^= 1 << (index % 64)
	}
}

// AddSet inserts every ID of other.
func (s *Set) AddSet(other *Set) {
	if other.count == 0 {
		return
	}
	for index, word := range slices.Backward(other.words) { // The first step does all the growth.
		s.addBits(uint32(index), word)
	}
}

// All yields the IDs in ascending order. The loop may remove the current ID.
func (s *Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for summaryIndex, summary := range s.summary {
			for ; summary != 0; summary &= summary - 1 {
				index := summaryIndex*64 + bits.TrailingZeros64(summary)
				for word := s.words[index]; word != 0; word &= word - 1 {
					if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

// AddAll inserts ids, with one step for those in a row that share a word.
func (s *Set) AddAll(ids []uint32) {
	const windowSize = 128
	var indexes [windowSize]uint32
	var masks [windowSize]uint64
	for window := range slices.Chunk(ids, windowSize) {
		// No branch of this loop depends on an ID.
		last, previous, mask := uint64(0), window[0]/64, uint64(0)
		for _, id := range window {
			isNewWord := -uint64(id/64^previous) >> 63
			last, previous, mask = (last+isNewWord)%windowSize, id/64, mask&(isNewWord-1)|1<<(id%64)
			indexes[last], masks[last] = previous, mask
		}
		paged.PrefetchSlice(s.words, indexes[:last+1])
		for position, index := range indexes[:last+1] {
			s.addBits(index, masks[position])
		}
	}
}

// RemoveSet deletes every ID of other.
func (s *Set) RemoveSet(other *Set) {
	if s.count == 0 || other.count == 0 {
		return
	}
	for index, word := range other.words {
		s.removeBits(uint32(index), word)
	}
}

// AppendDifference appends the IDs that other lacks, in ascending order.
func (s *Set) AppendDifference(ids []uint32, other *Set) []uint32 {
	for index := 0; index < len(s.words) && s.count > 0; index++ {
		for word := s.words[index] &^ other.getWord(uint32(index)); word != 0; word &= word - 1 {
			ids = append(ids, uint32(index*64+bits.TrailingZeros64(word)))
		}
	}
	return ids
}

// RetainSet deletes every ID that other lacks.
func (s *Set) RetainSet(other *Set) {
	for index := range uint32(len(s.words)) {
		s.removeBits(index, ^other.getWord(index))
	}
}

func (s *Set) getWord(index uint32) uint64 {
	if !s.hasWord(index) {
		return 0
	}
	return s.words[index]
}

// Clear empties the set and keeps its storage.
func (s *Set) Clear() {
	for summaryIndex, summary := range s.summary {
		for ; summary != 0; summary &= summary - 1 {
			s.words[summaryIndex*64+bits.TrailingZeros64(summary)] = 0
		}
	}
	clear(s.summary)
	s.count = 0
}
