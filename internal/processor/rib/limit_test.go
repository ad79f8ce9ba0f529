package rib

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib/admission"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestChurnOfLargeAttributesCostsBoundedMemory(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const setCount, roundCount, communityCount, maxGrowthBytes = 16000, 1000, 15000, 16 << 20
		path := makePath(0, 1)
		for index := range setCount {
			path.med = uint32(index)
			r.sessions[0].announce(t, path, makePrefix(route.IPv4, index))
		}
		waitUntilIdle()
		initialBytes := r.GetTableBytes()
		path.communities = make([]uint32, communityCount)
		for round := range roundCount {
			path.med = uint32(round)
			block := path.getAttributes().Append(nil, true)
			r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, block, makePrefixes(0, 1), bgp.MaxExtendedMessageLength))
			waitUntilIdle()
		}
		if growth := r.GetTableBytes() - initialBytes; growth > maxGrowthBytes {
			t.Errorf("the churn of one prefix grew the tables by %d bytes, expected at most %d", growth, maxGrowthBytes)
		}
	})
}

func TestAttributesThatPolicyCouldOverflowAreRejected(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		path, prefixes := makePath(0, 1), makePrefixes(0, 1)
		path.communities = make([]uint32, 16360)
		block := path.getAttributes().Append(nil, true)
		r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, block, prefixes, bgp.MaxExtendedMessageLength))
		waitUntilIdle()
		found, _ := r.LookupExact(prefixes[0])
		assertEqual(t, "reason", found.Paths[0].Reason, ReasonAttributeSize)
	})
}

var makeLimits = config.NewPrefixLimits

func TestEachFamilyHasItsOwnPrefixLimit(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		changed := makeNeighborConfig(0)
		changed.MaximumPrefixes = config.PrefixLimits{IPv4: 10, IPv6: 1}
		r.neighbors[0].Reconfigure(changed)
		r.announce(0, makePrefixes(0, 10)...)
		r.announce(0, makePrefix(route.IPv6, 0))
		assertEqual(t, "the error within the limits", r.neighbors[0].CheckMaximumPrefixes(changed.MaximumPrefixes), nil)
		update := makePath(0, 1).appendUpdates(nil, true, []route.Prefix{makePrefix(route.IPv6, 1)})
		assertNotification(t, r.sessions[0].Import(update), bgp.MaximumPrefixesReached)
	})
}

func TestMaximumPrefixesBoundsRoutesOfRepeatedRestarts(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const limit = 10
		config := makeNeighborConfig(0)
		config.MaximumPrefixes = makeLimits(limit)
		r.neighbors[0].Reconfigure(config)
		for restart := range 2 {
			r.announce(0, makePrefixes(restart*limit, limit)...)
			r.neighbors[0].MarkStale(route.IPv4)
		}
		r.announce(0, makePrefixes(0, limit/2)...)
		assertNotification(t, r.sessions[0].Import(makeUpdate(makePrefix(route.IPv4, 2*limit), nil)), bgp.MaximumPrefixesReached)
	})
}

func TestWithdrawalsOfNewPrefixesWaitForSelection(t *testing.T) {
	const runCount, runLength = 12, 50000
	r := New(Options{Settings: testSettings, FIB: newMapFIB()})
	defer r.Close()
	stream := r.AddNeighbor(makeNeighborConfig(0)).Open(SessionParameters{Families: bothFamilies, FourByteAS: true})
	var prefixCount int
	finished := make(chan struct{})
	r.runBetweenBatches(func() { // It stands for a slow pass.
		go func() {
			defer close(finished)
			for run := range runCount {
				if err := stream.Import(bgp.AppendWithdrawals(nil, makePrefixes(run*runLength, runLength), bgp.MaxMessageLength)); err != nil {
					t.Errorf("Import: %v", err)
				}
			}
		}()
		select {
		case <-finished:
		case <-time.After(time.Second):
		}
		prefixCount = r.GetCounters(route.IPv4).Prefixes
	})
	<-finished
	if limit := admission.MaxUnselectedWithdrawals + runLength; prefixCount > limit {
		t.Errorf("withdrawals took %d prefix IDs during one pass, expected at most %d", prefixCount, limit)
	}
}

