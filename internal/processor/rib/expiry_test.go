package rib

import (
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

func (r *testRouter) loadExpiring(installed, expired []route.Change) {
	r.t.Helper()
	if err := r.LoadExpiring(slices.Chunk(installed, importBatchSize), slices.Chunk(expired, importBatchSize)); err != nil {
		r.t.Fatal(err)
	}
}

// expireFirstNeighbor keeps an ordinary pass from selecting the sweep before it is expedited.
func (r *testRouter) expireFirstNeighbor() {
	r.pass.Lock()
	r.neighbors[0].Flush(route.IPv4)
	r.ExpediteSweeps(route.IPv4)
	r.pass.Unlock()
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
			r.loadExpiring(installed[:2], nil)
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
		r.loadExpiring(nil, []route.Change{{Prefix: prefix}})
		r.assertSent(0, 1)
		r.FinishLoading()
		r.announce(1, prefix)
		r.assertSent(1, 1)
	})
}

func TestImportWaitsUntilExpiredEntriesArePublished(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 2)
		r.announce(0, prefixes[0])
		r.switchOver()
		r.fib.setBlocked(true)
		r.expireFirstNeighbor()
		go r.sessions[1].announce(t, makePath(1, 1), prefixes[1])
		waitUntilIdle()
		assertEqual(t, "imported UPDATE count", r.neighbors[1].receivedUpdateCount.Load(), 0)
		r.fib.setBlocked(false)
		r.assertSent(1, 1)
	})
}

func TestLateSessionGetsRepairsBeforeTheTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 5000)
		r.announce(0, prefixes[:2]...)
		r.announce(1, prefixes[1:]...)
		r.switchOver()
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
		prefixes := makePrefixes(0, exportBatchSize)
		r.announce(0, makePrefix(route.IPv6, 0))
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		receiver := r.sessions[2].receiver
		receiver.announcementCount = 0
		receiver.setBlocked(true)
		r.sessions[2].Refresh(route.IPv4) // One batch of two writes.
		waitUntilIdle()
		r.neighbors[0].Flush(route.IPv6)
		r.ExpediteSweeps(route.IPv6)
		waitUntilIdle()
		receiver.setBlocked(false)
		r.assertSent(len(prefixes), 1)
		if receiver.countAtWithdrawal >= len(prefixes) {
			t.Errorf("the withdrawal followed all %d announcements of the batch", len(prefixes))
		}
	})
}

func TestHeldExportSendsOnlyRepairs(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 2)
		r.announce(0, prefixes[0])
		r.announce(1, prefixes[1])
		r.switchOver()
		r.neighbors[2].HoldExport(route.IPv4, true)
		r.announce(1, prefixes[1])
		r.expireFirstNeighbor()
		r.assertSent(0, 1)
		r.neighbors[2].HoldExport(route.IPv4, false)
		r.assertSent(1, 1)
	})
}

func TestLateSessionGetsMoreRepairsThanOneBatchHolds(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, exportBatchSize+2)
		r.announce(0, prefixes...)
		r.switchOver()
		r.announce(1, prefixes[1:]...)
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		// The test runs the tasks in place of Export, so that it can bound their number.
		out := r.neighbors[2].Open(r.sessions[2].parameters).findAdjRIBOut(route.IPv4)
		prefixCount := 0
		for range 4 * partCount {
			if task := out.takeTask(false); task.batch != nil {
				prefixCount += len(task.batch.ids)
			} else if task.needsEncoding {
				assertEqual(t, "error of encodeNextBatch", out.encodeNextBatch(), nil)
			}
		}
		assertEqual(t, "exported prefix count", prefixCount, len(prefixes))
	})
}

func TestHeldExportSendsRepairsToLateSession(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 2)
		r.announce(0, prefixes[0])
		r.announce(1, prefixes[1])
		r.switchOver()
		r.announce(1, prefixes[1])
		r.expireFirstNeighbor()
		r.neighbors[2].HoldExport(route.IPv4, true)
		r.open(2)
		r.assertSent(0, 1)
		r.neighbors[2].HoldExport(route.IPv4, false)
		r.assertSent(1, 1)
	})
}
