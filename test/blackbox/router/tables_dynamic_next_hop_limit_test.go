//go:build blackbox

package router

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// startRouteServers returns two route servers with established sessions.
func (r *router) startRouteServers() (first, second *speaker) {
	exchange, probePrefixes := r.addLargeExchange(), []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
	first, second = exchange.addRouteServer(0), exchange.addRouteServer(1)
	for _, s := range []*speaker{first, second} {
		s.sendRoutes = func() {
			s.sendGroups(probePrefixes, 1, func(int) wire.AttributeSet { return buildClientAttributes(0) })
		}
	}
	r.startRouter()
	r.waitForPathCount(defaultTimeout, 2)
	return first, second
}

func (r *router) waitForFIBEntryCount(description string, expectedCount int, matches func(fibEntry) bool) {
	r.t.Helper()
	entryCount := 0
	isReached := pollCondition(20*time.Second, func() bool {
		entryCount = 0
		for _, entry := range queryJSON[fibEntry](r, "show", "fib", "--card", "0") {
			if matches(entry) {
				entryCount++
			}
		}
		return entryCount == expectedCount
	})
	if !isReached {
		r.t.Fatalf("%d entries %s, expected %d", entryCount, description, expectedCount)
	}
}

// TestMultipathSetsAreReassigned needs 1,000 sets too many, and then withdraws as many of those that have one.
func TestMultipathSetsAreReassigned(t *testing.T) {
	const setLimit, excessCount, clientCount = 8192, 1000, 128
	r := newSerialRouter(t)
	r.config["bgp"].(fields)["maximum_paths"] = 2
	first, second := r.startRouteServers()
	prefixes := generatePrefixes(0, setLimit+excessCount)
	announceRange := func(start, end int) {
		for _, s := range []*speaker{first, second} {
			s.sendGroups(prefixes[start:end], 1, func(offset int) wire.AttributeSet {
				index := start + offset
				attributes := buildClientAttributes(map[*speaker]int{first: index % clientCount, second: 1000 + index/clientCount}[s])
				attributes[wire.AttributeASPath] = buildClientAttributes(0)[wire.AttributeASPath]
				return attributes
			})
		}
		r.waitForPathCount(defaultTimeout, 2*end+2)
	}
	hasSet := func(entry fibEntry) bool { return strings.HasPrefix(entry.Backup, "multipath:") }
	announceRange(0, setLimit)
	r.waitForFIBEntryCount("have a set", setLimit, hasSet)
	announceRange(setLimit, len(prefixes))
	r.waitForFIBEntryCount("have only a backup", excessCount, func(entry fibEntry) bool { return entry.Backup != "" && !hasSet(entry) })
	second.sendWithdrawals(prefixes[:excessCount])
	r.waitForFIBEntryCount("have only a backup", 0, func(entry fibEntry) bool { return entry.Backup != "" && !hasSet(entry) })
	r.waitForFIBEntryCount("have a set", setLimit, hasSet)
}

// TestReplacedClientsOfARouteServerCostNoRoute has one route server use 30,000 next hops, 3,000 at a time, and then another one 2,000.
func TestReplacedClientsOfARouteServerCostNoRoute(t *testing.T) {
	const roundCount, replacedCount, otherCount = 10, 3000, 2000
	r := newSerialRouter(t)
	first, second := r.startRouteServers()
	for round := range roundCount {
		first.sendGroups(generatePrefixes(0, replacedCount), 1, func(index int) wire.AttributeSet {
			return buildClientAttributes(round*replacedCount + index)
		})
	}
	first.sendWithdrawals(generatePrefixes(0, 1))
	second.sendGroups(generatePrefixes(replacedCount, otherCount), 1, func(index int) wire.AttributeSet {
		return buildClientAttributes(roundCount*replacedCount + index)
	})
	r.waitForPathCount(defaultTimeout, replacedCount+otherCount+1)
	r.waitUntilIdle()
	r.waitForFIBEntryCount("lead to a client", replacedCount+otherCount, func(entry fibEntry) bool {
		return strings.HasPrefix(entry.Port, "exchange/")
	})
	first.requireFirstSession()
	second.requireFirstSession()
}