// limitedRouter is an importRouter that records the calls of OnLimitExceeded.
type limitedRouter struct {
	*importRouter
	mutex  sync.Mutex
	causes map[int]error
}

func runWithLimits(t *testing.T, neighborCount int, limits NeighborConfig, test func(*testing.T, *limitedRouter)) {
	synctest.Test(t, func(t *testing.T) {
		r, configs := &limitedRouter{causes: map[int]error{}}, makeNeighborConfigs(neighborCount)
		for index := range configs {
			configs[index].MaximumPrefixes, configs[index].MaximumAttributeBytes = limits.MaximumPrefixes, limits.MaximumAttributeBytes
			configs[index].OnLimitExceeded = func(cause error) {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.causes[index] = cause
			}
		}
		r.importRouter = newImportRouter(configs...)
		defer r.Close()
		test(t, r)
	})
}

// assertEvicted checks that exactly the neighbors at indexes were reset and have no route.
func (r *limitedRouter) assertEvicted(t *testing.T, indexes ...int) {
	t.Helper()
	waitUntilIdle()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if actual := slices.Sorted(maps.Keys(r.causes)); !slices.Equal(actual, indexes) {
		t.Fatalf("neighbors %v were reset, expected %v: %v", actual, indexes, r.causes)
	}
	for index, cause := range r.causes {
		assertNotification(t, cause, bgp.OutOfResources)
		assertEqual(t, "routes of a reset neighbor", r.neighbors[index].GetCounters().Families[route.IPv4].Received, 0)
		assertEqual(t, "its next Import fails", errors.Is(r.streams[index].Import(makeUpdate(makePrefix(route.IPv4, 0), nil)), ErrLimitExceeded), true)
	}
}

// makeLargeUpdates returns count routes with about 4,000 bytes of attributes that differ with med.
func makeLargeUpdates(index, count int, med uint32) (updates []byte) {
	path := makePath(index, 1)
	path.communities = make([]uint32, 995)
	for position, prefix := range makePrefixes(index<<16, count) {
		path.med = med + uint32(position)
		updates = path.appendUpdates(updates, true, []route.Prefix{prefix})
	}
	return updates
}

func TestMaximumAttributeBytesCountsOnlyLiveSets(t *testing.T) {
	runWithLimits(t, 2, NeighborConfig{MaximumAttributeBytes: 1 << 20}, func(t *testing.T, r *limitedRouter) {
		for round := range uint32(20) {
			r.importUpdates(t, 0, makeLargeUpdates(0, 255, 1000*round))
		}
		r.assertEvicted(t)
		assertEqual(t, "AttributeBytes", r.neighbors[0].GetCounters().AttributeBytes, 255*(1+1+2+4+4*995))
		assertNotification(t, r.streams[1].Import(makeLargeUpdates(1, 270, 1)), bgp.OutOfResources)
		r.assertEvicted(t, 1)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), 255)
		assertEqual(t, "AttributeBytes after the reset", r.neighbors[1].GetCounters().AttributeBytes, 0)

		config := r.neighbors[0].config
		config.MaximumAttributeBytes /= 2
		r.neighbors[0].Reconfigure(config)
		r.assertEvicted(t, 0, 1)
	})
}

func TestLargestUserOfAttributeBytesIsReset(t *testing.T) {
	runWithLimits(t, 3, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.maxAttributeSize.Store(4 << 20)
		r.importUpdates(t, 0, makeLargeUpdates(0, 400, 1))
		r.importUpdates(t, 1, makeLargeUpdates(1, 600, 1))
		r.importUpdates(t, 2, makeLargeUpdates(2, 200, 1))
		r.assertEvicted(t, 1)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), 600)
	})
}

