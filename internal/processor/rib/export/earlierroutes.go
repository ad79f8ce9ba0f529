package export

import (
	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A neighbor is sent a withdrawal exactly when it may hold the prefix and has no route for it. It may hold
//
//   - the prefixes of adjRIBOut.advertised, which its stream has announced,
//   - those of adjRIBOut.earlier, from an earlier connection or processor,
//   - those whose published route passes one of adjRIBOut.presumedRules (presumed.go), and
//   - those whose withdrawal was lost with an earlier connection (repeat.go).
//
// An Adj-RIB-Out outlives its connection until ClearStale. The absent neighbor stays a member of its update group, like
// a reader that is blocked, and the next stream takes over what it holds and what is pending for it.

// earlierRoutes describes the routes that a neighbor may hold although its stream has not sent them.
type earlierRoutes struct {
	// earlier is guarded like adjRIBOut.advertised. Each of its prefixes has a published route, or is pending.
	earlier bitset.Set
	// unconfirmed, which is guarded likewise, holds the prefixes whose withdrawal a standby has recorded.
	// The active processor may not have sent it.
	unconfirmed bitset.Set

	// Table.mutex guards the remaining fields. sharedAdditions, which all members with the same presumed rules
	// share, and additions join earlier before the next chunk.
	sharedAdditions []*presumedPrefixes
	additions       bitset.Set
	// unresolvedRepeats holds the prefixes of repeatState.repeats that had an entry but no known route. They join additions with one.
	unresolvedRepeats bitset.Set
	// hasStaleRoutes is set until the End-of-RIB that makes the neighbor delete the routes of earlier connections.
	hasStaleRoutes bool
	// isAbsent is set if the neighbor has no connection. Its stream then has only a neighbor and parameters.
	isAbsent bool
}

// absentParameters stand in for those of a future session. They affect only the encoding of a route.
var absentParameters = Parameters{FourByteAS: true, MaxMessageSize: bgp.MaxMessageLength}

// MarkStale states that the neighbor may retain routes of family from another processor. Until its
// End-of-RIB or ClearStale, it is presumed to hold each route that passes config.
func (n *Neighbor) MarkStale(family route.Family, config *Config) {
	t := n.exporter.tables[family]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.markStale(n, config)
}

// markStale returns the neighbor's Adj-RIB-Out. It needs Table.mutex.
func (t *Table) markStale(n *Neighbor, config *Config) *adjRIBOut {
	rules := t.newExportRules(config, &absentParameters)
	out := n.findAdjRIBOut(t.family)
	if out == nil {
		out = t.addAbsentNeighbor(n, absentParameters)
		out.enterGroup(rules)
	}
	out.hasStaleRoutes = true
	out.presumeRules(rules)
	return out
}

// ClearStale states that the neighbor has deleted the routes of family from the connections that have ended.
func (n *Neighbor) ClearStale(family route.Family) {
	t := n.exporter.tables[family]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if absent := n.absent[family]; absent != nil {
		absent.leaveGroup()
		n.absent[family] = nil
	}
}

// The following functions need Table.mutex.

// findAdjRIBOut returns that of the neighbor's stream or of its absence, or nil.
func (n *Neighbor) findAdjRIBOut(family route.Family) *adjRIBOut {
	if out := n.sent[family].Load(); out != nil && out.group != nil {
		return out
	}
	return n.absent[family]
}

// addAbsentNeighbor returns an Adj-RIB-Out that has yet to enter a group.
func (t *Table) addAbsentNeighbor(n *Neighbor, parameters Parameters) *adjRIBOut {
	n.absent[t.family] = &adjRIBOut{
		table: t, stream: &Stream{exporter: t.exporter, neighbor: n, parameters: parameters}, wake: wait.NewSignal(), isLagging: true,
		earlierRoutes: earlierRoutes{isAbsent: true},
	}
	return n.absent[t.family]
}

// endConnection follows the last chunk of out. It also needs out.chunkMutex.
func (out *adjRIBOut) endConnection() {
	absent := out.table.addAbsentNeighbor(out.stream.neighbor, out.stream.parameters)
	absent.replaceMember(out, out.group.rules)
	absent.repeats = append(out.repeats[:len(out.repeats):len(out.repeats)], out.lastWritten.ReadAfter(0)...)
	absent.lastWritten = out.written
}

// beginConnection makes out, which is new, a member of the group for rules.
func (out *adjRIBOut) beginConnection(rules *exportRules) {
	n, family := out.stream.neighbor, out.table.family
	absent := n.absent[family]
	if absent == nil {
		out.enterGroup(rules)
		return
	}
	earlierRules := absent.group.rules
	out.replaceMember(absent, rules)
	if earlierRules.getFilterKey() != rules.getFilterKey() && !n.exporter.host.IsStandby() {
		// The outdated prefixes join the end of the transfer. The comparison makes the withdrawals among them urgent.
		out.scheduleComparison(earlierRules)
	}
	out.repeats, out.lastWritten, n.absent[family] = absent.repeats, absent.lastWritten, nil
	if n.exporter.host.IsStandby() { // It sends no End-of-RIB that would end the presumption, so resume starts it again.
		out.presumption = presumption{}
	}
}

// replaceMember puts out, which is new, in the place of previous, and into the group for rules.
// The routes that previous has sent become earlier ones, and what it has not sent stays pending.
func (out *adjRIBOut) replaceMember(previous *adjRIBOut, rules *exportRules) {
	previous.recordBufferedBatch()
	previous.takeAdditions()
	if previous.earlier.Len() < previous.advertised.Len() {
		previous.earlier, previous.advertised = previous.advertised, previous.earlier
	}
	out.earlier, out.unconfirmed, out.hasStaleRoutes = previous.earlier, previous.unconfirmed, true
	out.earlier.AddSet(&previous.advertised)
	out.presumedRules, out.pendingCopy, out.unresolvedRepeats = previous.presumedRules, previous.pendingCopy, previous.unresolvedRepeats

	previous.enterGroup(rules)
	out.enterGroup(rules)
	if previous.current.batch != nil { // Its last chunk may have been discarded.
		previous.backlogs[priorityBulk].AddSparse(&previous.current.batch.prefixes)
	}
	previous.backlogs[priorityUrgent].AddSet(&previous.heldWithdrawals.Set)
	for priority := range priorityCount {
		previous.spillQueue(priority, 0)
		due := &previous.backlogs[priority].Set
		due.AddDifference(&previous.postponed[priority].Set, &out.table.unknown) // A batch would withdraw those.
		due.IntersectSet(&out.earlier)
		if priority == priorityBulk {
			due.RemoveSet(&out.table.present) // The next transfer has those.
		}
		*out.backlogs[priority].extend(out.table.position) = *due
	}
	previous.leaveGroup()
	previous.earlierRoutes, previous.advertised, previous.backlogs = earlierRoutes{}, bitset.Set{}, [priorityCount]dirtySet{}
}

// getAdditions returns additions, after it has moved sharedAdditions there.
func (out *adjRIBOut) getAdditions() *bitset.Set {
	for _, shared := range out.sharedAdditions {
		shared.addTo(&out.additions, new(bitset.Set), out.stream.neighbor.source)
	}
	out.sharedAdditions = nil
	return &out.additions
}

// addPresumedPrefixes accepts nil. A member that sends nothing keeps at most a few of them.
func (out *adjRIBOut) addPresumedPrefixes(presumed *presumedPrefixes) {
	const maxSharedCount = 8
	if presumed == nil || presumed.all.Len() == 0 {
		return
	}
	out.sharedAdditions = append(out.sharedAdditions, presumed)
	if len(out.sharedAdditions) > maxSharedCount {
		out.getAdditions()
	}
}

// takeAdditions also needs the right to modify out.earlier.
func (out *adjRIBOut) takeAdditions() {
	out.earlier.AddSet(out.getAdditions())
	out.additions = bitset.Set{}
}

// prepareEarlierRoutes locks Table.mutex itself, and is part of a chunk. It omits the advertised
// prefixes, so that the changes in flight at a takeover take no memory for a neighbor with a full table.
func (out *adjRIBOut) prepareEarlierRoutes(task *exportTask) {
	source := out.stream.neighbor.source
	if task.hasAdditions {
		out.table.mutex.Lock()
		sharedAdditions, additions := out.sharedAdditions, out.additions
		out.sharedAdditions, out.additions = nil, bitset.Set{}
		out.table.mutex.Unlock()
		out.earlier.AddSet(&additions)
		for _, shared := range sharedAdditions {
			shared.addTo(&out.earlier, &out.advertised, source)
		}
	}
	for index := 0; task.start == 0 && index < len(task.presumedRules); index++ {
		task.batch.presumed[task.presumedRules[index].getFilterKey()].addTo(&out.earlier, &out.advertised, source)
	}
}

// endStaleRoutes follows End-of-RIB. It also needs the right to modify out.earlier.
func (out *adjRIBOut) endStaleRoutes() {
	out.hasStaleRoutes, out.repeats, out.lastWritten = false, nil, withdrawallog.Log{}
	if !out.isResumed { // The marker deletes no route that a previous processor has sent on the same connection.
		out.earlierRoutes, out.presumption = earlierRoutes{}, presumption{}
	}
}
