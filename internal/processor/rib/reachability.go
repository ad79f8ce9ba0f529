package rib

import (
	"slices"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// isPathReachable reports whether a path of view whose next hop is on port may be selected. A path through
// another port than its neighbor's also needs the link of its session: while that is down, its withdrawal cannot arrive.
func (t *topology) isPathReachable(view *adjRIBInView, port route.PortID) bool {
	return t.isPortUp(port, view.rules.family) && (port == view.rules.port || t.isSessionLinkUp(view.neighbor, view.rules.port))
}

// isSessionLinkUp reports whether port, which is that of neighbor, carries the family of its session.
// The neighbor itself need not answer: the routes of a route server that restarts stay usable.
func (t *topology) isSessionLinkUp(neighbor *Neighbor, port route.PortID) bool {
	return port == route.NoPort || t.isLinkUp(port, route.FamilyOf(neighbor.address))
}

// CountUnreachablePaths returns how many of FamilyCounters.Accepted have a next hop that is unreachable now.
// It reads the neighbor's paths only if there may be one, and in batches, so that import continues.
func (n *Neighbor) CountUnreachablePaths(family route.Family) int {
	counter := unreachableCounter{in: n.received[family], topology: n.rib.topology.Load()}
	for start, hasMore := uint32(0), true; hasMore; start += unreachableBatchSize {
		hasMore = false
		n.rib.runShared(func() { hasMore = counter.countBatch(start) })
	}
	return counter.pathCount
}

const unreachableBatchSize = 4096

type unreachableCounter struct {
	in        *adjRIBIn
	topology  *topology
	evaluator pathEvaluator
	cells     []uint32
	pathCount int
}

// countBatch counts the paths of the prefix IDs from start on, and reports whether further ones must be counted.
func (c *unreachableCounter) countBatch(start uint32) (hasMore bool) {
	in, view := c.in, &c.in.view
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	isUnreachable := func(port route.PortID) bool { return port != route.NoPort && !c.topology.isPathReachable(view, port) }
	if in.paths.Len() == 0 || !slices.ContainsFunc(view.ports, isUnreachable) {
		return false
	}
	c.cells = hotloop.Resize(c.cells, unreachableBatchSize)
	in.paths.ReadRange(c.cells, start)
	for offset, cell := range c.cells {
		if id := start + uint32(offset); cell != 0 && !in.unclassified.Has(id) {
			c.pathCount += hotloop.CountTrue(isUnreachable(c.evaluator.getExactClass(view, id, cell).Port))
		}
	}
	return start+unreachableBatchSize < in.table.index.GetIDLimit()
}
