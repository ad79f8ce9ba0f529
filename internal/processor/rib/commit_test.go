package rib

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/wire/route"
)

// These four methods commit a single change.

func (r *RIB) SetSettings(settings Settings) {
	r.Commit(func(tx *Transaction) { tx.SetSettings(settings) })
}

func (r *RIB) SetLocalRoutes(routes []LocalRoute) (err error) {
	r.Commit(func(tx *Transaction) { err = tx.SetLocalRoutes(routes) })
	return err
}

func (n *Neighbor) Reconfigure(config NeighborConfig) {
	n.rib.Commit(func(tx *Transaction) { tx.Reconfigure(n, config) })
}

func (n *Neighbor) Remove() {
	n.rib.Commit(func(tx *Transaction) { tx.RemoveNeighbor(n) })
}

// blockReselector makes the evaluation of later commits as slow as the test chooses.
func blockReselector(ctx context.Context, r *RIB) *blocker {
	waitUntilIdle()
	steps := new(blocker)
	steps.setBlocked(true)
	ctx, cancel := context.WithCancel(ctx)
	go func() { <-r.done; cancel() }()
	r.reselector.beforeStep = func() { _ = steps.waitUntilUnblocked(ctx) }
	return steps
}

func runSteps(steps *blocker, count int) {
	for waitUntilIdle(); count > 0; count-- {
		steps.releaseWaiters()
		waitUntilIdle()
	}
}

// commitPolicies gives the first two neighbors import policies, and the last one an export policy.
func commitPolicies(neighbors [3]*Neighbor, firstImport, secondImport, lastExport *policy.Policy) {
	configs := makeNeighborConfigs(3)
	configs[0].Import, configs[1].Import, configs[2].Export = firstImport, secondImport, lastExport
	neighbors[0].rib.Commit(func(tx *Transaction) {
		for index, neighbor := range neighbors {
			tx.Reconfigure(neighbor, configs[index])
		}
	})
}

// compileTagPolicy also has a term that no route matches, so its commit as an import policy evaluates every path.
func compileTagPolicy(tag config.Community) *policy.Policy {
	return compilePolicy(makeTagTerm(tag), config.Term{Match: config.Match{ASPathLength: config.PathLength{Min: 1000 + uint32(tag)}}})
}

func makeTagTerm(tag config.Community) config.Term {
	return config.Term{Set: config.Set{AddCommunities: []config.Community{tag}}}
}

// commitTags sends the last neighbor the routes of the first, the customer, and none of the second,
// the transit. Three versions use each other's tags, so a mix of two withdraws or leaks routes.
func commitTags(neighbors [3]*Neighbor, version int, med uint32) {
	customerTags, transitTag := []config.Community{config.Community(100 + version%3)}, config.Community(100+(version+1)%3)
	commitPolicies(neighbors, compileTagPolicy(customerTags[0]), compileTagPolicy(transitTag), compilePolicy(
		config.Term{Match: config.Match{Communities: customerTags}, Set: config.Set{RemoveCommunities: customerTags, MED: &med}, Action: config.Accept},
		config.Term{Action: config.Reject},
	))
}

var customerPrefixes, transitPrefixes = makePrefixes(0, 1500), makePrefixes(1500, 1500)

// forbidTransitRoutes fails the test at each announcement of one of transitPrefixes.
func forbidTransitRoutes(t *testing.T, receiver *receiver) {
	receiver.onAnnouncement = func(prefix route.Prefix) {
		if prefix.Compare(transitPrefixes[0]) >= 0 && !t.Failed() {
			t.Errorf("%s was announced, which every config rejects", prefix)
		}
	}
}

// runWithTags starts an active and a standby RIB with version 0 of commitTags.
func runWithTags(t *testing.T, test func(*testing.T, *testRouter, *testStandby)) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		commitTags(r.neighbors, 0, 1)
		commitTags(s.neighbors, 0, 1)
		waitUntilIdle()
		forbidTransitRoutes(t, r.sessions[2].receiver)
		s.sessions[1].announce(t, makePath(1, 2), transitPrefixes...)
		r.announce(1, transitPrefixes...)
		r.sessions[2].receiver.announcementCount = 0
		test(t, r, s)
	})
}

