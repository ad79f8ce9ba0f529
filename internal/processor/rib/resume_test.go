package rib

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// runWithFilteredNeighbor passes only the first passedCount of 20,000 routes to the last neighbor, and blocks it.
func runWithFilteredNeighbor(t *testing.T, passedCount int, test func(*testing.T, *testRouter, *testStandby)) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		s.setExportPolicy(compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject}))
		r.setExportPolicy(compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject}))
		tagged := makePath(0, 1)
		tagged.communities = []uint32{testCommunity}
		for _, session := range []*testSession{r.sessions[0], &s.sessions[0]} {
			session.announce(t, makePath(0, 1), makePrefixes(0, passedCount)...)
			session.announce(t, tagged, makePrefixes(passedCount, 20_000-passedCount)...)
		}
		waitUntilIdle()
		s.advanceMirror(r)
		waitUntilIdle()
		test(t, r, s)
	})
}

func (s *testStandby) setExportPolicy(exportPolicy *policy.Policy) {
	config := makeNeighborConfig(2)
	config.Export = exportPolicy
	s.earlierConfigs[s.getRevision()] = new(s.neighbors[2].config)
	s.neighbors[2].commitRevision(config, s.getRevision()+1)
}

func (r *RIB) getExportStats() (stats export.TableStats) {
	r.tables[route.IPv4].export.Inspect(func(current export.TableStats) { stats = current })
	return stats
}

func (r *RIB) getRevision() uint64 { return r.getExportStats().Revision }

func (n *Neighbor) commitRevision(config NeighborConfig, revision uint64) {
	n.Reconfigure(config)
	n.rib.SetRevision(revision)
}

// findConfig is a FindConfigFunc. Only the third neighbor changes between revisions.
func (s *testStandby) findConfig(neighbor netip.Addr, revision uint64) *NeighborConfig {
	for _, n := range s.neighbors[:2] {
		if n.address == neighbor {
			return &n.config
		}
	}
	return s.earlierConfigs[revision]
}

// blockAfterWatermark lets the neighbor read the watermark that shows what change has started, and nothing after it.
func (r *testRouter) blockAfterWatermark(change func()) {
	r.sessions[2].receiver.setBlocked(true)
	change()
	waitUntilIdle()
}

func TestResumedTransferWithdrawsOnlyWhatTheNeighborMayHold(t *testing.T) {
	const passedCount = 5000
	prepend := compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject}, config.Term{Set: config.Set{Prepend: 1}})
	for name, test := range map[string]struct {
		disturb                            func(*testRouter, *testStandby)
		announcementCount, withdrawalCount int
	}{
		"refresh": {func(r *testRouter, _ *testStandby) {
			r.blockAfterWatermark(func() { r.sessions[2].RefreshFor(route.IPv4, 1) })
		}, passedCount, 0},
		"commit on both processors": {func(r *testRouter, s *testStandby) {
			r.blockAfterWatermark(func() { r.setExportPolicy(prepend) })
			s.setExportPolicy(prepend)
		}, passedCount, 0},
		"commit at the promotion": {func(_ *testRouter, s *testStandby) {
			s.beforePromotion = func() { s.setExportPolicy(prepend) }
		}, passedCount, 0},
		"rejection that only the standby has recorded": {func(r *testRouter, s *testStandby) {
			r.blockAfterWatermark(func() { r.setExportPolicy(policy.RejectAll) })
			s.setExportPolicy(policy.RejectAll)
		}, 0, passedCount},
		"rules that the standby has never had": {func(r *testRouter, s *testStandby) {
			r.setExportPolicy(policy.AcceptAll)
			s.SetRevision(r.getRevision() + 1)
			s.setExportPolicy(policy.RejectAll)
		}, 0, 20_000},
		"routes that the standby has not recorded": {func(r *testRouter, s *testStandby) {
			s.exporter.SetRecordingDeadline(new(time.Now()))
			s.sessions[2].Close()
			s.neighbors[2].ClearAdvertisedStale(route.IPv4)
			s.sessions[2].Stream = s.neighbors[2].Open(r.sessions[2].parameters)
			r.blockAfterWatermark(func() { r.sessions[2].RefreshFor(route.IPv4, 1) })
		}, passedCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFilteredNeighbor(t, passedCount, func(t *testing.T, r *testRouter, s *testStandby) {
				test.disturb(r, s)
				r.promote(s)
				r.assertSent(test.announcementCount, test.withdrawalCount)
				assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
				assertEqual(t, "advertised count", r.neighbors[2].GetCounters().Families[route.IPv4].Advertised, test.announcementCount)
				assertEqual(t, "count of presumed rules", r.neighbors[2].stream.output.GetStats(route.IPv4).PresumedRulesCount, 0)
			})
		})
	}
}

