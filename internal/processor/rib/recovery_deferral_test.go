package rib

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

func TestDeferredRecoveryAdvertisesOnlyTheFullSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		r.announce(1, prefixes...)
		r.announce(0, prefixes[:50]...)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)

		r.SelectResolved(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "source of a prefix with a better path", r.getSourceIndex(prefixes[0]), 0)
		assertEqual(t, "source of an unchanged prefix", r.getSourceIndex(prefixes[99]), 1)
	})
}

func TestDeferralSparesTheOtherSources(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		deferredPrefixes, otherPrefixes := makePrefixes(0, 30), makePrefixes(30, 70)
		r.announce(0, deferredPrefixes...)
		r.announce(1, otherPrefixes...)
		r.switchOver()
		r.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == r.neighbors[0].address })
		r.announce(0, deferredPrefixes...)
		r.announce(1, otherPrefixes...)
		r.assertSent(len(otherPrefixes), 0)
	})
}

// runWithDeferredReceiver loads prefixes of the second feed, and commits a changed export of the last neighbor.
// The first feed's import counts as changed. The second feed then resends its routes.
func runWithDeferredReceiver(t *testing.T, hasEarlierRules bool, test func(*testing.T, *testRouter, []route.Prefix)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: hasEarlierRules})
		r.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == r.neighbors[0].address })
		r.setExportPolicy(compileTagPolicy(1))
		r.announce(1, prefixes...)
		test(t, r, prefixes)
		assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
	})
}

func TestDeferralSparesTheOtherReceivers(t *testing.T) {
	runWithDeferredReceiver(t, false, func(t *testing.T, r *testRouter, prefixes []route.Prefix) {
		time.Sleep(2 * maxPostponementTime)
		assertEqual(t, "route count under an unchanged export", len(r.sessions[0].receiver.getRoutes()), len(prefixes))
		r.sessions[2].Refresh(route.IPv4)
		r.assertSent(0, 0)

		r.announce(0, prefixes[:50]...)
		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "announcement count under an unchanged export", r.sessions[0].receiver.announcementCount, len(prefixes))
		assertEqualMaps(t, "routes under the changed export", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

func TestProvisionalRoutesFollowTheEarlierExport(t *testing.T) {
	runWithDeferredReceiver(t, true, func(t *testing.T, r *testRouter, prefixes []route.Prefix) {
		receiver := r.sessions[2].receiver
		r.assertSent(len(prefixes), 0)
		earlierRoutes := receiver.getRoutes()
		r.SelectAll(route.IPv4)
		r.assertSent(2*len(prefixes), 0)
		assertEqualMaps(t, "routes after the selection", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
		assertEqual(t, "whether the earlier route had the new tag", earlierRoutes[prefixes[0]] == receiver.getRoutes()[prefixes[0]], false)
	})
}

func TestCommonRoutesAreSentUnderUnknownExport(t *testing.T) {
	const tag = 7
	filterTagged := compilePolicy(config.Term{Match: config.Match{Communities: []config.Community{tag}}, Action: config.Reject}, config.Term{Action: config.Accept})
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, tagged := makePrefixes(0, 100), makePath(1, 2)
		tagged.communities = []uint32{tag}
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferReceivers(nil, nil)
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		r.announce(1, prefixes[:40]...)
		r.sessions[1].announce(t, tagged, prefixes[90:]...)
		r.assertSent(0, 0)

		r.DeferReceivers(map[netip.Addr]bool{r.neighbors[1].address: true}, nil)
		r.DeferAdvertisement(func(netip.Addr) bool { return false })
		r.RelaxDeferral(map[netip.Addr][]*policy.Policy{
			r.neighbors[0].address: {filterTagged, compileTagPolicy(1)},
			r.neighbors[2].address: {filterTagged},
		})
		r.assertSent(40, 0)
		r.announce(1, prefixes[40:90]...)
		r.assertSent(90, 0)

		r.sessions[1].announce(t, tagged, prefixes[0])
		r.assertSent(90, 0)
		r.setExportPolicy(compileTagPolicy(2))
		assertEqual(t, "route count of a new session after a commit", len(r.reopenReceiver().getRoutes()), 89)
		assertEqual(t, "announcement count without common routes", r.sessions[0].receiver.announcementCount, 0)

		r.SelectAll(route.IPv4)
		r.assertSent(89+len(prefixes), 0)
		assertEqualMaps(t, "routes after the selection", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
		assertEqual(t, "route count without common routes", len(r.sessions[0].receiver.getRoutes()), len(prefixes))
		assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
	})
}

func TestSecondCommitWithholdsProvisionalRoutesOnlyFromChangedReceiver(t *testing.T) {
	runWithDeferredReceiver(t, true, func(t *testing.T, r *testRouter, prefixes []route.Prefix) {
		r.assertSent(len(prefixes), 0)
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(2), compileTagPolicy(1))
		time.Sleep(2 * maxPostponementTime)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "announcement count before the selection", r.sessions[0].receiver.announcementCount, 2*len(prefixes))

		r.SelectAll(route.IPv4)
		r.assertSent(2*len(prefixes), 0)
		assertEqual(t, "announcement count after the selection", r.sessions[0].receiver.announcementCount, 2*len(prefixes))
	})
}

func TestCommitMakesResentRoutesProvisional(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.setExportPolicy(policy.RejectAll)
		r.announce(1, prefixes...)
		r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: true})
		r.DeferAdvertisement(func(netip.Addr) bool { return false })
		r.setExportPolicy(policy.AcceptAll)
		time.Sleep(2 * maxPostponementTime)
		assertEqual(t, "announcement count before the selection", r.sessions[2].receiver.announcementCount, 0)

		r.SelectAll(route.IPv4)
		waitUntilIdle()
		assertEqual(t, "route count after the selection", len(r.sessions[2].receiver.getRoutes()), len(prefixes))
		assertEqual(t, "announcement count under an unchanged export", r.sessions[0].receiver.announcementCount, len(prefixes))
		assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
	})
}

