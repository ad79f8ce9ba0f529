package bitset

import (
	"iter"
	"math/bits"

	"nsfr/internal/processor/rib/paged"
)

// Sparse is a list of ascending IDs in the form of the nonzero words of a Set.
// Combining it with a Set takes one step for each word.
type Sparse struct {
	wordIndexes []uint32
	words       []uint64
}

// Reset empties the list.
func (l *Sparse) Reset() {
	l.wordIndexes, l.words = l.wordIndexes[:0], l.words[:0]
}

// Append adds an id that is above all the others.
func (l *Sparse) Append(id uint32) {
	if last := len(l.words) - 1; last >= 0 && l.wordIndexes[last] == id/64 {
		l.words[last] |= 1 << (id % 64)
	} else {
		l.wordIndexes, l.words = append(l.wordIndexes, id/64), append(l.words, 1<<(id%64))
	}
}

// GetSize returns the size of the list in bytes.
func (l *Sparse) GetSize() int {
	return (4 + 8) * len(l.words)
}

// Prefetch starts to load the words for the IDs of list.
func (s *Set) Prefetch(list *Sparse) {
	paged.PrefetchSlice(s.words, list.wordIndexes)
}

// AddSparse inserts every ID of list.
func (s *Set) AddSparse(list *Sparse) {
	if s.words == nil && len(list.words) >= minMergeLength {
		s.mergeList(list)
		return
	}
	s.Prefetch(list)
	for position, index := range list.wordIndexes {
		s.addBits(index, list.words[position])
	}
}

// minMergeLength is the number of words from which one pass over a Set's list is faster than their insertion.
const minMergeLength = 16

// mergeList is AddSparse for a set that is a list.
func (s *Set) mergeList(added *Sparse) {
	list, addedCount := &s.list, len(added.words)
	length := len(list.words) + addedCount - countCommonIndexes(list.wordIndexes, added.wordIndexes)
	lastIndex := added.wordIndexes[addedCount-1]
	if len(list.words) > 0 {
		lastIndex = max(lastIndex, list.wordIndexes[len(list.words)-1])
	}
	if length > getMaxListLength(lastIndex) {
		s.grow(int(lastIndex) + 1)
		s.AddSparse(added)
		return
	}
	kept := len(list.words) - 1
	list.wordIndexes = append(list.wordIndexes, make([]uint32, length-kept-1)...)
	list.words = append(list.words, make([]uint64, length-kept-1)...)
	for position, target := addedCount-1, length-1; position >= 0; position-- {
		index, word := added.wordIndexes[position], added.words[position]
		for ; kept >= 0 && list.wordIndexes[kept] > index; kept, target = kept-1, target-1 {
			list.wordIndexes[target], list.words[target] = list.wordIndexes[kept], list.words[kept]
		}
		var previous uint64
		if kept >= 0 && list.wordIndexes[kept] == index {
			previous, kept = list.words[kept], kept-1
		}
		s.count += bits.OnesCount64(word &^ previous)
		list.wordIndexes[target], list.words[target], target = index, previous|word, target-1
	}
}

// countCommonIndexes requires ascending lists.
func countCommonIndexes(a, b []uint32) (count int) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			a, b, count = a[1:], b[1:], count+1
		}
	}
	return count
}

// RemoveSparse deletes every ID of list.
func (s *Set) RemoveSparse(list *Sparse) {
	for position := 0; position < len(list.words) && s.count > 0; position++ {
		s.removeBits(list.wordIndexes[position], list.words[position])
	}
}

// AppendCommonPositions appends the position in list of each ID that the set contains.
func (s *Set) AppendCommonPositions(positions []uint32, list *Sparse) []uint32 {
	paged.PrefetchSlice(s.words, list.wordIndexes)
	precedingCount := 0
	dense := s.words
	for position, index := range list.wordIndexes {
		word, common := list.words[position], uint64(0)
		if int(index) < len(dense) {
			common = dense[index]
		} else if dense == nil {
			common = s.list.getWord(index)
		}
		for common &= word; common != 0; common &= common - 1 {
			positions = append(positions, uint32(precedingCount+bits.OnesCount64(word&(common&-common-1))))
		}
		precedingCount += bits.OnesCount64(word)
	}
	return positions
}

// HasAll reports whether the set contains every ID of list.
func (s *Set) HasAll(list *Sparse) bool {
	_, hasAll := s.FindMissing(list, 0)
	return hasAll
}

// FindMissing returns the IDs of list that the set lacks. It reports false, without them, if they are more than maxCount.
func (s *Set) FindMissing(list *Sparse, maxCount int) (missing Sparse, isWithinLimit bool) {
	for position, index := range list.wordIndexes {
		word := list.words[position] &^ s.getWord(index)
		maxCount -= bits.OnesCount64(word)
		if maxCount < 0 {
			return Sparse{}, false
		}
		missing.appendWord(index, word)
	}
	return missing, true
}

// IsEmpty reports whether the list has no ID.
func (l *Sparse) IsEmpty() bool {
	return len(l.words) == 0
}

// Has reports whether the list contains id. It takes logarithmic time.
func (l *Sparse) Has(id uint32) bool {
	return l.getWord(id/64)>>(id%64)&1 != 0
}

// findWord returns the position of the word index, or that at which it belongs.
func (l *Sparse) findWord(index uint32) (position int, isFound bool) {
	if length := len(l.wordIndexes); length == 0 || l.wordIndexes[length-1] < index {
		return length, false
	}
	// No branch of this loop depends on an element. The mispredictions of slices.BinarySearch take most of its time.
	for count := len(l.wordIndexes); count > 1; count -= count / 2 {
		position += count / 2 & int((int64(l.wordIndexes[position+count/2-1])-int64(index))>>63)
	}
	return position, l.wordIndexes[position] == index
}

func (l *Sparse) getWord(index uint32) uint64 {
	if position, isFound := l.findWord(index); isFound {
		return l.words[position]
	}
	return 0
}

// All yields the IDs in ascending order.
func (l *Sparse) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for position, word := range l.words {
			for ; word != 0; word &= word - 1 {
				if !yield(l.wordIndexes[position]*64 + uint32(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Intersect returns the IDs that both lists contain.
func (l *Sparse) Intersect(other *Sparse) (common Sparse) {
	const minSearchedRatio = 16
	if len(l.words)*minSearchedRatio < len(other.words) {
		for position, index := range l.wordIndexes {
			common.appendWord(index, l.words[position]&other.getWord(index))
		}
		return common
	}
	otherPosition := 0
	for position, index := range l.wordIndexes {
		for otherPosition < len(other.words) && other.wordIndexes[otherPosition] < index {
			otherPosition++
		}
		if otherPosition < len(other.words) && other.wordIndexes[otherPosition] == index {
			common.appendWord(index, l.words[position]&other.words[otherPosition])
		}
	}
	return common
}

// IntersectSparse returns the IDs of list that the set contains.
func (s *Set) IntersectSparse(list *Sparse) (common Sparse) {
	for position := 0; position < len(list.words) && s.count > 0; position++ {
		index := list.wordIndexes[position]
		common.appendWord(index, list.words[position]&s.getWord(index))
	}
	return common
}

func (l *Sparse) appendWord(index uint32, word uint64) {
	if word != 0 {
		l.wordIndexes, l.words = append(l.wordIndexes, index), append(l.words, word)
	}
}

// ToSparse returns the IDs of the set as a list.
func (s *Set) ToSparse() (list Sparse) {
	for index, word := range s.iterateWords {
		list.appendWord(index, word)
	}
	return list
}
