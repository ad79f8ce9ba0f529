// Package nexthop gives each destination of the IGP a recursive next hop, and keeps its resolution current.
//
// The active processor alone assigns the IDs. They reach the cards and the successor as records of the FIB stream,
// and the RIBs of both processors as ports, so all of them use the same numbers.
//
// A destination keeps its ID for [RetentionTime] after its withdrawal. A flap thus changes only its resolution, and the
// classes of the BGP paths that it resolves stay valid. If no ID is free, a new destination takes that of a withdrawn one earlier.
package nexthop

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/gaissmai/bart"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/spf"
	"nsfr/internal/wire/route"
)

const (
	// RetentionTime is how long a withdrawn destination keeps its ID.
	RetentionTime = 10 * time.Minute
	// minRetentionTime replaces it for an ID that another destination needs. By then only the entries that a covering
	// route resolves name it, and those follow the new destination until the RIB has evaluated their paths again.
	// minHostRetentionTime is that of a host route, and outlasts a session to it, which needs the result of FindLossTime.
	minRetentionTime, minHostRetentionTime = time.Second, 10 * time.Second
	// MaxCount is the number of IDs.
	MaxCount = int(route.FirstDynamicNextHop - route.FirstRecursiveNextHop)
	// maxPreferredHostCount exceeds the loopback addresses of any area, and keeps a leak of host routes from displacing the subnets.
	maxPreferredHostCount = MaxCount / 2
)

// Update is the result of [Resolve].
type Update struct {
	// Changes replace the next hops with their IDs. One without a prefix is freed.
	Changes []fib.NextHop
	// OmittedCount is the number of routes for which no ID is left. Host routes displace the others.
	OmittedCount int
	// Deadline is the time at which the next ID can be freed or reassigned, or zero.
	Deadline time.Time
}

// Resolve returns what makes current, which is sorted by ID, match routes.
func Resolve(current []fib.NextHop, routes []spf.Route, now time.Time) (update Update) {
	if len(routes) > MaxCount {
		update.OmittedCount, routes = len(routes)-MaxCount, sortByPriority(current, routes)[:MaxCount]
	}
	var table bart.Table[*spf.Route]
	for index := range routes {
		table.Insert(routes[index].Prefix, &routes[index])
	}
	hasID := make(map[netip.Prefix]bool, len(current))
	var withdrawn []fib.NextHop
	for _, previous := range current {
		hasID[previous.Prefix] = true
		next := resolveAgain(previous, &table, now)
		if next.IsWithdrawn {
			withdrawn = append(withdrawn, next)
		} else if !next.Prefix.IsValid() {
			withdrawn = append(withdrawn, previous)
		}
		update.Deadline = wait.GetEarlierDeadline(update.Deadline, next.FreeAt)
		if next.Prefix != previous.Prefix || next.Cost != previous.Cost || next.IsWithdrawn != previous.IsWithdrawn ||
			!slices.Equal(next.Paths, previous.Paths) {
			update.Changes = append(update.Changes, next)
		}
	}
	added := slices.DeleteFunc(slices.Clone(routes), func(candidate spf.Route) bool { return hasID[candidate.Prefix] })
	slices.SortStableFunc(added, compareHostBits)
	for id := int(route.FirstRecursiveNextHop); id < int(route.FirstDynamicNextHop) && len(added) > 0; id++ {
		if len(current) > 0 && int(current[0].ID) == id {
			current = current[1:]
			continue
		}
		update.Changes, added = append(update.Changes, newNextHop(route.PortID(id), added[0])), added[1:]
	}
	if len(added) > 0 {
		update.reassignIDs(withdrawn, added, now)
	}
	return update
}

func newNextHop(id route.PortID, destination spf.Route) fib.NextHop {
	return fib.NextHop{ID: id, Prefix: destination.Prefix, Cost: destination.Metric, Paths: destination.NextHops}
}

func compareHostBits(a, b spf.Route) int {
	return cmp.Compare(a.Prefix.Addr().BitLen()-a.Prefix.Bits(), b.Prefix.Addr().BitLen()-b.Prefix.Bits())
}

