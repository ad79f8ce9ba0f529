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
			loadedIDs, selectedIDs := in.findOrphanedBackups()
			in.table.removeBackups(loadedIDs, in.maySupplyBackup)
			in.table.selectAtOnce(selectedIDs)
		}
	})
}

// maySupplyBackup needs the selection lock. It leaves third-party next hops to RemoveWithdrawnBackups.
func (in *adjRIBIn) maySupplyBackup(port route.PortID) bool {
	return port == in.rules.port || in.rules.isLoopback && port.IsRecursive()
}

// findOrphanedBackups needs the selection lock. An entry that has been selected since the takeover
// keeps the backup of an awaited neighbor too, until its next selection.
func (in *adjRIBIn) findOrphanedBackups() (loadedIDs, selectedIDs []uint32) {
	t := in.table
	if !t.isRecovering && t.unresolvedCount == 0 {
		return nil, nil
	}
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	topology := t.rib.topology.Load()
	for id := range t.index.GetIDLimit() {
		state := t.states.At(id)
		mayBeOwn := topology.hasBackup(state.entry, in.rules.port) || in.maySupplyBackup(state.entry.Backup)
		switch {
		case !mayBeOwn || in.paths.Get(id) != 0:
		case state.flags.has(flagPinned | flagUnresolved):
			loadedIDs = append(loadedIDs, id)
		default:
			selectedIDs = append(selectedIDs, id)
		}
	}
	return loadedIDs, selectedIDs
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
	isLost := func(port route.PortID) bool { return lostPorts.Has(uint32(port)) || topology.hasLeftSubnet(port) }
	if lostPorts.Len() == 0 && !t.rib.nextHops.IsInUse() {
		return
	}
	var backupIDs []uint32
	var backups []route.PortID
	idsBySource := map[route.SourceID][]uint32{}
	for id := range t.index.GetIDLimit() {
		state := t.states.At(id)
		backups = topology.appendBackups(backups[:0], state.entry)
		if slices.ContainsFunc(backups, isLost) {
			backupIDs = append(backupIDs, id)
			t.markDirty(id)
		}
		if state.flags.has(flagUnresolved) && isLost(state.entry.Port) {
			idsBySource[state.entry.Source] = append(idsBySource[state.entry.Source], id)
			t.markDirty(id)
		}
	}
	for source, ids := range idsBySource {
		if in := topology.getAdjRIBIn(source, t.family); in != nil && in.getResendState().isAwaited {
			in.modify(func() { in.withdrawn.AddAll(ids) })
		}
	}
	t.removeBackups(backupIDs, isLost)
}

// removeBackups removes the matching backups and multipath members from the installed entries of ids. It needs the selection lock.
func (t *table) removeBackups(ids []uint32, matches func(route.PortID) bool) {
	topology := t.rib.topology.Load()
	t.programEntries(ids, func(entry *route.Entry) { topology.removeBackups(entry, matches) })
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