func TestChangedImportOfResentFeedIsWithheldFromChangedReceiver(t *testing.T) {
	for name, importCommitCount := range map[string]int{"one commit": 0, "import commit first": 1} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				r.announce(1, prefixes...)
				r.switchOver()
				exceedEvaluationTimeout(r.RIB)
				r.setExportPolicy(policy.RejectAll)
				r.announce(1, prefixes...)
				r.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == r.neighbors[1].address })
				for range importCommitCount {
					commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.RejectAll)
					waitUntilIdle()
				}
				r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: true})
				commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(1), policy.AcceptAll)
				r.assertSent(0, 0)
				assertEqual(t, "announcement count under an unchanged export", r.sessions[0].receiver.announcementCount, 2*len(prefixes))

				r.sessions[1].announce(t, makePath(1, 3), prefixes...)
				r.assertSent(0, 0)
				assertEqual(t, "that count after a change", r.sessions[0].receiver.announcementCount, 3*len(prefixes))

				r.SelectAll(route.IPv4)
				r.assertSent(len(prefixes), 0)
				assertEqual(t, "that count after the selection", r.sessions[0].receiver.announcementCount, 3*len(prefixes))
				assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
			})
		})
	}
}

func TestReplacementOfRejectedRouteIsWithheldFromChangedReceiver(t *testing.T) {
	for name, order := range map[string][]int{"known replacement": {0, 1}, "later replacement": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				r.announce(1, prefixes...)
				r.sessions[0].announce(t, makePath(0, 5), prefixes[:50]...) // These have a backup port.
				waitUntilIdle()
				r.switchOver()
				r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: true})
				r.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == r.neighbors[1].address })
				r.HoldWithdrawals(route.IPv4, true)
				commitPolicies(r.neighbors, policy.AcceptAll, policy.RejectAll, compileTagPolicy(1))
				for _, index := range order {
					r.announce(index, prefixes...)
				}
				r.assertSent(0, 0)
				assertEqual(t, "source index", r.getSourceIndex(prefixes[0]), 0)
				assertEqual(t, "route count under an unchanged export", len(r.sessions[1].receiver.getRoutes()), len(prefixes))

				r.SelectAll(route.IPv4)
				r.HoldWithdrawals(route.IPv4, false)
				r.assertSent(len(prefixes), 0)
				assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
			})
		})
	}
}

