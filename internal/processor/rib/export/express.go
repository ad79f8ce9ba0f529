package export

import (
	"cmp"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
)

// An express batch holds the withdrawals of one publication that take at most about one write. It needs no encoder,
// and preempts a member's other urgent batches, even one that has begun. The repair of a whole table thus delays
// a later withdrawal by one write. A prefix of one of those batches cannot preempt it, and keeps its turn.
// The batch keeps no prefix ID from being freed, because the member acts only on prefixes that its neighbor may hold.

// maxExpressQueueLength is the length of an urgent queue from which a member gets no express batch of its own,
// and one of its group goes last. So they neither fill the memory of a slow reader nor starve its other changes.
const maxExpressQueueLength = 64

// maxExpressCount is the number of IPv4 withdrawals in the smallest write.
const maxExpressCount = 2048

// collectRoutes returns a copy of the routes of selections. Up to maxExpressCount withdrawals get routeIsExpress,
// from the publications with the fewest, which are the least likely to be part of a table's repair.
func collectRoutes(selections []Selection) []Route {
	type span struct{ start, end, withdrawalCount int }
	var parts [][]Route
	var spans []span
	routeCount := 0
	for _, item := range selections {
		next := span{start: routeCount, end: routeCount + len(item.Routes)}
		for index := 0; index < len(item.Routes) && !item.IsBackground; index++ {
			next.withdrawalCount += hotloop.CountTrue(item.Routes[index].AttributeID == 0)
		}
		parts, spans, routeCount = append(parts, item.Routes), append(spans, next), next.end
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.withdrawalCount, b.withdrawalCount) })
	routes, expressCount := slices.Concat(parts...), 0
	for _, marked := range spans {
		expressCount += marked.withdrawalCount
		for index := marked.start; index < marked.end && marked.withdrawalCount > 0 && expressCount <= maxExpressCount; index++ {
			if routes[index].AttributeID == 0 {
				routes[index].Flags |= routeIsExpress
			}
		}
	}
	return routes
}

// The following functions need Table.mutex.

// sendExpressWithdrawals ends the publication of routes.
func (t *Table) sendExpressWithdrawals(routes []Route) {
	var withdrawn bitset.Set
	for index := range routes {
		if id := routes[index].ID; routes[index].Flags.Has(routeIsExpress) && !t.present.Has(id) {
			withdrawn.Add(id)
		}
	}
	if withdrawn.Len() == 0 || t.isSuspended || t.exporter.host.IsStandby() {
		return
	}
	list := withdrawn.ToSparse()
	for _, group := range t.groups {
		if slices.ContainsFunc(group.members, (*adjRIBOut).hasUrgentDelay) {
			group.sendExpressBatch(t, &list)
		}
	}
}

// hasUrgentDelay reports whether a pending urgent change may wait for more than one write.
func (out *adjRIBOut) hasUrgentDelay() bool {
	count := out.backlogs[priorityUrgent].Len() + out.group.pending[priorityUrgent].Len()
	for _, queued := range out.queues[priorityUrgent] {
		count += queued.batch.prefixCount
	}
	return !out.isAbsent && count > 2*maxExpressCount // The new withdrawals count too.
}

func (g *updateGroup) sendExpressBatch(t *Table, withdrawn *bitset.Sparse) {
	pending := &g.pending[priorityUrgent]
	due := pending.IntersectSparse(withdrawn)
	ids, _ := splitByQueuedAnnouncements(&due, g.members)
	if len(ids) == 0 {
		return
	}
	batch, overlaps := t.newExpressBatch(ids), map[*exportBatch]*batchOverlap{}
	t.sharedByteCount.Add(batch.getSize())
	for _, member := range g.members {
		member.supersede(&batch.prefixes, overlaps)
		member.enqueueExpress(queuedBatch{batch: batch, since: pending.since})
	}
	pending.RemoveSparse(&batch.prefixes)
}

// queueOwnWithdrawals withdraws from the member its own routes, which have just been published. The other members
// need announcements, so the prefixes stay in every bulk set, whose batches all members then still share.
// The member omits its own routes from those.
func (out *adjRIBOut) queueOwnWithdrawals(own []prefixRoute, since exportPosition) {
	var current bitset.Sparse
	for _, published := range own {
		if *out.table.attributeIDs.At(published.id) == published.attributeID { // One publication can change a prefix twice.
			current.Append(published.id)
		}
	}
	backlog := out.backlogs[priorityUrgent].extend(since)
	if len(out.queues[priorityUrgent]) >= maxExpressQueueLength {
		backlog.AddSparse(&current)
		return
	}
	ids, queuedIDs := splitByQueuedAnnouncements(&current, []*adjRIBOut{out})
	backlog.AddAll(queuedIDs)
	if len(ids) > 0 {
		batch := out.table.newExpressBatch(ids)
		out.supersedeQueued(&batch.prefixes, map[*exportBatch]*batchOverlap{})
		out.enqueueExpress(queuedBatch{batch: batch, since: since})
	}
}

// splitByQueuedAnnouncements returns as queuedIDs those of prefixes that an urgent batch of one of members may announce.
func splitByQueuedAnnouncements(prefixes *bitset.Sparse, members []*adjRIBOut) (ids, queuedIDs []uint32) {
	var queuedPrefixes bitset.Set
	isSearched := map[*exportBatch]bool{}
	for _, member := range members {
		for _, queued := range member.queues[priorityUrgent] {
			if batch := queued.batch; !batch.isExpress && !isSearched[batch] {
				common := prefixes.Intersect(&batch.prefixes)
				queuedPrefixes.AddSparse(&common)
				isSearched[batch] = true
			}
		}
	}
	for id := range prefixes.All() {
		if queuedPrefixes.Has(id) {
			queuedIDs = append(queuedIDs, id)
		} else {
			ids = append(ids, id)
		}
	}
	return ids, queuedIDs
}

// newExpressBatch keeps ids, which ascend.
func (t *Table) newExpressBatch(ids []uint32) *exportBatch {
	batch := t.startBatch(ids)
	batch.isExpress, batch.ids, batch.messages = true, ids, listWithdrawalMessages(len(ids), 0)
	close(batch.encoded)
	return batch
}

// enqueueExpress puts queued behind the member's leading express batches.
func (out *adjRIBOut) enqueueExpress(queued queuedBatch) {
	if queue := out.queues[priorityUrgent]; out.isAbsent || len(queue) >= maxExpressQueueLength {
		out.enqueue(priorityUrgent, queued)
	} else {
		out.queues[priorityUrgent] = slices.Insert(queue, countLeadingExpress(queue), queued)
	}
}

// countLeadingExpress returns less than maxExpressQueueLength.
func countLeadingExpress(queue []queuedBatch) (count int) {
	for count < min(len(queue), maxExpressQueueLength-1) && queue[count].batch.isExpress {
		count++
	}
	return count
}
