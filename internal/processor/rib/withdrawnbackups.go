package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// RemoveWithdrawnBackups removes from the entries that a recovery has taken from the cards each backup port
// whose neighbors neither have an accepted path nor may resend one. A card would otherwise forward to such a neighbor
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
	neighborsByPort := map[route.PortID][]*adjRIBIn{}
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		in := neighbor.received[t.family]
		if port := in.getPort(); port != route.NoPort {
			neighborsByPort[port] = append(neighborsByPort[port], in)
		}
	}
	var idsByPort [][]uint32
	for port := range neighborsByPort {
		idsByPort = append(idsByPort, make([][]uint32, max(int(port)+1-len(idsByPort), 0))...)
	}
	for id := range t.index.GetIDLimit() {
		if port := int(t.states.At(id).entry.Backup); port != int(route.NoPort) && port < len(idsByPort) {
			idsByPort[port] = append(idsByPort[port], id)
		}
	}
	for port, neighbors := range neighborsByPort {
		ids := idsByPort[port]
		for _, in := range neighbors {
			ids = in.removePossiblePaths(ids)
		}
		withdrawnIDs = append(withdrawnIDs, ids...)
	}
	return withdrawnIDs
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
