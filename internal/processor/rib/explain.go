package rib

import (
	"nsfr/internal/wire/route"
)

// The reasons for which a neighbor is not sent a route, besides ReasonLeak.
const (
	ReasonNoSession        Reason = "no established session carries the family"
	ReasonNoBestPath       Reason = "no path is selected"
	ReasonNotOriginated    Reason = "the local route is not originated"
	ReasonWellKnown        Reason = "no-export, no-export-subconfed or no-advertise community"
	ReasonNotReflected     Reason = "learned over iBGP, and neither neighbor is a route reflector client"
	ReasonExportPolicy     Reason = "rejected by export policy"
	ReasonNoLocalNextHop   Reason = "the port has no address in the family"
	ReasonSource           Reason = "the best path is from this neighbor"
	ReasonNotYetAdvertised Reason = "the route fits no UPDATE of the session, or has just changed"
)

// ExplainExport returns the path of prefix that WalkAdvertised would yield, with the terms of the export policy that it
// matches. If the neighbor gets none, the path has no attributes but a Reason.
func (n *Neighbor) ExplainExport(prefix route.Prefix) Path {
	advertised, isAdvertised := n.newAdvertisedLookup()(prefix)
	n.mutex.Lock()
	config := n.config
	n.mutex.Unlock()
	n.rib.exporter.encoding.RLock()
	defer n.rib.exporter.encoding.RUnlock()
	describe := func(t *table, id uint32) Route { return Route{Paths: []Path{n.evaluateExport(t, id, &config)}} }
	found, isFound := n.rib.lookup(prefix, describe)
	switch {
	case !isFound:
		return Path{Reason: ReasonNoBestPath}
	case isAdvertised:
		advertised.Paths[0].Terms = found.Paths[0].Terms
		return advertised.Paths[0]
	default:
		return found.Paths[0]
	}
}

// evaluateExport uses the neighbor's own policy, because that of its group may have other names. The
// Reason of the result applies only if the neighbor gets no route.
func (n *Neighbor) evaluateExport(t *table, id uint32, config *NeighborConfig) Path {
	path, out := Path{Source: t.copyState(id).entry.Source}, n.sent[t.family].Load()
	if out == nil {
		path.Reason = ReasonNoSession
		return path
	}
	attributeID, _, _, _ := out.findSentRoute(id)
	if attributeID == 0 {
		path.Reason = ReasonNoBestPath
		if path.Source == route.LocalSource {
			path.Reason = ReasonNotOriginated
		}
		return path
	}
	exporter := routeExporter{rules: out.newExportRules(config, t.rib.topology.Load().settings.getIdentity())}
	records := t.getRecords()
	switch exporter.exportRecord(t.family, records.Get(attributeID), exporter.rules.policy.getListMask(id)).source {
	case route.NoSource:
		path.Reason = exporter.rejection
	case n.source:
		path.Reason = ReasonSource
	default:
		path.Reason = ReasonNotYetAdvertised
	}
	path.Terms = exporter.policy.ListMatchedTerms()
	return path
}
