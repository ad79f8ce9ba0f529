package rib

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

const reexportedCount = 40_000

// reexportCommits change every route that the last neighbor gets from the first.
var reexportCommits = map[string]func(neighbors [3]*Neighbor, tag config.Community){
	"export": func(neighbors [3]*Neighbor, tag config.Community) {
		commitPolicies(neighbors, policy.AcceptAll, policy.AcceptAll, compileTagPolicy(tag))
	},
	"import": func(neighbors [3]*Neighbor, tag config.Community) {
		commitPolicies(neighbors, compileTagPolicy(tag), policy.AcceptAll, policy.AcceptAll)
	},
	"import communities": func(neighbors [3]*Neighbor, tag config.Community) {
		commitPolicies(neighbors, compilePolicy(makeTagTerm(tag)), policy.AcceptAll, policy.AcceptAll)
	},
}

// limitWriteSize makes a re-export take dozens of writes.
func limitWriteSize(r *RIB) {
	waitUntilIdle()
	r.exporter.Limits.MaxWriteSize = r.exporter.Limits.MinWriteSize
}

func assertHasPrefixes(t *testing.T, receiver *receiver, expected ...route.Prefix) {
	t.Helper()
	for _, prefix := range expected {
		if receiver.getRoutes()[prefix] == "" {
			t.Errorf("the neighbor lacks %s", prefix)
		}
	}
}

// The neighbor reads two writes for each commit, so no re-export ends.
func TestRouteChangePreemptsRepeatedCommits(t *testing.T) {
	for name, commit := range reexportCommits {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				limitWriteSize(r.RIB)
				r.announceWithDistinctAttributes(0, makePrefixes(0, reexportedCount), 2000)
				slow, added := r.sessions[2].receiver, makePrefixes(reexportedCount, 3)
				slow.setBlocked(true)
				for _, prefix := range added[:2] { // The second is queued at the first commit.
					r.announce(0, prefix)
					waitUntilIdle()
				}
				changed, changedPath := makePrefixes(reexportedCount-1, 1)[0], makePath(0, 3)
				for round := range 6 {
					commit(r.neighbors, config.Community(round+1))
					if waitUntilIdle(); round == 2 {
						r.announce(0, added[2])
						r.sessions[0].announce(t, changedPath, changed)
						delete(slow.routes, changed)
					}
					runSteps(&slow.blocker, 2)
				}
				assertHasPrefixes(t, slow, append(added, changed)...)
				slow.setBlocked(false)
				waitUntilIdle()
				assertEqualMaps(t, "the neighbor", slow.getRoutes(), listAdvertised(r.neighbors[2]))
			})
		})
	}
}

// The standby has evaluated nothing of the commit, and the neighbor has read little of it.
func TestSuccessorSendsLatestChangesBeforeReexport(t *testing.T) {
	for name, commit := range reexportCommits {
		t.Run(name, func(t *testing.T) {
			runWithStandby(t, makePrefixes(0, reexportedCount), func(t *testing.T, r *testRouter, s *testStandby) {
				limitWriteSize(r.RIB)
				slow, added, steps := r.sessions[2].receiver, makePrefixes(reexportedCount, 1)[0], blockReselector(t.Context(), s.RIB)
				slow.setBlocked(true)
				commit(r.neighbors, 1)
				commit(s.neighbors, 1)
				waitUntilIdle()
				r.announce(0, added)
				s.sessions[0].announce(t, makePath(0, 1), added)

				r.promote(s)
				r.assertSent(1, 0)
				assertHasPrefixes(t, slow, added)
				assertEqual(t, "outdated prefix count", r.tables[route.IPv4].outdated.Len(), reexportedCount)
				if watermark := slow.getWatermarks()[route.IPv4]; watermark.Export != 0 && watermark.Sequence >= s.sequence {
					t.Errorf("the watermark %+v covers the re-export up to sequence %d, which is still pending", watermark, s.sequence)
				}
				steps.setBlocked(false)
				r.assertSent(1+reexportedCount, 0)
				assertEqualMaps(t, "the neighbor", slow.getRoutes(), listAdvertised(r.neighbors[2]))
			})
		})
	}
}

// blockCompactor queues every Adj-RIB-In without waking the compactor, so that no later request does. Virtual
// time would stand still while the compactor waits for the selection lock, whose holder may sleep in the FIB.
func (s *testStandby) blockCompactor() {
	c := &s.importer.compactor
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, neighbor := range s.neighbors {
		c.queue = append(c.queue, neighbor.received[:]...)
	}
}