func TestConsecutiveCommitsThatChangeNoExportSendNothing(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		steps := blockReselector(t.Context(), r.RIB)
		for _, version := range []int{1, 2, 1, 0, 2} {
			commitTags(r.neighbors, version, 1)
			runSteps(steps, 1)
		}
		steps.setBlocked(false)
		r.assertSent(0, 0)
		assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	})
}

func TestCommitsThatOutdatePublicationsSendNothing(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		steps := blockReselector(t.Context(), r.RIB)
		commitTags(r.neighbors, 1, 1)
		for _, version := range []int{2, 0, 2, 1, 2} {
			r.fib.setBlocked(true)
			runSteps(steps, 1)
			commitTags(r.neighbors, version, 1)
			r.fib.setBlocked(false)
			waitUntilIdle()
		}
		steps.setBlocked(false)
		r.assertSent(0, 0)
		assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	})
}

// waitUntilLocking returns once a goroutine in function waits for a mutex, which synctest.Wait does not detect.
func waitUntilLocking(function string) {
	isLocking := func(stack string) bool {
		return strings.Contains(stack, function) && strings.Contains(stack, "Mutex.") && strings.Contains(stack, " [sync.")
	}
	for buffer := make([]byte, 1<<20); !slices.ContainsFunc(strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n"), isLocking); {
		runtime.Gosched()
	}
}

func TestComparisonThatStartsInsideCommitSendsNothing(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes...)
		r.sessions[2].receiver.announcementCount = 0
		commitExport := func(unusedTag config.Community) {
			commitPolicies(r.neighbors, policy.AcceptAll, policy.AcceptAll, compilePolicy(
				config.Term{Match: config.Match{Communities: []config.Community{unusedTag}}, Action: config.Reject}, config.Term{Action: config.Accept}))
		}
		r.fib.setBlocked(true)
		r.announce(1, customerPrefixes[0]) // Its backup port makes the publisher wait for the FIB.
		commitExport(1)
		waitUntilIdle()

		r.neighbors[2].mutex.Lock()
		committed := make(chan struct{})
		go func() { commitExport(2); close(committed) }()
		waitUntilLocking("setConfig")
		r.fib.setBlocked(false)
		waitUntilLocking("(*Table).publishRoutes")
		r.neighbors[2].mutex.Unlock()
		<-committed
		r.assertSent(0, 0)
	})
}

