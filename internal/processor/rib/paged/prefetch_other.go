//go:build !amd64

package paged

import "unsafe"

// prefetchElements is a hint, which this architecture omits.
func prefetchElements([]unsafe.Pointer, []uint32, uintptr) {}

func prefetchContiguous(unsafe.Pointer, []uint32, uintptr) {}
