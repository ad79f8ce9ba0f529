package radixsort

import (
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// ChangeSorter is the reusable working memory of SortByAddress.
type ChangeSorter struct {
	order, scratch []uint64
	sorted         []route.Change
}

// SortByAddress returns changes in the order of their first 24 address bits, in
// which a FIB visits each of its nodes once. The result is valid until the next call.
func (s *ChangeSorter) SortByAddress(changes []route.Change) []route.Change {
	s.order, s.sorted = hotloop.Resize(s.order, len(changes)), hotloop.Resize(s.sorted, len(changes))
	for index := range changes {
		s.order[index] = changes[index].Prefix.High>>(64-sortKeyBits)<<32 | uint64(index)
	}
	s.scratch = SortByKey(s.order, s.scratch)
	for index, element := range s.order {
		s.sorted[index] = changes[uint32(element)]
	}
	return s.sorted
}
