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
		topology := r.topology.Load()
		loopbackPort := topology.findLoopbackPort(family)
		for port, withdrawnIDs := range t.findWithdrawnBackups() {
			var loadedIDs []uint32
			for _, id := range withdrawnIDs {
				if t.states.At(id).flags.has(flagPinned | flagUnresolved) {
					loadedIDs = append(loadedIDs, id)
				} else {
					t.markDirty(id) // Its backup may also be the path of a third neighbor, so selection decides.
					r.selector.wake.Notify()
				}
			}
			t.removeBackups(loadedIDs, func(backup route.PortID) bool { return int(topology.getBackupOwner(backup, loopbackPort)) == port })
		}
	})
}

// findWithdrawnBackups returns the prefixes for each port, under which a base port has those of its attached next hops.
// It needs the selection lock.
func (t *table) findWithdrawnBackups() (idsByPort [][]uint32) {
	if !t.isRecovering && t.unresolvedCount == 0 {
		return nil
	}
	topology := t.rib.topology.Load()
	idsByPort = make([][]uint32, min(len(topology.ports), int(route.FirstRecursiveNextHop)))
	loopbackPort := topology.findLoopbackPort(t.family)
	var backups []route.PortID
	for id := range t.index.GetIDLimit() {
		backups = topology.appendBackups(backups[:0], t.states.At(id).entry)
		for _, backup := range backups {
			if port := topology.getBackupOwner(backup, loopbackPort); port >= route.FirstPort && int(port) < len(idsByPort) {
				idsByPort[port] = append(idsByPort[port], id)
			}
		}
	}
	// As on a card, a backup belongs to the neighbors on its port. It may also be a third-party next hop: of a neighbor
	// on its subnet or, if the port has no neighbor, of one that may use any.
	hasNeighbor, unrestricted, routeServers := make([]bool, len(idsByPort)), []*adjRIBIn{}, []*adjRIBIn{}
	for neighbor := range topology.iterateNeighbors {
		in := neighbor.received[t.family]
		if port := in.rules.port; int(port) < len(idsByPort) {
			idsByPort[port], hasNeighbor[port] = in.removePossiblePaths(idsByPort[port]), true
		}
		if !in.rules.enforcesLink {
			unrestricted = append(unrestricted, in)
		}
		if in.mayUseOtherHosts() {
			routeServers = append(routeServers, in)
		}
	}
	for port := range idsByPort {
		for index := 0; !hasNeighbor[port] && len(idsByPort[port]) > 0 && index < len(unrestricted); index++ {
			idsByPort[port] = unrestricted[index].removePossiblePaths(idsByPort[port])
		}
		for _, in := range routeServers {
			if in.rules.basePort == topology.ports[port].BasePort {
				idsByPort[port] = in.removePossiblePaths(idsByPort[port])
			}
		}
	}
	return idsByPort
}

// findLoopbackPort returns the port that all loopback neighbors have, or route.NoPort without one.
func (t *topology) findLoopbackPort(family route.Family) route.PortID {
	for neighbor := range t.iterateNeighbors {
		if rules := neighbor.received[family].rules; rules.isLoopback {
			return rules.port
		}
	}
	return route.NoPort
}

// getBackupOwner returns the port of the neighbors that can supply backup.
func (t *topology) getBackupOwner(backup, loopbackPort route.PortID) route.PortID {
	if backup.IsRecursive() {
		return loopbackPort
	}
	return t.getSupplyingPort(backup)
}

// mayUseOtherHosts reports whether the neighbor is known to send the next hops of other hosts on its subnet.
func (in *adjRIBIn) mayUseOtherHosts() bool {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.rules.isRouteServer() || in.rules.basePort != route.NoPort && in.view.hasThirdPartyPort()
}

// removePossiblePaths removes from ids the prefixes for which the neighbor has an accepted path, or may resend one.
func (in *adjRIBIn) removePossiblePaths(ids []uint32) []uint32 {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return slices.DeleteFunc(ids, func(id uint32) bool {
		cell := in.paths.Get(id)
		return countAccepted(cell) != 0 || cell == 0 && in.isAwaited && !in.hasExpiredMarks && !in.withdrawn.Has(id)
	})
}
