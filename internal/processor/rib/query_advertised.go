package rib

import (
	"context"
	"iter"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// WalkAdvertised is like RIB.Walk for the routes that the neighbor's stream has
// been sent or will be. Each has one path, with its exported attributes and next hop.
// It waits for the selection of each outdated prefix whose route at the neighbor is unknown.
func (n *Neighbor) WalkAdvertised(family route.Family) iter.Seq[Route] {
	return n.rib.walk(family, n.newAdvertisedLookup())
}

func (n *Neighbor) newAdvertisedLookup() lookupFunc {
	finder, isKnown := new(export.RouteFinder), true
	describe := func(t *table, id uint32) (described Route) {
		var sent export.SentRoute
		sent, isKnown = finder.Find(n.output, t.family, id)
		if sent.Source != route.NoSource {
			path := Path{
				Source: sent.Source, NextHop: sent.NextHop, Port: t.copyState(id).entry.Port, Best: true, Attributes: sent.Attributes,
			}
			described = Route{Prefix: t.index.GetPrefix(id), Paths: []Path{path}}
		}
		if !isKnown {
			t.markDirty(id)
		}
		return described
	}
	lookup := func(prefix route.Prefix) (Route, bool) {
		n.rib.recordLock.RLock()
		defer n.rib.recordLock.RUnlock()
		isKnown = true
		return n.rib.lookup(prefix, describe)
	}
	return func(prefix route.Prefix) (found Route, isFound bool) {
		found, isFound = lookup(prefix)
		for !isKnown && n.rib.WaitSelected(context.Background()) == nil {
			found, isFound = lookup(prefix)
		}
		return found, isFound
	}
}

// hasUnresolvedRoutes reports whether the cards may hold an entry, of another source than
// receiver, whose attributes the export.Table lacks.
func (t *table) hasUnresolvedRoutes(receiver route.SourceID) bool {
	if t.rib.selector.isLoading.Load() {
		return true
	}
	if counts := t.publishedCounts.Load(); counts.unresolvedCount > counts.getUnresolvedCounts(receiver).total {
		return true
	}
	for published := range t.iterateUnpublished {
		if published.Flags.Has(export.RouteIsResolved) && published.PreviousSource != receiver {
			return true
		}
	}
	return false
}

// WatchExport returns a function that reports whether a stream has opened or closed since.
// WalkAdvertised yields nothing while there is none, so it may then have skipped routes.
func (n *Neighbor) WatchExport() (hasChanged func() bool) {
	return n.output.WatchStreams()
}

// HasUnknownAdvertisements reports whether the neighbor may hold routes of the previous processor that
// WalkAdvertised omits until their sources have resent them, or until the full selection.
func (n *Neighbor) HasUnknownAdvertisements() bool {
	return n.output.HasUnknownRoutes(func(family route.Family) bool { return n.rib.tables[family].hasUnresolvedRoutes(n.source) })
}
