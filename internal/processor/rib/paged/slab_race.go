//go:build race

package paged

import "unsafe"

// mapSlab allocates on the Go heap, the only memory that the race detector observes.
func mapSlab(size int, _ bool) []byte { return make([]byte, size) }

func unmapSlab([]byte) {}

func discardPage([]byte) {}

func disableHugePage(unsafe.Pointer) {}
