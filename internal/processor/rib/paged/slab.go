//go:build !race

package paged

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapSlab ends the process when memory is exhausted, like an allocation on the Go heap.
func mapSlab(size int, useHugePages bool) []byte {
	slab, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		// An import would recover from a panic of its own goroutine, and blame its neighbor.
		go panic(fmt.Errorf("map a slab of %d bytes: %w", size, err))
		select {}
	}
	advice := unix.MADV_NOHUGEPAGE
	if useHugePages {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(slab, advice) // A kernel without huge pages rejects the hint.
	return slab
}

func unmapSlab(slab []byte) {
	_ = unix.Munmap(slab) // It fails only for a range that mapSlab did not return.
}

func discardPage(page []byte) {
	_ = unix.Madvise(page, unix.MADV_DONTNEED) // The page stays resident if this fails.
}

func disableHugePage(start unsafe.Pointer) {
	_ = unix.Madvise(unsafe.Slice((*byte)(start), hugePageSize), unix.MADV_NOHUGEPAGE) // A kernel without huge pages rejects the hint.
}
