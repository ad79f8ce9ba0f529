package rib

import "nsfr/internal/wire/route"

// changeSorter is the reusable working memory of sortByAddress.
type changeSorter struct {
	order, scratch []uint64
	sorted         []route.Change
}

// sortByAddress returns changes in the order of their first 24 address bits, in
// which a FIB visits each of its nodes once. The result is valid until the next call.
func (s *changeSorter) sortByAddress(changes []route.Change) []route.Change {
	s.order, s.sorted = resize(s.order, len(changes)), resize(s.sorted, len(changes))
	for index := range changes {
		s.order[index] = changes[index].Prefix.High>>(64-sortKeyBits)<<32 | uint64(index)
	}
	s.scratch = sortByKey(s.order, s.scratch)
	for index, element := range s.order {
		s.sorted[index] = changes[uint32(element)]
	}
	return s.sorted
}
