package rib

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/route"
)

var nonstopSettings = Settings{AS: localAS, RouterID: localRouterID, NonstopRouting: true}

// testStandby follows a testRouter. The test gives it the input.
type testStandby struct {
	*RIB
	neighbors [3]*Neighbor
	sessions  [3]testSession
	sequence  uint64
	// earlierConfigs holds those of the third neighbor, by revision.
	earlierConfigs map[uint64]*NeighborConfig
	// beforePromotion and afterPromotion, unless nil, run directly before and after Promote.
	beforePromotion, afterPromotion func()
}

// runWithStandby starts a standby of a router that has prefixes from its first two neighbors.
func runWithStandby(t *testing.T, prefixes []route.Prefix, test func(*testing.T, *testRouter, *testStandby)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.SetSettings(nonstopSettings)
		s := &testStandby{RIB: New(Options{Settings: nonstopSettings, Standby: true}), earlierConfigs: map[uint64]*NeighborConfig{}}
		defer s.Close()
		s.SetPorts(r.ports)
		for index, session := range r.sessions {
			s.neighbors[index] = s.AddNeighbor(makeNeighborConfig(index))
			s.sessions[index].Stream = s.neighbors[index].Open(session.parameters)
		}
		for index := range 2 {
			r.announce(index, prefixes...)
			s.sessions[index].announce(t, makePath(index, index+1), prefixes...)
		}
		sequence, batches := r.CopyInstalled()
		for batch := range batches {
			assertEqual(t, "error of MirrorInstalled", s.MirrorInstalled(0, batch), nil)
		}
		s.sequence = sequence
		test(t, r, s)
	})
}

func (s *testStandby) advanceMirror(r *testRouter) {
	for ; s.sequence < uint64(len(r.fib.batches)); s.sequence++ {
		assertEqual(r.t, "error of MirrorInstalled", s.MirrorInstalled(s.sequence+1, r.fib.batches[s.sequence]), nil)
	}
}

// promote crashes r, resumes the sessions that do not restart on s, and resets the counters.
func (r *testRouter) promote(s *testStandby, restartedIndexes ...int) {
	waitUntilIdle()
	r.stop()
	synctest.Wait()
	s.advanceMirror(r)
	promotion := Promotion{FIB: r.fib, Sequence: s.sequence, FindConfig: s.findConfig, Resumed: map[*Stream][route.FamilyCount]Watermark{}}
	for index, session := range r.sessions {
		promotion.Resumed[s.sessions[index].Stream] = session.receiver.watermarks
	}
	promotion.Awaited = map[*Neighbor]route.FamilySet{}
	for _, index := range restartedIndexes {
		delete(promotion.Resumed, s.sessions[index].Stream)
		promotion.Awaited[s.neighbors[index]] = bothFamilies
		s.neighbors[index].FlushReceived(route.IPv4)
	}
	r.fib.changeCount = 0
	if s.beforePromotion != nil {
		synctest.Wait()
		s.beforePromotion()
	}
	s.Promote(promotion)
	if s.afterPromotion != nil {
		s.afterPromotion()
	}
	r.RIB, r.neighbors = s.RIB, s.neighbors
	for index, session := range r.sessions {
		session.receiver.announcementCount, session.receiver.withdrawalCount = 0, 0
		session.receiver.setBlocked(false)
		if slices.Contains(restartedIndexes, index) {
			r.open(index)
		} else {
			r.sessions[index] = startSession(s.sessions[index].Stream, session.receiver)
		}
	}
}

func TestQuietPromotionSendsAndProgramsNothing(t *testing.T) {
	prefixes := makePrefixes(0, 5000)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		r.promote(s)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
		assertEqual(t, "advertised count", r.neighbors[2].GetCounters().Families[route.IPv4].Advertised, len(prefixes))
		assertEqual(t, "error of MirrorInstalled", s.MirrorInstalled(1, nil), errNotStandby)
	})
}