func TestEveryUpdateFollowsFromOneConfig(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithTags(t, func(t *testing.T, r *testRouter, s *testStandby) {
				checkRandomCommits(t, r, s, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

func checkRandomCommits(t *testing.T, r *testRouter, s *testStandby, random *rand.Rand) {
	activeSteps, standbySteps := blockReselector(t.Context(), r.RIB), blockReselector(t.Context(), s.RIB)
	actions := []func(){
		func() {
			version, med := random.IntN(3), 1+random.Uint32N(2)
			commitTags(r.neighbors, version, med)
			commitTags(s.neighbors, version, med)
		},
		func() {
			index, start := random.IntN(2), random.IntN(1400)
			path, prefixes := makePath(index, index+1), [][]route.Prefix{customerPrefixes, transitPrefixes}[index][start:][:100]
			path.communities = []uint32{random.Uint32N(3)}
			r.sessions[index].announce(t, path, prefixes...)
			s.sessions[index].announce(t, path, prefixes...)
		},
		func() { runSteps(activeSteps, 1) },
		func() { runSteps(activeSteps, 4) },
		func() { runSteps(standbySteps, 1) },
		func() { r.fib.setBlocked(random.IntN(3) == 0) },
		func() { r.sessions[2].receiver.setBlocked(random.IntN(3) == 0) },
		func() { r.sessions[2].Refresh(route.IPv4) },
	}
	for range 25 {
		choose(random, actions...)()
		waitUntilIdle()
	}
	if random.IntN(3) > 0 {
		r.promote(s)
	}
	r.fib.setBlocked(false)
	r.sessions[2].receiver.setBlocked(false)
	waitUntilIdle()
	activeSteps.setBlocked(false)
	standbySteps.setBlocked(false)
	waitUntilIdle()
	receiver := r.sessions[2].receiver
	assertEqual(t, "lost route count", len(receiver.takeLostPrefixes()), 0)
	assertEqual(t, "route count", len(receiver.getRoutes()), len(customerPrefixes))
	assertEqualMaps(t, "the receiver", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	assertEqual(t, "the watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
}

func TestSessionThatOpensDuringCommitGetsWholeTableBeforeEndOfRIB(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		steps := blockReselector(t.Context(), r.RIB)
		commitTags(r.neighbors, 1, 1)
		runSteps(steps, 1)
		r.sessions[2].close()
		receiver := newReceiver(r.sessions[2].parameters)
		forbidTransitRoutes(t, receiver)
		r.sessions[2] = startSession(r.neighbors[2].Open(r.sessions[2].parameters), receiver)
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		steps.setBlocked(false)
		r.assertSent(len(customerPrefixes), 0)
		assertEqual(t, "route count at End-of-RIB", receiver.countAtEndOfRIB[0], len(customerPrefixes))
	})
}

func TestOriginatedRouteMeetsExportPolicyOfItsCommit(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		filtered := makeNeighborConfig(2)
		filtered.Export = compilePolicy(config.Term{Match: matchListed, Action: config.Reject})
		r.Commit(func(tx *Transaction) {
			assertEqual(t, "error of SetLocalRoutes", tx.SetLocalRoutes([]LocalRoute{{listedPrefixes[0], route.DiscardPort, true}}), nil)
			tx.Reconfigure(r.neighbors[2], filtered)
		})
		r.assertSent(0, 0)
		assertEqual(t, "route count of an unfiltered neighbor", len(r.sessions[0].receiver.getRoutes()), 1)
	})
}

func TestRoutesOfRemovedNeighborLastUntilItsCommit(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes[0])
		r.neighbors[0].PrepareRemoval()
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		r.Commit(func(tx *Transaction) {
			tx.RemoveNeighbor(r.neighbors[0])
			assertEqual(t, "error of SetLocalRoutes", tx.SetLocalRoutes([]LocalRoute{{customerPrefixes[0], route.DiscardPort, true}}), nil)
		})
		r.assertSent(2, 0)
	})
}

func TestRoutesOfResetSessionLastUntilItsCommit(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes[0])
		r.neighbors[0].PrepareReset()
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		r.Commit(func(tx *Transaction) {
			tx.Reconfigure(r.neighbors[0], r.neighbors[0].config)
			assertEqual(t, "error of SetLocalRoutes", tx.SetLocalRoutes([]LocalRoute{{customerPrefixes[0], route.DiscardPort, true}}), nil)
		})
		r.assertSent(2, 0)
		assertEqual(t, "received count", r.neighbors[0].GetCounters().Families[route.IPv4].Received, 0)
	})
}

func TestChangesAndPromotionDoNotWaitForEvaluation(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, s *testStandby) {
		activeSteps, standbySteps := blockReselector(t.Context(), r.RIB), blockReselector(t.Context(), s.RIB)
		commitTags(r.neighbors, 1, 1)
		commitTags(s.neighbors, 1, 1)
		r.sessions[0].withdraw(t, customerPrefixes[1000])
		s.sessions[0].withdraw(t, customerPrefixes[1000])
		r.assertSent(0, 1)
		assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), true)
		activeSteps.setBlocked(false)

		r.promote(s)
		r.sessions[0].withdraw(t, customerPrefixes[1001])
		r.assertSent(0, 1)
		assertEqual(t, "FIB change count", r.fib.changeCount, 1)
		assertEqual(t, "outdated prefix count", r.tables[route.IPv4].outdated.Len(), len(customerPrefixes)+len(transitPrefixes)-2)
		standbySteps.setBlocked(false)
		r.assertSent(0, 1)
		assertEqual(t, "FIB change count", r.fib.changeCount, 1)
	})
}

