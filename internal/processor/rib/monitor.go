package rib

import (
	"net/netip"
	"slices"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A Monitor reads at most monitorBatchSize prefixes, and about monitorBatchBytes of UPDATEs, while the neighbor's import waits.
const (
	monitorBatchSize  = 512
	monitorBatchBytes = 64 << 10
)

// Monitor follows one Adj-RIB-In for a reader of any speed, such as a BMP station.
//
// Import only sets the bit of each prefix that it changes, and the reader later gets the state
// that the prefix has then. A Monitor thus needs three bits for each prefix, however far its reader
// is behind. Invariant: for each prefix outside changed and backlog, the reader has the current path.
//
// One goroutine at a time may call its methods. They access the sets under adjRIBIn.mutex held
// shared, and the RIB under that mutex or RIB.access held exclusively.
type Monitor struct {
	in           *adjRIBIn
	isPostPolicy bool
	// backlog gets half of each batch, so every prefix is reported although changed never becomes empty.
	changed, backlog bitset.Set
	// reported has the prefixes for which the reader has a path. Their IDs are not freed, unless the Monitor is revoked.
	reported  bitset.Set
	isRevoked bool
}

// NewMonitor returns a Monitor of the neighbor's paths as they were received, or with
// isPostPolicy of the accepted ones as the import policy has changed them. It starts with all of them.
func (n *Neighbor) NewMonitor(family route.Family, isPostPolicy bool) *Monitor {
	in := n.received[family]
	m := &Monitor{in: in, isPostPolicy: isPostPolicy}
	in.modify(func() {
		in.monitors = append(in.monitors, m)
		if in.paths.IsDense() {
			m.backlog.AddAllBelow(in.table.index.GetIDLimit())
		} else {
			ids, _ := in.paths.ListSparse(nil, nil)
			m.backlog.AddAll(ids)
		}
	})
	return m
}

// Close ends the Monitor.
func (m *Monitor) Close() { m.in.modify(m.detach) }

func (m *Monitor) detach() {
	m.in.monitors = slices.DeleteFunc(m.in.monitors, func(other *Monitor) bool { return other == m })
}

func (m *Monitor) read(action func()) {
	m.in.table.rib.runShared(func() {
		m.in.mutex.RLock()
		defer m.in.mutex.RUnlock()
		action()
	})
}

// SetBarrier makes the next result of AppendUpdates without a backlog imply that every earlier change has been reported.
func (m *Monitor) SetBarrier() { m.read(m.moveChangesToBacklog) }

func (m *Monitor) moveChangesToBacklog() {
	m.backlog.AddSet(&m.changed)
	m.changed = bitset.Set{}
}

// MonitorBuffers is the working memory of AppendUpdates, which the Monitors of one reader can share.
type MonitorBuffers struct {
	evaluator              pathEvaluator
	ids, setIDs, scratch   []uint32
	listMasks, paths       []uint64
	announced, withdrawals []route.Prefix
	block                  []byte
}

// MonitorProgress says what a Monitor has left after a batch.
type MonitorProgress struct {
	PendingCount int
	HasBacklog   bool
	// IsRevoked is set once the table has needed the prefix IDs of withdrawals that the Monitor had yet to report.
	// It reports nothing more. The reader must forget the routes, and start again with a new Monitor.
	IsRevoked bool
}

// AppendUpdates appends the UPDATEs of the next batch, with four-byte AS numbers.
func (m *Monitor) AppendUpdates(updates []byte, b *MonitorBuffers) (_ []byte, progress MonitorProgress) {
	m.read(func() {
		if m.backlog.Len() == 0 && m.changed.Len() > monitorBatchSize {
			m.moveChangesToBacklog()
		}
		b.ids = takeIDs(b.ids[:0], &m.changed, monitorBatchSize-min(m.backlog.Len(), monitorBatchSize/2))
		changedCount := len(b.ids)
		b.ids = takeIDs(b.ids, &m.backlog, monitorBatchSize)
		if len(b.ids) > 0 {
			updates = m.appendBatch(updates, b, changedCount)
		}
		progress = MonitorProgress{PendingCount: m.changed.Len() + m.backlog.Len(), HasBacklog: m.backlog.Len() > 0, IsRevoked: m.isRevoked}
	})
	return updates, progress
}

// takeIDs moves the lowest IDs of set to ids, until that has maxLength of them.
func takeIDs(ids []uint32, set *bitset.Set, maxLength int) []uint32 {
	if set.Len() == 0 {
		return ids
	}
	for id := range set.All() {
		if len(ids) >= maxLength {
			break
		}
		ids = append(ids, id)
		set.Remove(id)
	}
	if set.Len() == 0 {
		*set = bitset.Set{}
	}
	return ids
}

// appendBatch reports b.ids, of which the first changedCount came from m.changed, and returns those that do not fit to their sets.
func (m *Monitor) appendBatch(updates []byte, b *MonitorBuffers, changedCount int) []byte {
	in, index, maxLength := m.in, m.in.table.index, len(updates)+monitorBatchBytes
	b.paths, b.setIDs, b.withdrawals = b.paths[:0], b.setIDs[:0], b.withdrawals[:0]
	for position, id := range b.ids {
		if cell := in.paths.Get(id); cell != 0 {
			b.paths, b.setIDs = append(b.paths, uint64(cell)<<32|uint64(position)), append(b.setIDs, pathclass.GetSetID(cell))
		} else {
			m.withdraw(b, id)
		}
	}
	in.view.sets.PrefetchDescriptors(b.setIDs)
	slices.Sort(b.paths) // The paths of one attribute set share an UPDATE.
	in.view.sets.PrefetchStrings(b.setIDs)
	b.listMasks = hotloop.Resize(b.listMasks, len(b.paths))
	b.scratch, b.setIDs = hotloop.Resize(b.scratch, len(b.paths)), b.setIDs[:0]
	ids := b.setIDs
	for _, path := range b.paths {
		ids = append(ids, b.ids[uint32(path)])
	}
	index.PrefetchPrefixes(ids)
	if m.isPostPolicy {
		in.view.rules.policy.GetListMasks(ids, b.listMasks, b.scratch)
	} else {
		clear(b.listMasks)
	}
	start := 0
	for end := 0; start < len(ids) && len(updates) < maxLength; start = end {
		cell := uint32(b.paths[start] >> 32)
		for end < len(ids) && uint32(b.paths[end]>>32) == cell && b.listMasks[end] == b.listMasks[start] &&
			m.getOriginTag(ids[end]) == m.getOriginTag(ids[start]) {
			end++
		}
		updates = m.appendRun(updates, b, cell, ids[start:end])
	}
	for _, path := range b.paths[start:] {
		if position := int(uint32(path)); position < changedCount {
			m.changed.Add(b.ids[position])
		} else {
			m.backlog.Add(b.ids[position])
		}
	}
	if len(b.withdrawals) == 0 {
		return updates
	}
	return bgp.AppendWithdrawals(updates, b.withdrawals, bgp.MaxMessageLength)
}

func (m *Monitor) getOriginTag(id uint32) uint64 {
	if !m.isPostPolicy {
		return 0
	}
	return m.in.view.rules.policy.GetOriginTag(id)
}

func (m *Monitor) withdraw(b *MonitorBuffers, id uint32) {
	if m.reported.Has(id) {
		m.reported.Remove(id)
		b.withdrawals = append(b.withdrawals, m.in.table.index.GetPrefix(id))
	}
}

// appendRun reports paths that have one cell, and one result of the import policy.
func (m *Monitor) appendRun(updates []byte, b *MonitorBuffers, cell uint32, ids []uint32) []byte {
	view, index := &m.in.view, m.in.table.index
	var nextHop, block []byte
	if !m.isPostPolicy {
		nextHop, block = splitNextHop(view.rules.family, b.evaluator.expandSet(view.rules, view.sets.Get(pathclass.GetSetID(cell))),
			&b.block)
	} else if b.evaluator.evaluateCell(view, ids[0], cell).Preference != 0 {
		b.block = b.evaluator.attributes.Append(b.block[:0], true)
		nextHop, block = b.evaluator.attributes.NextHop, b.block
	}
	address, isAnnounced := netip.AddrFromSlice(nextHop)
	if !isAnnounced {
		for _, id := range ids {
			m.withdraw(b, id)
		}
		return updates
	}
	m.reported.AddAll(ids)
	b.announced = b.announced[:0]
	for _, id := range ids {
		b.announced = append(b.announced, index.GetPrefix(id))
	}
	// Only large attributes need an extended message, which not every reader accepts.
	maxLength := bgp.MaxMessageLength
	if len(block) > bgp.MaxMessageLength-128 {
		maxLength = bgp.MaxExtendedMessageLength
	}
	return bgp.AppendAnnouncements(updates, address, block, b.announced, maxLength)
}

// splitNextHop returns the next hop and the other attributes of a plain set. They may use the storage of buffer.
func splitNextHop(family route.Family, set []byte, buffer *[]byte) (nextHop, block []byte) {
	if family != route.IPv4 {
		return set[:bestpath.GetAddressSize(family)], set[bestpath.GetAddressSize(family):]
	}
	block = (*buffer)[:0]
	for attribute, rest, ok := bgp.CutAttribute(set); ok; attribute, rest, ok = bgp.CutAttribute(set) {
		switch attribute.Type {
		case bgp.AttributeNextHop:
			if nextHop == nil { // RFC 7606 section 3 discards a repeated attribute.
				nextHop = attribute.Value
			}
		case bgp.AttributeMPReach, bgp.AttributeMPUnreach: // They have no routes in a stored set.
		default:
			block = append(block, set[:len(set)-len(rest)]...)
		}
		set = rest
	}
	*buffer = block
	return nextHop, block
}

// reportChanges follows a change of the paths of ids.
func (in *adjRIBIn) reportChanges(ids []uint32) {
	for _, m := range in.monitors {
		m.changed.AddAll(ids)
	}
}

// reportReclassification follows a new evaluation of the import policy for ids.
func (in *adjRIBIn) reportReclassification(ids []uint32) {
	for _, m := range in.monitors {
		if m.isPostPolicy {
			m.changed.AddAll(ids)
		}
	}
}

// reportFlush follows the deletion of all paths.
func (in *adjRIBIn) reportFlush() {
	for _, m := range in.monitors {
		m.changed.AddSet(&m.reported)
	}
}

// addMonitoredPrefixes adds to referenced the prefixes of t.unused whose withdrawal a Monitor may have yet to report. While the table
// exceeds its limit, it first revokes the Monitors with more than an equal share of getMonitoredLimit. It needs exclusive access.
func (t *table) addMonitoredPrefixes(referenced *bitset.Set) {
	pendingSets := map[*Monitor]*bitset.Set{}
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		for _, m := range neighbor.received[t.family].monitors {
			pending := new(bitset.Set)
			addIntersection(pending, &m.changed, &m.reported, &t.unused)
			addIntersection(pending, &m.backlog, &m.reported, &t.unused)
			if pending.Len() > 0 {
				pendingSets[m] = pending
			}
		}
	}
	l, monitored, needsIDs := &t.rib.importer.limiter, bitset.Set{}, t.exceedsPrefixLimit()
	for m, pending := range pendingSets {
		if needsIDs && pending.Len() > l.getMonitoredLimit()/len(pendingSets) {
			m.detach()
			m.changed, m.backlog, m.reported, m.isRevoked = bitset.Set{}, bitset.Set{}, bitset.Set{}, true
		} else {
			monitored.AddSet(pending)
		}
	}
	l.tables[t.family].monitoredCount = monitored.Len()
	referenced.AddSet(&monitored)
}

// addIntersection adds to result the IDs that all of sets have. Its time follows the smallest of them.
func addIntersection(result *bitset.Set, sets ...*bitset.Set) {
	slices.SortFunc(sets, func(a, b *bitset.Set) int { return a.Len() - b.Len() })
	var common bitset.Set
	common.AddSet(sets[0])
	for _, set := range sets[1:] {
		common.IntersectSet(set)
	}
	result.AddSet(&common)
}