// A lost feed leaves the standby a pass of many rounds, each of which the cards take a second to accept.
func TestPromotionDoesNotWaitForLongPass(t *testing.T) {
	prefixes := makePrefixes(0, reexportedCount)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		blockReselector(t.Context(), s.RIB)
		s.blockCompactor()
		s.runBetweenBatches(func() { s.coreCount = 1 })
		reexportCommits["import"](s.neighbors, 1)
		added, outdatedCount := makePrefixes(reexportedCount, 1)[0], 0
		r.sessions[2].receiver.onAnnouncement = func(prefix route.Prefix) {
			if prefix == added {
				s.tables[route.IPv4].mutex.Lock()
				defer s.tables[route.IPv4].mutex.Unlock()
				outdatedCount = s.tables[route.IPv4].outdated.Len()
			}
		}
		s.beforePromotion = func() {
			s.PreparePromotion()
			s.neighbors[1].FlushReceived(route.IPv4)
			s.sessions[0].announce(t, makePath(0, 1), added)
			r.fib.onProgram = func(int) { time.Sleep(100 * time.Millisecond) }
		}
		r.promote(s)
		waitUntilIdle()
		if outdatedCount < reexportedCount/2 {
			t.Errorf("%d prefixes were unselected when the neighbor got the change, expected most of %d", outdatedCount, reexportedCount)
		}
		assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

// A new standby joins during a re-export, and some of the routes that the neighbor holds are then rejected or gone.
func TestReexportOwesTheTableWithoutListingIt(t *testing.T) {
	const passedCount, changedCount = 15_000, 100
	runWithFilteredNeighbor(t, passedCount, func(t *testing.T, r *testRouter, s *testStandby) {
		r.sessions[2].receiver.setBlocked(true)
		changed, tagged := makePath(0, 2), makePath(0, 1)
		tagged.communities = []uint32{testCommunity}
		for _, edit := range []func(*testSession){
			func(session *testSession) { session.announce(t, changed, makePrefixes(0, 1)...) },
			func(session *testSession) { session.announce(t, changed, makePrefixes(1, passedCount-1)...) },
			func(session *testSession) { session.announce(t, tagged, makePrefixes(1, changedCount)...) },
			func(session *testSession) { session.withdraw(t, makePrefixes(1000, changedCount)...) },
		} {
			edit(r.sessions[0])
			edit(&s.sessions[0])
			waitUntilIdle()
		}
		s.advanceMirror(r)
		s.TrimJournal(s.sequence)
		s.sessions[0].announce(t, makePath(0, 1), makePrefixes(0, 1)...) // Its pass trims the journal.
		s.sessions[2].Close()
		s.neighbors[2].Flush(route.IPv4)
		waitUntilIdle()
		s.sessions[2].Stream = s.neighbors[2].Open(r.sessions[2].parameters)
		pending := r.neighbors[2].CopyPendingPrefixes()
		if size := len(slices.Concat(pending.NLRI[route.IPv4], pending.ExcludedNLRI[route.IPv4])); size >= 4*passedCount/2 {
			t.Errorf("the pending prefixes take %d bytes, expected fewer than half of the %d routes take", size, passedCount)
		}
		assertEqual(t, "error of LoadPendingPrefixes", s.neighbors[2].LoadPendingPrefixes(pending), nil)
		r.promote(s)
		r.assertSent(passedCount-2*changedCount, 2*changedCount)
		assertEqualMaps(t, "the neighbor", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

// The successor has yet to select the routes that only its predecessor had evaluated, when a continued connection ends.
func TestReconnectionWithdrawsNoPostponedRoute(t *testing.T) {
	const routeCount = 2 * maxUrgentCount
	runWithStandby(t, makePrefixes(0, routeCount), func(t *testing.T, r *testRouter, s *testStandby) {
		steps := blockReselector(t.Context(), s.RIB)
		r.sessions[2].receiver.setBlocked(true)
		reexportCommits["import"](r.neighbors, 1)
		reexportCommits["import"](s.neighbors, 1)
		r.promote(s)
		waitUntilIdle()
		r.restartBlocked(2).setBlocked(false)
		r.assertSent(0, 0)
		steps.setBlocked(false)
		r.assertSent(routeCount, 0)
	})
}

func TestNewConnectionStartsAtTheLastPublication(t *testing.T) {
	runWithStandby(t, makePrefixes(0, reexportedCount), func(t *testing.T, r *testRouter, _ *testStandby) {
		r.sessions[0].close()
		r.sessions[1].receiver.setBlocked(true)
		r.sessions[2].receiver.setBlocked(true)
		for tag := range config.Community(4) { // The group's pending prefixes stay behind these commits.
			reexportCommits["import"](r.neighbors, tag+1)
			waitUntilIdle()
		}
		r.resetSession(1)
		watermarks := r.neighbors[1].Open(r.sessions[1].parameters).GetInitialWatermarks()
		assertEqual(t, "sequence of the first watermark", watermarks[route.IPv4].Sequence, uint64(len(r.fib.getBatches())))
	})
}

// The neighbor reads about a tenth of the table for each commit.
func TestFirstTransferEndsDuringRepeatedCommits(t *testing.T) {
	for name, commit := range reexportCommits {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				limitWriteSize(r.RIB)
				r.announceWithDistinctAttributes(0, makePrefixes(0, reexportedCount), 2000)
				slow := r.openBlocked(2)
				r.sessions[2].AllowEndOfRIB(route.IPv4)
				waitUntilIdle()
				for round := range 25 {
					commit(r.neighbors, config.Community(round+1))
					runSteps(&slow.blocker, 4)
				}
				if counts := slow.countAtEndOfRIB; !slices.Equal(counts, []int{reexportedCount}) {
					t.Errorf("the route counts at End-of-RIB are %v, expected %d", counts, reexportedCount)
				}
				slow.setBlocked(false)
				waitUntilIdle()
				assertEqualMaps(t, "the neighbor", slow.getRoutes(), listAdvertised(r.neighbors[2]))
			})
		})
	}
}

func TestStandbyWaitsForSelectionOnlyWithoutACommit(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 10), func(t *testing.T, _ *testRouter, s *testStandby) {
		const selectionTime = 4 * maxOutdatedWaitTime
		measureWait := func() time.Duration {
			waitUntilIdle()
			s.publisher.addBarrier(func() { time.Sleep(selectionTime) })
			startTime := time.Now()
			assertEqual(t, "error of WaitForQuickPromotion", s.WaitForQuickPromotion(t.Context()), nil)
			return time.Since(startTime)
		}
		assertEqual(t, "wait time without a commit", measureWait(), selectionTime)
		blockReselector(t.Context(), s.RIB)
		reexportCommits["import"](s.neighbors, 1)
		assertEqual(t, "wait time during a commit", measureWait(), maxOutdatedWaitTime)
		waitUntilIdle()
	})
}
