package export

import (
	"crypto/sha256"
	"net/netip"
	"slices"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
)

// SetEarlierPolicies makes the routes restricted, unless getEarlierPolicies is nil. A neighbor is then sent only those that the
// policies which it returns pass too. That refreshes the routes that the neighbor may retain and adds none. The others are postponed.
// For a route with LocRIB.IsImportChanged, each of those policies must also give the UPDATE of the current one.
func (t *Table) SetEarlierPolicies(getEarlierPolicies func(netip.Addr) []*policy.Policy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getEarlierPolicies == nil && getEarlierPolicies == nil {
		return
	}
	t.getEarlierPolicies = getEarlierPolicies
	for _, member := range slices.Collect(t.iterateMembers) {
		member.enterGroup(member.group.rules)
	}
}

// findGroup returns the group, which may be new, for the neighbor under rules. It needs Table.mutex.
func (out *adjRIBOut) findGroup(rules *exportRules) *updateGroup {
	t, id := out.table, groupID{rules: rules.key}
	var filters []*exportRules
	if t.getEarlierPolicies != nil {
		for _, earlier := range t.getEarlierPolicies(out.stream.neighbor.address) {
			if fingerprint := earlier.GetFingerprint(); fingerprint != rules.key.policy {
				id.filters = sha256.Sum256(slices.Concat(id.filters[:], fingerprint[:]))
				filters = append(filters, &exportRules{key: rules.key, policy: t.policies.Bind(earlier)})
			}
		}
	}
	if t.groups[id] == nil {
		t.groups[id] = &updateGroup{id: id, rules: rules, filters: filters}
	}
	return t.groups[id]
}

// releaseFilteredPrefixes follows a change of the member's filters. It needs Table.mutex.
func (out *adjRIBOut) releaseFilteredPrefixes() {
	for priority := range priorityCount {
		filtered := dirtySet{since: out.postponed[priority].since}
		filtered.AddSet(&out.postponed[priority].Set)
		filtered.RemoveSet(&out.table.outdated)
		out.postponed[priority].RemoveSet(&filtered.Set)
		out.backlogs[priority].addDirtySet(&filtered)
	}
}

// removeFilteredRoutes moves from e.ids to e.filteredIDs the prefixes whose route e.rules pass and one of e.filters does not.
func (e *encoder) removeFilteredRoutes(t *Table) {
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
			if origin, _, _ := bestpath.Split(t.family, filter.records.Get(attributeID)); t.locRIB.IsImportChanged(origin.Source) {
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
