package rib

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// OwedPrefixes is the part of an Adj-RIB-Out that a standby can derive neither from its own routes nor from a
// journal that starts at or before Sequence: the prefixes for which the neighbor may hold a route that has changed.
type OwedPrefixes struct {
	// Sequence is that of the last publication.
	Sequence uint64
	// IsAbsent is set if the neighbor retains routes without a connection.
	IsAbsent route.FamilySet
	NLRI     [route.FamilyCount][]byte
	// HasTable is set if every prefix of the FIB is owed too, except for those of ExcludedNLRI.
	// A re-export owes each neighbor most of them.
	HasTable     route.FamilySet
	ExcludedNLRI [route.FamilyCount][]byte
}

// owedCopy is a standby's OwedPrefixes of a connection, until the journal covers its watermark. exportTable.mutex guards it.
type owedCopy struct {
	owed, notOwed bitset.Set
	isTableOwed   bool
	owedSequence  uint64
}

// CopyOwedPrefixes delays the neighbor's export for about the time in which it encodes them.
func (n *Neighbor) CopyOwedPrefixes() (copied OwedPrefixes) {
	n.mutex.Lock() // No stream opens or closes.
	defer n.mutex.Unlock()
	n.rib.runShared(func() {
		copied.Sequence = math.MaxUint64
		for _, t := range n.rib.tables {
			n.appendOwedPrefixes(t, &copied)
		}
	})
	return copied
}

// appendOwedPrefixes needs n.mutex and the access lock.
func (n *Neighbor) appendOwedPrefixes(t *table, copied *OwedPrefixes) {
	e, nlri := &t.export, &copied.NLRI[t.family]
	connected := n.sent[t.family].Load()
	if connected != nil {
		connected.chunkMutex.Lock()
		defer connected.chunkMutex.Unlock()
	}
	e.mutex.Lock()
	out := n.findAdjRIBOut(t.family)
	copied.Sequence = min(copied.Sequence, e.overtaken.limitPosition(e.position).sequence)
	owed, excluded := new(bitset.Set), new(bitset.Set)
	if out != nil {
		owed, copied.IsAbsent[t.family], *nlri = out.findOwedPrefixes(), out.isAbsent, out.written.ReadAfter(0)
		excluded, copied.HasTable[t.family] = out.invertOwedPrefixes(owed)
	}
	e.mutex.Unlock()
	for id := range owed.All() {
		*nlri = t.index.AppendNLRI(*nlri, id)
	}
	for id := range excluded.All() {
		copied.ExcludedNLRI[t.family] = t.index.AppendNLRI(copied.ExcludedNLRI[t.family], id)
	}
}

// invertOwedPrefixes removes the prefixes with a route from owed, if fewer of those are excluded because the neighbor does not hold them.
// A successor repeats the table of a connection that is owed any, so the others cost no message. It needs the locks of findOwedPrefixes.
func (out *adjRIBOut) invertOwedPrefixes(owed *bitset.Set) (excluded *bitset.Set, isInverted bool) {
	e, excluded := &out.table.export, new(bitset.Set)
	if out.isAbsent || owed.Len() <= out.table.rib.exporter.limits.smallBatchSize {
		return excluded, false
	}
	excluded.AddDifference(&e.present, owed)
	excluded.RemoveSet(&out.advertised)
	if excluded.Len() >= owed.Len() {
		return new(bitset.Set), false
	}
	owed.RemoveSet(&e.present)
	return excluded, true
}

