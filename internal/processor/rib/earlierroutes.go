package rib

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
// An Adj-RIB-Out outlives its connection until Flush. The absent neighbor stays a member of its update group, like
// a reader that is blocked, and the next stream takes over what it holds and what it is owed.

// earlierRoutes describes the routes that a neighbor may hold although its stream has not sent them.
type earlierRoutes struct {
	// earlier is guarded like adjRIBOut.advertised. Each of its prefixes has a published route, or is due to be sent.
	earlier bitset.Set
	// unconfirmed, which is guarded likewise, holds the prefixes whose withdrawal a standby has recorded.
	// The active processor may not have sent it.
	unconfirmed bitset.Set

	// exportTable.mutex guards the remaining fields. sharedAdditions, which all members with the same presumed rules
	// share, and additions join earlier before the next chunk.
	sharedAdditions []*heldPrefixes
	additions       bitset.Set
	// holdsStaleRoutes is set until the End-of-RIB that makes the neighbor delete the routes of earlier connections.
	holdsStaleRoutes bool
	// isAbsent is set if the neighbor has no connection. Its stream then has only a neighbor and parameters.
	isAbsent bool
}

// absentParameters stand in for those of a future session. They affect only the encoding of a route.
var absentParameters = SessionParameters{FourByteAS: true, MaxMessageSize: bgp.MaxMessageLength}

// MarkAdvertisedStale states that the neighbor may retain routes of family from another processor. Until its
// End-of-RIB or Flush, it is presumed to hold each route that passes its present export rules.
func (n *Neighbor) MarkAdvertisedStale(family route.Family) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	t := n.rib.tables[family]
	t.export.mutex.Lock()
	defer t.export.mutex.Unlock()
	t.markAdvertisedStale(n)
}

// markAdvertisedStale returns the neighbor's Adj-RIB-Out. It needs exportTable.mutex, and n.mutex or the exclusion of commits.
func (t *table) markAdvertisedStale(n *Neighbor) *adjRIBOut {
	rules := t.newExportRules(&n.config, t.rib.topology.Load().settings.getIdentity(), &absentParameters)
	out := n.findAdjRIBOut(t.family)
	if out == nil {
		out = t.addAbsentNeighbor(n, absentParameters)
		out.enterGroup(rules)
	}
	out.holdsStaleRoutes = true
	out.presumeRules(rules)
	return out
}

// ClearAdvertisedStale states that the neighbor has deleted the routes of family from the connections that have ended.
func (n *Neighbor) ClearAdvertisedStale(family route.Family) {
	e := &n.rib.tables[family].export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if absent := n.absent[family]; absent != nil {
		absent.leaveGroup()
		n.absent[family] = nil
	}
}

// The following functions need exportTable.mutex.

// findAdjRIBOut returns that of the neighbor's stream or of its absence, or nil.
func (n *Neighbor) findAdjRIBOut(family route.Family) *adjRIBOut {
	if out := n.sent[family].Load(); out != nil && out.group != nil {
		return out
	}
	return n.absent[family]
}

// addAbsentNeighbor returns an Adj-RIB-Out that has yet to enter a group.
func (t *table) addAbsentNeighbor(n *Neighbor, parameters SessionParameters) *adjRIBOut {
	n.absent[t.family] = &adjRIBOut{
		table: t, stream: &Stream{rib: t.rib, neighbor: n, parameters: parameters}, wake: wait.NewSignal(), isLagging: true,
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
	if earlierRules.getFilterKey() != rules.getFilterKey() && !n.rib.isStandby.Load() {
		// The outdated prefixes join the end of the transfer. The comparison makes the withdrawals among them urgent.
		out.scheduleComparison(earlierRules)
	}
	out.repeats, out.lastWritten, n.absent[family] = absent.repeats, absent.lastWritten, nil
	if n.rib.isStandby.Load() { // It sends no End-of-RIB that would end the presumption, so resume starts it again.
		out.presumption = presumption{}
	}
}

// replaceMember puts out, which is new, in the place of previous, and into the group for rules.
// The routes that previous has sent become earlier ones, and what it has not sent stays due.
func (out *adjRIBOut) replaceMember(previous *adjRIBOut, rules *exportRules) {
	previous.recordDeferredBatch()
	previous.takeAdditions()
	if previous.earlier.Len() < previous.advertised.Len() {
		previous.earlier, previous.advertised = previous.advertised, previous.earlier
	}
	out.earlier, out.unconfirmed, out.holdsStaleRoutes = previous.earlier, previous.unconfirmed, true
	out.earlier.AddSet(&previous.advertised)
	out.presumedRules, out.owedCopy = previous.presumedRules, previous.owedCopy

	previous.enterGroup(rules)
	out.enterGroup(rules)
	if previous.current.batch != nil { // Its last chunk may have been discarded.
		previous.backlogs[priorityBulk].AddSparse(&previous.current.batch.prefixes)
	}
	previous.backlogs[priorityUrgent].AddSet(&previous.held.Set)
	for priority := range priorityCount {
		previous.spillQueue(priority, 0)
		due := &previous.backlogs[priority].Set
		due.AddDifference(&previous.postponed[priority].Set, &out.table.export.unknown) // A batch would withdraw those.
		due.RetainSet(&out.earlier)
		if priority == priorityBulk {
			due.RemoveSet(&out.table.export.present) // The next transfer has those.
		}
		*out.backlogs[priority].extend(out.table.export.position) = *due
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

// addHeldPrefixes accepts nil. A member that sends nothing keeps at most a few of them.
func (out *adjRIBOut) addHeldPrefixes(held *heldPrefixes) {
	const maxSharedCount = 8
	if held == nil || held.all.Len() == 0 {
		return
	}
	out.sharedAdditions = append(out.sharedAdditions, held)
	if len(out.sharedAdditions) > maxSharedCount {
		out.getAdditions()
	}
}

// takeAdditions also needs the right to modify out.earlier.
func (out *adjRIBOut) takeAdditions() {
	out.earlier.AddSet(out.getAdditions())
	out.additions = bitset.Set{}
}

// prepareEarlierRoutes locks exportTable.mutex itself, and is part of a chunk. It omits the advertised
// prefixes, so that the changes in flight at a takeover take no memory for a neighbor with a full table.
func (out *adjRIBOut) prepareEarlierRoutes(task *exportTask) {
	source := out.stream.neighbor.source
	if task.hasAdditions {
		out.table.export.mutex.Lock()
		sharedAdditions, additions := out.sharedAdditions, out.additions
		out.sharedAdditions, out.additions = nil, bitset.Set{}
		out.table.export.mutex.Unlock()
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
	out.holdsStaleRoutes, out.repeats, out.lastWritten = false, nil, withdrawallog.Log{}
	if !out.isResumed { // The marker deletes no route that a previous processor has sent on the same connection.
		out.earlierRoutes, out.presumption = earlierRoutes{}, presumption{}
	}
}

// forgetStalePrefixes lets the IDs of prefixes be freed. A neighbor that retains their routes then deletes them at End-of-RIB.
func (t *table) forgetStalePrefixes(prefixes *bitset.Set) {
	t.rib.access.Lock() // It keeps Export from using the sets.
	defer t.rib.access.Unlock()
	t.export.mutex.Lock()
	defer t.export.mutex.Unlock()
	for member := range t.export.iterateMembers {
		if member.holdsStaleRoutes {
			member.takeAdditions()
			member.earlier.RemoveSet(prefixes)
		}
	}
}
