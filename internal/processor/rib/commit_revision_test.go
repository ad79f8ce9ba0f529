package rib

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// commitPreferences makes the feed version%2 the best. Import tags each path with version, and the
// last neighbor's export rejects other tags and sets the MED 100+version, so a mix withdraws routes.
func commitPreferences(neighbors [3]*Neighbor, version int) {
	tags, med := []config.Community{config.Community(100 + version)}, uint32(100+version)
	newTerm := func(index int) config.Term {
		return config.Term{Set: config.Set{AddCommunities: tags, LocalPreference: new(uint32(200 - (index+version)%2))}}
	}
	commitPolicies(neighbors, compilePolicy(newTerm(0)), compilePolicy(newTerm(1)), compilePolicy(
		config.Term{Match: config.Match{Communities: tags}, Set: config.Set{MED: &med}, Action: config.Accept},
		config.Term{Action: config.Reject},
	))
}

// formatFeedAndMED returns the end of the AS_PATH and the MED, as in formatAttributes.
func formatFeedAndMED(index, version int) string {
	return fmt.Sprintf("%08x800404%08x", index+1, 100+version)
}

// countVersionRoutes counts the routes of receiver that came from the second feed under version of commitPreferences.
func countVersionRoutes(receiver *receiver, version int) (count int) {
	for _, description := range receiver.getRoutes() {
		count += hotloop.CountTrue(strings.Contains(description, formatFeedAndMED(1, version)))
	}
	return count
}

// runWithPreferences starts from version 0 of commitPreferences, and blocks the reselectors.
func runWithPreferences(t *testing.T, test func(t *testing.T, r *testRouter, s *testStandby, activeSteps, standbySteps *blocker)) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		for _, neighbors := range [][3]*Neighbor{r.neighbors, s.neighbors} {
			commitPreferences(neighbors, 0)
			waitUntilIdle()
		}
		test(t, r, s, blockReselector(t.Context(), r.RIB), blockReselector(t.Context(), s.RIB))
	})
}

func TestLostFeedIsReplacedWithoutReselector(t *testing.T) {
	for name, loseFeed := range map[string]func(*testRouter){
		"flush":        func(r *testRouter) { r.neighbors[0].Flush(route.IPv4) },
		"expiry":       func(r *testRouter) { r.neighbors[0].MarkStale(route.IPv4); r.neighbors[0].ExpireStale(route.IPv4) },
		"port failure": func(r *testRouter) { r.ports[0].Up = false; r.SetPorts(r.ports) },
		"withdrawal":   func(r *testRouter) { r.sessions[0].withdraw(r.t, customerPrefixes...) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPreferences(t, func(t *testing.T, r *testRouter, _ *testStandby, steps, _ *blocker) {
				commitPreferences(r.neighbors, 1)
				commitPreferences(r.neighbors, 2)
				r.announceWithDistinctAttributes(1, customerPrefixes[:500], 5)
				loseFeed(r)
				receiver := r.sessions[2].receiver
				assertEqual(t, "source index", r.getSourceIndex(customerPrefixes[1000]), 1)
				assertEqual(t, "route count of version 2 before the pass", countVersionRoutes(receiver, 2), len(customerPrefixes))
				steps.setBlocked(false)
				waitUntilIdle()
				assertEqual(t, "route count of version 2", countVersionRoutes(receiver, 2), len(customerPrefixes))
				assertEqual(t, "lost route count", len(receiver.takeLostPrefixes()), 0)
				assertEqual(t, "replaced export count", r.getExportStats().ReplacedRulesCount, 0)
			})
		})
	}
}

func TestSuccessorReplacesLostFeedUnderCurrentConfig(t *testing.T) {
	runWithPreferences(t, func(t *testing.T, r *testRouter, s *testStandby, activeSteps, _ *blocker) {
		commitPreferences(r.neighbors, 2)
		commitPreferences(s.neighbors, 2)
		r.sessions[2].receiver.setBlocked(true)
		runSteps(activeSteps, 1)
		r.promote(s)
		r.assertSent(outdatedBatchSize, 0)
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		assertEqual(t, "route count of version 2", countVersionRoutes(r.sessions[2].receiver, 2), len(customerPrefixes))
	})
}

// reopenReceiver replaces the last neighbor's session.
func (r *testRouter) reopenReceiver() *receiver {
	r.sessions[2].close()
	r.open(2)
	r.sessions[2].AllowEndOfRIB(route.IPv4)
	waitUntilIdle()
	return r.sessions[2].receiver
}

