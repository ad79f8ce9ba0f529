package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// RemoveWithdrawnBackups removes from the entries that a recovery has taken from the cards each backup port
// for which no neighbor has an accepted path or may resend one. A card would otherwise forward to that port
// once the best path fails or expires. One pass serves all neighbors.
func (r *RIB) RemoveWithdrawnBackups(family route.Family) {
	t := r.tables[family]
	r.selector.addBarrier(func() {
		var loadedIDs []uint32
		withdrawnIDs := t.findWithdrawnBackups()
		t.mutex.Lock()
		for _, id := range withdrawnIDs {
			if t.states.At(id).flags.has(flagPinned | flagUnresolved) {
				loadedIDs = append(loadedIDs, id)
			} else {
				t.markDirty(id) // Its backup may also be the path of a third neighbor, so selection decides.
				r.selector.wake.Notify()
			}
		}
		t.mutex.Unlock()
		t.programEntries(loadedIDs, func(entry *route.Entry) { entry.Backup = route.NoPort })
	})
}

// findWithdrawnBackups needs the selection lock.
func (t *table) findWithdrawnBackups() (withdrawnIDs []uint32) {
	if !t.isRecovering && t.unresolvedCount == 0 {
		return nil
	}
	topology := t.rib.topology.Load()
	idsByPort := make([][]uint32, len(topology.ports))
	for id := range t.index.GetIDLimit() {
		if port := t.states.At(id).entry.Backup; port >= route.FirstPort && int(port) < len(idsByPort) && !port.IsRecursive() {
			idsByPort[port] = append(idsByPort[port], id)
		}
	}
	// As on a card, a backup belongs to the neighbors on its port. Without one, it may be a third-party next hop.
	hasNeighbor, unrestricted := make([]bool, len(idsByPort)), []*adjRIBIn{}
	for neighbor := range topology.iterateNeighbors {
		in := neighbor.received[t.family]
		if port := in.getPort(); int(port) < len(idsByPort) {
			idsByPort[port], hasNeighbor[port] = in.removePossiblePaths(idsByPort[port]), true
		}
		if in.mayUseOtherPorts() {
			unrestricted = append(unrestricted, in)
		}
	}
	for port, ids := range idsByPort {
		for index := 0; !hasNeighbor[port] && len(ids) > 0 && index < len(unrestricted); index++ {
			ids = unrestricted[index].removePossiblePaths(ids)
		}
		withdrawnIDs = append(withdrawnIDs, ids...)
	}
	return withdrawnIDs
}

func (in *adjRIBIn) mayUseOtherPorts() bool {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return !in.rules.enforcesLink
}

// removePossiblePaths removes from ids the prefixes for which the neighbor has an accepted path, or may resend one.
func (in *adjRIBIn) removePossiblePaths(ids []uint32) []uint32 {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return slices.DeleteFunc(ids, func(id uint32) bool {
		cell := in.paths.Get(id)
		return countAccepted(cell) != 0 || cell == 0 && in.isAwaited && !in.withdrawn.Has(id)
	})
}
