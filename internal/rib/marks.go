package rib

import (
	"math/bits"
	"sync/atomic"

	"nsfr/internal/rib/paged"
	"nsfr/internal/rib/prefixindex"
)

// prefixMarks is a set of prefix IDs, with one bit for each. It is safe for concurrent use.
type prefixMarks struct {
	words paged.Array[atomic.Uint64]
	// hasMarks is false only if the set is empty.
	hasMarks atomic.Bool
}

func (m *prefixMarks) add(wordIndex uint32, mask uint64) {
	if word := m.words.At(wordIndex); word.Load()&mask != mask {
		word.Or(mask)
	}
	if !m.hasMarks.Load() {
		m.hasMarks.Store(true)
	}
}

func (m *prefixMarks) remove(ids []uint32) {
	for _, id := range ids {
		if word, mask := m.words.At(id/64), uint64(1)<<(id%64); word.Load()&mask != 0 {
			word.And(^mask)
		}
	}
}

func (m *prefixMarks) countIDs(index *prefixindex.Index) (count int) {
	for wordIndex := range (index.GetIDLimit() + 63) / 64 {
		count += bits.OnesCount64(m.words.At(wordIndex).Load())
	}
	return count
}

// takeWords empties a set of IDs of index, and visits its nonzero words in ascending order.
func (m *prefixMarks) takeWords(index *prefixindex.Index, visit func(wordIndex uint32, mask uint64)) {
	if m.hasMarks.Swap(false) {
		m.takeWordsBelow(index.GetIDLimit(), visit)
	}
}

// takeWordsBelow is takeWords for the words that hold the IDs below idLimit.
func (m *prefixMarks) takeWordsBelow(idLimit uint32, visit func(wordIndex uint32, mask uint64)) {
	for wordIndex := range (idLimit + 63) / 64 {
		if word := m.words.At(wordIndex); word.Load() != 0 {
			visit(wordIndex, word.Swap(0))
		}
	}
}
