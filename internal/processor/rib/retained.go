package rib

import (
	"encoding/binary"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// Retention describes a standby's paths of one neighbor and family, whose connection does not continue.
type Retention struct {
	// IsRestarting is set if the deadline of the neighbor's own restart runs. It bounds
	// every path or, with HasStaleMarks, those that the neighbor has not resent.
	IsRestarting, HasStaleMarks bool
	// MayLackChanges is set unless the paths reflect all that the active processor has imported. Only the
	// installed best paths are then kept, because the mirror has no fingerprint of any other.
	MayLackChanges bool
}

// AdoptPaths precedes Promote. It makes the paths of the neighbors in retentions stale,
// and deletes those that the mirror shows to be outdated. ExpireStale spares the ones
// that the neighbor's own deadline does not bound.
//
// It returns the neighbors that may lack changes, and either lack the path of a mirrored
// entry or were connected. The others need not be awaited.
func (r *RIB) AdoptPaths(family route.Family, retentions map[*Neighbor]Retention) (incomplete map[*Neighbor]bool) {
	if len(retentions) == 0 {
		return nil
	}
	incomplete = map[*Neighbor]bool{}
	r.runBetweenBatches(func() {
		t := r.tables[family]
		check := mirrorCheck{table: t, topology: r.topology.Load()}
		for neighbor, retention := range retentions {
			neighbor.received[family].adoptPaths(retention)
			if retention.MayLackChanges {
				check.laggingSources.Add(uint32(neighbor.source))
			}
		}
		if check.laggingSources.Len() > 0 {
			t.selectAtOnce(t.takeDirty(nil)) // The check needs the selection of all replayed input.
		}
		t.updateMirror()
		for neighbor, retention := range retentions {
			if retention.MayLackChanges {
				check.correctPaths(neighbor.received[family], retention)
				neighbor.received[family].deleteUnconfirmedPaths()
				incomplete[neighbor] = !retention.IsRestarting || retention.HasStaleMarks
			}
		}
		for id := range t.findEntriesWithoutPath(&check.laggingSources).All() {
			incomplete[check.topology.neighbors[t.mirror.Entries.At(id).Entry.Source]] = true
		}
	})
	return incomplete
}

// adoptPaths needs the selection lock.
func (in *adjRIBIn) adoptPaths(retention Retention) {
	in.modify(func() {
		var spared bitset.Set
		switch {
		case !retention.IsRestarting || retention.HasStaleMarks && in.staleCount == 0:
			spared.AddAllBelow(in.table.index.GetIDLimit())
		case retention.HasStaleMarks:
			spared = in.refreshed
			spared.AddSet(&in.spared)
		}
		in.markAllStale()
		in.spared, in.publishesMarks = spared, in.publishesMarks || retention.HasStaleMarks
	})
	in.programStaleMarks()
}

// deleteUnconfirmedPaths needs the selection lock.
func (in *adjRIBIn) deleteUnconfirmedPaths() {
	var ids []uint32
	in.modify(func() {
		for id := range in.paths.All() {
			if in.table.mirror.Entries.At(id).Entry.Source != in.neighbor.source {
				ids = append(ids, id)
			}
		}
		in.deletePaths(ids)
	})
}

// findEntriesWithoutPath returns the mirrored entries of sources for which that source
// has no path. It needs the selection lock.
func (t *table) findEntriesWithoutPath(sources *bitset.Set) *bitset.Set {
	topology, missing := t.rib.topology.Load(), new(bitset.Set)
	idsBySource := make([][]uint32, len(topology.neighbors))
	for id := uint32(0); sources.Len() > 0 && int(id) < t.mirror.Entries.Len(); id++ {
		if source := t.mirror.Entries.At(id).Entry.Source; sources.Has(uint32(source)) {
			idsBySource[source] = append(idsBySource[source], id)
		}
	}
	for source := range sources.All() {
		in := topology.getAdjRIBIn(route.SourceID(source), t.family)
		in.mutex.RLock()
		for _, id := range idsBySource[source] {
			if in.paths.Get(id) == 0 {
				missing.Add(id)
			}
		}
		in.mutex.RUnlock()
	}
	return missing
}

// mirrorCheck compares retained paths with the mirror, which reflects the input that
// the standby lacks. Its methods need the selection lock.
type mirrorCheck struct {
	table    *table
	topology *topology
	// laggingSources holds the neighbors with Retention.MayLackChanges.
	laggingSources bitset.Set
	evaluator      pathEvaluator
	record         []byte
}

// correctPaths deletes the outdated paths of in. With HasStaleMarks, the mirror's marks override its own.
func (c *mirrorCheck) correctPaths(in *adjRIBIn, retention Retention) {
	m, source, port := c.table.mirror, in.neighbor.source, in.getPort()
	// A recent change may concern a path that is not the standby's best.
	var suspects bitset.Set
	suspects.AddSet(&m.differing)
	suspects.AddSet(m.GetJournaled())
	var outdatedIDs []uint32
	for id := range suspects.All() {
		if c.isOutdated(id, source, port) {
			outdatedIDs = append(outdatedIDs, id)
		}
	}
	in.modify(func() {
		in.deletePaths(outdatedIDs)
		for id := range m.differing.All() {
			switch installed := m.Entries.At(id).Entry; {
			case !retention.HasStaleMarks || installed.Source != source:
			case installed.Stale:
				in.spared.Remove(id)
			default:
				in.spared.Add(id)
			}
		}
	})
}

// isOutdated reports whether the active processor may have lacked the standby's path of id from source.
func (c *mirrorCheck) isOutdated(id uint32, source route.SourceID, port route.PortID) bool {
	switch selected, installed := c.table.states.At(id).entry, c.table.mirror.Entries.At(id).Entry; {
	case installed.Source == route.NoSource:
		return true
	case installed.Source == source:
		return !c.hasInstalledPath(id)
	case c.topology.hasBackup(installed, port):
		return selected.Source == source && c.hasInstalledPath(id)
	default:
		// An outdated best path can hide further ones. Replayed input that the FIB lacks proves nothing.
		return selected.Source != installed.Source && c.laggingSources.Has(uint32(selected.Source)) && c.hasInstalledPath(id)
	}
}

// hasInstalledPath reports whether the standby has the path of the mirrored entry of id, with its attributes.
func (c *mirrorCheck) hasInstalledPath(id uint32) bool {
	state, mirrored := c.table.states.At(id), c.table.mirror.Entries.At(id)
	if state.entry.Source == mirrored.Entry.Source && mirrored.HasAttributes(c.table.getFingerprint(state.attributeID)) {
		return true
	}
	in := c.topology.getAdjRIBIn(mirrored.Entry.Source, c.table.family)
	if in == nil {
		return false
	}
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	cell := in.paths.Get(id)
	if countAccepted(cell) == 0 {
		return false
	}
	c.evaluator.evaluateCell(&in.view, id, cell)
	c.record = bestpath.Append(c.record[:0], in.view.getOrigin(), &c.evaluator.attributes)
	return mirrored.HasAttributes(binary.LittleEndian.Uint64(c.record))
}
