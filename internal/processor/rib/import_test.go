package rib

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func assertNotification(t *testing.T, err error, code bgp.ErrorCode) {
	t.Helper()
	if notification, isFound := errors.AsType[*bgp.Notification](err); !isFound || notification.Code != code {
		t.Fatalf("error is %v, expected NOTIFICATION %s", err, code)
	}
}

// makeUpdate returns an UPDATE of neighbor 0 with one more encoded attribute.
func makeUpdate(prefix route.Prefix, attribute []byte) []byte {
	_, block, nlri, _ := bgp.SplitUpdate(makePath(0, 1).appendUpdates(nil, true, []route.Prefix{prefix}))
	return bgp.AppendUpdate(nil, nil, slices.Concat(block, attribute), nlri)
}

func TestMalformedAttributeWithdrawsRoute(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv4, 0)
		r.announce(0, prefix)
		communities := bgp.AppendAttribute(nil, bgp.FlagOptional|bgp.FlagTransitive, bgp.AttributeCommunities, []byte{1, 2, 3})
		r.sessions[0].importUpdates(t, makeUpdate(prefix, communities))
		r.assertSent(1, 1)
		assertEqual(t, "MalformedUpdates", r.neighbors[0].GetCounters().MalformedUpdates, 1)
	})
}

func TestEnforceFirstAS(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		config := makeNeighborConfig(0)
		for index, asPath := range [][]uint32{{config.AS, 9}, {9, config.AS}, nil} {
			r.sessions[0].announce(t, testPath{port: config.Port, asPath: asPath}, makePrefix(route.IPv4, index))
		}
		r.assertSent(3, 0)

		config.EnforceFirstAS = true
		r.neighbors[0].Reconfigure(config)
		r.assertSent(3, 2)
		found, _ := r.LookupExact(makePrefix(route.IPv4, 1))
		assertEqual(t, "reason", found.Paths[0].Reason, ReasonFirstAS)

		r.sessions[0].announce(t, testPath{port: config.Port, asPath: []uint32{9}}, makePrefix(route.IPv4, 0))
		r.assertSent(3, 3)
	})
}

func TestInvalidNLRIResetsSession(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		assertNotification(t, r.sessions[0].Import(makeUpdate(route.Prefix{Length: 33}, nil)), bgp.InvalidNetworkField)
	})
}

func TestUpdateWithBothEncodings(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		ipv4, ipv6 := makePrefix(route.IPv4, 0), makePrefix(route.IPv6, 0)
		r.announce(0, ipv6)
		_, unreach, _, _ := bgp.SplitUpdate(bgp.AppendWithdrawal(nil, route.IPv6, bgp.AppendPrefix(nil, ipv6)))
		r.sessions[0].importUpdates(t, makeUpdate(ipv4, unreach))
		assertEqual(t, "sources", [...]int{r.getSourceIndex(ipv4), r.getSourceIndex(ipv6)}, [...]int{0, -1})
	})
}

func TestMaximumPrefixes(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		config := makeNeighborConfig(0)
		config.MaximumPrefixes = makeLimits(10)
		r.neighbors[0].Reconfigure(config)
		r.announce(0, makePrefixes(0, 10)...)
		r.announce(0, makePrefixes(0, 10)...)
		assertNotification(t, r.sessions[0].Import(makeUpdate(makePrefix(route.IPv4, 10), nil)), bgp.MaximumPrefixesReached)
		r.assertSent(10, 0)
	})
}

func TestSelectionWithMoreClassesThanFitTheTable(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const competingLength = 300 // Its preference is inexact.
		prefixes := makePrefixes(0, 800)
		r.sessions[1].announce(t, makePath(1, competingLength), prefixes...)
		for index, prefix := range prefixes {
			path := makePath(0, 1+index/2)
			path.med = uint32(index % 2)
			r.sessions[0].announce(t, path, prefix)
		}
		for index, prefix := range prefixes {
			assertEqual(t, "source of "+prefix.String(), r.getSourceIndex(prefix), index/2/competingLength)
		}
	})
}

func TestQueriesExplainSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		covering, rejected := route.MustParsePrefix("198.51.0.0/16"), route.MustParsePrefix("198.51.100.0/24")
		r.sessions[0].announce(t, testPath{port: route.FirstPort, asPath: []uint32{1, localAS}}, rejected, covering)
		r.announce(1, covering)
		r.announce(2, covering)
		found, _ := r.LookupExact(covering)
		reasons := [...]Reason{found.Paths[0].Reason, found.Paths[1].Reason, found.Paths[2].Reason}
		assertEqual(t, "reasons", reasons, [...]Reason{"", ReasonLoop, decision.ReasonPathLength})
		assertEqual(t, "Backup of the last path", found.Paths[2].Backup, true)
		routes := slices.Collect(r.Walk(route.IPv4))
		assertEqual(t, "walked prefixes", [...]route.Prefix{routes[0].Prefix, routes[1].Prefix}, [...]route.Prefix{covering, rejected})
	})
}

