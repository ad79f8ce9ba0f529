//go:build !race

package rib

import (
	"runtime"
	"testing"
)

func TestCopyInstalledKeepsItsCopyOutsideTheHeap(t *testing.T) {
	const prefixCount, maxBytesPerPrefix = 50_000, 4
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, prefixCount)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, batches := r.CopyInstalled()
		runtime.ReadMemStats(&after)
		entryCount := 0
		for batch := range batches {
			entryCount += len(batch)
		}
		assertEqual(t, "entries", entryCount, prefixCount)
		if size := after.TotalAlloc - before.TotalAlloc; size > prefixCount*maxBytesPerPrefix {
			t.Errorf("the copy of %d prefixes allocates %d bytes, expected at most %d", prefixCount, size, prefixCount*maxBytesPerPrefix)
		}
	})
}
