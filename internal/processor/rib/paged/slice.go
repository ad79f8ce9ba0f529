package paged

import "unsafe"

// MapSlice returns length zero elements outside the Go heap, for a large temporary copy. On the heap
// it would exceed the collector's goal, and every goroutine that allocates would wait for the end of
// that collection. Element must hold no pointer, and length must be positive. The slice is invalid after unmap.
func MapSlice[Element any](length int) (elements []Element, unmap func()) {
	slab := mapSlab(length*int(unsafe.Sizeof(*new(Element))), true)
	return unsafe.Slice((*Element)(unsafe.Pointer(&slab[0])), length), func() { unmapSlab(slab) }
}