// Each leak is smaller than a healthy feed and than maximum_prefixes.
func TestLeaksThatFillTheTableTogetherResetOnlyOffenders(t *testing.T) {
	const healthyCount, tableSize, sharedLimit = 8, 60_000, 100_000
	runWithLimits(t, healthyCount+3, NeighborConfig{MaximumPrefixes: makeLimits(80_000)}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = sharedLimit
		r.importer.limiter.updateLimits(r.RIB)
		announce := func(index, start, count int) error {
			return r.streams[index].Import(makePath(index, 1).appendUpdates(nil, true, makePrefixes(start, count)))
		}
		for index := range healthyCount {
			assertEqual(t, "error of a healthy feed", announce(index, 0, tableSize), nil)
		}
		assertEqual(t, "error of the first leak", announce(healthyCount, 100_000, 25_000), nil)
		assertEqual(t, "error of the second leak", announce(healthyCount+1, 200_000, 20_000), nil)
		assertEqual(t, "error of the healthy feed that reaches the limit", announce(0, tableSize, 2000), nil)
		r.assertEvicted(t, healthyCount)
		assertEqual(t, "the third leak fails", errors.Is(announce(healthyCount+2, 300_000, 50_000), ErrLimitExceeded), true)
		r.assertEvicted(t, healthyCount, healthyCount+2)
		assertEqual(t, "prefix IDs", r.GetCounters(route.IPv4).Prefixes, tableSize+2000+20_000)
	})
}

func TestOverfullTableDelaysOnlyStreamsThatAddPrefixes(t *testing.T) {
	const sharedLimit, runLength = 40_000, 10_000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = sharedLimit
		r.importer.limiter.updateLimits(r.RIB)
		unpin := r.pinPrefixes()
		var isFinished atomic.Bool
		go func() {
			for run := range 20 {
				r.importUpdates(t, 0, bgp.AppendWithdrawals(nil, makePrefixes(run*runLength, runLength), bgp.MaxMessageLength))
			}
			isFinished.Store(true)
		}()
		waitUntilIdle()
		r.importUpdates(t, 1, makePath(1, 1).appendUpdates(nil, true, makePrefixes(0, 2*runLength)))
		assertEqual(t, "prefix IDs", r.GetCounters(route.IPv4).Prefixes, sharedLimit+3*runLength)
		unpin()
		r.assertEvicted(t)
		assertEqual(t, "the import has finished", isFinished.Load(), true)
	})
}

func TestMemoryReturnsAfterALeak(t *testing.T) {
	const tableSize, leakSize = 10_000, 300_000
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, tableSize)...)
		waitUntilIdle()
		r.announce(2, makePrefixes(tableSize, leakSize)...)
		r.announce(0, makePrefix(route.IPv4, tableSize+leakSize))
		waitUntilIdle()
		peakBytes := r.GetTableBytes()
		r.sessions[1].receiver.setBlocked(true)
		r.neighbors[2].Flush(route.IPv4)
		waitUntilIdle()
		r.sessions[1].receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "prefix IDs", r.GetCounters(route.IPv4).Prefixes, tableSize+1)
		// The column and the hash table of the index.
		if freedBytes, expected := peakBytes-r.GetTableBytes(), leakSize*(4+12); freedBytes < expected {
			t.Errorf("%d bytes were freed, expected at least %d", freedBytes, expected)
		}
		r.announce(2, makePrefixes(tableSize/2, tableSize)...)
		waitUntilIdle()
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), tableSize*3/2+1)
	})
}

func TestMemoryOfLargeBestPathsReturns(t *testing.T) {
	const routeCount = 4000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, makePrefixes(1<<17, 100_000)))
		waitUntilIdle()
		initialBytes := r.GetTableBytes()
		r.importUpdates(t, 1, makeLargeUpdates(1, routeCount, 1))
		waitUntilIdle()
		r.neighbors[1].Flush(route.IPv4)
		waitUntilIdle()
		if growth := r.GetTableBytes() - initialBytes; growth > 1<<20 {
			t.Errorf("the tables are %d bytes larger after the flush", growth)
		}
		time.Sleep(time.Minute)
		assertEqual(t, "free memory is still resident", r.pool.CanTrim(), false)
	})
}

