package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// ReplaceUnresolved follows SelectResolved. It moves each unresolved entry of the
// neighbor to the best known path, if there is one. The selection is asynchronous.
func (n *Neighbor) ReplaceUnresolved(family route.Family) {
	t := n.rib.tables[family]
	n.rib.runBetweenBatches(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for id := range t.maybeUnresolved.All() {
			if state := t.states.At(id); state.flags.has(flagUnresolved) && state.entry.Source == n.source {
				state.flags &^= flagPinned
				t.markDirty(id)
			}
		}
	})
	n.rib.selector.expedite.Notify()
}

// RemoveLoadedBackups follows a sweep or flush during a recovery. An entry from the cards keeps its
// backup port until the full selection, so it would outlast the neighbor's path. Sync waits for the removal.
func (n *Neighbor) RemoveLoadedBackups(family route.Family) {
	n.rib.selector.addBarrier(func() {
		if in := n.received[family]; in == n.rib.topology.Load().getAdjRIBIn(n.source, family) {
			in.table.programEntries(in.findOrphanedBackups(), func(entry *route.Entry) { entry.Backup = route.NoPort })
		}
	})
}

// findOrphanedBackups needs the selection lock.
func (in *adjRIBIn) findOrphanedBackups() (ids []uint32) {
	t := in.table
	if !t.isRecovering && t.unresolvedCount == 0 {
		return nil
	}
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	for id := range t.index.GetIDLimit() {
		state := t.states.At(id)
		if state.entry.Backup == in.rules.port && state.flags.has(flagPinned|flagUnresolved) && in.paths.Get(id) == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// programEntries applies edit, which must change nothing that a neighbor is sent, to the
// installed entries of allIDs. It needs the selection lock.
func (t *table) programEntries(allIDs []uint32, edit func(*route.Entry)) {
	var changes []route.Change
	for ids := range slices.Chunk(allIDs, selectionBatchSize) {
		changes = changes[:0]
		t.mutex.Lock()
		for _, id := range ids {
			edit(&t.states.At(id).entry)
			changes = append(changes, t.getChange(id))
		}
		if t.mirror != nil {
			t.mirror.uncompared.AddAll(ids)
		}
		t.mutex.Unlock()
		t.rib.publisher.program(t, changes, nil)
	}
}
