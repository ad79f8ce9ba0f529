package rib

import (
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The tests in this file cover commits that follow each other faster than the router selects and sends its table.

// delayPasses stands for a long pass: no prefix is selected until a barrier is added.
func delayPasses(r *RIB) { r.selector.resumeTime.Store(new(time.Now().Add(time.Hour))) }

// A commit preempts the change that makes the neighbor's policy reject a route. A new standby joins before its next selection.
func TestOutdatedChangeIsPendingAndDelaysNoProtection(t *testing.T) {
	runWithFilteredNeighbor(t, 10, func(t *testing.T, r *testRouter, s *testStandby) {
		tagged, changed := makePath(0, 1), makePrefixes(5, 1)
		tagged.communities = []uint32{testCommunity}
		commitImport := func(neighbor *Neighbor) {
			edited := makeNeighborConfig(0)
			edited.Import = compileTagPolicy(1)
			neighbor.Reconfigure(edited)
		}
		blockReselector(t.Context(), r.RIB)
		r.fib.setBlocked(true)
		r.sessions[0].announce(t, tagged, changed...)
		s.sessions[0].announce(t, tagged, changed...)
		waitUntilIdle()
		delayPasses(r.RIB)
		commitImport(r.neighbors[0])
		commitImport(s.neighbors[0])
		r.fib.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "outdated prefix count", r.getExportStats().OutdatedRouteCount, 1)

		s.advanceMirror(r)
		s.TrimJournal(s.sequence)
		s.sessions[2].Close()
		s.neighbors[2].Flush(route.IPv4)
		s.sessions[0].announce(t, makePath(0, 2), makePrefixes(0, 1)...) // Its pass trims the journal.
		waitUntilIdle()
		s.sessions[2].Stream = s.neighbors[2].Open(r.sessions[2].parameters)
		pending := r.neighbors[2].CopyPendingPrefixes()
		assertEqual(t, "sequence of the pending prefixes", pending.Sequence, s.sequence)
		assertEqual(t, "size of their NLRI", len(pending.NLRI[route.IPv4]), bgp.GetPrefixSize(changed[0].Length))
		assertEqual(t, "error of LoadPendingPrefixes", s.neighbors[2].LoadPendingPrefixes(pending), nil)
		r.promote(s)
		waitUntilIdle()
		assertEqual(t, "rejected route", r.sessions[2].receiver.getRoutes()[changed[0]], "")
		assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

func TestCopyInstalledWaitsForNoPass(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, 10)...)
		waitUntilIdle()
		delayPasses(r.RIB)
		passCount := r.selector.passCount.Load()
		_, batches := r.CopyInstalled()
		entryCount := 0
		for batch := range batches {
			entryCount += len(batch)
		}
		waitUntilIdle()
		assertEqual(t, "entry count", entryCount, 10)
		assertEqual(t, "pass count", r.selector.passCount.Load(), passCount)
	})
}

// The next standby joins before the successor has selected the routes that only its predecessor had evaluated.
func TestNextStandbyGetsPostponedPrefixesAsInstalled(t *testing.T) {
	runWithStandby(t, makePrefixes(0, reexportedCount), func(t *testing.T, r *testRouter, s *testStandby) {
		blockReselector(t.Context(), s.RIB)
		r.sessions[2].receiver.setBlocked(true)
		reexportCommits["import"](r.neighbors, 1)
		reexportCommits["import"](s.neighbors, 1)
		r.promote(s)
		waitUntilIdle()
		expected, copied := map[route.Prefix]uint64{}, map[route.Prefix]uint64{}
		for _, batch := range r.fib.getBatches() {
			for _, change := range batch {
				expected[change.Prefix] = change.Fingerprint
			}
		}
		_, batches := r.CopyInstalled()
		for batch := range batches {
			for _, change := range batch {
				copied[change.Prefix] = change.Fingerprint
			}
		}
		assertEqualMaps(t, "the copy", copied, expected)
		pending := r.neighbors[2].CopyPendingPrefixes()
		if size := len(pending.NLRI[route.IPv4]); !pending.HasTable[route.IPv4] || size > reexportedCount {
			t.Errorf("the pending prefixes take %d bytes with HasTable %v, expected the table without a list", size, pending.HasTable)
		}
	})
}