func TestSuccessorWithdrawsRouteThatOnlyItsPredecessorHadEvaluated(t *testing.T) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		commitExport := func(export *policy.Policy) {
			commitPolicies(r.neighbors, policy.AcceptAll, policy.AcceptAll, export)
			commitPolicies(s.neighbors, policy.AcceptAll, policy.AcceptAll, export)
		}
		commitExport(policy.RejectAll)
		steps := blockReselector(t.Context(), s.RIB)
		commitExport(policy.AcceptAll)
		r.promote(s)
		steps.setBlocked(false)
		r.assertSent(0, 0)
		r.sessions[1].withdraw(t, customerPrefixes[0])
		r.sessions[0].withdraw(t, customerPrefixes[0])
		r.assertSent(0, 1)
	})
}

func TestPortFailureDoesNotWaitForEvaluation(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		blockReselector(t.Context(), r.RIB)
		commitTags(r.neighbors, 1, 1)
		r.ports[0].Up = false
		r.SetPorts(r.ports)
		assertEqual(t, "source index", r.getSourceIndex(customerPrefixes[1000]), 1)
	})
}

func TestSelectionReportsProgressWithinPass(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefixes(0, 4*selectionBatchSize)...)
		initialCount, _ := r.GetProgress()
		var counts []uint64
		r.fib.onProgram = func(int) { count, _ := r.GetProgress(); counts = append(counts, count) }
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		assertEqual(t, "progress before the end of the pass", slices.Min(counts) > initialCount, true)
	})
}

func TestPathCacheDistinguishesRulesAndRouterIDs(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes[0])
		in, loader := r.neighbors[0].received[route.IPv4], new(pathLoader)
		loader.startPass(in.table)
		loadKey := func() decision.Key {
			synctest.Wait()
			id, _ := in.table.index.Find(customerPrefixes[0])
			key, _ := loader.LoadKey(&in.view, id, in.paths.Get(id))
			return key
		}
		for _, med := range []uint32{5, 6} {
			r.neighbors[0].Reconfigure(withImport(makeNeighborConfig(0), &testPolicy{compiled: compilePolicy(config.Term{Set: config.Set{MED: &med}})}))
			waitUntilIdle()
			assertEqual(t, "MED", loadKey().MED, med)
		}
		r.neighbors[0].Open(SessionParameters{RouterID: netip.AddrFrom4([4]byte{3: 7})})
		assertEqual(t, "router ID", loadKey().RouterID, 7)
	})
}

func TestTransferUnderUnchangedExportDoesNotWaitForEvaluation(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes...)
		blockReselector(t.Context(), r.RIB)
		commitPolicies(r.neighbors, compileTagPolicy(1), policy.AcceptAll, policy.AcceptAll)
		r.sessions[2].close()
		r.open(2)
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		r.assertSent(len(customerPrefixes), 0)
		assertEqual(t, "End-of-RIB count", len(r.sessions[2].receiver.countAtEndOfRIB), 1)
	})
}

func TestRoutesOfResetSessionGoWithItsCommit(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		r.neighbors[1].PrepareReset()
		commitPolicies(r.neighbors, policy.AcceptAll, policy.AcceptAll, policy.AcceptAll)
		r.announce(1, transitPrefixes...)
		assertEqual(t, "route count", len(r.sessions[2].receiver.getRoutes()), len(customerPrefixes))
	})
}

func TestWalkAdvertisedMixesNoConfigs(t *testing.T) {
	runWithTags(t, func(t *testing.T, r *testRouter, _ *testStandby) {
		blockReselector(t.Context(), r.RIB)
		commitTags(r.neighbors, 1, 2)
		assertEqualMaps(t, "WalkAdvertised", listAdvertised(r.neighbors[2]), r.sessions[2].receiver.getRoutes())
	})
}
