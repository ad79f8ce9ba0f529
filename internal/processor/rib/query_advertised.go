package rib

import (
	"context"
	"iter"
	"net/netip"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// WalkAdvertised is like RIB.Walk for the routes that the neighbor's stream has
// been sent or will be. Each has one path, with its exported attributes and next hop.
// It waits for the selection of each outdated prefix whose route at the neighbor is unknown.
func (n *Neighbor) WalkAdvertised(family route.Family) iter.Seq[Route] {
	return n.rib.walk(family, n.newAdvertisedLookup())
}

func (n *Neighbor) newAdvertisedLookup() lookupFunc {
	e, isKnown := new(encoder), true
	describe := func(t *table, id uint32) (described Route) {
		if out := n.sent[t.family].Load(); out != nil {
			described.Prefix = t.index.GetPrefix(id)
			attributeID, rules, nextHop, isRouteKnown := out.findSentRoute(id)
			isKnown, e.rules = isRouteKnown, rules
			described.Paths = e.encodePath(t, id, attributeID, nextHop, n.source)
		}
		if !isKnown {
			t.markDirty(id)
		}
		return described
	}
	lookup := func(prefix route.Prefix) (Route, bool) {
		n.rib.exporter.encoding.RLock()
		defer n.rib.exporter.encoding.RUnlock()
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

// findSentRoute returns the published route of id, or 0, with the rules and the next hop that apply to it.
// It reports false if the prefix is outdated, and the neighbor may hold another route or needs the next one.
func (out *adjRIBOut) findSentRoute(id uint32) (attributeID uint32, rules *exportRules, nextHop []byte, isKnown bool) {
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if out.group == nil {
		return 0, nil, nil, true
	}
	if e.outdated.Has(id) && (out.postponed[priorityUrgent].Has(id) || out.postponed[priorityBulk].Has(id) || e.inherited.Has(id)) {
		return 0, nil, nil, false
	}
	rules, _ = out.unchecked.findSentRules(id, out.group.rules, exportPosition{})
	return *e.attributeIDs.At(id), rules, out.nextHop, true
}

// encodePath encodes a batch of one prefix, because an Adj-RIB-Out stores no
// attributes. It returns nil if receiver does not get the prefix.
func (e *encoder) encodePath(t *table, id, attributeID uint32, field []byte, receiver route.SourceID) []Path {
	if attributeID == 0 {
		return nil
	}
	e.batch, e.ids, e.attributeIDs = new(exportBatch), append(e.ids[:0], id), append(e.attributeIDs[:0], attributeID)
	e.encodeBatch(t)
	message := e.batch.messages[1]
	if message.source == route.NoSource || message.source == receiver {
		return nil
	}
	if !message.needsNextHop {
		field = e.batch.data[bgp.GetNextHopOffset(t.family):]
	}
	nextHop, _ := netip.AddrFromSlice(field[:getAddressSize(t.family)])
	// The block has two-byte AS numbers for a neighbor that needs them.
	parser := bgp.Parser{FourByteAS: e.rules.key.hasFourByteAS}
	if parser.ParseAttributes(e.block, false, &e.attributes) != nil {
		return nil
	}
	return []Path{{Source: message.source, NextHop: nextHop, Port: t.copyState(id).entry.Port, Best: true, Attributes: e.attributes.Append(nil, true)}}
}

// HasUnknownAdvertisements reports whether the neighbor may hold routes of the previous processor that
// WalkAdvertised omits until their sources have resent them, or until the full selection.
func (n *Neighbor) HasUnknownAdvertisements() bool {
	for family := range n.sent {
		if out := n.sent[family].Load(); out != nil && out.hasUnknownAdvertisements() {
			return true
		}
	}
	return false
}

func (out *adjRIBOut) hasUnknownAdvertisements() bool {
	e, source := &out.table.export, out.stream.neighbor.source
	hasUnresolvedRoutes := out.table.hasUnresolvedRoutes(source)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if hasUnresolvedRoutes && (out.holdsStaleRoutes || out.isResumed) {
		return true
	}
	return out.group != nil && len(out.group.filters) > 0
}

// hasUnresolvedRoutes reports whether the cards may hold an entry, of another source than
// receiver, whose attributes the exportTable lacks.
func (t *table) hasUnresolvedRoutes(receiver route.SourceID) bool {
	if t.rib.selector.isLoading.Load() {
		return true
	}
	if counts := t.publishedCounts.Load(); counts.unresolvedCount > counts.getUnresolvedCounts(receiver).total {
		return true
	}
	for published := range t.iterateUnpublished {
		if published.flags.has(routeIsResolved) && published.previousSource != receiver {
			return true
		}
	}
	return false
}

// WatchExport returns a function that reports whether a stream has opened or closed since.
// WalkAdvertised yields nothing while there is none, so it may then have skipped routes.
func (n *Neighbor) WatchExport() (hasChanged func() bool) {
	loadSent := func() (sent [route.FamilyCount]*adjRIBOut) {
		for family := range sent {
			sent[family] = n.sent[family].Load()
		}
		return sent
	}
	initial := loadSent()
	return func() bool { return loadSent() != initial }
}