// Only the standby has selected the new route, and a commit has outdated it since. The other prefixes have another source there.
func TestPromotionDefersNoUnprogrammedRoute(t *testing.T) {
	runWithStandby(t, makePrefixes(0, reexportedCount), func(t *testing.T, r *testRouter, s *testStandby) {
		added := makePrefixes(reexportedCount, 1)[0]
		s.sessions[0].announce(t, makePath(0, 3), makePrefixes(0, reexportedCount)...)
		s.sessions[0].announce(t, makePath(0, 1), added)
		blockReselector(t.Context(), s.RIB)
		reexportCommits["import"](s.neighbors, 1)
		r.promote(s)
		waitUntilIdle()
		assertHasPrefixes(t, r.sessions[2].receiver, added)
	})
}

// The previous processor has evaluated nothing of the commit, which makes the neighbor's policy reject the routes or change them.
func TestStandbyThatIsAheadInACommitLeavesItToTheReselector(t *testing.T) {
	const routeCount = 19_000
	for tag, rejectedCount := range map[config.Community]int{1: 0, testCommunity: routeCount} {
		runWithFilteredNeighbor(t, routeCount, func(t *testing.T, r *testRouter, s *testStandby) {
			for _, session := range []*testSession{r.sessions[0], &s.sessions[0]} {
				session.withdraw(t, makePrefixes(routeCount, 1000)...)
			}
			blockReselector(t.Context(), r.RIB)
			edited, added := makeNeighborConfig(0), makePrefixes(30_000, 1)[0]
			edited.Import = compileTagPolicy(tag)
			r.neighbors[0].Reconfigure(edited)
			s.neighbors[0].Reconfigure(edited)
			steps := blockReselector(t.Context(), s.RIB)
			r.promote(s)
			r.announce(1, added)
			r.assertSent(1, 0)
			assertEqual(t, "FIB change count", r.fib.changeCount, 1)
			steps.setBlocked(false)
			r.assertSent(1+routeCount-rejectedCount, rejectedCount)
			assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
		})
	}
}

func TestFlushOfUnusedPathsSelectsNothingDuringAReexport(t *testing.T) {
	for _, name := range []string{"export", "import communities"} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				for index := range r.sessions {
					r.announce(index, prefixes...)
				}
				blockReselector(t.Context(), r.RIB)
				reexportCommits[name](r.neighbors, 1)
				r.neighbors[2].FlushReceived(route.IPv4)
				waitUntilIdle()
				assertEqual(t, "outdated prefix count", r.tables[route.IPv4].outdated.Len(), len(prefixes))
			})
		})
	}
}

func TestNewImportCommunitiesOutdateOnlyTheBestPaths(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, 70)...)
		r.announce(1, makePrefixes(0, 100)...)
		steps := blockReselector(t.Context(), r.RIB)
		r.sessions[2].receiver.announcementCount = 0
		commitPolicies(r.neighbors, policy.AcceptAll, compilePolicy(makeTagTerm(1)), policy.AcceptAll)
		assertEqual(t, "outdated prefix count", r.tables[route.IPv4].outdated.Len(), 30)
		steps.setBlocked(false)
		r.assertSent(30, 0)
		r.sessions[0].withdraw(t, makePrefixes(0, 70)...)
		waitUntilIdle()
		retagged := r.sessions[2].receiver.getRoutes()
		commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.AcceptAll)
		r.assertSent(100, 0)
		assertEqualMaps(t, "the neighbor", retagged, listAdvertised(r.neighbors[2]))
	})
}
