package rib

import (
	"maps"
	"slices"
	"testing"

	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// repeatWithdrawals stands in for a card that has accepted acceptedSize bytes of withdrawals, of which unread may be lost.
func (r *testRouter) repeatWithdrawals(acceptedSize int, unread ...route.Prefix) {
	var report withdrawallog.Unread
	report.AcceptedSizes[route.IPv4] = uint64(acceptedSize)
	for _, prefix := range unread {
		report.NLRI[route.IPv4] = bgp.AppendPrefix(report.NLRI[route.IPv4], prefix)
	}
	r.sessions[2].RepeatWithdrawals(report)
}

func TestNextConnectionSendsLostWithdrawals(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const unsentCount, readCount, prefixSize = 8192, 40, 4
		prefixes := makePrefixes(0, 101+unsentCount)
		r.announce(0, prefixes...)
		r.sessions[0].withdraw(t, prefixes[:100]...) // Their IDs are freed.
		waitUntilIdle()
		r.announce(0, prefixes[90:100]...)
		r.sessions[2].receiver.setBlocked(true)
		r.sessions[0].withdraw(t, prefixes[100]) // The card does not accept it.
		waitUntilIdle()
		r.sessions[0].withdraw(t, prefixes[101:]...)
		waitUntilIdle()
		r.restartBlocked(2)
		r.repeatWithdrawals(100*prefixSize, prefixes[readCount:100]...)
		r.restartBlocked(2) // The first connection ends before its End-of-RIB.
		r.repeatWithdrawals(0)
		r.sessions[2].receiver.setBlocked(false)
		r.assertSent(10, 91-readCount+unsentCount)

		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		r.open(2)
		r.repeatWithdrawals((91 - readCount + unsentCount) * prefixSize)
		r.assertSent(10, 0)
	})
}

func TestRepeatedWithdrawalsFollowNewOnesAndShareTheOutput(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const tableSize, repeatCount = 20_000, 200_000
		waitUntilIdle()
		r.exporter.Limits.MaxWriteSize = export.DefaultLimits.MinWriteSize
		prefixes := makePrefixes(0, tableSize)
		r.announce(0, prefixes...)
		receiver, countAtLastRoute := r.restartBlocked(2), 0
		r.repeatWithdrawals(0, makePrefixes(tableSize, repeatCount)...)
		waitUntilIdle()
		receiver.releaseWaiters()
		waitUntilIdle()
		announced, withdrawalCount := slices.Collect(maps.Keys(receiver.getRoutes()))[0], receiver.withdrawalCount
		r.sessions[0].withdraw(t, announced)
		for range 2 { // The write that has begun, and the next.
			waitUntilIdle()
			receiver.releaseWaiters()
		}
		waitUntilIdle()
		assertEqual(t, "the route after two writes", receiver.getRoutes()[announced], "")
		receiver.onAnnouncement = func(route.Prefix) { countAtLastRoute = receiver.withdrawalCount }
		receiver.setBlocked(false)
		r.assertSent(tableSize, repeatCount+1)
		if countAtLastRoute <= withdrawalCount || countAtLastRoute > 2*tableSize {
			t.Errorf("the table ended after %d withdrawals, expected about %d", countAtLastRoute, tableSize)
		}
	})
}

func TestRepeatSparesRoutesAndWaitsForTheHold(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 5)
		unresolved, resent, rejected, own := prefixes[0], prefixes[1], prefixes[2], prefixes[3]
		r.announce(0, unresolved, resent)
		r.sessions[0].announce(t, makeNoExportPath(0), rejected)
		r.announce(2, own)
		r.switchOver()
		r.HoldWithdrawals(route.IPv4, true)
		r.announce(0, resent)
		r.sessions[0].announce(t, makeNoExportPath(0), rejected)
		r.announce(2, own)
		r.repeatWithdrawals(0, prefixes...)
		r.assertSent(1, 0)
		r.HoldWithdrawals(route.IPv4, false)
		r.assertSent(1, 3)
		assertEqual(t, "route count", len(r.sessions[2].receiver.getRoutes()), 1)
	})
}

