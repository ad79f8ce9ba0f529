// Package nexthop gives each destination of the IGP a recursive next hop, and keeps its resolution current.
//
// The active processor alone assigns the IDs. They reach the cards and the successor as records of the FIB stream,
// and the RIBs of both processors as ports, so all of them use the same numbers.
//
// A destination keeps its ID for [RetentionTime] after its withdrawal. A flap thus changes only its resolution, and the
// classes of the BGP paths that it resolves stay valid.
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
	// MaxCount is the number of IDs.
	MaxCount = int(route.FirstDynamicNextHop - route.FirstRecursiveNextHop)
)

// Update is the result of [Resolve].
type Update struct {
	// Changes replace the next hops with their IDs. One without a prefix is freed.
	Changes []fib.NextHop
	// OmittedCount is the number of routes for which no ID is left. Host routes are served first.
	OmittedCount int
	// Deadline is the time at which the next ID can be freed, or zero.
	Deadline time.Time
}

// Resolve returns what makes current, which is sorted by ID, match routes.
func Resolve(current []fib.NextHop, routes []spf.Route, now time.Time) (update Update) {
	var table bart.Table[*spf.Route]
	for index := range routes {
		table.Insert(routes[index].Prefix, &routes[index])
	}
	hasID := make(map[netip.Prefix]bool, len(current))
	for _, previous := range current {
		hasID[previous.Prefix] = true
		next := resolveAgain(previous, &table, now)
		update.Deadline = wait.GetEarlierDeadline(update.Deadline, next.FreeAt)
		if next.Prefix != previous.Prefix || next.Cost != previous.Cost || next.IsWithdrawn != previous.IsWithdrawn ||
			!slices.Equal(next.Paths, previous.Paths) {
			update.Changes = append(update.Changes, next)
		}
	}
	added := slices.DeleteFunc(slices.Clone(routes), func(candidate spf.Route) bool { return hasID[candidate.Prefix] })
	countHostBits := func(candidate spf.Route) int { return candidate.Prefix.Addr().BitLen() - candidate.Prefix.Bits() }
	slices.SortStableFunc(added, func(a, b spf.Route) int { return cmp.Compare(countHostBits(a), countHostBits(b)) })
	for id := int(route.FirstRecursiveNextHop); id < int(route.FirstDynamicNextHop) && len(added) > 0; id++ {
		if len(current) > 0 && int(current[0].ID) == id {
			current = current[1:]
			continue
		}
		update.Changes = append(update.Changes, fib.NextHop{
			ID: route.PortID(id), Prefix: added[0].Prefix, Cost: added[0].Metric, Paths: added[0].NextHops,
		})
		added = added[1:]
	}
	update.OmittedCount = len(added)
	return update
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
