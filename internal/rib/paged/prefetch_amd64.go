package paged

import "unsafe"

// prefetchElements issues a prefetch instruction for each of indexes. Go has no
// intrinsic for it.
//
//go:noescape
func prefetchElements(blocks *unsafe.Pointer, indexes []uint32, elementSize uintptr)
