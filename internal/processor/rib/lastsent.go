package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// maxRepeatedWithdrawalCount is the number of a connection's last withdrawals that the next one repeats,
// because BGP acknowledges none. They precede the table, and 4,096 IPv4 prefixes take 16 KiB.
const maxRepeatedWithdrawalCount = 4096

// sentRecord is what a stream passes to the next one of a neighbor that retains its routes.
type sentRecord struct {
	// retained holds the prefixes for which an earlier stream may have left the neighbor a route.
	retained bitset.Set
	// withdrawn holds the latest withdrawals, which the neighbor may not have received.
	withdrawn []route.Prefix
	missedChanges
}

// recordWithdrawals needs out.chunkMutex.
func (out *adjRIBOut) recordWithdrawals(ids []uint32) {
	if len(out.withdrawn) >= 2*maxRepeatedWithdrawalCount {
		out.withdrawn = slices.Delete(out.withdrawn, 0, len(out.withdrawn)-maxRepeatedWithdrawalCount)
	}
	for _, id := range ids[max(len(ids)-maxRepeatedWithdrawalCount, 0):] {
		out.withdrawn = append(out.withdrawn, out.table.index.GetPrefix(id))
	}
}

// saveSentRecord follows the last chunk of out. It needs out.chunkMutex and exportTable.mutex.
func (out *adjRIBOut) saveSentRecord() {
	out.recordDeferredBatch()
	out.takeRetention()
	out.retained.AddSet(&out.advertised)
	out.withdrawn = out.withdrawn[max(len(out.withdrawn)-maxRepeatedWithdrawalCount, 0):]
	out.stream.neighbor.lastSent[out.table.family], out.sentRecord = out.sentRecord, sentRecord{}
}

// takeSentRecord precedes the first chunk of out. It needs exportTable.mutex.
func (out *adjRIBOut) takeSentRecord() {
	n, family := out.stream.neighbor, out.table.family
	if out.table.export.staleHolders.Has(uint32(n.source)) {
		out.sentRecord, out.continuesLastStream = n.lastSent[family], true
	}
	n.lastSent[family] = sentRecord{}
}

// repeatWithdrawals buffers the inherited withdrawals that no later route has superseded. It precedes the first chunk.
func (x *streamExporter) repeatWithdrawals(out *adjRIBOut) {
	t, e := out.table, &out.table.export
	var prefixes []route.Prefix
	t.rib.runShared(func() {
		out.chunkMutex.Lock()
		defer out.chunkMutex.Unlock()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		for _, prefix := range out.withdrawn {
			if id, hasID := t.index.Find(prefix); hasID && (out.retained.Has(id) || e.present.Has(id)) {
				out.retained.Add(id) // Its turn in the transfer decides.
			} else {
				prefixes = append(prefixes, prefix)
			}
		}
	})
	x.appendWithdrawals(t.family, len(prefixes), func(nlri []byte, index int) []byte { return bgp.AppendPrefix(nlri, prefixes[index]) })
}

// displaceUnsentWithdrawals makes the next stream begin with the withdrawals that the last one had yet to send.
func (n *Neighbor) displaceUnsentWithdrawals(t *table) {
	n.rib.runShared(func() { // No ID is freed meanwhile.
		e, lost := &t.export, bitset.Set{}
		e.mutex.Lock()
		lost.AddSet(&n.lastSent[t.family].retained)
		lost.RemoveSet(&e.present)
		e.mutex.Unlock()
		t.mutex.Lock()
		for id := range lost.All() {
			if state := t.states.At(id); state.attributeID != 0 || state.flags.has(flagUnresolved|flagInherited) {
				lost.Remove(id)
			}
		}
		t.mutex.Unlock()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.displaced.AddSet(&lost)
		if retained := n.retainedPrefixes[t.family]; retained != nil {
			retained.AddSet(&lost)
		}
	})
}

// forgetRetained removes freeIDs from every sentRecord. It needs exclusive access and exportTable.mutex.
func (t *table) forgetRetained(freeIDs []uint32) {
	var free bitset.Set
	free.AddAll(freeIDs)
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		neighbor.lastSent[t.family].retained.RemoveSet(&free)
	}
	for member := range t.export.iterateMembers {
		member.retained.RemoveSet(&free)
	}
}
