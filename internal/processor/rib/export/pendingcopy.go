package export

import (
	"cmp"
	"math"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// PendingPrefixes is the part of an Adj-RIB-Out that a standby can derive neither from its own routes nor from a
// journal that starts at or before Sequence: the prefixes for which the neighbor may hold a route that has changed.
type PendingPrefixes struct {
	// Sequence is that of the last publication, so it reaches any journal's start whatever the commits and the neighbor do.
	Sequence uint64
	// IsAbsent is set if the neighbor retains routes without a connection.
	IsAbsent route.FamilySet
	NLRI     [route.FamilyCount][]byte
	// HasTable is set if every prefix of the FIB is pending too, except for those of ExcludedNLRI.
	// During a re-export most of them are.
	HasTable     route.FamilySet
	ExcludedNLRI [route.FamilyCount][]byte
}

// pendingCopy is a standby's PendingPrefixes of a connection, until the journal covers its watermark. Table.mutex guards it.
type pendingCopy struct {
	copiedIDs, excludedIDs bitset.Set
	isTableCopied          bool
	copiedSequence         uint64
}

// CopyPendingPrefixes delays the neighbor's export for about the time in which it encodes them.
func (n *Neighbor) CopyPendingPrefixes() (copied PendingPrefixes) {
	n.exporter.access.RunShared(func() {
		copied.Sequence = math.MaxUint64
		for _, t := range n.exporter.tables {
			n.appendPendingPrefixes(t, &copied)
		}
	})
	return copied
}

// appendPendingPrefixes needs the access lock.
func (n *Neighbor) appendPendingPrefixes(t *Table, copied *PendingPrefixes) {
	nlri := &copied.NLRI[t.family]
	connected := n.sent[t.family].Load()
	if connected != nil {
		connected.chunkMutex.Lock()
		defer connected.chunkMutex.Unlock()
	}
	t.mutex.Lock()
	out := n.findAdjRIBOut(t.family)
	copied.Sequence = min(copied.Sequence, t.position.sequence)
	pending, excluded := new(bitset.Set), new(bitset.Set)
	if out != nil {
		pending, copied.IsAbsent[t.family], *nlri = out.findPendingPrefixes(), out.isAbsent, out.written.ReadAfter(0)
		excluded, copied.HasTable[t.family] = out.invertPendingPrefixes(pending)
	}
	t.mutex.Unlock()
	for id := range pending.All() {
		*nlri = t.index.AppendNLRI(*nlri, id)
	}
	for id := range excluded.All() {
		copied.ExcludedNLRI[t.family] = t.index.AppendNLRI(copied.ExcludedNLRI[t.family], id)
	}
}

// invertPendingPrefixes removes the installed prefixes from pending, if fewer of those are excluded because the neighbor does not
// hold them. A successor repeats the table of a connection for which any is pending, so the others cost no message. It needs the
// locks of findPendingPrefixes.
func (out *adjRIBOut) invertPendingPrefixes(pending *bitset.Set) (excluded *bitset.Set, isInverted bool) {
	t, excluded := out.table, new(bitset.Set)
	if out.isAbsent || pending.Len() <= t.exporter.Limits.SmallBatchSize {
		return excluded, false
	}
	var routed bitset.Set
	routed.AddSet(&t.postponedEntries)
	routed.IntersectSet(&t.unknown)
	routed.AddSet(&t.present)
	excluded.AddDifference(&routed, pending)
	excluded.RemoveSet(&out.advertised)
	if excluded.Len() >= pending.Len() {
		return new(bitset.Set), false
	}
	pending.RemoveSet(&routed)
	return excluded, true
}

// findPendingPrefixes needs Table.mutex, and out.chunkMutex unless the neighbor is absent.
func (out *adjRIBOut) findPendingPrefixes() *bitset.Set {
	var scheduled, queuedRoutes, earlier bitset.Set
	earlier.AddSet(&out.earlier)
	earlier.AddSet(out.getAdditions())
	// A queued announcement may yet be sent, although a later change is pending.
	pending := new(bitset.Set)
	for _, batch := range out.listBatchesInReadOrder() {
		replaced := queuedRoutes.IntersectSparse(&batch.prefixes)
		pending.AddSparse(&replaced)
		queuedRoutes.AddAll(batch.listAnnouncedPrefixes())
		scheduled.AddSparse(&batch.prefixes)
	}
	var dirty bitset.Set
	dirty.AddSet(&out.heldWithdrawals.Set)
	dirty.AddSet(&out.table.outdatedRoutes.Set) // Repeated commits may never leave it empty.
	for priority := range priorityCount {
		dirty.AddSet(&out.group.pending[priority].Set)
		dirty.AddSet(&out.backlogs[priority].Set)
		dirty.AddSet(&out.postponed[priority].Set)
	}
	scheduled.AddSet(&dirty)
	queuedRoutes.IntersectSet(&dirty)
	pending.AddSet(&queuedRoutes)
	if out.hasStaleRoutes && !out.isResumed { // The next transfer decides about the other prefixes that have a route.
		var transferred bitset.Set
		transferred.AddSet(&out.table.present)
		transferred.RemoveSet(&out.group.pending[priorityUrgent].Set)
		transferred.RemoveSet(&out.backlogs[priorityUrgent].Set)
		earlier.RemoveSet(&transferred)
	}
	earlier.AddSet(&out.advertised)
	earlier.IntersectSet(&scheduled)
	pending.AddSet(&earlier)
	return pending
}

// LoadPendingPrefixes gives a standby one family of copied. pending and excludedIDs hold the IDs of its NLRI and
// ExcludedNLRI, and the neighbor keeps them.
func (n *Neighbor) LoadPendingPrefixes(family route.Family, copied *PendingPrefixes, pending, excludedIDs bitset.Set, config *Config) {
	t := n.exporter.tables[family]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	out := n.findAdjRIBOut(t.family)
	if copied.IsAbsent[t.family] && (out == nil || out.isAbsent) {
		out = t.markStale(n, config)
	}
	switch {
	case out == nil:
	case out.isAbsent:
		out.earlier.AddSet(&pending)
		out.backlogs[priorityUrgent].extend(t.position).AddSet(&pending)
	default:
		out.pendingCopy = pendingCopy{pending, excludedIDs, copied.HasTable[t.family], copied.Sequence}
	}
}

// expandPendingPrefixes is part of a promotion. It adds each prefix that may have had a route at copiedSequence, unless that was excluded.
func (out *adjRIBOut) expandPendingPrefixes(promotion *Promotion) {
	if out.isTableCopied {
		for _, set := range []*bitset.Set{&out.table.present, promotion.Mirror.GetJournaled(), promotion.Unknown} {
			out.copiedIDs.AddDifference(set, &out.excludedIDs)
		}
	}
}

// ReleasePendingPrefixes follows a trim of the journal to sequence.
func (t *Table) ReleasePendingPrefixes(sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.iterateMembers {
		if member.copiedSequence < sequence {
			member.pendingCopy = pendingCopy{}
		}
	}
}

// listBatchesInReadOrder returns the batch of the last task and the queued ones, each once. It needs Table.mutex.
func (out *adjRIBOut) listBatchesInReadOrder() (batches []*exportBatch) {
	for _, queued := range slices.Concat(out.queues[priorityUrgent], out.queues[priorityBulk], []queuedBatch{out.current}) {
		if queued.batch != nil {
			batches = append(batches, queued.batch)
		}
	}
	slices.SortFunc(batches, func(a, b *exportBatch) int { return cmp.Compare(a.readIndex, b.readIndex) })
	return slices.Compact(batches)
}

// listAnnouncedPrefixes returns at least the prefixes that the batch announces.
func (b *exportBatch) listAnnouncedPrefixes() []uint32 {
	if !b.isEncoded() {
		return slices.Collect(b.prefixes.All())
	}
	index := 1
	for index < len(b.messages) && b.messages[index].source == route.NoSource {
		index++
	}
	return b.ids[b.messages[index-1].idEnd:]
}
