package rib

import (
	"iter"
	"net/netip"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// WalkAdvertised is like RIB.Walk for the routes that the neighbor's stream has
// been sent or will be. Each has one path, with its exported attributes and next hop.
func (n *Neighbor) WalkAdvertised(family route.Family) iter.Seq[Route] {
	e := new(encoder)
	describe := func(t *table, id uint32) Route {
		if out := n.sent[family].Load(); out != nil {
			return Route{Prefix: t.index.GetPrefix(id), Paths: out.encodePath(e, id, n.source)}
		}
		return Route{}
	}
	return n.rib.walk(family, func(prefix route.Prefix) (Route, bool) {
		n.rib.exporter.encoding.RLock()
		defer n.rib.exporter.encoding.RUnlock()
		return n.rib.lookup(prefix, describe)
	})
}

// encodePath encodes a batch of one prefix, because an Adj-RIB-Out stores no
// attributes. It returns nil if receiver does not get the prefix.
func (out *adjRIBOut) encodePath(e *encoder, id uint32, receiver route.SourceID) []Path {
	t := out.table
	t.export.mutex.Lock()
	if out.group == nil || !t.export.present.Has(id) || out.findSentRules(id) == nil {
		t.export.mutex.Unlock()
		return nil
	}
	field, attributeID := out.nextHop, *t.export.attributeIDs.At(id)
	e.rules = out.findSentRules(id)
	t.export.mutex.Unlock()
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
// WalkAdvertised omits until their evaluation, or until their sources have resent them.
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
	if hasUnresolvedRoutes && (e.staleHolders.Has(uint32(source)) || out.resumedVersion != 0) {
		return true
	}
	return e.unknown.Len() > 0 || slices.ContainsFunc(e.earlierExports, func(earlier *earlierExport) bool {
		return (earlier.isMirrored || earlier.isProvisional) && earlier.prefixes.Len() > 0 && out.findEarlierRules(earlier) == nil
	})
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
