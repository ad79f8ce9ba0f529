package rib

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/pacing"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestRouteIsAdvertisedAfterCardsHoldIt(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.fib.setBlocked(true)
		r.announce(0, makePrefix(route.IPv4, 0))
		synced := make(chan error, 1)
		go func() { synced <- r.Sync(t.Context()) }()
		r.assertSent(0, 0)
		assertEqual(t, "number of finished Sync calls", len(synced), 0)
		r.fib.setBlocked(false)
		r.assertSent(1, 0)
		assertEqual(t, "result of Sync", <-synced, nil)
	})
}

func TestEndOfRIBFollowsWholeTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const setCount, prefixesPerSet = 700, 100 // More than one batch.
		for index := range setCount {
			path := makePath(0, 1)
			path.communities = []uint32{uint32(index)}
			r.sessions[0].announce(t, path, makePrefixes(index*prefixesPerSet, prefixesPerSet)...)
		}
		r.sessions[1].AllowEndOfRIB(route.IPv4)
		r.sessions[1].AllowEndOfRIB(route.IPv4)
		r.sessions[2].close()
		waitUntilIdle()
		r.open(2)
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		for _, session := range r.sessions[1:] {
			if counts := session.receiver.countAtEndOfRIB; !slices.Equal(counts, []int{setCount * prefixesPerSet}) {
				t.Errorf("End-of-RIB arrived after %v routes, expected once after %d", counts, setCount*prefixesPerSet)
			}
		}
	})
}

func TestTableIsPackedByAttributes(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.sessions[2].close()
		for index, prefix := range makePrefixes(0, 1000) {
			r.sessions[0].announce(t, makePath(0, 1+index%7), prefix)
		}
		waitUntilIdle()
		r.open(2)
		r.assertSent(1000, 0)
		assertEqual(t, "UPDATE count", r.neighbors[2].GetCounters().UpdatesSent, 7)
	})
}

func TestBlockedReaderCostsBoundedMemory(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const roundCount = 400
		prefixes, blocked := makePrefixes(0, 500), r.sessions[1]
		blocked.receiver.setBlocked(true)
		for round := range roundCount {
			r.sessions[0].announce(t, makePath(0, 1+round%200), prefixes...)
			if waitUntilIdle(); round == 5 {
				r.announce(0, makePrefix(route.IPv4, len(prefixes)))
				blocked.AllowEndOfRIB(route.IPv4)
			}
		}
		r.assertSent(roundCount*len(prefixes)+1, 0)
		assertEqual(t, "queue length of the blocked reader", blocked.output.GetStats(route.IPv4).BulkBatchCount, 0)
		blocked.receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "announcement count of the blocked reader", blocked.receiver.announcementCount, 2*len(prefixes)+1)
		assertEqual(t, "route count at End-of-RIB", blocked.receiver.countAtEndOfRIB[0], len(prefixes)+1)
	})
}

func TestRouteThatFitsNoMessageIsWithdrawn(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, path := makePrefixes(0, 1), makePath(0, 1)
		r.announce(0, prefixes...)
		path.communities = make([]uint32, bgp.MaxMessageLength/4)
		block := path.getAttributes().Append(nil, true)
		r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, block, prefixes, bgp.MaxExtendedMessageLength))
		r.assertSent(1, 1)
		assertEqual(t, "source", r.getSourceIndex(prefixes[0]), 0)
	})
}

func TestMemoryIsFlatUnderChurn(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const roundCount, prefixesPerRound = 300, 100
		r.sessions[1].receiver.setBlocked(true)
		// The blocked reader refers to prefix IDs until it reaches its lag limit.
		const warmUpRoundCount = 50
		index := r.tables[route.IPv4].index
		var earlyBytes int
		var earlyIDLimit uint32
		for round := range roundCount {
			prefixes, path := makePrefixes(round*prefixesPerRound, prefixesPerRound), makePath(0, 3)
			for index, prefix := range prefixes {
				path.med = uint32(round*prefixesPerRound + index)
				r.sessions[0].announce(t, path, prefix)
			}
			if waitUntilIdle(); round < warmUpRoundCount {
				earlyBytes, earlyIDLimit = max(earlyBytes, r.GetTableBytes()), index.GetIDLimit()
			}
			r.sessions[0].withdraw(t, prefixes...)
		}
		r.assertSent(roundCount*prefixesPerRound, roundCount*prefixesPerRound)
		if size, idLimit := r.GetTableBytes(), index.GetIDLimit(); size > earlyBytes || idLimit > earlyIDLimit {
			t.Errorf("the tables grew from %d to %d bytes, and from %d to %d prefix IDs", earlyBytes, size, earlyIDLimit, idLimit)
		}
	})
}

func TestRepairPreemptsQueuedTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 10)
		r.announce(0, prefixes...)
		r.switchOver()
		r.sessions[2].receiver.setBlocked(true)
		for _, prefix := range prefixes[1:] {
			r.announce(0, prefix)
		}
		r.sessions[0].withdraw(t, prefixes[0])
		waitUntilIdle()
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		r.sessions[2].receiver.setBlocked(false)
		r.assertSent(9, 1)
		assertEqual(t, "announcement count at the withdrawal", r.sessions[2].receiver.countAtWithdrawal, 1)
		assertEqual(t, "route count at End-of-RIB", r.sessions[2].receiver.countAtEndOfRIB[0], 9)
	})
}

func TestBatchMayContainFreedPrefixID(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		config := makeNeighborConfig(2)
		config.Export = testPolicies[len(testPolicies)-1].compiled // It has a prefix list.
		r.neighbors[2].Reconfigure(config)
		r.sessions[2].receiver.setBlocked(true)
		path, prefixes := testPath{port: r.ports[0].ID}, makePrefixes(0, 200)
		r.sessions[0].announce(t, path, prefixes[0])
		for _, transient := range [][]route.Prefix{prefixes[1:100], prefixes[100:]} {
			waitUntilIdle()
			r.sessions[0].announce(t, path, transient...)
			waitUntilIdle()
			r.sessions[0].withdraw(t, transient...)
		}
		waitUntilIdle()
		r.sessions[2].receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "advertised routes", len(r.sessions[2].receiver.getRoutes()), 1)
	})
}

func TestChangeIsPendingUntilExported(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		for _, prefix := range makePrefixes(0, 2) {
			r.sessions[0].announce(t, testPath{port: r.ports[0].ID}, prefix)
			time.Sleep(pacing.MinPublishInterval / 4)
		}
		assertEqual(t, "pending within the publish interval", r.HasPendingChanges(), true)
		r.assertSent(2, 0)
		assertEqual(t, "pending after the export", r.HasPendingChanges(), false)
	})
}

// setExportPolicy reconfigures the last neighbor.
func (r *testRouter) setExportPolicy(exportPolicy *policy.Policy) {
	config := makeNeighborConfig(2)
	config.Export = exportPolicy
	r.neighbors[2].commitRevision(config, r.getRevision()+1)
}

// resetSession ends a session whose neighbor retains no routes.
func (r *testRouter) resetSession(index int) {
	r.sessions[index].close()
	for _, family := range route.Families {
		r.neighbors[index].ClearAdvertisedStale(family)
	}
}

// openBlocked resets a session, and starts one that is blocked in its first write.
func (r *testRouter) openBlocked(index int) *receiver {
	r.resetSession(index)
	return r.restartBlocked(index)
}

// restartBlocked is openBlocked for a neighbor that retains its routes.
func (r *testRouter) restartBlocked(index int) *receiver {
	r.sessions[index].close()
	parameters := r.sessions[index].parameters
	receiver := newReceiver(parameters)
	receiver.setBlocked(true)
	r.sessions[index] = startSession(r.neighbors[index].Open(parameters), receiver)
	waitUntilIdle()
	return receiver
}

func TestPolicyChangeCancelsTheRunningTransfer(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announceWithDistinctAttributes(0, makePrefixes(0, 50_000), 100)
		r.openBlocked(2)
		r.setExportPolicy(policy.RejectAll)
		r.sessions[2].receiver.setBlocked(false)
		waitUntilIdle()
		writtenCount := r.sessions[2].receiver.announcementCount
		if writtenCount == 0 || writtenCount > export.DefaultLimits.MinWriteSize/4 {
			t.Errorf("%d rejected routes arrived, expected those of one write of %d bytes", writtenCount, export.DefaultLimits.MinWriteSize)
		}
		r.assertSent(writtenCount, writtenCount)
	})
}

