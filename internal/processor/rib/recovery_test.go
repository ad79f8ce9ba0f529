package rib

import (
	"slices"
	"testing"
	"testing/synctest"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// testRouter is a RIB with three external neighbors. Neighbor n has AS n+1.
type testRouter struct {
	*RIB
	t         *testing.T
	fib       *mapFIB
	ports     []Port
	neighbors [3]*Neighbor
	sessions  [3]*testSession
}

func runWithRouter(t *testing.T, test func(*testing.T, *testRouter)) {
	synctest.Test(t, func(t *testing.T) {
		r := &testRouter{t: t, fib: newMapFIB(), ports: makePorts(3)}
		r.start(Options{})
		defer r.stop()
		test(t, r)
	})
}

func makeNeighborConfig(index int) NeighborConfig {
	port := route.FirstPort + route.PortID(index)
	return NeighborConfig{
		Source:        route.FirstNeighborSource + route.SourceID(index),
		Address:       getLinkAddress(port, route.IPv4, 2),
		AS:            uint32(index + 1),
		Port:          port,
		LocalNextHops: getLinkAddresses(port, 1),
		Import:        acceptAll.compiled,
		Export:        acceptAll.compiled,
	}
}

func (r *testRouter) start(options Options) {
	options.Settings, options.FIB = testSettings, r.fib
	r.RIB = New(options)
	r.SetPorts(r.ports)
	for index := range r.neighbors {
		r.neighbors[index] = r.AddNeighbor(makeNeighborConfig(index))
		if options.Recovering {
			r.neighbors[index].markBothFamiliesStale()
		}
		r.open(index)
	}
}

func (n *Neighbor) markBothFamiliesStale() {
	for _, family := range route.Families {
		n.MarkAdvertisedStale(family)
	}
}

func (r *testRouter) open(index int) {
	neighbor := r.neighbors[index]
	r.sessions[index] = openSession(neighbor, SessionParameters{RouterID: neighbor.address, Families: bothFamilies, FourByteAS: true})
}

func (r *testRouter) stop() {
	r.Close()
	for _, session := range r.sessions {
		session.close()
	}
}

func makePath(index, pathLength int) testPath {
	config := makeNeighborConfig(index)
	return testPath{port: config.Port, asPath: slices.Repeat([]uint32{config.AS}, pathLength)}
}

// announce sends prefixes from one neighbor. A lower index has a better path.
func (r *testRouter) announce(index int, prefixes ...route.Prefix) {
	r.t.Helper()
	r.sessions[index].announce(r.t, makePath(index, index+1), prefixes...)
	waitUntilIdle()
}

// announceWithDistinctAttributes is announce with setCount different communities.
func (r *testRouter) announceWithDistinctAttributes(index int, prefixes []route.Prefix, setCount int) {
	r.t.Helper()
	path := makePath(index, index+1)
	for chunk := range slices.Chunk(prefixes, len(prefixes)/setCount) {
		path.communities = []uint32{uint32(chunk[0].High >> 40)}
		r.sessions[index].announce(r.t, path, chunk...)
	}
	waitUntilIdle()
}

// beginSwitchover returns the FIB, which the new RIB has not loaded yet.
func (r *testRouter) beginSwitchover() []route.Change {
	r.stop()
	r.fib.changeCount = 0
	r.start(Options{Recovering: true})
	return r.fib.readBack()
}

func (r *testRouter) switchOver() {
	if err := r.LoadInstalled(r.beginSwitchover()); err != nil {
		r.t.Fatal(err)
	}
	r.FinishLoading()
	waitUntilIdle()
}

// getSourceIndex returns the neighbor whose path is installed, or -1.
func (r *testRouter) getSourceIndex(prefix route.Prefix) int {
	waitUntilIdle()
	return max(-1, int(r.fib.getEntries()[prefix].Source)-int(route.FirstNeighborSource))
}

// assertSent checks the totals that the last neighbor has received.
func (r *testRouter) assertSent(announcementCount, withdrawalCount int) {
	r.t.Helper()
	waitUntilIdle()
	assertEqual(r.t, "announcement count", r.sessions[2].receiver.announcementCount, announcementCount)
	assertEqual(r.t, "withdrawal count", r.sessions[2].receiver.withdrawalCount, withdrawalCount)
}

func assertEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	testutil.AssertEqual(t, name, actual, expected)
}

func TestQuietSwitchoverProgramsNothing(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 5000)
		r.announce(0, prefixes...)
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		r.assertSent(0, 0)
		assertEqual(t, "unresolved count", r.neighbors[0].GetCounters().Families[route.IPv4].Unresolved, len(prefixes))

		r.announce(0, prefixes...)
		r.assertSent(len(prefixes), 0)
		r.SelectAll(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)
	})
}

