package rib

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

func TestStalledCopyDelaysNoImport(t *testing.T) {
	const count = 45_000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = 50_000
		r.importer.limiter.updateLimits(r.RIB)
		r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, count)))
		copier := r.NewCopier(r.neighbors)
		defer copier.Close()
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		go func() {
			for chunk := range slices.Chunk(makePrefixes(count, count), 1000) {
				_ = r.streams[1].Import(makePath(1, 1).appendUpdates(nil, true, chunk))
			}
		}()
		r.assertEvicted(t)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), count)
		assertEqual(t, "the stalled copy fails", errors.Is(copier.WritePaths(r.neighbors[1], io.Discard), errPinRevoked), true)
		next := r.NewCopier(r.neighbors)
		defer next.Close()
		assertEqual(t, "error of the next copy", next.WritePaths(r.neighbors[1], io.Discard), nil)
	})
}

func TestCopyCarriesBaselinePathCounts(t *testing.T) {
	var section bytes.Buffer
	lowerLimit := func(r *limitedRouter) {
		r.importer.limiter.minPrefixCount = 5000
		r.importer.limiter.updateLimits(r.RIB)
	}
	runWithLimits(t, 1, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		lowerLimit(r)
		r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, 4000)))
		waitUntilIdle()
		r.neighbors[0].baselinePathCounts[route.IPv4].Store(1000)
		copier := r.NewCopier(r.neighbors)
		defer copier.Close()
		assertEqual(t, "error of WritePaths", copier.WritePaths(r.neighbors[0], &section), nil)
	})
	runWithLimits(t, 1, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		lowerLimit(r)
		loader := r.NewCopyLoader()
		assertEqual(t, "error of ReadPaths", loader.ReadPaths(r.streams[0], bufio.NewReader(&section)), nil)
		loader.Close()
		waitUntilIdle()
		assertEqual(t, "baseline path count", r.neighbors[0].baselinePathCounts[route.IPv4].Load(), 1000)
	})
}

func TestRecordLimitIsEnforcedDuringPass(t *testing.T) {
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		var isChecked bool
		r.runBetweenBatches(func() {
			r.importer.limiter.maxRecordBytes = 4 << 20
			_ = r.streams[0].Import(makeLargeUpdates(0, 3000, 1))
			r.tables[route.IPv4].selectPending()
			isChecked = r.importer.limiter.tables[route.IPv4].checkedRecordBytes > 0
		})
		assertEqual(t, "the limit was checked during the selection", isChecked, true)
		r.assertEvicted(t, 0)
	})
}
