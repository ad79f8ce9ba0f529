package rib

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/route"
)

// announceAsynchronously returns at once, also if the import waits for prefix IDs.
func (r *limitedRouter) announceAsynchronously(index int, prefixes []route.Prefix) {
	go func() {
		for chunk := range slices.Chunk(prefixes, 1000) {
			_ = r.streams[index].Import(makePath(index, 1).appendUpdates(nil, true, chunk)) // The caller counts the routes.
		}
	}()
	waitUntilIdle()
}

func TestPrefixIDsAreFreedAfterAMonitorHasReportedTheirWithdrawal(t *testing.T) {
	runWithLimits(t, 1, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		reader := newMonitorReader(r.neighbors[0], route.IPv4, false)
		r.announceAsynchronously(0, makePrefixes(0, 5000))
		assertEqual(t, "reported routes", len(reader.readAll(t)), 5000)
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		assertEqual(t, "prefix IDs before the report", r.tables[route.IPv4].index.Len(), 5000)
		assertEqual(t, "reported routes after the flush", len(reader.readAll(t)), 0)
		waitUntilIdle()
		assertEqual(t, "prefix IDs after the report", r.tables[route.IPv4].index.Len(), 0)
	})
}

func TestStalledMonitorDelaysNoImport(t *testing.T) {
	const limit, leakSize, tableSize, withdrawnCount = 100_000, 80_000, 90_000, 100
	runWithLimits(t, 2, NeighborConfig{}, func(t *testing.T, r *limitedRouter) {
		r.importer.limiter.minPrefixCount = limit
		r.importer.limiter.updateLimits(r.RIB)
		stalled, delayed := newMonitorReader(r.neighbors[0], route.IPv4, false), newMonitorReader(r.neighbors[1], route.IPv4, false)
		r.announceAsynchronously(0, makePrefixes(0, leakSize))
		r.announceAsynchronously(1, makePrefixes(leakSize, withdrawnCount))
		stalled.readAll(t)
		delayed.readAll(t)
		r.neighbors[0].Flush(route.IPv4)
		r.neighbors[1].Flush(route.IPv4)
		waitUntilIdle()
		r.announceAsynchronously(1, makePrefixes(limit, tableSize))
		r.assertEvicted(t)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), tableSize)
		assertEqual(t, "the monitor of the leak is revoked", stalled.readBatch(t).IsRevoked, true)
		assertEqual(t, "routes of the other monitor", len(delayed.readAll(t)), tableSize)
	})
}

func TestLimitsLeavePrefixIDsForLocalRoutes(t *testing.T) {
	const minReserveCount = 1 << 19
	var l limiter
	for _, limit := range []int64{minSharedPrefixCount, 7_000_000, 8_000_000, maxSharedPrefixCount} {
		l.maxPrefixCount.Store(limit)
		if reserveCount := prefixindex.Capacity - addGarbageAllowance(limit) - l.getReferenceLimit(); reserveCount < minReserveCount {
			t.Errorf("a limit of %d prefixes leaves %d IDs, expected at least %d", limit, reserveCount, minReserveCount)
		}
	}
}

func TestSuspectPrefixKeepsItsID(t *testing.T) {
	prefixes := makePrefixes(0, 200)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		// The withdrawal of neighbor 2 is late, and that of the others makes every prefix unused and suspect.
		for index := range 2 {
			r.sessions[index].withdraw(t, prefixes...)
			s.sessions[index].withdraw(t, prefixes...)
		}
		late := r.promoteWithLateInput(s, 2)
		waitUntilIdle()
		others := makePrefixes(1000, len(prefixes))
		r.sessions[2].announce(t, makePath(2, 1), others...)
		assertEqual(t, "source of a prefix that the previous processor has never had", r.getSourceIndex(others[0]), 2)
		assertEqual(t, "FIB entries", len(r.fib.getEntries()), len(others))
		late.Finish()
	})
}

// countMultipathEntries returns the number of entries that have a set.
func (e *exchange) countMultipathEntries() (entryCount int) {
	e.fib.mutex.Lock()
	defer e.fib.mutex.Unlock()
	for _, entry := range e.fib.entries {
		if key := e.fib.keys[entry.Backup]; len(key.GetMembers()) > 0 {
			entryCount++
		}
	}
	return entryCount
}

func TestPrefixGetsItsMultipathSetOnceOneIsFree(t *testing.T) {
	const setLimit, hostCount = 8192, 128
	synctest.Test(t, func(t *testing.T) {
		e, prefixes := newExchange(t, newDefiningFIB(), 2, Options{}), makePrefixes(0, setLimit+1000)
		announceRange := func(start, end int) {
			for index := start; index < end; index++ {
				e.announce(1, 1000+index%hostCount, []uint32{7}, prefixes[index])
				e.announce(2, 2000+index/hostCount, []uint32{7}, prefixes[index])
			}
			waitUntilIdle()
		}
		announceRange(0, setLimit)
		announceRange(setLimit, len(prefixes))
		assertEqual(t, "entries", len(e.fib.getEntries()), len(prefixes))
		assertEqual(t, "entries with a set", e.countMultipathEntries(), setLimit)
		assertEqual(t, "entry without a set", e.describeEntry(prefixes[setLimit]), "10.0.3.232 10.0.8.16")

		e.sessions[2].withdraw(t, prefixes[:1000]...)
		time.Sleep(5 * time.Second)
		assertEqual(t, "entries with a set after the withdrawal", e.countMultipathEntries(), setLimit)
		assertEqual(t, "entry that has waited", e.describeEntry(prefixes[setLimit]), "10.0.3.232 {10.0.3.232 10.0.8.16}")
	})
}

func TestPathGetsItsAttachedNextHopOnceOneIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, prefix := newExchange(t, newDefiningFIB(), 1, Options{}), makePrefix(route.IPv4, 10_000)
		// No time passes, so no collection frees the next hops that each round replaces.
		for round := range 8 {
			if err := e.announceHosts(1, 100+round*4000, 4000); err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
		}
		e.announce(2, 20, []uint32{20}, prefix)
		found, _ := e.LookupExact(prefix)
		assertEqual(t, "port while no ID is free", found.Paths[0].PortName, "")
		time.Sleep(nexthopid.CollectionInterval / 10)
		assertEqual(t, "entry of the other neighbor", e.describeEntry(prefix), "10.0.0.20 -")
		assertEqual(t, "entries", len(e.fib.getEntries()), 4001)
	})
}
