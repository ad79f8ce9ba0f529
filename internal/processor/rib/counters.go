package rib

import "nsfr/internal/wire/route"

// TableCounters describe the Loc-RIB of one family.
type TableCounters struct {
	// Prefixes counts the prefix IDs in use, including some that await reclamation.
	Prefixes int
	// Installed counts the FIB entries, including the unresolved ones.
	Installed  int
	Unresolved int
}

// FamilyCounters count the routes of one neighbor in one family.
type FamilyCounters struct {
	// Accepted counts the received routes that pass loop detection and import
	// policy, and whose next hop belongs to a port.
	Received, Accepted, Stale int
	// Unresolved counts the unresolved entries whose source is the neighbor.
	Unresolved int
	Advertised int
}

// NeighborCounters describe one neighbor since AddNeighbor.
type NeighborCounters struct {
	Families                     [route.FamilyCount]FamilyCounters
	UpdatesReceived, UpdatesSent uint64
	// RouteChanges counts the routes added to, replaced in or deleted from the Adj-RIB-In.
	RouteChanges uint64
	// MalformedUpdates counts the UPDATEs treated as withdrawals (RFC 7606).
	MalformedUpdates   uint64
	LastMalformedCause string
	// AttributeBytes is the stored size of the attribute sets, including some that await compaction.
	AttributeBytes int
}

// GetCounters takes constant time and no lock.
func (r *RIB) GetCounters(family route.Family) TableCounters {
	t := r.tables[family]
	counts := t.publishedCounts.Load()
	return TableCounters{Prefixes: t.index.Len(), Installed: counts.installedCount, Unresolved: counts.unresolvedCount}
}

// GetTableBytes returns the size of the tables that lie outside the Go heap.
func (r *RIB) GetTableBytes() int {
	return r.pool.GetUsedBytes()
}

// GetCounters takes constant time and no lock.
func (n *Neighbor) GetCounters() NeighborCounters {
	counters := NeighborCounters{
		UpdatesReceived:  n.receivedUpdateCount.Load(),
		UpdatesSent:      n.output.GetUpdateCount(),
		RouteChanges:     n.routeChangeCount.Load(),
		MalformedUpdates: n.malformedUpdateCount.Load(),
	}
	attributeSize, _ := n.getAttributeSize()
	counters.AttributeBytes = int(attributeSize)
	if cause := n.lastMalformedCause.Load(); cause != nil {
		counters.LastMalformedCause = *cause
	}
	for family, in := range n.received {
		routes := &counters.Families[family]
		counts := &in.publishedCounts
		routes.Received, routes.Accepted, routes.Stale = int(counts.received.Load()), int(counts.accepted.Load()), int(counts.stale.Load())
		routes.Unresolved = in.table.publishedCounts.Load().getUnresolvedCounts(n.source).total
		routes.Advertised = n.output.GetAdvertisedCount(route.Family(family))
	}
	return counters
}

// HasPendingChanges reports whether a change awaits selection, the cards or the
// next publication, or is being encoded. It tests the stages in that order.
func (r *RIB) HasPendingChanges() bool {
	return r.hasOutdatedPrefixes() || r.tables[route.IPv4].hasDirty.Load() || r.tables[route.IPv6].hasDirty.Load() ||
		r.selector.isRunning.Load() || len(r.publisher.getQueue()) > 0 || r.exporter.IsEncoding()
}
