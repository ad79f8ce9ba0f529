package rib

import (
	"testing"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

// endLastConnection ends the session of the last neighbor, which retains its routes.
func (r *testRouter) endLastConnection() {
	r.sessions[2].close()
	r.neighbors[2].MarkConnectionStale(route.IPv4)
}

func TestNextConnectionSendsLostWithdrawals(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const unsentCount = 2 * maxRepeatedWithdrawalCount
		prefixes := makePrefixes(0, 101+unsentCount)
		r.announce(0, prefixes...)
		r.sessions[0].withdraw(t, prefixes[:100]...) // Their IDs are freed.
		waitUntilIdle()
		r.announce(0, prefixes[:10]...)
		r.sessions[2].receiver.setBlocked(true)
		r.sessions[0].withdraw(t, prefixes[100])
		waitUntilIdle()
		r.sessions[0].withdraw(t, prefixes[101:]...)
		waitUntilIdle()
		for range 2 { // The first connection ends before its End-of-RIB.
			r.endLastConnection()
			r.openBlocked(2)
		}
		r.sessions[2].receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "announcement count", r.sessions[2].receiver.announcementCount, 10)
		assertEqual(t, "withdrawal count", r.sessions[2].receiver.withdrawalCount, 91+unsentCount)

		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		r.endLastConnection()
		r.open(2)
		r.assertSent(10, 0)
	})
}

func TestNextConnectionWithdrawsRejectedRoutesOnce(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, 100)...)
		r.announce(2, makePrefixes(100, 50)...) // The neighbor holds none of these.
		r.endLastConnection()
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
		r.neighbors[2].MarkAdvertisedStale(route.IPv4)
		r.setExportPolicy(policy.RejectAll)
		r.assertSent(0, 0)
		r.announce(0, prefixes...)
		r.assertSent(0, len(prefixes))
	})
}

func TestMissedRejectionsAndRepairsOvertakeTheTransfer(t *testing.T) {
	for name, isTakeover := range map[string]bool{"restart of the neighbor": false, "takeover": true} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, defaultExportLimits.batchSize+100)
				last := prefixes[len(prefixes)-3:]
				r.announce(1, prefixes...)
				r.announce(0, last[0])
				if isTakeover {
					r.sessions[2].close()
					r.neighbors[2].ForgetConnections(route.IPv4)
					r.neighbors[2].MarkAdvertisedStale(route.IPv4)
				} else {
					r.endLastConnection()
				}
				r.sessions[0].withdraw(t, last[0])
				r.sessions[1].announce(t, makeNoExportPath(1), last[1])
				waitUntilIdle()
				receiver, repairPosition := r.openBlocked(2), -1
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
				r.sessions[2].close()
				r.neighbors[2].ForgetConnections(route.IPv4)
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
