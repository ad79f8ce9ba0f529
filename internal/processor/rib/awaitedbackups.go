package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// An entry from the cards does not name the sources of its backups. A backup is awaited while any neighbor that can
// supply its next hop may still resend the prefix, be that a port, another host on a subnet or a recursive next hop.

// findAwaitedBackup lists in w.awaitedBackups the item's backups that are up and awaited. The next hop of an entry
// whose source is a guess counts as its first. It returns a neighbor that may supply the first, or nil.
func (w *worker) findAwaitedBackup(item *selectionItem, rowIndex int) *Neighbor {
	if len(w.awaitedByPort) == 0 {
		return nil
	}
	entry := item.state.entry
	w.awaitedBackups = w.awaitedBackups[:0]
	if item.state.flags.has(flagUnresolved) && entry.Flags&route.HasGuessedSource != 0 && !item.isAwaited && item.resent.View == nil {
		w.awaitedBackups = append(w.awaitedBackups, entry.Port)
	}
	w.awaitedBackups = slices.DeleteFunc(w.topology.appendBackups(w.awaitedBackups, entry), func(port route.PortID) bool {
		return !w.topology.isPortUp(port, w.table.family) || w.findAwaitedSupplier(port, rowIndex) == nil
	})
	if len(w.awaitedBackups) == 0 {
		return nil
	}
	return w.findAwaitedSupplier(w.awaitedBackups[0], rowIndex)
}

// findAwaitedSupplier returns a neighbor that may resend the prefix of a row with the next hop port, or nil.
func (w *worker) findAwaitedSupplier(port route.PortID, rowIndex int) *Neighbor {
	mayResend := func(in *adjRIBIn) bool {
		return in != nil && w.getCell(in.neighbor.source, rowIndex) == 0 && in.mayResend(w.openIDs[rowIndex])
	}
	if int(port) < len(w.awaitedByPort) && mayResend(w.awaitedByPort[port]) {
		return w.awaitedByPort[port].neighbor
	}
	for _, in := range w.awaitedIndirectly {
		if in.maySupplyIndirectly(w.topology, port) && mayResend(in) {
			return in.neighbor
		}
	}
	return nil
}

func (in *adjRIBIn) hasIndirectNextHops() bool { return in.rules.isLoopback || in.mayUseOtherHosts() }

// maySupplyIndirectly applies to a neighbor for which hasIndirectNextHops is true. It needs the selection lock.
func (in *adjRIBIn) maySupplyIndirectly(topology *topology, port route.PortID) bool {
	if in.rules.isLoopback || port.IsRecursive() {
		return in.rules.isLoopback && port.IsRecursive()
	}
	return in.rules.basePort == topology.getSupplyingPort(port) || in.rules.basePort == topology.getPort(port).BasePort
}
