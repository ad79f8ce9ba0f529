package rib

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// restrictLastExport states that the last neighbor has had the export policies earlier, and the others only their current one.
func restrictLastExport(neighbors [3]*Neighbor, earlier ...*policy.Policy) {
	restrictImportAndLastExport(neighbors, netip.Addr{}, earlier...)
}

// restrictImportAndLastExport also states that the import of changedSource has changed.
func restrictImportAndLastExport(neighbors [3]*Neighbor, changedSource netip.Addr, earlier ...*policy.Policy) {
	neighbors[2].rib.RestrictExport(func(neighbor netip.Addr) []*policy.Policy {
		if neighbor == neighbors[2].address {
			return earlier
		}
		return []*policy.Policy{policy.AcceptAll}
	}, func(neighbor netip.Addr) bool { return neighbor == changedSource })
}

// runWithRestrictedRoutes loads prefixes of the second feed, and changes the export of the last neighbor from earlier
// to one that adds a tag. The second feed then resends its routes.
func runWithRestrictedRoutes(t *testing.T, earlier *policy.Policy, test func(*testing.T, *testRouter, []route.Prefix)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		restrictLastExport(r.neighbors, earlier)
		r.setExportPolicy(compileTagPolicy(1))
		r.announce(1, prefixes...)
		test(t, r, prefixes)
		assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
	})
}

func TestRestrictedRoutesAwaitFullSelectionOnlyForChangedReceiver(t *testing.T) {
	runWithRestrictedRoutes(t, policy.RejectAll, func(t *testing.T, r *testRouter, prefixes []route.Prefix) {
		receiver := r.sessions[2].receiver
		assertEqual(t, "route count under an unchanged export", len(r.sessions[0].receiver.getRoutes()), len(prefixes))
		r.sessions[2].Refresh(route.IPv4)
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		r.assertSent(0, 0)
		assertEqual(t, "End-of-RIB count", len(receiver.countAtEndOfRIB), 0)
		assertEqual(t, "HasUnknownAdvertisements", r.neighbors[2].HasUnknownAdvertisements(), true)

		r.announce(0, prefixes[:50]...)
		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "route counts at End-of-RIB", fmt.Sprint(receiver.countAtEndOfRIB), fmt.Sprint([]int{len(prefixes)}))
		assertEqual(t, "announcement count under an unchanged export", r.sessions[0].receiver.announcementCount, len(prefixes))
		assertEqualMaps(t, "routes under the changed export", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

func TestRestrictedRoutesThatBothExportsPassFollowTheCurrentOne(t *testing.T) {
	runWithRestrictedRoutes(t, policy.AcceptAll, func(t *testing.T, r *testRouter, prefixes []route.Prefix) {
		r.assertSent(len(prefixes), 0)
		restrictedRoutes := r.sessions[2].receiver.getRoutes()
		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqualMaps(t, "the restricted routes", restrictedRoutes, listAdvertised(r.neighbors[2]))
	})
}

func TestEveryEarlierExportMustPassRestrictedRoute(t *testing.T) {
	const tag = 7
	filterTagged := compilePolicy(config.Term{Match: config.Match{Communities: []config.Community{tag}}, Action: config.Reject})
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, tagged := makePrefixes(0, 100), makePath(1, 2)
		tagged.communities = []uint32{tag}
		r.announce(1, prefixes...)
		r.switchOver()
		restrictLastExport(r.neighbors, policy.RejectAll)
		r.announce(1, prefixes[:40]...)
		r.sessions[1].announce(t, tagged, prefixes[90:]...)
		r.assertSent(0, 0)

		restrictLastExport(r.neighbors, compileTagPolicy(1), filterTagged)
		r.assertSent(40, 0)
		r.announce(1, prefixes[40:90]...)
		r.assertSent(90, 0)

		r.sessions[1].announce(t, tagged, prefixes[0])
		r.assertSent(90, 0)
		r.setExportPolicy(compileTagPolicy(2))
		assertEqual(t, "route count of a new session after a commit", len(r.reopenReceiver().getRoutes()), 89)

		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqualMaps(t, "routes after the selection", r.sessions[2].receiver.getRoutes(), listAdvertised(r.neighbors[2]))
		assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
	})
}

func TestCommitMakesResentRoutesRestricted(t *testing.T) {
	for name, changedImport := range map[string]*policy.Policy{"export": policy.AcceptAll, "import and export": compileTagPolicy(1)} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				r.announce(1, prefixes...)
				r.switchOver()
				r.resetSession(2)
				r.open(2)
				r.setExportPolicy(policy.RejectAll)
				r.announce(1, prefixes...)
				restrictLastExport(r.neighbors, policy.RejectAll)
				commitPolicies(r.neighbors, policy.AcceptAll, changedImport, policy.AcceptAll)
				r.assertSent(0, 0)
				unchanged, expectedCount := r.sessions[0].receiver, (1+hotloop.CountTrue(changedImport != policy.AcceptAll))*len(prefixes)
				assertEqual(t, "announcement count under an unchanged export", unchanged.announcementCount, expectedCount)

				r.sessions[1].announce(t, makePath(1, 3), prefixes...)
				r.assertSent(0, 0)
				assertEqual(t, "that count after a change", unchanged.announcementCount, expectedCount+len(prefixes))

				r.SelectAll(route.IPv4)
				r.assertSent(len(prefixes), 0)
				assertEqual(t, "that count after the selection", unchanged.announcementCount, expectedCount+len(prefixes))
				assertEqual(t, "IsEvaluatingCommit", r.IsEvaluatingCommit(), false)
			})
		})
	}
}