func TestWithdrawalFollowsTheSentPartOfACancelledBatch(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const prefixCount = 20_000
		r.announce(0, makePrefixes(0, prefixCount)...)
		receiver := r.openBlocked(2)
		r.setExportPolicy(compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject}))
		index := r.tables[route.IPv4].index
		r.sessions[0].withdraw(t, index.GetPrefix(1), index.GetPrefix(prefixCount-2))
		waitUntilIdle()
		receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "withdrawal count", receiver.withdrawalCount, 1)
		assertEqualMaps(t, "the neighbor", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
	})
}

func TestPolicyChangeSendsOnlyDifferences(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		const prefixCount, listedCount = 1000, 100
		r.announce(0, makePrefixes(0, prefixCount)...)
		r.setExportPolicy(compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject}))
		r.assertSent(prefixCount, 0)
		r.setExportPolicy(compilePolicy(config.Term{Match: matchListed, Set: config.Set{Prepend: 1}}))
		r.assertSent(prefixCount+listedCount, 0)
		r.setExportPolicy(compilePolicy(config.Term{Match: matchListed, Action: config.Reject}))
		r.assertSent(prefixCount+listedCount, listedCount)
	})
}

func TestChangeThatExportRemovesIsNotSent(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, path := makePrefix(route.IPv4, 0), makePath(0, 1)
		r.announce(0, prefix)
		path.med = 5
		r.sessions[0].announce(t, path, prefix)
		r.assertSent(1, 0)
		path.communities = []uint32{7}
		r.sessions[0].announce(t, path, prefix)
		r.assertSent(2, 0)
	})
}

func TestWithdrawalPreemptsAndCancelsQueuedAnnouncement(t *testing.T) {
	for _, family := range route.Families {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			const prefixCount = 20_000
			var prefixes []route.Prefix
			for index := range prefixCount {
				prefixes = append(prefixes, makePrefix(family, index))
			}
			r.announce(0, prefixes...)
			receiver := r.openBlocked(2)
			// A batch with one attribute set is in the order of the IDs.
			index := r.tables[family].index
			r.sessions[0].withdraw(t, index.GetPrefix(1), index.GetPrefix(prefixCount-2))
			waitUntilIdle()
			receiver.setBlocked(false)
			r.assertSent(prefixCount-1, 1)
			assertEqualMaps(t, "the neighbor", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
			if receiver.countAtWithdrawal > export.DefaultLimits.MinWriteSize/4 {
				t.Errorf("the withdrawal followed %d announcements, expected those of one write", receiver.countAtWithdrawal)
			}
		})
	}
}

func TestLinkLocalNextHopIsNotPassedOn(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		local, peer := netip.MustParseAddr("fe80::1"), netip.MustParseAddr("fe80::2")
		r.ports[0].Peers[route.IPv6] = peer
		r.SetPorts(r.ports)
		internal := makeNeighborConfig(2)
		internal.AS, internal.LocalNextHops[route.IPv6] = localAS, local
		r.neighbors[2].Remove()
		r.neighbors[2] = r.AddNeighbor(internal)
		r.open(2)
		receiver, prefix := r.sessions[2].receiver, makePrefix(route.IPv6, 0)
		r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, peer, makePath(0, 1).getAttributes().Append(nil, true), []route.Prefix{prefix}, bgp.MaxMessageLength))
		r.assertSent(1, 0)
		if actual, expected := receiver.getRoutes()[prefix], fmt.Sprintf("via %x:", local.AsSlice()); !strings.HasPrefix(actual, expected) {
			t.Errorf("the route is %q, expected %q", actual, expected)
		}
	})
}

func TestNewStreamGetsPendingPrefixesOnce(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		// The only other member of the group does not export, so a change stays pending.
		prefixes := makePrefixes(0, 2)
		r.sessions[0].close()
		r.announce(1, prefixes[0])
		r.sessions[1].close()
		r.sessions[2].close()
		r.sessions[1] = &testSession{Stream: r.neighbors[1].Open(r.sessions[1].parameters), cancel: func() {}}
		r.announce(1, prefixes[1])
		r.open(2)
		r.assertSent(len(prefixes), 0)
	})
}
