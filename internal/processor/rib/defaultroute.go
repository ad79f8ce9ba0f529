package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/route"
)

// A neighbor with default_originate is sent a default route for whatever record the default prefix has. While any
// neighbor has that setting, the prefix always has a record. If no route provides one, it is of bestpath.KindPlaceholder, which
// no other neighbor is sent, and its FIB entry has no port, so that packets find no route.
// Takeovers and commits thus treat it like any other route.

// originateDefaultRoute applies the settings of all neighbors. The caller holds the selection lock.
func (t *table) originateDefaultRoute(configs []NeighborConfig) {
	isNeeded := slices.ContainsFunc(configs, func(config NeighborConfig) bool {
		return config.Export.HasDefaultRoute() && config.LocalNextHops[t.family].IsValid()
	})
	prefix := route.Prefix{Family: t.family}
	id, hasID := t.index.Find(prefix)
	if isNeeded == (hasID && t.states.At(id).flags.has(flagNeedsRecord)) {
		return
	}
	// The limits on import leave IDs for it (getReferenceLimit).
	_ = visitPrefixes(t, []route.Prefix{prefix}, func(*route.Prefix) route.Prefix { return prefix }, func(id uint32, _ *route.Prefix) {
		t.states.At(id).flags ^= flagNeedsRecord
		t.export.SetDefaultID(id, isNeeded)
		t.markOutdated(id)
		t.markDirty(id)
	})
}

// installLocalRoute makes the route of this router through port the item's best one.
func (w *worker) installLocalRoute(item *selectionItem, port route.PortID, isOriginated bool) {
	state := &item.state
	state.entry, state.attributeID = route.Entry{Source: route.LocalSource, Port: port}, 0
	if isOriginated {
		w.loader.requestLocalRecord(item, bestpath.KindLocal)
	} else if state.flags.has(flagNeedsRecord) {
		w.loader.requestLocalRecord(item, bestpath.KindPlaceholder)
	}
}
