package rib

import (
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
)

// maxPostponementTime is how long after a commit a neighbor whose export rules have changed waits
// for the evaluation of an outdated route. It is then sent that route under its earlier rules.
const maxPostponementTime = 500 * time.Millisecond

// earlierExport is what the export of outdated routes needs of their config. exportTable.mutex guards it.
type earlierExport struct {
	version uint32
	// prefixes holds the outdated prefixes whose published routes follow this config.
	prefixes  bitset.Set
	local     identity
	neighbors map[*Neighbor]NeighborConfig
	// isOverdue is set maxPostponementTime after the commit.
	isOverdue bool
	// isMirrored is set if prefixes have the routes of a previous processor, whose configs are unknown.
	isMirrored bool
	// isProvisional is set if prefixes have provisional routes. RIB.receiverDeferral then has the rules.
	// isWithheld excludes the neighbors whose rules have changed, except for the routes in common.
	isProvisional, isWithheld bool
	// common holds, for the neighbors to which getProvisionalRules gives no rules, the provisional routes that they are sent anyway.
	common map[netip.Addr]*commonRoutes
}

// The following methods need exportTable.mutex, unless they lock it.

// recordEarlierExport gives the config of previous the outdated prefixes that have no earlier one.
// The caller also holds the selection lock.
func (t *table) recordEarlierExport(previous *topology) {
	e, outdated := &t.export, &t.outdated
	e.earlierExports = slices.DeleteFunc(e.earlierExports, func(earlier *earlierExport) bool {
		// The publisher may still have routes of an earlierConfig.
		return earlier.prefixes.Len() == 0 && !slices.ContainsFunc(t.earlierConfigs, func(c *earlierConfig) bool { return c.version == earlier.version })
	})
	if outdated.Len()+e.outdated.Len() == 0 || len(e.earlierExports) >= maxEarlierConfigCount {
		return
	}
	added := &earlierExport{version: e.configVersion, local: previous.settings.getIdentity(), neighbors: map[*Neighbor]NeighborConfig{}}
	added.prefixes.AddSet(outdated)
	added.prefixes.RemoveSet(&e.outdated)
	for neighbor := range previous.iterateNeighbors {
		added.neighbors[neighbor] = neighbor.config
	}
	e.earlierExports = append(e.earlierExports, added)
	time.AfterFunc(maxPostponementTime, func() { e.endPostponement(added) })
}

// discardEarlierExports leaves the outdated routes only the current export rules of receivers.
func (e *exportTable) discardEarlierExports(current *topology, receivers []*Neighbor) {
	if e.earlierExports = nil; e.outdated.Len() == 0 {
		return
	}
	mirrored := &earlierExport{version: e.configVersion, local: current.settings.getIdentity(), neighbors: map[*Neighbor]NeighborConfig{}, isOverdue: true, isMirrored: true}
	mirrored.prefixes.AddSet(&e.outdated)
	for _, neighbor := range receivers {
		mirrored.neighbors[neighbor] = neighbor.config
	}
	e.earlierExports = []*earlierExport{mirrored}
}

func (e *exportTable) endPostponement(earlier *earlierExport) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	earlier.isOverdue = true
	for member := range e.iterateMembers {
		if postponed := member.postponed; postponed.Len() > 0 {
			var urgent bitset.Set
			urgent.AddSet(&postponed.Set)
			urgent.RetainSet(&e.repaired)
			postponed.RemoveSet(&urgent)
			member.postponed = dirtySet{}
			member.scheduleOutdated(&urgent, priorityUrgent, postponed.since)
			member.scheduleOutdated(&postponed.Set, priorityBulk, postponed.since)
			member.wake.Notify()
		}
	}
}

// recordRouteVersion follows the publication of a route of an outdated prefix.
func (e *exportTable) recordRouteVersion(published *publishedRoute) {
	e.unknown.Remove(published.id)
	if published.configVersion == e.configVersion {
		e.outdated.Remove(published.id)
		e.repaired.Remove(published.id)
	} else if published.flags.has(routeIsUrgent) {
		e.repaired.Add(published.id)
	}
	for _, earlier := range e.earlierExports {
		switch {
		case published.configVersion == 0:
		case published.configVersion == earlier.version && !earlier.isMirrored:
			earlier.prefixes.Add(published.id)
		default:
			earlier.prefixes.Remove(published.id)
		}
	}
	if e.outdated.Len() == 0 {
		e.earlierExports = nil
	}
}

// findEarlierRules returns nil if earlier did not allow the session that the neighbor has now.
func (out *adjRIBOut) findEarlierRules(earlier *earlierExport) *exportRules {
	if earlier.isProvisional {
		return out.getProvisionalRules(earlier.isWithheld)
	}
	neighbor := out.stream.neighbor
	config, isConfigured := earlier.neighbors[neighbor]
	if !isConfigured || neighbor.sessionVersion.Load() > earlier.version {
		return nil
	}
	return out.newExportRules(&config, earlier.local)
}

// scheduleOutdated has the routes of ids sent under the export rules of their own configs.
// It postpones the others, and leaves those in ids.
func (out *adjRIBOut) scheduleOutdated(ids *bitset.Set, priority priority, since exportPosition) {
	e := &out.table.export
	for _, earlier := range e.earlierExports {
		rules, prefixes := out.findEarlierRules(earlier), &earlier.prefixes
		if common := earlier.common[out.stream.neighbor.address]; rules == nil && common != nil {
			rules, prefixes = out.findEarlierRules(common.export.earlier), &common.Set
		}
		if rules == nil || rules.key != out.group.rules.key && !earlier.isOverdue {
			continue
		}
		hasChangedRules := rules.key != out.group.rules.key
		var scheduled bitset.Set
		scheduled.AddSet(ids)
		scheduled.RetainSet(&earlier.prefixes)
		scheduled.RetainSet(prefixes)
		scheduled.RemoveSet(&e.unknown)
		ids.RemoveSet(&scheduled)
		if scheduled.RetainSet(&e.present); scheduled.Len() == 0 {
			continue
		}
		ensureRuleSet(&out.unsent[priority], rules).extend(since).AddSet(&scheduled)
		for _, unchecked := range out.unchecked {
			unchecked.RemoveSet(&scheduled)
		}
		if hasChangedRules {
			ensureRuleSet(&out.unchecked, rules).extend(since).AddSet(&scheduled)
		}
	}
	if ids.Len() > 0 {
		// An urgent change may have superseded the prefix's part of the transfer, and loses its priority here.
		if priority == priorityUrgent && !out.progress.watermark.IsEndOfRIBSent {
			since.version = 0
		}
		out.postponed.extend(since).AddSet(ids)
	}
}

// findRuleSet returns the element of sets that has rules, or nil.
func findRuleSet(sets []*ruleSet, rules *exportRules) *ruleSet {
	for _, set := range sets {
		if set.rules.key == rules.key {
			return set
		}
	}
	return nil
}

// ensureRuleSet is findRuleSet that appends a missing element.
func ensureRuleSet(sets *[]*ruleSet, rules *exportRules) *ruleSet {
	set := findRuleSet(*sets, rules)
	if set == nil {
		set = &ruleSet{rules: rules}
		*sets = append(*sets, set)
	}
	return set
}

// chooseUnsentSet returns nil if no outdated route of priority awaits a batch.
func (s *commitState) chooseUnsentSet(priority priority) *ruleSet {
	for _, set := range s.unsent[priority] {
		if set.Len() > 0 {
			return set
		}
	}
	return nil
}
