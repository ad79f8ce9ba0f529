package processor

import (
	"net/netip"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// retainedNeighbor is a neighbor whose paths the standby held, but whose session does not continue.
type retainedNeighbor struct {
	replication.Retained
	// isComplete lists the families in which each of its FIB entries has a path.
	isComplete route.FamilySet
}

func indexRetained(list []replication.Retained) map[netip.Addr]*retainedNeighbor {
	neighbors := map[netip.Addr]*retainedNeighbor{}
	for _, retained := range list {
		neighbors[retained.Neighbor] = &retainedNeighbor{Retained: retained}
	}
	return neighbors
}

// hasPaths accepts a nil receiver.
func (r *retainedNeighbor) hasPaths(family route.Family) bool {
	return r != nil && r.isComplete[family]
}

// adoptRetainedPaths precedes the promotion. It keeps the retained paths as stale ones
// where the config and the cards' directory allow that, and deletes the others.
func (a *active) adoptRetainedPaths(current *layout, inherited inheritance) {
	for _, family := range route.Families {
		retentions := map[*rib.Neighbor]rib.Retention{}
		for address, retained := range inherited.retained {
			retention, isUsable := retained.PrepareAdoption(inherited.snapshot.Directory.Neighbors[current.sources[address]], family)
			configured := current.config.FindNeighbor(address)
			isUsable = isUsable && retained.Routes == a.tables.routes[address] && current.config.keepsConnection(inherited.config, address) &&
				inherited.getRestartingEntry(current, configured).Families[family].Up
			if isUsable && retained.Routes.CheckMaximumPrefixes(configured.MaximumPrefixes) == nil {
				retentions[retained.Routes] = retention
				continue
			}
			if isUsable && !retention.MayLackChanges {
				inherited.checkRetainedLimit(retained.Routes, configured, family)
			}
			retained.Routes.Flush(family)
		}
		incomplete := a.rib.AdoptPaths(family, retentions)
		for _, retained := range inherited.retained {
			_, isAdopted := retentions[retained.Routes]
			retained.isComplete[family] = isAdopted && !incomplete[retained.Routes]
		}
	}
}

// checkRetainedLimit ends the restart of a neighbor whose routes exceed its limit, as the commit of that limit does.
// The previous processor may not have applied the commit.
func (i inheritance) checkRetainedLimit(routes *rib.Neighbor, configured *config.Neighbor, family route.Family) {
	if err := routes.CheckRetainedPrefixes(family, configured.MaximumPrefixes); err != nil {
		i.failures[configured.Address] = err
	}
}

// enforceUnresolvedLimits is checkRetainedLimit for the neighbors of which only the FIB entries are known. It follows their loading.
func (a *active) enforceUnresolvedLimits() {
	current := a.topology.Load()
	for _, configured := range current.config.Neighbors {
		n := current.neighbors[configured.Address]
		if n.inheritedLimit == configured.MaximumPrefixes {
			continue
		}
		if err := n.routes.CheckUnresolvedPrefixes(n.inheritedLimit, configured.MaximumPrefixes); err != nil {
			n.peer.FailAndWait(err)
		}
		n.publishEntry(func(entry *fib.Neighbor) {
			if entry.MaximumPrefixes == n.inheritedLimit { // Otherwise a commit has replaced both.
				entry.MaximumPrefixes = configured.MaximumPrefixes
			}
		})
	}
}

// adoptRetained precedes the start of the session. retained may be nil.
func (n *neighbor) adoptRetained(retained *retainedNeighbor) {
	if retained == nil || retained.isComplete == (route.FamilySet{}) {
		return
	}
	n.hasAdoptedPaths = retained.isComplete
	for _, family := range route.Families {
		// If the deadline of the neighbor's own restart bounds every path and comes first, the takeover awaits nothing.
		state := &n.replicated.Families[family]
		if n.hasAdoptedPaths[family] && n.adoptedAllStale[family] && !state.RecoveryDeadline.Before(state.StaleDeadline.Add(state.StaleExtension)) {
			n.finished[family], state.RecoveryDeadline = true, fib.Deadline{}
		}
	}
}

// announceSweeps precedes the sweeps of families that the neighbor's input does not show.
func (n *neighbor) announceSweeps(families route.FamilySet) {
	n.publishEntry(func(entry *fib.Neighbor) {
		for family, isSwept := range families {
			entry.Swept[family] = entry.Swept[family] || isSwept
		}
	})
}

// resumeSweeps removes the marked entries of the families whose sweep the previous processor has announced
// but not finished. It precedes the start of the session.
func (n *neighbor) resumeSweeps(announced route.FamilySet) {
	for _, family := range route.Families {
		if announced[family] && n.adopted.HasStaleMarks[family] {
			n.routes.ExpireStale(family)
		}
	}
}
