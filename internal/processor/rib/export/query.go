package export

import (
	"net/netip"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// SentRoute is a route as a neighbor gets it. The zero value means no route.
type SentRoute struct {
	Source  route.SourceID
	NextHop netip.Addr
	// Attributes is a block of bgp.Attributes.Append with four-byte AS numbers.
	Attributes []byte
}

// RouteFinder is the reusable working memory of Find.
type RouteFinder struct{ encoder encoder }

// Find returns the route of the prefix id that the neighbor's stream has been sent or will be. It reports false if that
// depends on the next selection of the prefix. The caller holds the record and access locks shared.
func (f *RouteFinder) Find(n *Neighbor, family route.Family, id uint32) (sent SentRoute, isKnown bool) {
	out := n.sent[family].Load()
	if out == nil {
		return SentRoute{}, true
	}
	attributeID, rules, nextHop, isKnown := out.findSentRoute(id)
	f.encoder.rules = rules
	return f.encoder.encodePath(out.table, id, attributeID, nextHop, n.source), isKnown
}

// findSentRoute returns the published route of id, or 0, with the rules and the next hop that apply to it.
// It reports false if the prefix is outdated, and the neighbor may hold another route or needs the next one.
func (out *adjRIBOut) findSentRoute(id uint32) (attributeID uint32, rules *exportRules, nextHop []byte, isKnown bool) {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if out.group == nil {
		return 0, nil, nil, true
	}
	if t.outdated.Has(id) && (out.postponed[priorityUrgent].Has(id) || out.postponed[priorityBulk].Has(id) || t.inherited.Has(id)) {
		return 0, nil, nil, false
	}
	rules, _ = out.history.findSentRules(id, out.group.rules, exportPosition{})
	return *t.attributeIDs.At(id), rules, out.nextHop, true
}

// encodePath encodes a batch of one prefix, because an Adj-RIB-Out stores no
// attributes. It returns the zero value if receiver does not get the prefix.
func (e *encoder) encodePath(t *Table, id, attributeID uint32, field []byte, receiver route.SourceID) SentRoute {
	if attributeID == 0 && (e.rules == nil || t.findOriginatedDefault(e.rules) == nil) {
		return SentRoute{}
	}
	e.batch, e.ids, e.attributeIDs = new(exportBatch), append(e.ids[:0], id), append(e.attributeIDs[:0], attributeID)
	e.encodeBatch(t)
	message := e.batch.messages[1]
	if message.source == route.NoSource || message.source == receiver {
		return SentRoute{}
	}
	if !message.needsNextHop {
		field = e.batch.data[bgp.GetNextHopOffset(t.family):]
	}
	nextHop, _ := netip.AddrFromSlice(field[:bestpath.GetAddressSize(t.family)])
	// The block has two-byte AS numbers for a neighbor that needs them.
	parser := bgp.Parser{FourByteAS: e.rules.key.hasFourByteAS}
	if parser.ParseAttributes(e.block, false, &e.attributes) != nil {
		return SentRoute{}
	}
	return SentRoute{Source: message.source, NextHop: nextHop, Attributes: e.attributes.Append(nil, true)}
}

// Explain returns why the neighbor gets no route for the prefix id, if that is so, and the terms that the route matches.
// It uses the policy of config, because that of the group may have other names. It needs the locks of Find.
func (n *Neighbor) Explain(family route.Family, id uint32, config *Config) (reason string, terms []policy.MatchedTerm) {
	out := n.sent[family].Load()
	if out == nil {
		return ReasonNoSession, nil
	}
	attributeID, _, _, _ := out.findSentRoute(id)
	if attributeID == 0 {
		return ReasonNoBestPath, nil
	}
	exporter := routeExporter{rules: out.newExportRules(config)}
	records := out.table.locRIB.GetRecords()
	switch exporter.exportRecord(family, records.Get(attributeID), exporter.rules.policy.GetListMask(id)).source {
	case route.NoSource:
		reason = exporter.rejection
	case n.source:
		reason = ReasonSource
	default:
		reason = ReasonNotYetAdvertised
	}
	return reason, exporter.policy.ListMatchedTerms()
}

// HasUnknownRoutes reports whether the neighbor may hold routes of the previous processor that Find omits. hasUnresolvedRoutes
// tells whether the cards may hold an entry, of another source than the neighbor, whose route is unpublished.
func (n *Neighbor) HasUnknownRoutes(hasUnresolvedRoutes func(route.Family) bool) bool {
	for family := range n.sent {
		if out := n.sent[family].Load(); out != nil && out.hasUnknownRoutes(hasUnresolvedRoutes(out.table.family)) {
			return true
		}
	}
	return false
}

func (out *adjRIBOut) hasUnknownRoutes(hasUnresolvedRoutes bool) bool {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasUnresolvedRoutes && (out.hasStaleRoutes || out.isResumed) {
		return true
	}
	return out.group != nil && len(out.group.filters) > 0
}
