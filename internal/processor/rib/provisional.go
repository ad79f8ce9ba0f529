package rib

import (
	"crypto/sha256"
	"net/netip"
	"slices"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

// Recovery mode keeps the installed sources. After a change of the import rules, the current revision may not choose those
// once it has every path, so the routes are provisional. They are selected and encoded under the current revision like all
// others. A neighbor is sent only those that its earlier export policies pass too, which refreshes the routes that it may
// retain and adds none. The others are postponed until the full selection.
//
// If the import of the source has changed too, no revision may ever have chosen the path in its new form. An unresolved entry of that
// source stays so, and a resolved one loses its pin. Each earlier export policy must give such a route the UPDATE of the current one.

// RestrictExport makes the routes provisional until recovery mode ends. getEarlierPolicies returns the export policies that a
// neighbor has had since the revision that chose the installed sources. hasChangedImport reports whether its import rules have
// changed since. They replace those of an earlier call. With a nil getEarlierPolicies, hasChangedImport must be false.
func (r *RIB) RestrictExport(getEarlierPolicies func(netip.Addr) []*policy.Policy, hasChangedImport func(netip.Addr) bool) {
	r.runBetweenBatches(func() {
		for _, t := range r.tables {
			if t.isRecovering {
				t.hasChangedImports = getEarlierPolicies != nil
				t.export.setEarlierPolicies(getEarlierPolicies)
				if t.hasChangedImport.Swap(&hasChangedImport) != nil { // It may defer fewer sources.
					t.markStatesDirty(func(state *prefixState) bool { return state.flags.has(flagUnresolved) })
				}
			}
		}
	})
}

// isImportChanged applies to the provisional routes of source.
func (t *table) isImportChanged(source route.SourceID) bool {
	hasChangedImport := t.hasChangedImport.Load()
	if hasChangedImport == nil {
		return false
	}
	in := t.rib.topology.Load().getAdjRIBIn(source, t.family)
	return in != nil && (*hasChangedImport)(in.neighbor.address)
}

// deferResentPath keeps an unresolved entry, with the port and the stale mark of the resent path but no route to advertise.
// It reports false for a resolved one, whose route every neighbor would otherwise lose.
func (item *selectionItem) deferResentPath(t *topology) (isKept bool) {
	state := &item.state
	if !state.flags.has(flagUnresolved) {
		return false
	}
	state.entry.Port, state.entry.Stale = item.resent.port, item.resent.isStale
	state.entry.Backup = t.keepBackup(state.entry.Backup, state.entry.Port)
	state.flags &^= flagLoadedStale
	return true
}

func (e *exportTable) setEarlierPolicies(getEarlierPolicies func(netip.Addr) []*policy.Policy) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.getEarlierPolicies == nil && getEarlierPolicies == nil {
		return
	}
	e.getEarlierPolicies = getEarlierPolicies
	for _, member := range slices.Collect(e.iterateMembers) {
		member.enterGroup(member.group.rules)
	}
}

// findGroup returns the group, which may be new, for the neighbor under rules. It needs exportTable.mutex.
func (out *adjRIBOut) findGroup(rules *exportRules) *updateGroup {
	e, id := &out.table.export, groupID{rules: rules.key}
	var filters []*exportRules
	if e.getEarlierPolicies != nil {
		for _, earlier := range e.getEarlierPolicies(out.stream.neighbor.address) {
			if fingerprint := earlier.GetFingerprint(); fingerprint != rules.key.policy {
				id.filters = sha256.Sum256(slices.Concat(id.filters[:], fingerprint[:]))
				filters = append(filters, &exportRules{key: rules.key, policy: out.table.bindPolicy(earlier)})
			}
		}
	}
	if e.groups[id] == nil {
		e.groups[id] = &updateGroup{id: id, rules: rules, filters: filters}
	}
	return e.groups[id]
}

// releaseFilteredPrefixes follows a change of the member's filters. It needs exportTable.mutex.
func (out *adjRIBOut) releaseFilteredPrefixes() {
	for priority := range priorityCount {
		filtered := dirtySet{since: out.postponed[priority].since}
		filtered.AddSet(&out.postponed[priority].Set)
		filtered.RemoveSet(&out.table.export.outdated)
		out.postponed[priority].RemoveSet(&filtered.Set)
		out.backlogs[priority].addDirtySet(&filtered)
	}
}

// removeFilteredRoutes moves from e.ids to e.filteredIDs the prefixes whose route e.rules pass and one of e.filters does not.
func (e *encoder) removeFilteredRoutes(t *table) {
	e.filteredIDs = e.filteredIDs[:0]
	if len(e.filters) == 0 {
		return
	}
	current, filters := newRouteComparer(t, nil, e.rules), make([]*routeComparer, len(e.filters))
	for index, rules := range e.filters {
		filters[index] = newRouteComparer(t, e.rules, rules)
	}
	keptCount := 0
	for position, id := range e.ids {
		attributeID := e.attributeIDs[position]
		rejectsRoute := func(filter *routeComparer) bool {
			if origin, _, _ := splitBestPath(t.family, filter.records.Get(attributeID)); t.isImportChanged(origin.source) {
				return filter.compareRecords(id, attributeID, attributeID) != changeNone
			}
			return !filter.isExported(id, attributeID)
		}
		if attributeID != 0 && slices.ContainsFunc(filters, rejectsRoute) && current.isExported(id, attributeID) {
			e.filteredIDs = append(e.filteredIDs, id)
		} else {
			e.ids[keptCount], e.attributeIDs[keptCount] = id, attributeID
			keptCount++
		}
	}
	e.ids, e.attributeIDs = e.ids[:keptCount], e.attributeIDs[:keptCount]
}
