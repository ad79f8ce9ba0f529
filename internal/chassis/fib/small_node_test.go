package fib

import (
	"math/rand/v2"
	"testing"

	"nsfr/internal/wire/route"
)

func TestSparseHostRoutesTakeBoundedMemory(t *testing.T) {
	const routeCount, maxRouteSize = 12_000, 144
	random := rand.New(rand.NewPCG(13, 14))
	// The routes of a cluster share all their nodes.
	for clusterSize := 1; clusterSize <= maxSmallSlotCount+2; clusterSize++ {
		var changes Changes
		for range routeCount / clusterSize {
			prefix := route.Prefix{Family: route.IPv6, Length: 128, High: random.Uint64(), Low: random.Uint64() << strideBits}
			for range clusterSize {
				changes = changes.Append(route.Change{Prefix: prefix, Entry: neighborEntry})
				prefix.Low++
			}
		}
		programmed, restored := NewReplica(), NewReplica()
		applyBatch(t, programmed, Batch{Routes: changes})
		if err := restored.Restore(programmed.TakeSnapshot()); err != nil {
			t.Fatal(err)
		}
		if size := 4 * max(programmed.table.arena.end, restored.table.arena.end) / routeCount; size > maxRouteSize {
			t.Errorf("in clusters of %d, a route takes %d bytes, expected at most %d", clusterSize, size, maxRouteSize)
		}
	}
}
