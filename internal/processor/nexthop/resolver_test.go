package nexthop

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/spf"
	"nsfr/internal/wire/route"
)

func newRoute(prefix string, port route.PortID) spf.Route {
	return spf.Route{Prefix: netip.MustParsePrefix(prefix), Metric: uint32(port), NextHops: []route.Path{{Port: port}}}
}

func TestDestinationKeepsItsIDThroughAFlapAndFollowsACoveringRoute(t *testing.T) {
	replica, now := fib.NewReplica(), time.Now()
	resolve := func(expectedChangeCount int, routes ...spf.Route) fib.NextHop {
		t.Helper()
		var records []fib.Record
		for _, hop := range Resolve(replica.ListNextHops(), routes, now).Changes {
			records = append(records, hop.Encode())
		}
		err := replica.Apply(replica.GetStatus().Position.GetNext(), fib.Batch{Records: fib.EncodeRecords(records)})
		if err != nil || len(records) != expectedChangeCount {
			t.Fatalf("%d changes, %v, expected %d", len(records), err, expectedChangeCount)
		}
		return replica.FindNextHop(route.FirstRecursiveNextHop)
	}
	host, summary, fallback := newRoute("10.0.0.1/32", 2), newRoute("10.0.0.0/24", 3), newRoute("0.0.0.0/0", 4)
	resolve(3, fallback, summary, host)
	resolve(0, host, summary, fallback)
	if hop := resolve(1, summary, fallback); !hop.IsWithdrawn || !slices.Equal(hop.Paths, summary.NextHops) || hop.Cost != summary.Metric {
		t.Errorf("next hop %+v, expected the paths of the summary", hop)
	}
	resolve(2, fallback)
	lossTime, isReachable := NewTable(replica.ListNextHops()).FindLossTime(host.Prefix.Addr())
	if isReachable || lossTime.Sub(now).Abs() > time.Minute {
		t.Errorf("lost at %s, reachable %t, expected a loss at %s despite the default route", lossTime, isReachable, now)
	}
	if hop := resolve(1, fallback, host); hop.Prefix != host.Prefix || hop.IsWithdrawn || !hop.FreeAt.IsZero() {
		t.Errorf("next hop %+v, expected %s with its first ID", hop, host.Prefix)
	}
	resolve(1, fallback)
	now = now.Add(RetentionTime + time.Minute)
	other := newRoute("10.9.0.1/32", 5)
	if hop := resolve(3, fallback, other); hop.Prefix.IsValid() {
		t.Errorf("next hop %+v, expected an ID that is not reused in the same step", hop)
	}
}

func TestHostRoutesGetTheLastIDs(t *testing.T) {
	var routes []spf.Route
	for index := range MaxCount {
		routes = append(routes, spf.Route{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index)}), 24)})
	}
	host := newRoute("192.0.2.1/32", 2)
	update := Resolve(nil, append(routes, host), time.Now())
	if update.OmittedCount != 1 || update.Changes[0].Prefix != host.Prefix || update.Changes[MaxCount-1].ID != route.FirstDynamicNextHop-1 {
		t.Errorf("%d omitted, first %+v, expected 1 and %s", update.OmittedCount, update.Changes[0], host.Prefix)
	}
}

// resolveUntilStable calls Resolve at each deadline within a few seconds, and returns the reachable destinations.
func resolveUntilStable(t *testing.T, hops map[route.PortID]fib.NextHop, routes []spf.Route, now *time.Time) map[netip.Prefix]bool {
	t.Helper()
	for end := now.Add(3 * time.Second); ; {
		update := Resolve(slices.SortedFunc(maps.Values(hops), func(a, b fib.NextHop) int { return cmp.Compare(a.ID, b.ID) }), routes, *now)
		for _, hop := range update.Changes {
			previous := hops[hop.ID]
			if previous.Prefix.IsValid() && previous.Prefix != hop.Prefix && now.Sub(previous.FreeAt.Add(-RetentionTime)) < time.Second ||
				previous.Prefix.IsValid() && previous.Prefix != hop.Prefix && !previous.IsWithdrawn {
				t.Fatalf("%s takes the ID of %+v at %s, expected 1 s after a withdrawal", hop.Prefix, previous, now)
			}
			hops[hop.ID] = hop
		}
		if update.Deadline.IsZero() || update.Deadline.After(end) {
			break
		}
		if !update.Deadline.After(*now) {
			t.Fatalf("deadline %s, expected one after %s", update.Deadline, now)
		}
		*now = update.Deadline
	}
	isReachable := map[netip.Prefix]bool{}
	for _, hop := range hops {
		if !hop.IsWithdrawn {
			isReachable[hop.Prefix] = true
		}
	}
	return isReachable
}

func TestNewDestinationGetsAnIDDuringAndAfterALeak(t *testing.T) {
	loopback, added, subnet := newRoute("192.0.2.1/32", 2), newRoute("192.0.2.2/32", 2), newRoute("198.51.100.0/24", 2)
	fallback := newRoute("0.0.0.0/0", 2)
	var leak []spf.Route
	for index := range MaxCount + 100 {
		leak = append(leak, newRoute(fmt.Sprintf("10.%d.%d.0/24", index>>8, index&255), 3))
	}
	hops, now := map[route.PortID]fib.NextHop{}, time.Now()
	assertReachable := func(expectedCount int, leaked []spf.Route, expected ...spf.Route) {
		t.Helper()
		isReachable := resolveUntilStable(t, hops, slices.Concat(leaked, expected), &now)
		for _, candidate := range expected {
			if !isReachable[candidate.Prefix] || len(isReachable) != expectedCount {
				t.Fatalf("%s is reachable: %t, among %d, expected it among %d",
					candidate.Prefix, isReachable[candidate.Prefix], len(isReachable), expectedCount)
			}
		}
	}
	assertReachable(2, nil, loopback, fallback)
	assertReachable(MaxCount, leak, loopback, fallback)
	assertReachable(MaxCount, leak, loopback, fallback, added)
	// A leak ends no session to a loopback that flaps.
	assertReachable(MaxCount-1, leak, fallback, added)
	if hop := hops[route.FirstRecursiveNextHop]; hop.Prefix != loopback.Prefix {
		t.Errorf("the first ID has %s, expected %s", hop.Prefix, loopback.Prefix)
	}
	assertReachable(MaxCount, leak, loopback, fallback, added)
	assertReachable(4, nil, loopback, fallback, added, subnet)
}

func TestLeakOfHostRoutesDisplacesNoSubnet(t *testing.T) {
	routes := []spf.Route{newRoute("0.0.0.0/0", 2), newRoute("198.51.100.0/24", 2), newRoute("192.0.2.1/32", 2)}
	var leak []spf.Route
	for index := range MaxCount + 100 {
		leak = append(leak, newRoute(fmt.Sprintf("10.0.%d.%d/32", index>>8, index&255), 3))
	}
	hops, now := map[route.PortID]fib.NextHop{}, time.Now()
	resolveUntilStable(t, hops, routes, &now)
	for range 2 {
		isReachable := resolveUntilStable(t, hops, slices.Concat(leak, routes), &now)
		for _, expected := range routes {
			if !isReachable[expected.Prefix] || len(isReachable) != MaxCount {
				t.Fatalf("%s is reachable: %t, among %d, expected it among %d",
					expected.Prefix, isReachable[expected.Prefix], len(isReachable), MaxCount)
			}
		}
	}
}