func TestInstalledSourceWithChangedImportAwaitsFullSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, otherPrefixes := makePrefixes(0, 100), makePrefixes(100, 30)
		r.announce(1, prefixes...)
		r.announce(0, otherPrefixes...)
		r.switchOver()
		restrictImportAndLastExport(r.neighbors, r.neighbors[1].address, policy.AcceptAll)
		r.announce(1, prefixes...)
		r.announce(0, prefixes[:50]...)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
		r.announce(0, otherPrefixes...)
		r.assertSent(len(otherPrefixes), 0)

		r.SelectResolved(route.IPv4)
		r.assertSent(len(prefixes)+len(otherPrefixes), 0)
		assertEqual(t, "source of a prefix with a better path", r.getSourceIndex(prefixes[0]), 0)
		assertEqual(t, "source of an unchanged prefix", r.getSourceIndex(prefixes[99]), 1)
	})
}

func TestShorterHistoryResolvesKeptEntries(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		restrictImportAndLastExport(r.neighbors, r.neighbors[1].address, policy.AcceptAll)
		r.announce(1, prefixes...)
		r.assertSent(0, 0)
		restrictLastExport(r.neighbors, policy.AcceptAll)
		r.assertSent(len(prefixes), 0)
	})
}

func TestRouteOfChangedImportNeedsTheSameUpdateUnderEachExport(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := slices.Concat(listedPrefixes[:1], makePrefixes(100_000, 99))
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		restrictImportAndLastExport(r.neighbors, r.neighbors[1].address, policy.AcceptAll)
		tagListed := compilePolicy(config.Term{Match: matchListed, Set: config.Set{AddCommunities: []config.Community{1}}})
		commitPolicies(r.neighbors, policy.AcceptAll, compileTagPolicy(2), tagListed)
		waitUntilIdle()
		assertEqual(t, "route count of a new session", len(r.reopenReceiver().getRoutes()), len(prefixes)-1)
		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
	})
}

func TestFilterWithdrawsRestrictedRoutes(t *testing.T) {
	runWithRestrictedRoutes(t, policy.AcceptAll, func(_ *testing.T, r *testRouter, prefixes []route.Prefix) {
		r.setExportPolicy(policy.RejectAll)
		r.assertSent(len(prefixes), len(prefixes))
	})
}

func TestReplacementOfRejectedRouteIsPostponedForChangedReceiver(t *testing.T) {
	for name, order := range map[string][]int{"known replacement": {0, 1}, "later replacement": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				prefixes := makePrefixes(0, 100)
				r.announce(1, prefixes...)
				r.sessions[0].announce(t, makePath(0, 5), prefixes[:50]...) // These have a backup port.
				waitUntilIdle()
				r.switchOver()
				restrictLastExport(r.neighbors, policy.RejectAll)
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
				if steps.setBlocked(step == "unevaluated"); step != "after the promotion" {
					commitPolicies(s.neighbors, policy.AcceptAll, policy.AcceptAll, policy.AcceptAll)
				}
				s.afterPromotion = func() { restrictLastExport(s.neighbors, policy.RejectAll) }
				r.promote(s, 0)
				if steps.setBlocked(false); step == "after the promotion" {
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

func TestCommitOutdatesPublicationOfRestrictedRoutes(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		restrictLastExport(r.neighbors, policy.RejectAll)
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

func TestDemotionEndsRestrictedRoutes(t *testing.T) {
	runWithRestrictedRoutes(t, policy.RejectAll, func(t *testing.T, r *testRouter, _ []route.Prefix) {
		r.Demote()
		assertEqual(t, "whether the routes are restricted", r.getExportStats().IsRestricted, false)
	})
}

func TestAdvertisementsAreUnknownWhileRetainedRoutesAreUnresolved(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 10)
		r.announce(0, prefixes...)
		installed := r.beginSwitchover()
		r.resetSession(1)
		r.open(1)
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

func TestRandomRestrictionsConverge(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithPreferences(t, func(t *testing.T, r *testRouter, s *testStandby, activeSteps, steps *blocker) {
				random, version := rand.New(rand.NewPCG(seed, 0)), 1
				commitPreferences(s.neighbors, version)
				runSteps(steps, random.IntN(8))
				activeSteps.setBlocked(false)
				s.afterPromotion = func() { restrictLastExport(s.neighbors, policy.RejectAll) }
				r.promote(s, random.IntN(2))
				choosePrefixes := func() []route.Prefix { return customerPrefixes[random.IntN(1000):][:500] }
				for range 15 {
					index := random.IntN(2)
					choose(random,
						func() { version = random.IntN(4); commitPreferences(r.neighbors, version) },
						func() { r.sessions[index].announce(t, makePath(index, 1+random.IntN(3)), choosePrefixes()...) },
						func() { r.sessions[0].withdraw(t, choosePrefixes()...) },
						func() { runSteps(steps, 1+random.IntN(4)) },
						func() { r.fib.setBlocked(random.IntN(3) == 0) },
						func() { r.sessions[2].Refresh(route.IPv4) },
						func() { restrictLastExport(r.neighbors, choose(random, policy.RejectAll, policy.AcceptAll)) },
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
				assertEqual(t, "route count of the second feed", countVersionRoutes(receiver, version), version%2*len(customerPrefixes))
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