func TestRecoveryRepairsLostSource(t *testing.T) {
	shared, exclusive := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1)
	for name, loseSource := range map[string]func(*testRouter){
		"withdrawal": func(r *testRouter) { r.sessions[0].withdraw(r.t, shared, exclusive) },
		"End-of-RIB": func(r *testRouter) { r.neighbors[0].SweepStale(route.IPv4) },
		"removal":    func(r *testRouter) { r.neighbors[0].Remove() },
		"loop": func(r *testRouter) {
			r.sessions[0].announce(r.t, testPath{port: route.FirstPort, asPath: []uint32{1, localAS}}, shared, exclusive)
		},
		"port down": func(r *testRouter) {
			r.ports[0].Up = false
			r.SetPorts(r.ports)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				r.announce(0, shared, exclusive)
				r.switchOverWithOtherPaths()
				r.HoldWithdrawals(route.IPv4, true)
				r.announce(1, shared)
				loseSource(r)
				assertEqual(t, "source of the shared prefix", r.getSourceIndex(shared), 1)
				assertEqual(t, "source of the exclusive prefix", r.getSourceIndex(exclusive), -1)
				r.assertSent(1, 0)
				r.HoldWithdrawals(route.IPv4, false)
				r.assertSent(1, 1)
				r.open(2)
				r.repeatWithdrawals(0) // The withdrawal was lost with the connection.
				r.assertSent(1, 1)
			})
		})
	}
}

func TestHeldWithdrawalIsDroppedWhenPathArrives(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv4, 0)
		r.announce(0, prefix)
		r.switchOverWithOtherPaths()
		r.HoldWithdrawals(route.IPv4, true)
		r.sessions[0].withdraw(t, prefix)
		assertEqual(t, "source", r.getSourceIndex(prefix), -1)
		r.announce(1, prefix)
		r.HoldWithdrawals(route.IPv4, false)
		r.assertSent(1, 0)
	})
}

func TestSelectResolvedLeavesAwaitedEntriesToSelectAll(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 3)
		improved, late, omitted := prefixes[0], prefixes[1], prefixes[2]
		getSources := func() [3]int {
			return [...]int{r.getSourceIndex(improved), r.getSourceIndex(late), r.getSourceIndex(omitted)}
		}
		r.announce(0, late, omitted)
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, prefixes...)
		r.announce(0, improved)
		r.SelectResolved(route.IPv4)
		assertEqual(t, "sources after SelectResolved", getSources(), [...]int{0, 0, 0})
		r.announce(0, late)
		r.assertSent(3, 0)
		r.SelectAll(route.IPv4)
		assertEqual(t, "sources after SelectAll", getSources(), [...]int{0, 0, 1})
	})
}

func TestSelectAllKeepsUnresolvedEntryWithoutAlternative(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 3)
		resent, shared, exclusive := prefixes[0], prefixes[1], prefixes[2]
		r.announce(1, prefixes...)
		r.switchOver()
		r.announce(1, resent)
		r.announce(0, resent, shared)
		assertEqual(t, "source during recovery", r.getSourceIndex(resent), 1)
		r.SelectAll(route.IPv4)
		assertEqual(t, "sources", [...]int{r.getSourceIndex(resent), r.getSourceIndex(shared), r.getSourceIndex(exclusive)}, [...]int{0, 0, 1})
		r.neighbors[1].SweepStale(route.IPv4)
		assertEqual(t, "source after the sweep", r.getSourceIndex(exclusive), -1)
	})
}

func TestExpireStaleResolvesOnlyEntriesLoadedAsStale(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		stale, fresh := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1)
		r.announce(0, stale)
		r.neighbors[0].MarkStale(route.IPv4)
		r.neighbors[0].PublishStaleMarks(route.IPv4)
		r.announce(0, fresh)
		r.switchOver()
		r.neighbors[0].ExpireStale(route.IPv4)
		assertEqual(t, "sources", [...]int{r.getSourceIndex(stale), r.getSourceIndex(fresh)}, [...]int{-1, 0})
	})
}

func TestSweepPrecedesOtherSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		expired := makePrefix(route.IPv6, 0)
		r.announce(0, expired)
		r.neighbors[0].MarkStale(route.IPv6)
		r.neighbors[0].PublishStaleMarks(route.IPv6)
		r.switchOver()
		r.runBetweenBatches(func() { // It stands for a long pass, for which the sweep must not wait.
			r.sessions[1].announce(t, makePath(1, 1), makePrefixes(0, 5000)...)
			r.neighbors[0].ExpireStale(route.IPv6)
		})
		waitUntilIdle()
		assertEqual(t, "first change", r.fib.firstChange, route.Change{Prefix: expired})
		assertEqual(t, "entry count", len(r.fib.getEntries()), 5000)
	})
}

