package rib

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// MarkConnectionStale is MarkAdvertisedStale for a connection of this RIB. Unless a takeover has
// made the neighbor a stale holder, it holds only prefixes that are present now.
func (n *Neighbor) MarkConnectionStale(family route.Family) {
	e := &n.rib.tables[family].export
	e.mutex.Lock()
	if !e.staleHolders.Has(uint32(n.source)) {
		n.retainedPrefixes[family] = new(bitset.Set)
	}
	if retained := n.retainedPrefixes[family]; retained != nil {
		retained.AddSet(&e.present)
	}
	e.mutex.Unlock()
	n.MarkAdvertisedStale(family)
	n.displaceUnsentWithdrawals(n.rib.tables[family])
}

// ClearAdvertisedStale ends the effect of MarkAdvertisedStale for a neighbor without a stream.
func (n *Neighbor) ClearAdvertisedStale(family route.Family) {
	n.rib.tables[family].export.removeStaleHolder(n.source)
	n.ForgetConnections(family)
}

// ForgetConnections discards what MarkConnectionStale and the last stream have recorded.
func (n *Neighbor) ForgetConnections(family route.Family) {
	e := &n.rib.tables[family].export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	n.retainedPrefixes[family], n.lastSent[family] = nil, sentRecord{}
}

// getRetainedPrefixes returns nil if the neighbor may hold any displaced prefix. It needs exportTable.mutex.
func (out *adjRIBOut) getRetainedPrefixes() *bitset.Set {
	return out.stream.neighbor.retainedPrefixes[out.table.family]
}

// scheduleDisplaced puts the lost routes that the neighbor may hold ahead of a transfer. It needs exportTable.mutex.
func (out *adjRIBOut) scheduleDisplaced(since exportPosition) {
	e := &out.table.export
	var lost bitset.Set
	lost.AddSet(&e.displaced)
	if retained := out.getRetainedPrefixes(); retained != nil {
		lost.RetainSet(retained)
		lost.RemoveSet(&e.present)
	}
	out.backlogs[priorityUrgent].extend(since).AddSet(&lost)
}