func TestAbsentNeighborIsSentOnlyWithdrawalsOfWhatItHolds(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 300)
		r.announce(0, prefixes[:100]...)
		r.sessions[0].announce(t, makeNoExportPath(0), prefixes[100:200]...)
		waitUntilIdle()
		r.sessions[2].close()
		r.announce(0, prefixes[200:]...)
		r.sessions[0].withdraw(t, prefixes...)
		waitUntilIdle()
		r.announce(0, makePrefixes(300, 50)...) // They would reuse freed IDs.
		r.open(2)
		r.assertSent(50, 100)
		assertEqual(t, "announcement count at the last withdrawal", r.sessions[2].receiver.countAtWithdrawal, 0)
	})
}

func TestNextConnectionWithdrawsRejectedRoutesOnce(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, 100)...)
		r.announce(2, makePrefixes(100, 50)...) // The neighbor holds none of these.
		r.sessions[2].close()
		r.setExportPolicy(policy.RejectAll)
		waitUntilIdle()
		r.open(2)
		r.assertSent(0, 100)
		r.sessions[2].Refresh(route.IPv4)
		r.assertSent(0, 100)
	})
}

func TestExportCommitAfterTakeoverWithdrawsRejectedRoutes(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(0, prefixes...)
		r.switchOver()
		r.setExportPolicy(policy.RejectAll)
		r.assertSent(0, 0)
		r.announce(0, prefixes...)
		r.assertSent(0, len(prefixes))
	})
}

func TestMissedRejectionsAndRepairsPreemptTheTransfer(t *testing.T) {
	for name, isTakeover := range map[string]bool{"restart of the neighbor": false, "takeover": true} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, export.DefaultLimits.BatchSize+100)
				last := prefixes[len(prefixes)-3:]
				r.announce(1, prefixes...)
				r.announce(0, last[0])
				if isTakeover {
					r.resetSession(2)
					r.neighbors[2].MarkAdvertisedStale(route.IPv4)
				} else {
					r.sessions[2].close()
				}
				r.sessions[0].withdraw(t, last[0])
				r.sessions[1].announce(t, makeNoExportPath(1), last[1])
				waitUntilIdle()
				receiver, repairPosition := r.restartBlocked(2), -1
				receiver.onAnnouncement = func(prefix route.Prefix) {
					if prefix == last[0] {
						repairPosition = receiver.announcementCount
					}
				}
				r.sessions[1].announce(t, makeNoExportPath(1), last[2])
				waitUntilIdle()
				receiver.setBlocked(false)
				r.assertSent(len(prefixes)-2, 2)
				assertEqual(t, "whether the repair is among the first announcements", 0 <= repairPosition && repairPosition <= 1, true)
				assertEqual(t, "whether the withdrawals precede most announcements", receiver.countAtWithdrawal < len(prefixes)/4, true)
			})
		})
	}
}

func makeNoExportPath(index int) testPath {
	const noExport = 0xffffff01
	path := makePath(index, index+1)
	path.communities = []uint32{noExport}
	return path
}

func TestTakeoverWithdrawsNoRouteThatWasRejected(t *testing.T) {
	for name, isConnected := range map[string]bool{"connected": true, "disconnected": false} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				r.announce(1, prefixes[:10]...)
				r.sessions[1].announce(t, makeNoExportPath(1), prefixes[10:90]...)
				r.announce(2, prefixes[90:]...)
				r.resetSession(2)
				r.neighbors[2].MarkAdvertisedStale(route.IPv4)
				if isConnected {
					r.open(2)
				}
				r.sessions[0].announce(t, makeNoExportPath(0), prefixes...)
				waitUntilIdle()
				r.setExportPolicy(policy.RejectAll)
				waitUntilIdle()
				if !isConnected {
					r.open(2)
				}
				waitUntilIdle()
				assertEqual(t, "withdrawal count", r.sessions[2].receiver.withdrawalCount, 10)
			})
		})
	}
}

func TestPromotedTablesWithdrawNoLoggedChangeOfAFilteredRoute(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		filtered, removed, private := makePrefixes(100, 1)[0], makePrefixes(200, 1)[0], makePath(0, 1)
		private.communities = []uint32{noExportCommunity}
		r.sessions[0].announce(t, private, filtered)
		s.sessions[0].announce(t, private, filtered)
		r.promote(s, 2)
		r.HoldWithdrawals(route.IPv4, false)
		var report withdrawallog.Unread
		report.Removed[route.IPv4] = bgp.AppendPrefix(bgp.AppendPrefix(nil, filtered), removed)
		r.sessions[2].RepeatWithdrawals(report)
		r.assertSent(1, 1)
	})
}
