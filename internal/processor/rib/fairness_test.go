package rib

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A reader of 10 writes a second gets its table and End-of-RIB although the changes alone exceed its rate.
func TestChurnStarvesNoTransfer(t *testing.T) {
	for name, isUrgent := range map[string]bool{"urgent": true, "bulk": false} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				const stableCount, flappingCount, roundCount = 2000, 400, 150
				waitUntilIdle()
				r.exporter.Limits.MinLagSize = 1 << 30
				prefixes := makePrefixes(0, stableCount+flappingCount)
				announceVersion := func(prefixes []route.Prefix, version int) {
					for index, prefix := range prefixes {
						path := makePath(0, 1)
						path.communities = []uint32{uint32(index), uint32(version)}
						r.sessions[0].announce(t, path, prefix)
					}
					waitUntilIdle()
				}
				announceVersion(prefixes, 0)
				slow := r.openBlocked(1)
				r.sessions[1].Refresh(route.IPv4)
				r.sessions[1].AllowEndOfRIB(route.IPv4)
				for round := range roundCount {
					if isUrgent {
						r.sessions[0].withdraw(t, prefixes[stableCount:]...)
						waitUntilIdle()
					}
					announceVersion(prefixes[stableCount:], round+1)
					slow.releaseWaiters()
					time.Sleep(100 * time.Millisecond)
					synctest.Wait()
				}
				if counts := slow.countAtEndOfRIB; len(counts) != 1 || counts[0] < stableCount {
					t.Errorf("the route counts at End-of-RIB are %v, expected one of at least %d", counts, stableCount)
				}
				slow.setBlocked(false)
				waitUntilIdle()
				assertEqualMaps(t, "routes of the slow reader", slow.getRoutes(), listAdvertised(r.neighbors[1]))
			})
		})
	}
}

func TestBatchIsBoundedInBytes(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const prefixCount, maxQueuedBytes = 10_000, 9 << 20
		path := makePath(0, 1)
		path.communities = make([]uint32, (bgp.MaxMessageLength-60)/4) // One prefix fits in an UPDATE.
		for index := range path.communities {
			path.communities[index] = uint32(index + 1)
		}
		r.sessions[2].close()
		r.sessions[1].close()
		r.sessions[0].announce(t, path, makePrefixes(0, prefixCount)...)
		waitUntilIdle()
		slow := r.openBlocked(1)
		r.sessions[1].AllowEndOfRIB(route.IPv4)
		queuedBytes := r.sessions[1].output.GetStats(route.IPv4).BulkBytes
		if queuedBytes == 0 || queuedBytes > maxQueuedBytes {
			t.Errorf("%d bytes are queued, expected 1 to %d", queuedBytes, maxQueuedBytes)
		}
		slow.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "announcement count", slow.announcementCount, prefixCount)
		assertEqual(t, "route count at End-of-RIB", slow.countAtEndOfRIB[0], prefixCount)
	})
}

// interleaveOutput makes urgent and bulk chunks of one UPDATE each alternate from the start.
func (r *testRouter) interleaveOutput() {
	waitUntilIdle()
	limits := &r.exporter.Limits
	limits.MaxPrecedenceTime, limits.MinWriteSize, limits.MaxWriteSize = 0, 1, 1
}

func TestInterleavedBulkChangeFollowsAnOlderUrgentOne(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.interleaveOutput()
		prefixes, slow := makePrefixes(0, 20), r.sessions[1].receiver
		r.announce(0, prefixes...)
		waitUntilIdle()
		slow.setBlocked(true)
		for _, prefix := range prefixes {
			r.sessions[0].withdraw(t, prefix)
			waitUntilIdle()
		}
		r.announce(0, prefixes...)
		waitUntilIdle()
		slow.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "route count", len(slow.getRoutes()), len(prefixes))
	})
}

func TestInterleavedWithdrawalFollowsTheSentPartOfATransfer(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.interleaveOutput()
		for index, prefix := range makePrefixes(0, 200) {
			path := makePath(0, 1)
			path.communities = []uint32{uint32(index)}
			r.sessions[0].announce(t, path, prefix)
		}
		waitUntilIdle()
		slow := r.openBlocked(1)
		for step := range 150 {
			for prefix := range slow.getRoutes() {
				if step >= 100 {
					r.sessions[0].withdraw(t, prefix)
					break
				}
			}
			waitUntilIdle()
			slow.releaseWaiters()
			waitUntilIdle()
		}
		slow.setBlocked(false)
		waitUntilIdle()
		assertEqualMaps(t, "routes of the slow reader", slow.getRoutes(), listAdvertised(r.neighbors[1]))
	})
}

// Withdrawals that pass while bulk output waits for an encode slot earn it a credit of many chunks.
func TestBulkCreditDelaysAWithdrawalBriefly(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const withdrawnCount, bulkCount, writeTime = 4000, 300, 100 * time.Millisecond
		r.interleaveOutput()
		prefixes, slow := makePrefixes(0, 1+withdrawnCount+bulkCount), r.sessions[1].receiver
		r.announce(0, prefixes[:1+withdrawnCount]...)
		waitUntilIdle()
		r.exporter.Limits.SmallBatchSize = 0
		release := r.occupyEncodeSlots()
		for index, prefix := range prefixes[1+withdrawnCount:] {
			path := makePath(0, 1)
			path.communities = []uint32{uint32(index)}
			r.sessions[0].announce(t, path, prefix)
		}
		waitUntilIdle()
		r.sessions[0].withdraw(t, prefixes[1:1+withdrawnCount]...)
		waitUntilIdle()
		slow.setBlocked(true)
		release()
		waitUntilIdle()
		r.sessions[0].withdraw(t, prefixes[0])
		waitUntilIdle()
		for range 2 * export.BulkCreditTimeout / writeTime {
			slow.releaseWaiters()
			time.Sleep(writeTime)
			synctest.Wait()
		}
		if _, hasRoute := slow.getRoutes()[prefixes[0]]; hasRoute {
			t.Errorf("the withdrawal is still pending after %v", 2*export.BulkCreditTimeout)
		}
		slow.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "route count", len(slow.getRoutes()), bulkCount)
	})
}