func TestRestartedNeighborIsSentTheWithdrawalsInFlight(t *testing.T) {
	runWithFilteredNeighbor(t, 100, func(t *testing.T, r *testRouter, s *testStandby) {
		r.sessions[2].receiver.setBlocked(true)
		for _, session := range []*testSession{r.sessions[0], &s.sessions[0]} {
			session.withdraw(t, makePrefixes(90, 500)...)
		}
		r.promote(s, 2)
		r.HoldWithdrawals(route.IPv4, false)
		r.assertSent(90, 10)
	})
}

// A new standby knows none of the changes that the blocked neighbor has yet to read.
func TestStandbyGetsWhatIsPendingForABlockedNeighbor(t *testing.T) {
	const passedCount, removedCount, rejectedCount = 5000, 3000, 100
	for name, isAbsent := range map[string]bool{"connected": false, "absent": true} {
		t.Run(name, func(t *testing.T) {
			runWithFilteredNeighbor(t, passedCount, func(t *testing.T, r *testRouter, s *testStandby) {
				r.sessions[2].receiver.setBlocked(true)
				if isAbsent {
					r.sessions[2].close()
				}
				tagged := makePath(0, 1)
				tagged.communities = []uint32{testCommunity}
				for _, session := range []*testSession{r.sessions[0], &s.sessions[0]} {
					session.withdraw(t, makePrefixes(passedCount-removedCount, 2*removedCount)...)
					session.announce(t, tagged, makePrefixes(1, rejectedCount)...)
				}
				waitUntilIdle()
				s.advanceMirror(r)
				s.TrimJournal(s.sequence)
				s.sessions[0].announce(t, makePath(0, 1), makePrefixes(0, 1)...) // Its pass trims the journal.
				s.sessions[2].Close()
				s.neighbors[2].Flush(route.IPv4)
				waitUntilIdle()
				s.sessions[2].Stream = s.neighbors[2].Open(r.sessions[2].parameters)
				var restartedIndexes []int
				if isAbsent {
					s.sessions[2].Close()
					restartedIndexes = []int{2}
				}
				assertEqual(t, "error of LoadPendingPrefixes", s.neighbors[2].LoadPendingPrefixes(r.neighbors[2].CopyPendingPrefixes()),
					nil)
				r.promote(s, restartedIndexes...)
				r.HoldWithdrawals(route.IPv4, false)
				r.assertSent(passedCount-removedCount-rejectedCount, removedCount+rejectedCount)
				assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
			})
		})
	}
}

func TestPromotionAllocatesNoTableSizedSetForANeighbor(t *testing.T) {
	const tableSize, changeCount = 1 << 17, 200
	prefixes := makePrefixes(0, tableSize)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		waitUntilIdle()
		for index := range changeCount { // Only the standby has these changes.
			s.sessions[0].withdraw(t, prefixes[(index+1)*(tableSize/changeCount)-1])
		}
		r.promote(s)
		r.assertSent(changeCount, 0)
		size := r.neighbors[2].stream.output.GetStats(route.IPv4).ExceptionBytes
		if size > 12*changeCount {
			t.Errorf("the neighbor's sets take %d bytes after %d changes, expected at most %d", size, changeCount, 12*changeCount)
		}
	})
}

func TestWatermarkNamesEarlierRulesWhileTheNeighborMayHoldTheirRoutes(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		receiver := r.sessions[2].receiver
		earlierRevision := r.getRevision()
		assertNamed := func(when string, expected bool) {
			t.Helper()
			waitUntilIdle()
			revision := receiver.getWatermarks()[route.IPv4].Revision
			assertEqual(t, "whether the watermark names the earlier rules "+when, revision == earlierRevision, expected)
		}
		r.promote(s, 0)
		r.setExportPolicy(policy.RejectAll)
		assertNamed("while the routes are unresolved", true)
		r.announce(0, prefixes...)
		assertNamed("while their withdrawals are held", true)
		r.HoldWithdrawals(route.IPv4, false)
		assertNamed("after those", false)
		r.assertSent(0, len(prefixes))
	})
}
