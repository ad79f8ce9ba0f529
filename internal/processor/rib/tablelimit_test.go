package rib

import (
	"slices"
	"sync/atomic"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

func TestBestPathLimitInterruptsReselection(t *testing.T) {
	const maxRecordBytes, prefixCount = 4 << 20, 20_000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.runBetweenBatches(func() { r.importer.limiter.maxRecordBytes = maxRecordBytes })
		path := makePath(0, 1)
		for index, prefix := range makePrefixes(0, prefixCount) {
			path.med = uint32(1 + index)
			r.importUpdates(t, 0, path.appendUpdates(nil, true, []route.Prefix{prefix}))
		}
		waitUntilIdle()
		var uncheckedStepCount atomic.Int64
		r.reselector.beforeStep = func() {
			uncheckedStepCount.Add(int64(hotloop.CountTrue(r.importer.limiter.tables[route.IPv4].needsRecordCheck.Load())))
		}
		changed, tags := r.neighbors[0].config, make([]config.Community, 100)
		for index := range tags {
			tags[index] = config.Community(1 + index)
		}
		changed.Import = compilePolicy(config.Term{Set: config.Set{AddCommunities: tags}})
		r.neighbors[0].Reconfigure(changed)
		r.assertEvicted(t, 0)
		assertEqual(t, "steps that began with an unchecked limit", uncheckedStepCount.Load(), 0)
	})
}

func TestUnreadCopyOfInstalledEntriesDelaysNoImport(t *testing.T) {
	const tableSize = 50_000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = 50_000
		r.importer.limiter.updateLimits(r.RIB)
		r.streams[1].Close()
		r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, tableSize)))
		waitUntilIdle()
		_, batches := r.CopyInstalled()
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		go func() {
			for chunk := range slices.Chunk(makePrefixes(tableSize, tableSize), 1000) {
				_ = r.streams[0].Import(makePath(0, 1).appendUpdates(nil, true, chunk))
			}
		}()
		r.assertEvicted(t)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), tableSize)
		var copied []route.Prefix
		for batch := range batches {
			for _, change := range batch {
				copied = append(copied, change.Prefix)
			}
		}
		assertEqual(t, "the copy has the first table", slices.Equal(copied, makePrefixes(0, tableSize)), true)
	})
}