func TestTransferUnderChangedExportDoesNotWaitForEvaluation(t *testing.T) {
	runWithPreferences(t, func(t *testing.T, r *testRouter, _ *testStandby, _, _ *blocker) {
		commitPreferences(r.neighbors, 1)
		receiver := r.reopenReceiver()
		assertEqual(t, "route counts at End-of-RIB", fmt.Sprint(receiver.countAtEndOfRIB), fmt.Sprint([]int{len(customerPrefixes)}))
		assertEqual(t, "route count of version 1", countVersionRoutes(receiver, 1), len(customerPrefixes))
		assertEqual(t, "the watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
	})
}

// The successor cannot tell which export rules its predecessor had applied.
func TestTransferUnderChangedExportAfterTakeoverIsComplete(t *testing.T) {
	runWithPreferences(t, func(t *testing.T, r *testRouter, s *testStandby, activeSteps, standbySteps *blocker) {
		commitPreferences(r.neighbors, 1)
		commitPreferences(s.neighbors, 1)
		runSteps(activeSteps, 1)
		r.promote(s)
		receiver := r.reopenReceiver()
		assertEqual(t, "route count of version 1 before the evaluation", countVersionRoutes(receiver, 1), len(receiver.getRoutes()))
		activeSteps.setBlocked(false)
		standbySteps.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "route counts at End-of-RIB", fmt.Sprint(receiver.countAtEndOfRIB), fmt.Sprint([]int{len(customerPrefixes)}))
		assertEqual(t, "route count of version 1", countVersionRoutes(receiver, 1), len(customerPrefixes))
		assertEqual(t, "lost route count", len(receiver.takeLostPrefixes()), 0)
		assertEqual(t, "the final watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
	})
}

func TestSuccessorSendsNothingUnderAnEarlierConfig(t *testing.T) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		steps := blockReselector(t.Context(), s.RIB)
		commitPolicies(r.neighbors, policy.AcceptAll, policy.AcceptAll, policy.RejectAll)
		commitPolicies(s.neighbors, policy.AcceptAll, policy.AcceptAll, policy.RejectAll)
		r.promote(s)
		assertEqual(t, "route count of WalkAdvertised", len(listAdvertised(r.neighbors[2])), 0)
		receiver := r.reopenReceiver()
		r.sessions[0].withdraw(t, customerPrefixes[:500]...)
		time.Sleep(time.Second)
		steps.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "announcement count", receiver.announcementCount, 0)
		assertEqual(t, "End-of-RIB count", len(receiver.countAtEndOfRIB), 1)
	})
}

func TestTransferOfSuccessorDoesNotWaitForReselector(t *testing.T) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		steps := blockReselector(t.Context(), s.RIB)
		commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.AcceptAll)
		commitPolicies(s.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.AcceptAll)
		r.promote(s)
		assertEqual(t, "HasUnknownAdvertisements", r.neighbors[2].HasUnknownAdvertisements(), false)
		receiver := r.reopenReceiver()
		assertEqual(t, "route counts at End-of-RIB", fmt.Sprint(receiver.countAtEndOfRIB), fmt.Sprint([]int{len(customerPrefixes)}))
		assertEqual(t, "the watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
		steps.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "route count", len(receiver.getRoutes()), len(customerPrefixes))
		assertEqual(t, "the final watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
	})
}