func TestPromotionSendsOnlyChangesInFlight(t *testing.T) {
	prefixes := makePrefixes(0, 5000)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		written, unwritten, unselected := prefixes[0], prefixes[1], prefixes[2]
		withdrawEverywhere := func(prefix route.Prefix) {
			for index := range 2 {
				r.sessions[index].withdraw(t, prefix)
				s.sessions[index].withdraw(t, prefix)
			}
			waitUntilIdle()
		}
		withdrawEverywhere(written)
		r.sessions[2].receiver.setBlocked(true)
		withdrawEverywhere(unwritten)
		s.sessions[0].announce(t, testPath{port: route.FirstPort, asPath: []uint32{1}, communities: []uint32{7}}, unselected)
		r.promote(s)
		r.assertSent(1, 1)
		assertEqual(t, "FIB change count", r.fib.changeCount, 1)
	})
}

func TestPreparedStandbyLeavesInputToItsPromotion(t *testing.T) {
	prefixes := makePrefixes(0, 3)
	runWithStandby(t, prefixes[:1], func(t *testing.T, r *testRouter, s *testStandby) {
		importAfterPreparation := func(prefix route.Prefix) (passCount uint64) {
			s.PreparePromotion()
			synctest.Wait()
			passCount = s.selector.passCount.Load()
			s.sessions[0].announce(t, makePath(0, 1), prefix)
			time.Sleep(promotionTimeout - time.Millisecond)
			assertEqual(t, "pass count before promotionTimeout", s.selector.passCount.Load(), passCount)
			return passCount
		}
		waitUntilIdle()
		passCount := importAfterPreparation(prefixes[1])
		time.Sleep(2 * time.Millisecond)
		assertEqual(t, "pass count without a promotion", s.selector.passCount.Load(), passCount+1)

		s.beforePromotion = func() { importAfterPreparation(prefixes[2]) }
		r.promote(s)
		synctest.Wait()
		assertEqual(t, "FIB change count before promotionTimeout", r.fib.changeCount, 2)
	})
}

func TestResumedStreamGetsOnlyWhatARestartedSessionChanges(t *testing.T) {
	prefixes := makePrefixes(0, 5000)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		r.promote(s, 0)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
		r.announce(0, prefixes[2:]...)
		r.assertSent(0, 0)
		r.sessions[0].announce(t, makePath(0, 2), prefixes[0])
		r.neighbors[0].SweepStale(route.IPv4)
		r.assertSent(2, 0)
		assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

func TestStaleMarksAreNotSentAfterAPromotion(t *testing.T) {
	prefixes := makePrefixes(0, 100)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		waitUntilIdle()
		r.sessions[2].receiver.setBlocked(true)
		// An unwritten change keeps the neighbor's watermark before the marks.
		unwritten := makePrefixes(100, 1)
		r.announce(1, unwritten...)
		s.sessions[1].announce(t, makePath(1, 2), unwritten...)
		waitUntilIdle()
		r.neighbors[0].MarkStale(route.IPv4)
		r.neighbors[0].PublishStaleMarks(route.IPv4)
		r.promote(s, 0)
		r.announce(0, prefixes...)
		r.neighbors[0].SweepStale(route.IPv4)
		r.assertSent(1, 0)
	})
}

func TestLaggingStandbyRepeatsNothingThatWasSent(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		r.sessions[0].withdraw(t, prefixes...)
		r.sessions[1].withdraw(t, prefixes[0])
		s.beforePromotion = func() {
			s.sessions[0].withdraw(t, prefixes...)
			s.sessions[1].withdraw(t, prefixes[0])
		}
		r.promote(s)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
		assertEqual(t, "advertised count", r.neighbors[2].GetCounters().Families[route.IPv4].Advertised, len(prefixes)-1)
	})
}

func TestResumedStreamWaitsUntilCardsHoldTheMirror(t *testing.T) {
	prefixes := makePrefixes(0, 2)
	runWithStandby(t, prefixes[:1], func(t *testing.T, r *testRouter, s *testStandby) {
		r.fib.setBlocked(true)
		r.announce(0, prefixes[1])
		s.sessions[0].announce(t, makePath(0, 1), prefixes[1])
		r.promote(s)
		r.assertSent(0, 0)
		r.fib.setBlocked(false)
		r.assertSent(1, 0)
	})
}