func TestPathThatPolicyTakesBeyondRecordSizeIsRejected(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		tags := make([]config.Community, 1200)
		for index := range tags {
			tags[index] = config.Community(1 + index)
		}
		r.neighbors[0].Reconfigure(withImport(makeNeighborConfig(0), &testPolicy{compiled: compilePolicy(config.Term{Set: config.Set{AddCommunities: tags}})}))
		path, prefixes := makePath(0, 1), makePrefixes(0, 2)
		r.announce(1, prefixes...)
		r.announce(0, prefixes[1])
		path.communities = make([]uint32, 15250)
		r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, path.getAttributes().Append(nil, true), prefixes[:1], bgp.MaxExtendedMessageLength))
		assertEqual(t, "source index of the large route", r.getSourceIndex(prefixes[0]), 1)
		assertEqual(t, "source index of the small route", r.getSourceIndex(prefixes[1]), 0)
		assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	})
}

func TestRemovedNeighborFreesItsOriginators(t *testing.T) {
	runWithLimits(t, 1, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		internal := makeNeighborConfig(1)
		internal.AS, internal.Port = localAS, route.FirstPort
		var sizes [3]int
		for cycle := range sizes {
			neighbor := r.AddNeighbor(internal)
			session := testSession{Stream: neighbor.Open(SessionParameters{Families: bothFamilies, FourByteAS: true})}
			session.announce(t, testPath{port: internal.Port, originator: 9}, makePrefix(route.IPv4, 0))
			waitUntilIdle()
			neighbor.Remove()
			waitUntilIdle()
			sizes[cycle] = r.GetTableBytes()
		}
		assertEqual(t, "table bytes after the last cycle", sizes[2], sizes[0])
	})
}

func TestMaximumAttributeBytesCountsEqualSetsOnce(t *testing.T) {
	const setCount, updateCount, routesPerUpdate = 5000, 25_000, 4
	runWithLimits(t, 1, NeighborConfig{MaximumAttributeBytes: 200 * setCount}, func(t *testing.T, r *limitedRouter) {
		path := makePath(0, 1)
		path.communities = make([]uint32, 25)
		for index := range updateCount {
			path.med = uint32(1 + index%setCount)
			r.importUpdates(t, 0, path.appendUpdates(nil, true, makePrefixes(index*routesPerUpdate, routesPerUpdate)))
		}
		r.assertEvicted(t)
		routes := r.describeRoutes()
		for index := range updateCount * routesPerUpdate {
			assertEqual(t, "route", routes[makePrefix(route.IPv4, index)], routes[makePrefix(route.IPv4, index%(setCount*routesPerUpdate))])
		}
	})
}

func TestStalledCopyYieldsToMaximumAttributeBytes(t *testing.T) {
	runWithLimits(t, 1, NeighborConfig{MaximumAttributeBytes: 2 << 20}, func(t *testing.T, r *limitedRouter) {
		r.importUpdates(t, 0, makeLargeUpdates(0, 255, 1))
		copier, result := r.NewCopier(r.neighbors), make(chan error, 1)
		defer copier.Close()
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { result <- errors.Join(copier.WritePaths(r.neighbors[0], writer), writer.Close()) }()
		waitUntilIdle()
		for round := range uint32(5) {
			r.importUpdates(t, 0, makeLargeUpdates(0, 255, 1000+1000*round))
		}
		r.assertEvicted(t)
		_, _ = io.Copy(io.Discard, reader)
		assertEqual(t, "the stalled copy fails", errors.Is(<-result, errPinRevoked), true)
		assertEqual(t, "error of the next copy", copier.WritePaths(r.neighbors[0], io.Discard), nil)
	})
}

func TestSharedAttributeLimitFollowsMemory(t *testing.T) {
	const limit = 30 << 20
	runWithLimits(t, 5, NeighborConfig{MaximumAttributeBytes: limit}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.memoryBytes = 2 << 30
		r.importer.limiter.updateLimits(r.RIB)
		for index := range r.neighbors {
			r.importUpdates(t, index, makeLargeUpdates(index, limit/4096, 1))
		}
		r.assertEvicted(t)
	})
}

