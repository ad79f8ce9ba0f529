package rib

import (
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// ExplainExport returns the path of prefix that WalkAdvertised would yield, with the terms of the export policy that it
// matches. If the neighbor gets none, the path has no attributes but a Reason.
func (n *Neighbor) ExplainExport(prefix route.Prefix) Path {
	advertised, isAdvertised := n.newAdvertisedLookup()(prefix)
	n.mutex.Lock()
	config := n.config
	n.mutex.Unlock()
	n.rib.recordLock.RLock()
	defer n.rib.recordLock.RUnlock()
	describe := func(t *table, id uint32) Route { return Route{Paths: []Path{n.evaluateExport(t, id, &config)}} }
	found, isFound := n.rib.lookup(prefix, describe)
	switch {
	case !isFound:
		return Path{Reason: export.ReasonNoBestPath}
	case isAdvertised:
		advertised.Paths[0].Terms = found.Paths[0].Terms
		return advertised.Paths[0]
	default:
		return found.Paths[0]
	}
}

// evaluateExport returns a path whose Reason applies only if the neighbor gets no route.
func (n *Neighbor) evaluateExport(t *table, id uint32, config *NeighborConfig) Path {
	path := Path{Source: t.copyState(id).entry.Source}
	path.Reason, path.Terms = n.output.Explain(t.family, id, n.rib.newExportConfig(config))
	if path.Reason == export.ReasonNoBestPath && path.Source == route.LocalSource {
		path.Reason = export.ReasonNotOriginated
	}
	return path
}
