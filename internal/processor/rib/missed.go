package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// missedChanges are the changes that a stale holder has missed between two streams. They
// decide only which prefixes overtake its table transfer.
type missedChanges struct {
	// changed holds the published prefixes, and repaired those whose last change was urgent.
	changed, repaired bitset.Set
}

// recordMissedChanges follows the publication of routes. It needs exportTable.mutex.
func (t *table) recordMissedChanges(routes []publishedRoute) {
	e := &t.export
	if e.staleHolders.Len() == 0 {
		return
	}
	for n := range t.rib.topology.Load().iterateNeighbors {
		if out := n.sent[t.family].Load(); e.staleHolders.Has(uint32(n.source)) && (out == nil || out.group == nil) {
			n.lastSent[t.family].recordRoutes(routes)
		}
	}
}

func (r *sentRecord) recordRoutes(routes []publishedRoute) {
	for index := range routes {
		published := &routes[index]
		if !r.retained.Has(published.id) {
			continue
		}
		if r.changed.Add(published.id); published.flags.has(routeIsUrgent) {
			r.repaired.Add(published.id)
		} else if !published.flags.has(routeIsUnchanged) {
			r.repaired.Remove(published.id)
		}
	}
}

// expediteMissedChanges puts the repairs, and the changes that reach the neighbor as
// withdrawals, ahead of the transfer. It precedes the first chunk.
func (out *adjRIBOut) expediteMissedChanges() {
	const stepSize = 1024
	e := &out.table.export
	e.mutex.Lock()
	out.makeUrgent(slices.Collect(out.repaired.All()))
	out.changed.RemoveSet(&out.repaired)
	ids := slices.Collect(out.changed.All())
	out.missedChanges = missedChanges{}
	e.mutex.Unlock()
	for step := range slices.Chunk(ids, stepSize) {
		out.stream.neighbor.exportWork.begin()
		if !out.expediteRejectedRoutes(step) {
			return
		}
	}
}

// expediteRejectedRoutes reports false if the stream has ended. It overwrites ids.
func (out *adjRIBOut) expediteRejectedRoutes(ids []uint32) (isOpen bool) {
	t, e := out.table, &out.table.export
	t.rib.exporter.encoding.RLock() // No prefix ID or record is freed meanwhile.
	defer t.rib.exporter.encoding.RUnlock()
	e.mutex.Lock()
	if t.rib.isClosed || out.group == nil {
		e.mutex.Unlock()
		return false
	}
	rules, attributeIDs := out.group.rules, make([]uint32, len(ids))
	for position, id := range ids {
		if e.present.Has(id) && !e.outdated.Has(id) {
			attributeIDs[position] = *e.attributeIDs.At(id)
		}
	}
	e.mutex.Unlock()
	comparer, rejectedIDs := newRouteComparer(t, rules, rules), ids[:0]
	for position, attributeID := range attributeIDs {
		if attributeID == 0 {
			continue
		}
		origin, _, _ := splitBestPath(t.family, comparer.records.Get(attributeID))
		if origin.source == out.stream.neighbor.source || comparer.compareRecords(ids[position], 0, attributeID) == changeWithdrawal {
			rejectedIDs = append(rejectedIDs, ids[position])
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	out.makeUrgent(rejectedIDs)
	return true
}

// makeUrgent applies to those of ids that await their turn in the transfer. It needs exportTable.mutex.
func (out *adjRIBOut) makeUrgent(ids []uint32) {
	if out.group == nil {
		return
	}
	moveToUrgent(&out.backlogs, ids)
	for _, queued := range out.queues[priorityBulk] { // Another member may have begun the same transfer.
		for _, id := range ids {
			if queued.batch.prefixes.Has(id) {
				out.backlogs[priorityUrgent].extend(queued.since).Add(id)
			}
		}
	}
}

// saveUnsentRepairs precedes leaveGroup. It needs exportTable.mutex.
func (out *adjRIBOut) saveUnsentRepairs() {
	out.spillQueue(priorityUrgent, 0)
	out.repaired.AddSet(&out.backlogs[priorityUrgent].Set)
	out.repaired.AddSet(&out.group.pending[priorityUrgent].Set)
}