func TestSharedAttributeLimitFollowsTheMeasuredTables(t *testing.T) {
	const setCount, setsSize = 8192, 8192 * 4096
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importUpdates(t, 0, makeLargeUpdates(0, setCount, 1))
		waitUntilIdle()
		r.importer.limiter.maxAttributeSize.Store(1 << 20)
		r.importer.limiter.memoryBytes = memoryPerTableByte * int64(r.GetTableBytes()+setsSize/2)
		r.importUpdates(t, 1, makeLargeUpdates(1, setCount/16, 1))
		waitUntilIdle()
		r.assertEvicted(t)
		r.importUpdates(t, 1, makeLargeUpdates(1, setCount*7/8, 1))
		waitUntilIdle()
		r.assertEvicted(t, 0)
	})
}

func TestLargestSourceOfBestPathBytesIsReset(t *testing.T) {
	runWithLimits(t, 3, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.runBetweenBatches(func() { r.importer.limiter.maxRecordBytes = 4 << 20 })
		for index, count := range []int{400, 600, 200} {
			r.importUpdates(t, index, makeLargeUpdates(index, count, 1))
			waitUntilIdle()
		}
		r.assertEvicted(t, 1)
	})
}

func TestSmallLeaksDoNotResetTheOnlyTransit(t *testing.T) {
	runWithLimits(t, 6, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = 50_000
		r.importer.limiter.updateLimits(r.RIB)
		for index, count := range []int{10_000, 8900, 8900, 9500, 8900, 8900} {
			r.importUpdates(t, index, makePath(index, 1).appendUpdates(nil, true, makePrefixes(index*10_000, count)))
			waitUntilIdle()
		}
		r.assertEvicted(t, 3)
	})
}

func TestStalledReaderDelaysNoImportAndReferencesBoundedPrefixes(t *testing.T) {
	const leakSize = 35_000
	runWithLimits(t, 3, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = 50_000
		r.importer.limiter.updateLimits(r.RIB)
		for index, neighbor := range r.neighbors { // Each gets an update group of its own.
			changed := neighbor.config
			changed.Export = compileTagPolicy(config.Community(1 + index))
			neighbor.Reconfigure(changed)
		}
		readers := []*testSession{startSession(r.streams[1], newReceiver(r.streams[1].parameters)), startSession(r.streams[2], newReceiver(r.streams[2].parameters))}
		for index, reader := range readers {
			defer reader.close()
			go func() {
				for chunk := range slices.Chunk(makePrefixes(index*leakSize, leakSize+index*10_000), 1000) {
					_ = r.streams[0].Import(makePath(0, 1).appendUpdates(nil, true, chunk))
				}
			}()
			r.assertEvicted(t)
			assertEqual(t, "FIB entries", len(r.fib.getEntries()), leakSize+index*10_000)
			reader.cancel()
			waitUntilIdle()
			r.neighbors[0].Flush(route.IPv4)
			waitUntilIdle()
		}
		r.assertEvicted(t, 2)
	})
}

func TestStaleHolderReferencesBoundedPrefixes(t *testing.T) {
	const sharedLimit, runLength = 40_000, 10_000
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = sharedLimit
		r.importer.limiter.updateLimits(r.RIB)
		r.neighbors[1].MarkAdvertisedStale(route.IPv4)
		var isFinished atomic.Bool
		go func() {
			for run := range 20 {
				prefixes := makePrefixes(run*runLength, runLength)
				r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, prefixes))
				time.Sleep(time.Second)
				r.importUpdates(t, 0, bgp.AppendWithdrawals(nil, prefixes, bgp.MaxMessageLength))
			}
			isFinished.Store(true)
		}()
		time.Sleep(time.Minute)
		r.assertEvicted(t)
		assertEqual(t, "the import has finished", isFinished.Load(), true)
	})
}
