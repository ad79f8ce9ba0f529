package rib

import (
	"testing"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

func (r *testRouter) load(method func([]route.Change) error, changes []route.Change) {
	r.t.Helper()
	if err := method(changes); err != nil {
		r.t.Fatal(err)
	}
}

func (r *testRouter) expireFirstNeighbor() {
	r.neighbors[0].MarkExpired(route.IPv4)
	r.neighbors[0].Flush(route.IPv4)
	waitUntilIdle()
}

func TestExpiredEntryIsWithdrawnBeforeOtherEntriesLoad(t *testing.T) {
	for _, expiresBeforeLoad := range []bool{true, false} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			prefixes := makePrefixes(0, 3)
			r.announce(0, prefixes[0])
			r.announce(1, prefixes[1:]...)
			installed := r.beginSwitchover()
			r.HoldWithdrawals(route.IPv4, true)
			r.announce(2, prefixes[2]) // It must not replace the entry that is not loaded yet.
			if expiresBeforeLoad {
				r.expireFirstNeighbor()
			}
			r.load(r.LoadInstalled, installed[:2])
			if !expiresBeforeLoad {
				r.assertSent(0, 0)
				r.expireFirstNeighbor()
			}
			r.assertSent(0, 1)
			assertEqual(t, "FIB change count", r.fib.changeCount, 1)
		})
	}
}

func TestPrefixThatCardsRemovedIsWithdrawn(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv6, 0)
		r.beginSwitchover()
		r.HoldWithdrawals(route.IPv6, true)
		r.load(r.LoadExpired, []route.Change{{Prefix: prefix}})
		r.assertSent(0, 1)
		r.FinishLoading()
		r.announce(1, prefix)
		r.assertSent(1, 1)
	})
}

func TestReplacedExpiredRouteIsWithdrawnUntilItsSourceResends(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv4, 0)
		r.announce(1, prefix)
		r.switchOver()
		r.HoldWithdrawals(route.IPv4, true)
		r.load(r.LoadExpired, []route.Change{{Prefix: prefix}})
		r.assertSent(0, 1)
		r.announce(1, prefix)
		r.assertSent(1, 1)
	})
}

func TestExpiryReleasesOnlyItsOwnWithdrawals(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 2)
		r.announce(0, prefixes[0])
		r.announce(1, prefixes[1])
		r.switchOverWithOtherPaths()
		r.HoldWithdrawals(route.IPv4, true)
		r.sessions[1].withdraw(t, prefixes[1])
		r.expireFirstNeighbor()
		r.assertSent(0, 1)
		r.HoldWithdrawals(route.IPv4, false)
		r.assertSent(0, 2)
	})
}

func TestLateSessionGetsRepairsBeforeTheTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 5000)
		r.announce(0, prefixes[:2]...)
		r.announce(1, prefixes[1:]...)
		r.switchOver()
		r.sessions[2].close()
		r.announce(1, prefixes[1:]...)
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		r.open(2)
		r.assertSent(len(prefixes)-1, 1)
		assertEqual(t, "announcement count at the withdrawal", r.sessions[2].receiver.countAtWithdrawal, 1)
	})
}

func TestExpiryInterruptsBatchOfOtherFamily(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, export.DefaultLimits.BatchSize)
		r.announce(0, makePrefix(route.IPv6, 0))
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		receiver := r.sessions[2].receiver
		receiver.announcementCount = 0
		receiver.setBlocked(true)
		r.sessions[2].Refresh(route.IPv4) // One batch of several writes.
		waitUntilIdle()
		r.neighbors[0].Flush(route.IPv6)
		waitUntilIdle()
		receiver.setBlocked(false)
		r.assertSent(len(prefixes), 1)
		if receiver.countAtWithdrawal >= len(prefixes) {
			t.Errorf("the withdrawal followed all %d announcements of the batch", len(prefixes))
		}
	})
}

func TestLateSessionGetsEveryRepairBeforeTheTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const repairCount, otherCount, setCount = 1 << 17, 1000, 1024
		repaired, others := makePrefixes(0, repairCount), makePrefixes(repairCount, otherCount)
		r.announce(0, repaired...)
		r.announce(1, others...)
		r.switchOver()
		r.sessions[2].close()
		r.announce(1, others...)
		r.announceWithDistinctAttributes(1, repaired, setCount)
		r.expireFirstNeighbor()
		receiver := newReceiver(r.sessions[2].parameters)
		receiver.onAnnouncement = func(prefix route.Prefix) {
			if prefix.Compare(others[0]) >= 0 && receiver.announcementCount < repairCount {
				t.Errorf("%s arrived after %d of %d repairs", prefix, receiver.announcementCount, repairCount)
			}
		}
		r.sessions[2] = startSession(r.neighbors[2].Open(r.sessions[2].parameters), receiver)
		r.assertSent(repairCount+otherCount, 0)
	})
}
