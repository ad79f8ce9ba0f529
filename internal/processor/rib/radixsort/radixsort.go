// Package radixsort sorts batches by a key of 24 bits in linear time, with working memory that the caller reuses.
package radixsort

import (
	"slices"

	"nsfr/internal/processor/rib/hotloop"
)

const (
	// sortKeyBits is the width of an attribute ID.
	sortKeyBits = 24
	digitBits   = sortKeyBits / 2
)

// SortByKey sorts elements of the form key<<32 | index, whose indexes ascend. It
// returns scratch, which it may have enlarged.
func SortByKey(elements, scratch []uint64) []uint64 {
	const minRadixSortLength = 512
	if len(elements) < minRadixSortLength {
		slices.Sort(elements)
		return scratch
	}
	scratch = hotloop.Resize(scratch, len(elements))
	sortByDigit(scratch, elements, 32)
	sortByDigit(elements, scratch, 32+digitBits)
	return scratch
}

// sortByDigit is one stable pass of a radix sort, on the digit at shift.
func sortByDigit(destination, source []uint64, shift uint) {
	var offsets [1 << digitBits]uint32
	for _, value := range source {
		offsets[value>>shift%(1<<digitBits)]++
	}
	var total uint32
	for digit := range offsets {
		offsets[digit], total = total, total+offsets[digit]
	}
	for _, value := range source {
		offset := &offsets[value>>shift%(1<<digitBits)]
		destination[*offset] = value
		*offset++
	}
}