// sortByPriority returns a copy of routes in this order: the host routes in use, new ones up to maxPreferredHostCount, the other
// destinations in use by their IDs, and the rest. So only a host route displaces a destination, and takes the one that came last.
func sortByPriority(current []fib.NextHop, routes []spf.Route) []spf.Route {
	byPrefix := make(map[netip.Prefix]spf.Route, len(routes))
	for _, candidate := range routes {
		byPrefix[candidate.Prefix] = candidate
	}
	var hosts, others []spf.Route
	for _, hop := range current {
		candidate, isRouted := byPrefix[hop.Prefix]
		if !isRouted || hop.IsWithdrawn {
			continue
		}
		delete(byPrefix, hop.Prefix)
		if hop.Prefix.IsSingleIP() {
			hosts = append(hosts, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	added := slices.DeleteFunc(slices.Clone(routes), func(candidate spf.Route) bool { return !byPrefix[candidate.Prefix].Prefix.IsValid() })
	slices.SortStableFunc(added, compareHostBits)
	for len(added) > 0 && added[0].Prefix.IsSingleIP() && len(hosts) < maxPreferredHostCount {
		hosts, added = append(hosts, added[0]), added[1:]
	}
	return slices.Concat(hosts, others, added)
}

// reassignIDs gives added, which is not longer than withdrawn, the IDs of those whose minimum retention has ended.
func (u *Update) reassignIDs(withdrawn []fib.NextHop, added []spf.Route, now time.Time) {
	slices.SortStableFunc(withdrawn, func(a, b fib.NextHop) int { return getReuseTime(a).Compare(getReuseTime(b)) })
	var reassigned []fib.NextHop
	isReassigned := map[route.PortID]bool{}
	for index, destination := range added {
		if reuseTime := getReuseTime(withdrawn[index]); now.Before(reuseTime) {
			u.OmittedCount, u.Deadline = u.OmittedCount+len(added)-index, wait.GetEarlierDeadline(u.Deadline, reuseTime)
			break
		}
		reassigned, isReassigned[withdrawn[index].ID] = append(reassigned, newNextHop(withdrawn[index].ID, destination)), true
	}
	u.Changes = append(slices.DeleteFunc(u.Changes, func(hop fib.NextHop) bool { return isReassigned[hop.ID] }), reassigned...)
}

func getReuseTime(withdrawn fib.NextHop) time.Time {
	if withdrawn.Prefix.IsSingleIP() {
		return withdrawn.FreeAt.Add(minHostRetentionTime - RetentionTime)
	}
	return withdrawn.FreeAt.Add(minRetentionTime - RetentionTime)
}

// resolveAgain lets a withdrawn destination follow the longest route that covers it, as its BGP paths would
// after a new lookup. A default route would only hide the failure of their exit.
func resolveAgain(previous fib.NextHop, table *bart.Table[*spf.Route], now time.Time) fib.NextHop {
	next := fib.NextHop{ID: previous.ID, Prefix: previous.Prefix}
	match, isFound := table.LookupPrefix(previous.Prefix)
	next.IsWithdrawn = !isFound || match.Prefix != previous.Prefix
	if !next.IsWithdrawn || isFound && match.Prefix.Bits() > 0 {
		next.Cost, next.Paths = match.Metric, match.NextHops
	}
	switch {
	case !next.IsWithdrawn:
	case !previous.IsWithdrawn:
		next.FreeAt = now.Add(RetentionTime)
	case now.Before(previous.FreeAt):
		next.FreeAt = previous.FreeAt
	default:
		return fib.NextHop{ID: previous.ID}
	}
	return next
}

// Table finds the next hop of an address. It never changes.
type Table struct{ byPrefix bart.Table[*fib.NextHop] }

// NewTable keeps hops.
func NewTable(hops []fib.NextHop) *Table {
	table := &Table{}
	for index := range hops {
		if hops[index].Prefix.Bits() > 0 {
			table.byPrefix.Insert(hops[index].Prefix, &hops[index])
		}
	}
	return table
}

// FindLossTime returns when the IGP lost its route to address. isReachable is set while it has one.
// The time is zero then, and also if it is not known.
func (t *Table) FindLossTime(address netip.Addr) (lossTime time.Time, isReachable bool) {
	hop, isFound := t.byPrefix.Lookup(address)
	if !isFound || len(hop.Paths) > 0 {
		return time.Time{}, isFound
	}
	return hop.FreeAt.Add(-RetentionTime), false
}
