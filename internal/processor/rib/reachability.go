package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// isPathReachable reports whether a path of view whose next hop is on port may be selected. A path through
// another port than its neighbor's also needs the link of its session: while that is down, its withdrawal cannot arrive.
func (t *topology) isPathReachable(view *adjRIBInView, port route.PortID) bool {
	return t.isPortUp(port, view.rules.family) && (port == view.rules.port || t.isSessionLinkUp(view.neighbor, view.rules.port))
}

// isSessionLinkUp reports whether port, which is that of neighbor, carries the family of its session.
func (t *topology) isSessionLinkUp(neighbor *Neighbor, port route.PortID) bool {
	return port == route.NoPort || t.isPortUp(port, route.FamilyOf(neighbor.address))
}

// CountUnreachablePaths returns how many of FamilyCounters.Accepted have a next hop that is unreachable now.
// It reads the neighbor's paths only if there may be one.
func (n *Neighbor) CountUnreachablePaths(family route.Family) (pathCount int) {
	n.rib.runShared(func() {
		in, topology := n.received[family], n.rib.topology.Load()
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		view := &in.view
		isUnreachable := func(class pathClass) bool {
			return class.port != route.NoPort && !topology.isPathReachable(view, class.port)
		}
		if !slices.ContainsFunc(view.classes, isUnreachable) && !view.hasOverflowClass() {
			return
		}
		var evaluator pathEvaluator
		for id, cell := range in.paths.All() {
			if !in.unclassified.Has(id) {
				pathCount += countTrue(isUnreachable(evaluator.getExactClass(view, id, cell)))
			}
		}
	})
	return pathCount
}
