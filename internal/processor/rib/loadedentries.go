package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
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
		mayBeOwn := state.entry.Backup == in.rules.port || in.rules.isLoopback && state.entry.Backup.IsRecursive()
		if mayBeOwn && state.flags.has(flagPinned|flagUnresolved) && in.paths.Get(id) == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// AbandonUnreachableEntries follows FinishLoading or Promote. It removes from the inherited entries
// the ports that have no peer in their family, because a commit has preceded the takeover.
func (r *RIB) AbandonUnreachableEntries() {
	r.runBetweenBatches(func() {
		for _, t := range r.tables {
			t.abandonPorts(func(port route.PortID) bool { return !r.topology.Load().getPort(port).Peers[t.family].IsValid() })
		}
	})
}

// abandonPorts follows a change of the next hop that some ports lead to. An entry from the cards names no next
// hop, so its source counts as having withdrawn it, and a backup port is removed. It needs the selection lock.
func (t *table) abandonPorts(hasLostNextHop func(route.PortID) bool) {
	if !t.isRecovering && t.unresolvedCount == 0 {
		return
	}
	topology := t.rib.topology.Load()
	var lostPorts bitset.Set
	for _, port := range topology.ports {
		if port.ID >= route.FirstPort && !port.ID.IsRecursive() && hasLostNextHop(port.ID) {
			lostPorts.Add(uint32(port.ID))
		}
	}
	if lostPorts.Len() == 0 {
		return
	}
	var backupIDs []uint32
	idsBySource := map[route.SourceID][]uint32{}
	for id := range t.index.GetIDLimit() {
		state := t.states.At(id)
		if lostPorts.Has(uint32(state.entry.Backup)) {
			backupIDs = append(backupIDs, id)
			t.markDirty(id)
		}
		if state.flags.has(flagUnresolved) && lostPorts.Has(uint32(state.entry.Port)) {
			idsBySource[state.entry.Source] = append(idsBySource[state.entry.Source], id)
			t.markDirty(id)
		}
	}
	for source, ids := range idsBySource {
		if in := topology.getAdjRIBIn(source, t.family); in != nil && in.getResendState().isAwaited {
			in.modify(func() { in.withdrawn.AddAll(ids) })
		}
	}
	t.programEntries(backupIDs, func(entry *route.Entry) { entry.Backup = route.NoPort })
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
