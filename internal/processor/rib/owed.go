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
}

// owedCopy is a standby's OwedPrefixes of a connection, until the journal covers its watermark. exportTable.mutex guards it.
type owedCopy struct {
	owed         bitset.Set
	owedSequence uint64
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
	owed := new(bitset.Set)
	if out != nil {
		owed, copied.IsAbsent[t.family], *nlri = out.findOwedPrefixes(), out.isAbsent, out.written.ReadAfter(0)
	}
	e.mutex.Unlock()
	for id := range owed.All() {
		*nlri = t.index.AppendNLRI(*nlri, id)
	}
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
		if decodeErr != nil {
			return fmt.Errorf("decode the %s prefixes that are owed to %s: %w", t.family, n.address, decodeErr)
		}
		n.rib.runBetweenBatches(func() { err = n.loadOwedPrefixes(t, prefixes, &copied) })
		if err != nil {
			return err
		}
	}
	return nil
}

// loadOwedPrefixes needs the selection lock.
func (n *Neighbor) loadOwedPrefixes(t *table, prefixes []route.Prefix, copied *OwedPrefixes) error {
	if t.mirror == nil {
		return errNotStandby
	}
	var owed bitset.Set
	err := visitPrefixes(t, prefixes, func(prefix *route.Prefix) route.Prefix { return *prefix }, func(id uint32, _ *route.Prefix) {
		owed.Add(id)
		if t.states.At(id).entry.Source == route.NoSource {
			t.markDirty(id) // Only a selection finds that an ID is unused.
		}
	})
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
		out.owedCopy = owedCopy{owed, copied.Sequence}
	}
	return err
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