// findOwedPrefixes needs exportTable.mutex, and out.chunkMutex unless the neighbor is absent.
func (out *adjRIBOut) findOwedPrefixes() *bitset.Set {
	var due, queuedRoutes, earlier bitset.Set
	earlier.AddSet(&out.earlier)
	earlier.AddSet(out.getAdditions())
	// A queued announcement may yet be sent, although a later change is due.
	owed := new(bitset.Set)
	for _, batch := range out.listBatchesInReadOrder() {
		replaced := queuedRoutes.IntersectSparse(&batch.prefixes)
		owed.AddSparse(&replaced)
		queuedRoutes.AddAll(batch.listAnnouncedPrefixes())
		due.AddSparse(&batch.prefixes)
	}
	var dirty bitset.Set
	dirty.AddSet(&out.held.Set)
	for priority := range priorityCount {
		dirty.AddSet(&out.group.pending[priority].Set)
		dirty.AddSet(&out.backlogs[priority].Set)
		dirty.AddSet(&out.postponed[priority].Set)
	}
	due.AddSet(&dirty)
	queuedRoutes.RetainSet(&dirty)
	owed.AddSet(&queuedRoutes)
	if out.holdsStaleRoutes && !out.isResumed { // The next transfer decides about the other prefixes that have a route.
		var transferred bitset.Set
		transferred.AddSet(&out.table.export.present)
		transferred.RemoveSet(&out.group.pending[priorityUrgent].Set)
		transferred.RemoveSet(&out.backlogs[priorityUrgent].Set)
		earlier.RemoveSet(&transferred)
	}
	earlier.AddSet(&out.advertised)
	earlier.RetainSet(&due)
	owed.AddSet(&earlier)
	return owed
}

// LoadOwedPrefixes gives a standby the result of CopyOwedPrefixes. It replaces that of an earlier call for the same stream.
func (n *Neighbor) LoadOwedPrefixes(copied OwedPrefixes) (err error) {
	for _, t := range n.rib.tables {
		prefixes, decodeErr := bgp.DecodePrefixes(nil, t.family, copied.NLRI[t.family])
		excluded, exclusionErr := bgp.DecodePrefixes(nil, t.family, copied.ExcludedNLRI[t.family])
		if decodeErr = cmp.Or(decodeErr, exclusionErr); decodeErr != nil {
			return fmt.Errorf("decode the %s prefixes that are owed to %s: %w", t.family, n.address, decodeErr)
		}
		n.rib.runBetweenBatches(func() { err = n.loadOwedPrefixes(t, prefixes, excluded, &copied) })
		if err != nil {
			return err
		}
	}
	return nil
}

// loadOwedPrefixes needs the selection lock.
func (n *Neighbor) loadOwedPrefixes(t *table, prefixes, excluded []route.Prefix, copied *OwedPrefixes) error {
	if t.mirror == nil {
		return errNotStandby
	}
	var owed, excludedIDs bitset.Set
	addPrefixes := func(set *bitset.Set, added []route.Prefix) error {
		return visitPrefixes(t, added, func(prefix *route.Prefix) route.Prefix { return *prefix }, func(id uint32, _ *route.Prefix) {
			set.Add(id)
			if t.states.At(id).entry.Source == route.NoSource {
				t.markDirty(id) // Only a selection finds that an ID is unused.
			}
		})
	}
	err := cmp.Or(addPrefixes(&owed, prefixes), addPrefixes(&excludedIDs, excluded))
	e := &t.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	out := n.findAdjRIBOut(t.family)
	if copied.IsAbsent[t.family] && (out == nil || out.isAbsent) {
		out = t.markAdvertisedStale(n)
	}
	switch {
	case out == nil:
	case out.isAbsent:
		out.earlier.AddSet(&owed)
		out.backlogs[priorityUrgent].extend(e.position).AddSet(&owed)
	default:
		out.owedCopy = owedCopy{owed, excludedIDs, copied.HasTable[t.family], copied.Sequence}
	}
	return err
}

// expandOwedPrefixes is part of a promotion. It adds each prefix that may have had a route at owedSequence, unless that was excluded.
func (out *adjRIBOut) expandOwedPrefixes(unknown *bitset.Set) {
	if out.isTableOwed {
		for _, set := range []*bitset.Set{&out.table.export.present, &out.table.mirror.journaled, unknown} {
			out.owed.AddDifference(set, &out.notOwed)
		}
	}
}

// releaseOwedPrefixes follows a trim of the journal to sequence.
func (e *exportTable) releaseOwedPrefixes(sequence uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for member := range e.iterateMembers {
		if member.owedSequence < sequence {
			member.owedCopy = owedCopy{}
		}
	}
}

// listBatchesInReadOrder returns the batch of the last task and the queued ones, each once. It needs exportTable.mutex.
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