func TestStandbyMemoryIsFlatUnderChurn(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		const roundCount, prefixesPerRound = 100, 100
		for round := range roundCount {
			prefixes := makePrefixes(1+round*prefixesPerRound, prefixesPerRound)
			r.announce(0, prefixes...)
			s.sessions[0].announce(t, makePath(0, 1), prefixes...)
			s.advanceMirror(r)
			r.sessions[0].withdraw(t, prefixes...)
			s.sessions[0].withdraw(t, prefixes...)
			waitUntilIdle()
			s.advanceMirror(r)
			s.TrimJournal(s.sequence)
		}
		if count := s.GetCounters(route.IPv4).Prefixes; count > 4*prefixesPerRound {
			t.Errorf("the standby has %d prefix IDs after rounds of %d prefixes", count, prefixesPerRound)
		}
	})
}

func TestJournalKeepsDeletedPrefixesUntilItIsTrimmed(t *testing.T) {
	prefixes := makePrefixes(0, 400)
	runWithStandby(t, prefixes[:200], func(t *testing.T, r *testRouter, s *testStandby) {
		r.sessions[2].receiver.setBlocked(true)
		for index := range 2 {
			r.sessions[index].withdraw(t, prefixes[:200]...)
			s.sessions[index].withdraw(t, prefixes[:200]...)
		}
		waitUntilIdle()
		s.TrimJournal(s.sequence)
		s.advanceMirror(r)
		waitUntilIdle()
		s.sessions[0].announce(t, makePath(0, 1), prefixes[200:]...) // They would reuse freed IDs.
		r.promote(s)
		r.assertSent(200, 200)
	})
}

func TestCopyInstalledIgnoresLaterChanges(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 400)
		r.announce(0, prefixes[:200]...)
		expected := slices.Concat(r.fib.batches...)
		sequence, batches := r.CopyInstalled()
		assertEqual(t, "sequence", sequence, uint64(len(r.fib.batches)))
		r.sessions[0].withdraw(t, prefixes[:200]...)
		waitUntilIdle()
		r.announce(1, prefixes[200:]...)
		var actual []route.Change
		for batch := range batches {
			actual = append(actual, batch...)
		}
		if !slices.Equal(actual, expected) || actual[0].Fingerprint == 0 {
			t.Errorf("the copy has %d entries from %v on, expected %d from %v on", len(actual), actual[0], len(expected), expected[0])
		}
	})
}

func TestWatermarkShowsRefreshBeforeItsFirstMessage(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 10), func(t *testing.T, r *testRouter, _ *testStandby) {
		receiver := r.sessions[2].receiver
		before := receiver.watermarks[route.IPv4]
		receiver.setBlocked(true)
		r.sessions[2].RefreshFor(route.IPv4, 7)
		waitUntilIdle()
		expected := Watermark{Sequence: before.Sequence}
		assertEqual(t, "watermark during the refresh", receiver.watermarks[route.IPv4], expected)
		receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "watermark after the refresh", receiver.watermarks[route.IPv4], Watermark{Sequence: before.Sequence, Export: before.Export, Refresh: 7})
	})
}

// failedFIB belongs to an epoch that has ended.
type failedFIB struct{ discardFIB }

func (failedFIB) WaitInstalled(context.Context, uint64) error { return context.Canceled }

func TestDemotionOutlastsAFailedFIB(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &testRouter{t: t, RIB: New(Options{Settings: nonstopSettings, FIB: failedFIB{}, Recovering: true})}
		defer r.Close()
		r.SetPorts(makePorts(2))
		for index := range 2 {
			r.neighbors[index] = r.AddNeighbor(makeNeighborConfig(index))
			r.open(index)
		}
		prefixes := makePrefixes(0, 2)
		r.load(r.LoadInstalled, []route.Change{{Prefix: prefixes[0], Entry: route.Entry{Source: r.neighbors[1].source, Port: route.FirstPort + 1}}})
		r.FinishLoading()
		r.announce(0, prefixes[1])
		assertEqual(t, "announcement count", r.sessions[1].receiver.announcementCount, 0)
		r.Demote()
		assertEqual(t, "counters", r.GetCounters(route.IPv4), TableCounters{Prefixes: 2, Installed: 1})

		fib := newMapFIB()
		r.Promote(Promotion{FIB: fib})
		r.open(1)
		waitUntilIdle()
		assertEqual(t, "FIB entry count", len(fib.getEntries()), 1)
		assertEqual(t, "announcement count", r.sessions[1].receiver.announcementCount, 1)
	})
}
