package rib

import (
	"bufio"
	"bytes"
	"testing"
	"testing/synctest"

	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

func TestLivePathReplacesAwaitedBackup(t *testing.T) {
	for name, liveIndex := range map[string]int{"previous source": 0, "third neighbor": 2} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefix := makePrefix(route.IPv4, 0)
				r.announce(0, prefix)
				r.announce(1, prefix)
				r.switchOver()
				r.sessions[0].withdraw(t, prefix)
				assertEqual(t, "source without a live path", r.getSourceIndex(prefix), 1)
				r.announce(liveIndex, prefix)
				assertEqual(t, "source with a live path", r.getSourceIndex(prefix), liveIndex)
				r.sessions[liveIndex].withdraw(t, prefix)
				assertEqual(t, "source after a second withdrawal", r.getSourceIndex(prefix), 1)
			})
		})
	}
}

// promoteWithRetention keeps the standby's paths of neighbor 0, and reports whether they are incomplete.
func (r *testRouter) promoteWithRetention(s *testStandby, retention Retention) (isIncomplete bool) {
	s.beforePromotion = func() {
		isIncomplete = s.AdoptPaths(route.IPv4, map[*Neighbor]Retention{s.neighbors[0]: retention})[s.neighbors[0]]
	}
	r.promote(s)
	return isIncomplete
}

func TestDeadlineSparesAdoptedPathsThatWereResent(t *testing.T) {
	prefixes := makePrefixes(0, 3)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		replicated, unreplicated, omitted := prefixes[0], prefixes[1], prefixes[2]
		getSources := func() [3]int {
			return [...]int{r.getSourceIndex(replicated), r.getSourceIndex(unreplicated), r.getSourceIndex(omitted)}
		}
		r.neighbors[0].MarkStale(route.IPv4)
		r.neighbors[0].PublishStaleMarks(route.IPv4)
		s.neighbors[0].MarkStale(route.IPv4)
		r.announce(0, replicated, unreplicated)
		s.sessions[0].announce(t, makePath(0, 1), replicated)
		retention := Retention{IsRestarting: true, HasStaleMarks: true, MayLackChanges: true}
		assertEqual(t, "isIncomplete", r.promoteWithRetention(s, retention), true)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
		r.neighbors[0].ExpireStale(route.IPv4)
		assertEqual(t, "sources after the deadline", getSources(), [...]int{0, 0, 1})
		r.announce(0, replicated)
		r.neighbors[0].SweepStale(route.IPv4)
		assertEqual(t, "sources after End-of-RIB", getSources(), [...]int{0, 1, 1})
	})
}

func TestAdoptedPathsDoNotUndoInputThatTheStandbyLacks(t *testing.T) {
	prefixes := makePrefixes(0, 4)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		replaced, unreachable, lengthened := prefixes[0], prefixes[1], prefixes[2]
		r.sessions[1].withdraw(t, unreachable)
		s.sessions[1].withdraw(t, unreachable)
		r.sessions[0].withdraw(t, replaced, unreachable)
		r.sessions[0].announce(t, makePath(0, 5), lengthened)
		assertEqual(t, "isIncomplete", r.promoteWithRetention(s, Retention{IsRestarting: true, MayLackChanges: true}), false)
		r.assertSent(0, 0)
		assertEqual(t, "stale count", r.neighbors[0].GetCounters().Families[route.IPv4].Stale, 1)
	})
}

func TestAdoptedPathWithOutdatedAttributesIsAwaited(t *testing.T) {
	prefixes := makePrefixes(0, 2)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		r.sessions[0].announce(t, testPath{port: route.FirstPort, asPath: []uint32{1}, communities: []uint32{7}}, prefixes[0])
		assertEqual(t, "isIncomplete", r.promoteWithRetention(s, Retention{MayLackChanges: true}), true)
	})
}

// commitImport gives neighbor 0 an import policy that the active processor has not applied to the FIB.
func (s *testStandby) commitImport(terms ...config.Term) {
	reconfigured := makeNeighborConfig(0)
	reconfigured.Import = compilePolicy(terms...)
	s.neighbors[0].Reconfigure(reconfigured)
	waitUntilIdle()
}

func TestImportCommitReachesTheEntriesOfAdoptedPaths(t *testing.T) {
	prefixes, med := makePrefixes(0, 2), uint32(7)
	listed, unlisted := prefixes[0], prefixes[1]
	matchListed := config.Match{PrefixList: "listed"}
	for name, test := range map[string]struct {
		term           config.Term
		expectedSource int
	}{
		"changed attributes": {config.Term{Match: matchListed, Set: config.Set{MED: &med}}, 0},
		"rejection":          {config.Term{Match: matchListed, Action: config.Reject}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
				s.commitImport(test.term)
				assertEqual(t, "isIncomplete", r.promoteWithRetention(s, Retention{IsRestarting: true}), false)
				assertEqual(t, "stale count", r.neighbors[0].GetCounters().Families[route.IPv4].Stale, len(prefixes))
				sources := [...]int{r.getSourceIndex(listed), r.getSourceIndex(unlisted)}
				assertEqual(t, "sources", sources, [...]int{test.expectedSource, 0})
				r.assertSent(1, 0)
			})
		})
	}
}

func TestCopyReplacesPathsAndCarriesStaleMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active, standby := newImportRouter(makeNeighborConfigs(2)...), newImportRouter(makeNeighborConfigs(2)...)
		defer active.Close()
		defer standby.Close()
		for index := range 2 {
			standby.importUpdates(t, index, makePath(index, 9).appendUpdates(nil, true, makePrefixes(5000, 10000)))
			active.importUpdates(t, index, makePath(index, index+1).appendUpdates(nil, true, makePrefixes(0, 10000)))
		}
		active.neighbors[0].MarkStale(route.IPv4)
		active.neighbors[0].PublishStaleMarks(route.IPv4)
		active.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, makePrefixes(4000, 2000)))
		// One neighbor is copied with listed prefixes, and two with numbered ones.
		for _, count := range []int{2, 1} {
			var copied bytes.Buffer
			active.writeCopy(t, &copied, active.neighbors[:count])
			assertEqual(t, "error of the copy", standby.readCopy(bufio.NewReader(&copied), standby.streams[:count]), nil)
			assertEqualMaps(t, "the standby", standby.describeRoutes(), active.describeRoutes())
			assertEqual(t, "stale count", standby.neighbors[0].GetCounters().Families[route.IPv4].Stale, 8000)
		}
	})
}