// Both configs keep the second feed from the last neighbor: the first by its export, and the second by a path that the standby lacks.
func TestPromotionWithMissingPathsLeaksNoKnownPath(t *testing.T) {
	for _, step := range []string{"evaluated by the standby", "unevaluated", "after the promotion"} {
		t.Run(step, func(t *testing.T) {
			runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
				commitPolicies(r.neighbors, policy.RejectAll, policy.AcceptAll, policy.RejectAll)
				commitPolicies(s.neighbors, policy.RejectAll, policy.AcceptAll, policy.RejectAll)
				steps := blockReselector(t.Context(), s.RIB)
				deferAdvertisement := func() {
					s.DeferReceivers(map[netip.Addr]bool{s.neighbors[0].address: true, s.neighbors[1].address: true}, nil)
					s.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == s.neighbors[0].address })
				}
				if steps.setBlocked(step == "unevaluated"); step != "after the promotion" {
					commitPolicies(s.neighbors, policy.AcceptAll, policy.AcceptAll, policy.AcceptAll)
					s.beforePromotion, s.unchangedExports = deferAdvertisement, s.neighbors[:2]
				}
				r.promote(s, 0)
				if steps.setBlocked(false); step == "after the promotion" {
					deferAdvertisement()
					commitPolicies(s.neighbors, policy.AcceptAll, policy.AcceptAll, policy.AcceptAll)
				}
				r.assertSent(0, 0)
				assertEqual(t, "route count under an unchanged export", len(r.sessions[0].receiver.getRoutes()), len(customerPrefixes))

				r.announce(0, customerPrefixes[:500]...)
				r.SelectAll(route.IPv4)
				r.HoldWithdrawals(route.IPv4, false)
				r.assertSent(len(customerPrefixes), 0)
				assertEqualMaps(t, "routes after the selection", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
				assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
				assertEqual(t, "the watermark shows a whole table", r.sessions[2].receiver.getWatermarks()[route.IPv4].Export != 0, true)
			})
		})
	}
}

// Only a route that the new import changes is withheld, because it may pass the earlier export with another meaning.
func TestUnpinnedRouteFollowsTheEarlierExportWhileUnchanged(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := slices.Concat(listedPrefixes[:1], makePrefixes(100_000, 99))
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: true})
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		tagListed := compilePolicy(config.Term{Match: matchListed, Set: config.Set{AddCommunities: []config.Community{1}}})
		earlierRoutes := r.sessions[2].receiver.getRoutes()
		commitPolicies(r.neighbors, policy.AcceptAll, tagListed, compileTagPolicy(2))
		r.assertSent(len(prefixes), 0)
		delete(earlierRoutes, prefixes[0])
		assertEqualMaps(t, "a new session", r.reopenReceiver().getRoutes(), earlierRoutes)

		r.sessions[1].withdraw(t, prefixes[1])
		r.assertSent(len(prefixes)-1, 1)
		r.SelectAll(route.IPv4)
		r.assertSent(2*(len(prefixes)-1), 1)
	})
}

// The import of listedPrefixes[0] adds a community. That of the others sets LOCAL_PREF, which no UPDATE to the receiver has.
func TestWithheldRouteWithUnchangedUpdateFollowsTheEarlierExport(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := slices.Concat(listedPrefixes[:1], makePrefixes(100_000, 99))
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		expectedRoutes := r.sessions[2].receiver.getRoutes()
		delete(expectedRoutes, prefixes[0])
		r.DeferReceivers(map[netip.Addr]bool{r.neighbors[0].address: true, r.neighbors[1].address: true}, map[netip.Addr]bool{r.neighbors[2].address: true})
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		for _, preference := range []uint32{200, 300} {
			importPolicy := compilePolicy(
				config.Term{Match: matchListed, Set: config.Set{AddCommunities: []config.Community{1}}, Action: config.Accept},
				config.Term{Set: config.Set{LocalPreference: &preference}, Action: config.Accept})
			commitPolicies(r.neighbors, policy.AcceptAll, importPolicy, compileTagPolicy(2))
			waitUntilIdle()
			assertEqualMaps(t, "a new session after a commit", r.reopenReceiver().getRoutes(), expectedRoutes)
		}

		r.sessions[1].announce(t, makePath(1, 3), prefixes[1])
		waitUntilIdle()
		delete(expectedRoutes, prefixes[1])
		assertEqualMaps(t, "a new session after a path change", r.reopenReceiver().getRoutes(), expectedRoutes)

		r.SelectAll(route.IPv4)
		waitUntilIdle()
		assertEqualMaps(t, "routes after the selection", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
		assertEqual(t, "route count after the selection", len(r.sessions[2].receiver.getRoutes()), len(prefixes))
		assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
	})
}