func TestIdenticalResendCausesNoWorkDownstream(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		ipv4, ipv6 := makePrefix(route.IPv4, 0), makePrefix(route.IPv6, 0)
		r.announce(0, ipv4)
		r.announce(0, ipv6)
		for _, family := range route.Families {
			r.neighbors[0].MarkStale(family)
		}
		r.announce(0, ipv4)
		assertEqual(t, "swept count", r.neighbors[0].SweepStale(route.IPv4), 0)
		r.assertSent(2, 0)
		assertEqual(t, "stale IPv6 count", r.neighbors[0].GetCounters().Families[route.IPv6].Stale, 1)
		assertEqual(t, "FIB change count", r.fib.changeCount, 2)
	})
}

func TestFlushRemovesLostPrefixFirst(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const sharedCount = 5000
		prefixes := makePrefixes(0, sharedCount+1)
		r.announce(0, prefixes...)
		r.announce(1, prefixes[:sharedCount]...)
		r.fib.changeCount = 0
		r.neighbors[0].Flush(route.IPv4)
		waitUntilIdle()
		assertEqual(t, "first change", r.fib.firstChange, route.Change{Prefix: prefixes[sharedCount]})
	})
}

func TestHeldWithdrawalWaitsForTheFullSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		// The last neighbor gets only customer routes, which the transit path is not.
		prefix, transit := makePrefix(route.IPv4, 0), makePath(0, 5)
		transit.communities = []uint32{testCommunity}
		customersOnly := compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject})
		r.sessions[0].announce(t, transit, prefix)
		waitUntilIdle()
		r.switchOver()
		r.HoldWithdrawals(route.IPv4, true)
		r.sessions[0].announce(t, transit, prefix)
		r.announce(1, prefix)
		r.setExportPolicy(customersOnly)
		assertEqual(t, "source before the full selection", r.getSourceIndex(prefix), 0)
		r.fib.setBlocked(true)
		r.SelectAll(route.IPv4)
		r.HoldWithdrawals(route.IPv4, false)
		r.assertSent(1, 0)
		r.fib.setBlocked(false)
		r.assertSent(2, 0)
	})
}

func TestInstalledBackupForwardsUntilItsNeighborResends(t *testing.T) {
	for _, isResent := range []bool{true, false} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			prefixes := makePrefixes(0, 3)
			learned, static, withdrawn := prefixes[0], prefixes[1], prefixes[2]
			localRoutes := []LocalRoute{{Prefix: static, Port: r.ports[0].ID}}
			assertEqual(t, "error of SetLocalRoutes", r.SetLocalRoutes(localRoutes), nil)
			r.announce(0, learned, withdrawn)
			r.announce(1, prefixes...)
			installed := r.beginSwitchover()
			assertEqual(t, "error of SetLocalRoutes", r.SetLocalRoutes(localRoutes), nil)
			r.load(r.LoadInstalled, installed)
			r.FinishLoading()
			r.sessions[1].withdraw(t, withdrawn)
			waitUntilIdle()
			assertEqual(t, "backup port of the static route", r.fib.getEntries()[static].Backup, r.ports[1].ID)

			r.ports[0].Up = false
			r.SetPorts(r.ports)
			getSources := func() [3]int {
				return [...]int{r.getSourceIndex(learned), r.getSourceIndex(static), r.getSourceIndex(withdrawn)}
			}
			assertEqual(t, "sources after the failure", getSources(), [...]int{1, 1, -1})
			assertEqual(t, "port after the failure", r.fib.getEntries()[learned].Port, r.ports[1].ID)
			expected := [...]int{-1, -1, -1}
			if isResent {
				r.announce(1, learned, static)
				expected = [...]int{1, 1, -1}
			}
			r.neighbors[1].SweepStale(route.IPv4)
			assertEqual(t, "sources after End-of-RIB", getSources(), expected)
		})
	}
}

func TestStaleHolderIsSentWithdrawalsUntilEndOfRIB(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 4)
		r.announce(0, prefixes...)
		for round := range 2 { // The second round must not repeat the withdrawal of the first.
			r.sessions[2].close()
			r.neighbors[2].MarkAdvertisedStale(route.IPv4)
			r.sessions[0].withdraw(t, prefixes[round])
			waitUntilIdle()
			r.open(2)
			r.assertSent(len(prefixes)-round-1, 1)
			r.sessions[2].AllowEndOfRIB(route.IPv4)
			waitUntilIdle()
		}
		r.resetSession(2)
		r.sessions[0].withdraw(t, prefixes[2])
		waitUntilIdle()
		r.open(2)
		r.assertSent(1, 0)
	})
}
