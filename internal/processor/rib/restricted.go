package rib

import (
	"net/netip"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

// Recovery mode keeps the installed sources. After a change of the import rules, the current revision may not choose those
// once it has every path, so the routes are restricted. They are selected and encoded under the current revision like all
// others. A neighbor is sent only those that its earlier export policies pass too, which refreshes the routes that it may
// retain and adds none. The others are postponed until the full selection.
//
// If the import of the source has changed too, no revision may ever have chosen the path in its new form. An unresolved entry of that
// source stays so, and a resolved one loses its pin. Each earlier export policy must give such a route the UPDATE of the current one.

// RestrictExport makes the routes restricted until recovery mode ends. getEarlierPolicies returns the export policies that a
// neighbor has had since the revision that chose the installed sources. hasChangedImport reports whether its import rules have
// changed since. They replace those of an earlier call. With a nil getEarlierPolicies, hasChangedImport must be false.
func (r *RIB) RestrictExport(getEarlierPolicies func(netip.Addr) []*policy.Policy, hasChangedImport func(netip.Addr) bool) {
	r.runBetweenBatches(func() {
		for _, t := range r.tables {
			if t.isRecovering {
				t.hasChangedImports = getEarlierPolicies != nil
				t.export.SetEarlierPolicies(getEarlierPolicies)
				if t.hasChangedImport.Swap(&hasChangedImport) != nil { // It may keep the entries of fewer sources unresolved.
					t.markStatesDirty(func(state *prefixState) bool { return state.flags.has(flagUnresolved) })
				}
			}
		}
	})
}

// IsImportChanged applies to the restricted routes of source.
func (t *table) IsImportChanged(source route.SourceID) bool {
	hasChangedImport := t.hasChangedImport.Load()
	if hasChangedImport == nil {
		return false
	}
	in := t.rib.topology.Load().getAdjRIBIn(source, t.family)
	return in != nil && (*hasChangedImport)(in.neighbor.address)
}

// keepUnresolved keeps an unresolved entry, with the port and the stale mark of the resent path but no route to advertise.
// It reports false for a resolved one, whose route every neighbor would otherwise lose.
func (item *selectionItem) keepUnresolved(t *topology) (isKept bool) {
	state := &item.state
	if !state.flags.has(flagUnresolved) {
		return false
	}
	state.entry.Port, state.entry.Stale = item.resent.Port, item.resent.IsStale
	state.entry.Backup = t.keepBackup(state.entry.Backup, state.entry.Port)
	state.flags &^= flagLoadedStale
	return true
}
