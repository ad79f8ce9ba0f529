package rib

import (
	"cmp"
	"math"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// portChange finds the prefixes of one table that a change of the ports can affect. A port that no path uses costs
// nothing, and another one a scan of the columns that use it. Its methods need the selection lock.
type portChange struct {
	table             *table
	previous, current *topology
	// reordered holds the used ports whose new cost compares differently with that of another.
	reordered bitset.Set
}

func (c *portChange) hasStateChanged(port route.PortID) bool {
	return c.previous.isPortUp(port, c.table.family) != c.current.isPortUp(port, c.table.family)
}

func (c *portChange) markAffectedPrefixes() {
	t := c.table
	for _, id := range t.localIDs {
		if c.hasStateChanged(t.states.At(id).localPort) {
			t.markDirty(id)
		}
	}
	// No class shows the port of an unclassified path or an unresolved entry.
	if hasOutdated := t.outdated.Len() > 0; hasOutdated || t.unresolvedCount > 0 {
		t.markStatesDirty(func(state *prefixState) bool {
			return (hasOutdated || state.flags.has(flagUnresolved)) && c.hasEntryChanged(state.entry)
		})
	}
	c.findReorderedPorts()
	for neighbor := range c.current.iterateNeighbors {
		c.markPaths(neighbor.received[t.family])
	}
}

func (c *portChange) hasEntryChanged(entry route.Entry) bool {
	return c.hasStateChanged(entry.Port) || slices.ContainsFunc(c.current.getMembers(entry.Backup), c.hasStateChanged)
}

// costChange holds the costs of one port.
type costChange struct{ previous, current uint32 }

func (c *portChange) getCostChange(port route.PortID) costChange {
	return costChange{c.previous.getPort(port).Cost, c.current.getPort(port).Cost}
}

// findReorderedPorts omits the ports that are or were down, since their cost has decided nothing.
func (c *portChange) findReorderedPorts() {
	if len(c.current.ports) <= int(route.FirstRecursiveNextHop) {
		return
	}
	var used bitset.Set
	for neighbor := range c.current.iterateNeighbors {
		for _, port := range neighbor.received[c.table.family].listUsedPorts() {
			if c.current.isPortUp(port, c.table.family) && !c.hasStateChanged(port) {
				used.Add(uint32(port))
			}
		}
	}
	var changes []costChange
	for port := range used.All() {
		changes = append(changes, c.getCostChange(route.PortID(port)))
	}
	isReordered := findReorderedCosts(changes)
	for port := range used.All() {
		if change := c.getCostChange(route.PortID(port)); isReordered[change] && change.previous != change.current {
			c.reordered.Add(port)
		}
	}
}

// findReorderedCosts returns those of changes that compare differently with another afterwards.
func findReorderedCosts(changes []costChange) map[costChange]bool {
	slices.SortFunc(changes, func(a, b costChange) int {
		return cmp.Or(cmp.Compare(a.previous, b.previous), cmp.Compare(a.current, b.current))
	})
	changes = slices.Compact(changes)
	isReordered := map[costChange]bool{}
	highest, lowest := int64(-1), int64(math.MaxInt64)
	for index, change := range changes {
		if index > 0 && change.previous == changes[index-1].previous {
			isReordered[change], isReordered[changes[index-1]] = true, true
		} else if int64(change.current) <= highest {
			isReordered[change] = true
		}
		highest = max(highest, int64(change.current))
	}
	for _, change := range slices.Backward(changes) {
		if int64(change.current) >= lowest {
			isReordered[change] = true
		}
		lowest = min(lowest, int64(change.current))
	}
	return isReordered
}

func (in *adjRIBIn) listUsedPorts() []route.PortID {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return in.view.ports
}

// markPaths schedules the selection of the neighbor's paths through the changed ports.
func (c *portChange) markPaths(in *adjRIBIn) {
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	view, ownPort := &in.view, in.rules.port
	if c.hasStateChanged(ownPort) || c.previous.isSessionLinkUp(in.neighbor, ownPort) != c.current.isSessionLinkUp(in.neighbor, ownPort) {
		in.markAllDirty()
		return
	}
	var toggled bitset.Set
	isAffected := false
	for _, port := range view.ports {
		if c.hasStateChanged(port) {
			toggled.Add(uint32(port))
		}
		isAffected = isAffected || toggled.Len() > 0 || c.reordered.Has(uint32(port))
	}
	if !isAffected {
		return
	}
	var evaluator pathEvaluator
	var lastCell uint32
	var isToggled, isReordered bool
	for id, cell := range in.paths.All() {
		if in.unclassified.Has(id) {
			continue // Its prefix is outdated.
		}
		if cell != lastCell || pathclass.GetIndex(cell) == pathclass.OverflowIndex {
			port := uint32(evaluator.getExactClass(view, id, cell).Port)
			lastCell, isToggled, isReordered = cell, toggled.Has(port), c.reordered.Has(port)
		}
		if isToggled || isReordered && hasOtherPort(c.table.states.At(id).entry) {
			in.markCellDirty(id, cell)
		}
	}
}

// hasOtherPort reports whether the usable paths of an entry may differ in their ports, and so in their costs.
func hasOtherPort(entry route.Entry) bool {
	return entry.Backup != route.NoPort || entry.Port == route.DiscardPort
}
