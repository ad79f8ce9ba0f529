package paged

import "unsafe"

// prefetchElements issues a prefetch instruction for each of indexes. Go has no
// intrinsic for it.
//
//go:noescape
func prefetchElements(blocks []unsafe.Pointer, indexes []uint32, elementSize uintptr)

// prefetchContiguous is prefetchElements for an array without a directory.
//
//go:noescape
func prefetchContiguous(base unsafe.Pointer, indexes []uint32, elementSize uintptr)