func TestCommitOvertakesPublicationOfProvisionalRoutes(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferReceivers(nil, nil)
		r.fib.setBlocked(true)
		r.announce(0, makePrefixes(100, 1)...)
		r.announce(1, prefixes...)
		r.SelectAll(route.IPv4)
		waitUntilIdle()
		r.neighbors[2].Reconfigure(makeNeighborConfig(2))
		r.fib.setBlocked(false)
		r.assertSent(len(prefixes)+1, 0)
	})
}

func TestDemotionEndsProvisionalRoutes(t *testing.T) {
	runWithDeferredReceiver(t, false, func(_ *testing.T, r *testRouter, _ []route.Prefix) { r.Demote() })
}

func TestAdvertisementsAreUnknownWhileRetainedRoutesAreUnresolved(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 10)
		r.announce(0, prefixes...)
		installed := r.beginSwitchover()
		r.neighbors[0].MarkAdvertisedStale(route.IPv4)
		r.neighbors[2].MarkAdvertisedStale(route.IPv4)
		assertEqual(t, "the result before loading", r.neighbors[2].HasUnknownAdvertisements(), true)
		r.load(r.LoadInstalled, installed)
		r.FinishLoading()
		for index, expected := range []bool{false, false, true} { // The source, a neighbor that retains nothing, and a helper.
			assertEqual(t, "the result after loading", r.neighbors[index].HasUnknownAdvertisements(), expected)
		}
		r.fib.setBlocked(true)
		r.announce(1, makePrefixes(10, 1)...)
		r.announce(0, prefixes...)
		assertEqual(t, "the result before the publication", r.neighbors[2].HasUnknownAdvertisements(), true)
		r.fib.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "the result after the publication", r.neighbors[2].HasUnknownAdvertisements(), false)
	})
}

func TestRandomDeferralsConverge(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithPreferences(t, func(t *testing.T, r *testRouter, s *testStandby, activeSteps, steps *blocker) {
				random, version := rand.New(rand.NewPCG(seed, 0)), 1
				deferAdvertisement := func() {
					s.DeferReceivers(map[netip.Addr]bool{s.neighbors[0].address: true, s.neighbors[1].address: true}, nil)
					s.DeferAdvertisement(func(netip.Addr) bool { return true })
				}
				commitPreferences(s.neighbors, version)
				runSteps(steps, random.IntN(8))
				activeSteps.setBlocked(false)
				s.beforePromotion, s.unchangedExports = deferAdvertisement, s.neighbors[:2]
				r.promote(s, random.IntN(2))
				relaxDeferral := sync.OnceFunc(func() {
					r.RelaxDeferral(map[netip.Addr][]*policy.Policy{r.neighbors[2].address: {policy.RejectAll}})
				})
				choosePrefixes := func() []route.Prefix { return customerPrefixes[random.IntN(1000):][:500] }
				for range 15 {
					index := random.IntN(2)
					choose(random,
						func() { version = random.IntN(4); deferAdvertisement(); commitPreferences(r.neighbors, version) },
						func() { r.sessions[index].announce(t, makePath(index, 1+random.IntN(3)), choosePrefixes()...) },
						func() { r.sessions[0].withdraw(t, choosePrefixes()...) },
						func() { runSteps(steps, 1+random.IntN(4)) },
						func() { r.fib.setBlocked(random.IntN(3) == 0) },
						func() { r.sessions[2].Refresh(route.IPv4) },
						relaxDeferral,
					)()
					waitUntilIdle()
				}
				r.fib.setBlocked(false)
				steps.setBlocked(false)
				r.announce(0, customerPrefixes...)
				r.announce(1, customerPrefixes...)
				r.SelectAll(route.IPv4)
				r.HoldWithdrawals(route.IPv4, false)
				waitUntilIdle()
				receiver := r.sessions[2].receiver
				assertEqual(t, "route count of the last version from the second feed", countVersionRoutes(receiver, version), version%2*len(customerPrefixes))
				assertEqual(t, "lost route count", len(receiver.takeLostPrefixes()), 0)
				for index, session := range r.sessions {
					assertEqualMaps(t, fmt.Sprint("receiver ", index), session.receiver.getRoutes(), listAdvertised(r.neighbors[index]))
				}
				assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
				assertEqual(t, "the watermark shows a whole table", receiver.getWatermarks()[route.IPv4].Export != 0, true)
			})
		})
	}
}
