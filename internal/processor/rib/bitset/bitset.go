// Package bitset provides a growable set of dense IDs with a constant-time count.
package bitset

import (
	"iter"
	"math/bits"
	"slices"

	"nsfr/internal/processor/rib/paged"
)

// maxListLength is the number of words up to which a Set may be a list. An insertion then moves at most 24 KiB.
const maxListLength = 2048

// Set starts as a list of its words, so a few scattered IDs cost memory in proportion to their number.
// From maxListLength words, or an eighth of all words up to the last, it holds one bit for each ID up to the
// largest one added. The zero value is the empty set.
type Set struct {
	// words is nil while the set is list, which may have zero words.
	words []uint64
	// summary has one bit for each nonzero element of words, so a nearly empty set is cheap to search.
	summary []uint64
	list    Sparse
	count   int
}

// Len returns the number of IDs in the set.
func (s *Set) Len() int {
	return s.count
}

// Has reports whether the set contains id.
func (s *Set) Has(id uint32) bool {
	return s.count > 0 && s.getWord(id/64)>>(id%64)&1 != 0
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
		if mask == 0 || s.words == nil && s.addToList(index, mask) {
			return
		}
		s.grow(int(index) + 1)
	}
	if added := mask &^ s.words[index]; added != 0 {
		s.count += bits.OnesCount64(added)
		s.words[index] |= added
		s.summary[index/64] |= 1 << (index % 64)
	}
}

// UseArray makes the set hold one bit for each ID from now on, so that a search takes constant time.
func (s *Set) UseArray() {
	if s.words == nil {
		s.grow(1)
	}
}

func getMaxListLength(lastIndex uint32) int { return min(maxListLength, int(lastIndex/8)) }

// addToList reports false if the list is full.
func (s *Set) addToList(index uint32, mask uint64) bool {
	list := &s.list
	position, isFound := list.findWord(index)
	if !isFound {
		if length := len(list.words); length > 0 && length >= getMaxListLength(max(index, list.wordIndexes[length-1])) {
			return false
		}
		list.wordIndexes, list.words = slices.Insert(list.wordIndexes, position, index), slices.Insert(list.words, position, 0)
	}
	s.count += bits.OnesCount64(mask &^ list.words[position])
	list.words[position] |= mask
	return true
}

// grow doubles the capacity. The smaller steps of append leave four times the garbage.
func (s *Set) grow(wordCount int) {
	list := s.list
	if len(list.words) > 0 {
		wordCount = max(wordCount, int(list.wordIndexes[len(list.words)-1])+1)
		s.count = 0
	}
	if wordCount > cap(s.words) {
		s.words = append(make([]uint64, 0, 1<<bits.Len(uint(wordCount-1))), s.words...)
	}
	// A new page that is read before it is written faults twice, and flushes every core's TLB.
	clear(s.words[len(s.words):wordCount])
	s.words = s.words[:wordCount]
	s.summary = append(s.summary, make([]uint64, (wordCount+63)/64-len(s.summary))...)
	s.list = Sparse{}
	s.AddSparse(&list)
}

// Remove deletes id.
func (s *Set) Remove(id uint32) {
	s.removeBits(id/64, 1<<(id%64))
}

func (s *Set) removeBits(index uint32, mask uint64) {
	if !s.hasWord(index) {
		if s.words == nil && s.count > 0 {
			s.removeFromList(index, mask)
		}
		return
	}
	s.count -= bits.OnesCount64(s.words[index] & mask)
	s.words[index] &^= mask
	if s.words[index] == 0 {
		s.summary[index/64] &^= 1 << (index % 64)
	}
}

func (s *Set) removeFromList(index uint32, mask uint64) {
	position, isFound := s.list.findWord(index)
	if !isFound {
		return
	}
	s.count -= bits.OnesCount64(s.list.words[position] & mask)
	s.list.words[position] &^= mask
	if s.count == 0 {
		s.list.Reset()
	}
}

// iterateWords yields the nonzero words in ascending order. The loop may remove IDs of the current word.
func (s *Set) iterateWords(yield func(index uint32, word uint64) bool) {
	list := s.list
	for position, word := range list.words {
		if word != 0 && !yield(list.wordIndexes[position], word) {
			return
		}
	}
	for summaryIndex, summary := range s.summary {
		for ; summary != 0; summary &= summary - 1 {
			index := summaryIndex*64 + bits.TrailingZeros64(summary)
			if !yield(uint32(index), s.words[index]) {
				return
			}
		}
	}
}

// AddSet inserts every ID of other.
func (s *Set) AddSet(other *Set) {
	if other.count > 64*maxListLength && len(s.words) < len(other.words) {
		s.grow(len(other.words))
	}
	for index, word := range other.iterateWords {
		s.addBits(index, word)
	}
}

// AddDifference inserts every ID of other that excluded lacks.
func (s *Set) AddDifference(other, excluded *Set) {
	s.Prefetch(&other.list)
	excluded.Prefetch(&other.list)
	var difference Sparse
	for index, word := range other.iterateWords {
		word &^= excluded.getWord(index)
		if s.words != nil {
			s.addBits(index, word)
		} else {
			difference.appendWord(index, word)
		}
	}
	s.AddSparse(&difference)
}

// All yields the IDs in ascending order. The loop may remove the current ID.
func (s *Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range s.iterateWords {
			for ; word != 0; word &= word - 1 {
				if !yield(index*64 + uint32(bits.TrailingZeros64(word))) {
					return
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
	smaller := s
	if other.count < s.count {
		smaller = other
	}
	for index := range smaller.iterateWords {
		s.removeBits(index, other.getWord(index))
	}
}

// AppendDifference appends the IDs that other lacks, in ascending order.
func (s *Set) AppendDifference(ids []uint32, other *Set) []uint32 {
	for index, word := range s.iterateWords {
		for word &^= other.getWord(index); word != 0; word &= word - 1 {
			ids = append(ids, index*64+uint32(bits.TrailingZeros64(word)))
		}
	}
	return ids
}

// IntersectSet deletes every ID that other lacks.
func (s *Set) IntersectSet(other *Set) {
	for index := range s.iterateWords {
		s.removeBits(index, ^other.getWord(index))
	}
}

func (s *Set) getWord(index uint32) uint64 {
	if s.hasWord(index) {
		return s.words[index]
	}
	if s.words != nil {
		return 0
	}
	return s.list.getWord(index)
}

// GetSize returns the size of the set's storage in bytes.
func (s *Set) GetSize() int {
	return 8*(cap(s.words)+cap(s.summary)) + s.list.GetSize()
}

// Clear empties the set and keeps its storage.
func (s *Set) Clear() {
	for summaryIndex, summary := range s.summary {
		for ; summary != 0; summary &= summary - 1 {
			s.words[summaryIndex*64+bits.TrailingZeros64(summary)] = 0
		}
	}
	clear(s.summary)
	s.list.Reset()
	s.count = 0
}