func TestRouteChangesFollowOneConfigAndConverge(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithPreferences(t, func(t *testing.T, r *testRouter, s *testStandby, activeSteps, standbySteps *blocker) {
				checkRandomPreferences(t, r, s, activeSteps, standbySteps, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

// checkRandomPreferences never withdraws the second feed, so no config withdraws a route.
func checkRandomPreferences(t *testing.T, r *testRouter, s *testStandby, activeSteps, standbySteps *blocker, random *rand.Rand) {
	version, hasFirstPath := 0, slices.Repeat([]bool{true}, len(customerPrefixes))
	receiver := r.sessions[2].receiver
	actions := []func(){
		func() {
			version = random.IntN(4)
			commitPreferences(r.neighbors, version)
			commitPreferences(s.neighbors, version)
		},
		func() {
			index, start := random.IntN(2), random.IntN(1000)
			path := makePath(index, 1+random.IntN(3))
			r.sessions[index].announce(t, path, customerPrefixes[start:][:500]...)
			s.sessions[index].announce(t, path, customerPrefixes[start:][:500]...)
			if index == 0 {
				copy(hasFirstPath[start:], slices.Repeat([]bool{true}, 500))
			}
		},
		func() {
			start := random.IntN(1000)
			r.sessions[0].withdraw(t, customerPrefixes[start:][:500]...)
			s.sessions[0].withdraw(t, customerPrefixes[start:][:500]...)
			clear(hasFirstPath[start:][:500])
		},
		func() { runSteps(activeSteps, 1) },
		func() { runSteps(standbySteps, 1) },
		func() { r.fib.setBlocked(random.IntN(3) == 0) },
		func() { receiver.setBlocked(random.IntN(3) == 0) },
		func() { r.sessions[2].Refresh(route.IPv4) },
	}
	checkRoutes := func(versions ...int) {
		routes, entries := receiver.getRoutes(), r.fib.getEntries()
		for position, prefix := range customerPrefixes {
			if !slices.ContainsFunc(versions, func(version int) bool {
				index := hotloop.CountTrue(version%2 == 1 || !hasFirstPath[position])
				return strings.Contains(routes[prefix], formatFeedAndMED(index, version)) && entries[prefix].Port == r.ports[index].ID
			}) {
				t.Fatalf("%s has the route %q and the entry %v, which follow from none of the versions %v", prefix, routes[prefix], entries[prefix], versions)
			}
		}
	}
	for range 25 {
		choose(random, actions...)()
		waitUntilIdle()
	}
	isPromoted := random.IntN(2) == 0
	if isPromoted {
		r.promote(s)
	}
	r.fib.setBlocked(false)
	receiver.setBlocked(false)
	if waitUntilIdle(); !isPromoted {
		checkRoutes(0, 1, 2, 3)
	}
	activeSteps.setBlocked(false)
	standbySteps.setBlocked(false)
	waitUntilIdle()
	checkRoutes(version)
	assertEqual(t, "lost route count", len(receiver.takeLostPrefixes()), 0)
	assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	assertEqual(t, "the watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
}

func TestWalkAdvertisedOmitsNoRouteDuringCommits(t *testing.T) {
	for seed := range uint64(20) {
		runWithPreferences(t, func(t *testing.T, r *testRouter, _ *testStandby, steps, _ *blocker) {
			random := rand.New(rand.NewPCG(seed, 0))
			actions := []func(){
				func() { commitPreferences(r.neighbors, random.IntN(4)) },
				func() {
					index := random.IntN(2)
					r.sessions[index].announce(t, makePath(index, 1+random.IntN(3)), customerPrefixes...)
				},
				func() { runSteps(steps, 1+random.IntN(4)) },
				func() { r.fib.setBlocked(random.IntN(2) == 0) },
			}
			for step := range 25 {
				choose(random, actions...)()
				waitUntilIdle()
				if count := len(listAdvertised(r.neighbors[2])); count != len(customerPrefixes) {
					t.Fatalf("seed %d, step %d: the walk has %d routes, expected %d", seed, step, count, len(customerPrefixes))
				}
			}
		})
	}
}

func TestRemovalExposesNoPathThatItsCommitRejects(t *testing.T) {
	runWithPreferences(t, func(_ *testing.T, r *testRouter, _ *testStandby, _, _ *blocker) {
		rejecting := makeNeighborConfig(1)
		rejecting.Import = policy.RejectAll
		r.sessions[2].receiver.announcementCount = 0
		r.Commit(func(tx *Transaction) {
			tx.RemoveNeighbor(r.neighbors[0])
			tx.Reconfigure(r.neighbors[1], rejecting)
		})
		r.assertSent(0, len(customerPrefixes))
	})
}

func TestNewPrefixWithReusedIDFollowsTheCurrentConfig(t *testing.T) {
	runWithPreferences(t, func(t *testing.T, r *testRouter, _ *testStandby, _, _ *blocker) {
		commitPreferences(r.neighbors, 1)
		r.sessions[0].withdraw(t, customerPrefixes...)
		r.sessions[1].withdraw(t, customerPrefixes...)
		time.Sleep(time.Minute) // The IDs are reclaimed.
		r.announce(1, transitPrefixes...)
		assertEqual(t, "route count of version 1", countVersionRoutes(r.sessions[2].receiver, 1), len(transitPrefixes))
	})
}

func TestPathOfResetNeighborReplacesLostRouteDuringCommit(t *testing.T) {
	runWithPreferences(t, func(t *testing.T, r *testRouter, _ *testStandby, _, _ *blocker) {
		r.neighbors[1].PrepareReset()
		commitPreferences(r.neighbors, 2)
		r.sessions[1].close()
		r.open(1)
		r.announce(1, customerPrefixes...)
		r.sessions[0].withdraw(t, customerPrefixes...)
		waitUntilIdle()
		assertEqual(t, "lost route count", len(r.sessions[2].receiver.takeLostPrefixes()), 0)
		assertEqual(t, "route count of version 2", countVersionRoutes(r.sessions[2].receiver, 2), len(customerPrefixes))
	})
}

func TestHeldWithdrawalAwaitsOutdatedReplacement(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes...)
		r.HoldWithdrawals(route.IPv4, true)
		r.sessions[0].withdraw(t, customerPrefixes...)
		waitUntilIdle()
		r.fib.setBlocked(true)
		r.announce(1, customerPrefixes...)
		r.HoldWithdrawals(route.IPv4, false)
		waitUntilIdle()
		steps := blockReselector(t.Context(), r.RIB)
		commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.AcceptAll)
		r.fib.setBlocked(false)
		waitUntilIdle()
		steps.setBlocked(false)
		r.assertSent(2*len(customerPrefixes), 0)
	})
}