func TestClosedRIBRefusesWork(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv4, 0)
		r.announce(0, prefix)
		r.Close()
		assertEqual(t, "result of Import", r.sessions[0].Import(makeUpdate(prefix, nil)), ErrClosed)
		assertEqual(t, "result of Sync", r.Sync(t.Context()), ErrClosed)
		assertEqual(t, "number of walked routes", len(slices.Collect(r.Walk(route.IPv4))), 0)
		r.open(1)
		r.SetPorts(nil)
		r.neighbors[0].MarkStale(route.IPv4)
		assertEqual(t, "swept count", r.neighbors[0].SweepStale(route.IPv4), 0)
		r.neighbors[0].Remove()
	})
}

func TestResendOfPackedFeedAddsNoAttributeSet(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const setCount, prefixesPerSet = 6000, 4
		var updates []byte
		for index := range setCount {
			path := makePath(0, 1)
			path.med = uint32(index)
			updates = path.appendUpdates(updates, true, makePrefixes(index*prefixesPerSet, prefixesPerSet))
		}
		in := r.neighbors[0].received[route.IPv4]
		r.sessions[0].importUpdates(t, updates)
		assertEqual(t, "isFeedPacked", in.isFeedPacked(), true)
		r.neighbors[0].MarkStale(route.IPv4)
		r.sessions[0].importUpdates(t, updates)
		r.assertSent(setCount*prefixesPerSet, 0)
		assertEqual(t, "attribute set count", in.sets.Len(), setCount)
	})
}

func TestMessagesBeforeAFatalOneAreApplied(t *testing.T) {
	for name, fatalUpdate := range map[string][]byte{
		"invalid NLRI":      makeUpdate(route.Prefix{Length: 33}, nil),
		"unknown attribute": makeUpdate(makePrefix(route.IPv4, 9), bgp.AppendAttribute(nil, bgp.FlagTransitive, 99, nil)),
	} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			ipv4, ipv6, later := makePrefix(route.IPv4, 0), makePrefix(route.IPv6, 0), makePrefix(route.IPv4, 1)
			r.announce(0, ipv4)
			r.announce(0, ipv6)
			updates := slices.Concat(
				bgp.AppendWithdrawals(nil, []route.Prefix{ipv4}, bgp.MaxMessageLength),
				bgp.AppendWithdrawals(nil, []route.Prefix{ipv6}, bgp.MaxMessageLength), fatalUpdate, makeUpdate(later, nil))
			_, isNotification := errors.AsType[*bgp.Notification](r.sessions[0].Import(updates))
			waitUntilIdle()
			assertEqual(t, name+": the error is a NOTIFICATION", isNotification, true)
			assertEqualMaps(t, name+": the FIB", r.fib.getEntries(), nil)
		})
	}
}

func TestMalformedUpdatesAreLoggedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		config := makeNeighborConfig(0)
		config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		r := newImportRouter(config)
		defer r.Close()
		update := makeUpdate(makePrefix(route.IPv4, 0), bgp.AppendAttribute(nil, bgp.FlagOptional, bgp.AttributeMED, nil))
		for range 15 {
			r.importUpdates(t, 0, update)
			time.Sleep(malformedLogInterval / 10)
		}
		assertEqual(t, "log lines", strings.Count(log.String(), "MULTI_EXIT_DISC has a malformed value"), 2)
		expected := fmt.Sprintf("prefixes=[%s] update=%x ", makePrefix(route.IPv4, 0), update)
		assertEqual(t, "lines with the prefix and the message", strings.Count(log.String(), expected), 2)
		assertEqual(t, "the second line has the count", strings.HasSuffix(log.String(), "total_count=11\n"), true)
	})
}

func TestImportRecoversFromAPanic(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 2)
		r.announce(0, prefixes[0])
		r.announce(1, prefixes[0])
		waitUntilIdle()
		policy := &r.neighbors[0].received[route.IPv4].rules.policy
		policy.Origins = new(policycache.OriginCache) // It has no index, so its first use panics.
		assertEqual(t, "the error is ErrImportPanic", errors.Is(r.sessions[0].Import(makeUpdate(prefixes[1], nil)), ErrImportPanic), true)
		assertEqual(t, "source after the panic", r.getSourceIndex(prefixes[0]), 1)
		policy.Origins = nil
		r.sessions[0].close()
		r.open(0)
		r.announce(0, prefixes...)
		assertEqual(t, "source in the next session", r.getSourceIndex(prefixes[0]), 0)
		freeCoreCount, _ := r.importer.scheduler.GetLoad()
		assertEqual(t, "free cores", freeCoreCount, r.coreCount)
	})
}
