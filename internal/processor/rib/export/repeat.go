package export

import (
	"slices"

	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// maxUnacceptedSize exceeds the output that can be between Export and the neighbor's card: the buffers
// of both, and those of the fabric connection.
const maxUnacceptedSize = 2 << 20

// repeatState holds the withdrawals that the end of a connection may lose, or may have lost. They are NLRI, because a
// prefix without a route loses its ID. The next connection repeats them behind the urgent changes, and alternately
// with the table. End-of-RIB implies those that remain.
type repeatState struct {
	// written holds those of at least the last maxUnacceptedSize bytes of output. adjRIBOut.chunkMutex guards it.
	// The card has the older ones.
	written withdrawallog.Log

	// Table.mutex guards the remaining fields. lastWritten is that of the previous connection, until RepeatWithdrawals.
	lastWritten withdrawallog.Log
	repeats     []byte
	// hasRepeated is set if repeats had the last turn.
	hasRepeated bool
}

// HasStaleRoutes reports whether the neighbor may hold routes of an earlier connection.
func (s *Stream) HasStaleRoutes() bool {
	return slices.ContainsFunc(s.sent, func(out *adjRIBOut) bool {
		out.table.mutex.Lock()
		defer out.table.mutex.Unlock()
		return out.hasStaleRoutes
	})
}

// RepeatWithdrawals schedules the withdrawals that the neighbor may have lost with its earlier connections: those of
// unread, and those of the previous stream that its AcceptedSizes do not cover. It may be called during Export.
func (s *Stream) RepeatWithdrawals(unread withdrawallog.Unread) {
	for _, out := range s.sent {
		family, t := out.table.family, out.table
		removed := out.filterRemovals(unread.Removed[family])
		t.mutex.Lock()
		if out.hasStaleRoutes {
			out.repeats = slices.Concat(removed, out.lastWritten.ReadAfter(unread.AcceptedSizes[family]), unread.NLRI[family], out.repeats)
			out.lastWritten = withdrawallog.Log{}
		}
		t.mutex.Unlock()
	}
	s.wake.Notify()
}

// filterRemovals returns the prefixes of nlri, a part of withdrawallog.Unread.Removed, that the neighbor's rules may have passed.
// After a promotion it omits those that still have an entry, because the standby has recorded what their changes mean for the neighbor.
func (out *adjRIBOut) filterRemovals(nlri []byte) (kept []byte) {
	var filters []prefixFilter
	out.table.mutex.Lock()
	isPromoted := out.table.isPromoted
	if out.group != nil {
		for _, rules := range out.listPossibleRules() {
			filters = append(filters, prefixFilter{rules: rules})
		}
	}
	out.table.mutex.Unlock()
	const partSize = 64 << 10 // The prefixes of a whole table would take 6 times the memory of nlri.
	for len(nlri) > 0 {
		var prefixes []route.Prefix
		prefixes, nlri = cutPrefixes(out.table.family, nlri, partSize)
		if isPromoted {
			out.table.exporter.access.RunShared(func() { prefixes = slices.DeleteFunc(prefixes, out.table.hasEntryForPrefix) })
		}
		for _, prefix := range prefixes {
			for index := range filters {
				if filters[index].mayPassPrefix(prefix) {
					kept = bgp.AppendPrefix(kept, prefix)
					break
				}
			}
		}
	}
	return kept
}

// hasEntryForPrefix needs the access lock.
func (t *Table) hasEntryForPrefix(prefix route.Prefix) bool {
	id, hasID := t.index.Find(prefix)
	return hasID && t.locRIB.HasEntry(id)
}

// cutPrefixes decodes about size bytes of nlri. Both results are empty if those are malformed.
func cutPrefixes(family route.Family, nlri []byte, size int) (prefixes []route.Prefix, rest []byte) {
	end, count := 0, 0
	for ; end < min(size, len(nlri)); count++ {
		end += bgp.GetPrefixSize(nlri[end])
	}
	prefixes, err := bgp.DecodePrefixes(make([]route.Prefix, 0, count), family, nlri[:min(end, len(nlri))])
	if err != nil {
		return nil, nil
	}
	return prefixes, nlri[end:]
}

// takeRepeatTurn reports whether the next task repeats withdrawals. It needs Table.mutex.
func (out *adjRIBOut) takeRepeatTurn() bool {
	// A prefix without a route may have one on the cards, or may have lost one whose withdrawal is held.
	if len(out.repeats) == 0 || out.table.hold.isActive || out.table.exporter.host.IsLoading() || out.hasWork(priorityUrgent) {
		return false
	}
	if out.hasRepeated && out.hasWork(priorityBulk) {
		out.hasRepeated = false
		return false
	}
	out.hasRepeated = true
	return true
}

// repeatWithdrawals buffers about one write of out.repeats.
func (x *streamExporter) repeatWithdrawals(out *adjRIBOut) error {
	t := out.table
	t.exporter.recordLock.RLock()
	err := x.editAdjRIBOut(out, func() {
		prefixes := out.keepPrefixesWithoutRoute(out.takeRepeats(x.writeSize))
		slices.SortFunc(prefixes, route.Prefix.Compare)
		prefixes = slices.Compact(prefixes)
		x.appendWithdrawals(out, len(prefixes), func(nlri []byte, index int) []byte { return bgp.AppendPrefix(nlri, prefixes[index]) })
	})
	t.exporter.recordLock.RUnlock()
	if err != nil {
		return err
	}
	return x.flush()
}

// takeRepeats removes about size bytes from out.repeats, or all of them if they are malformed.
func (out *adjRIBOut) takeRepeats(size int) (prefixes []route.Prefix) {
	out.table.mutex.Lock()
	defer out.table.mutex.Unlock()
	prefixes, out.repeats = cutPrefixes(out.table.family, out.repeats, size)
	return prefixes
}

// keepPrefixesWithoutRoute filters prefixes in place. The stream sends the others by itself, or does once their
// routes are known. The caller holds Exporter.recordLock, and has the right to modify out.earlier.
func (out *adjRIBOut) keepPrefixesWithoutRoute(prefixes []route.Prefix) []route.Prefix {
	t := out.table
	type candidate struct {
		prefixRoute
		prefix   route.Prefix
		hasEntry bool
	}
	candidates, kept := make([]candidate, 0, len(prefixes)), prefixes[:0]
	for _, prefix := range prefixes {
		if id, hasID := t.index.Find(prefix); hasID {
			candidates = append(candidates, candidate{prefixRoute{id: id}, prefix, t.locRIB.HasEntry(id)})
		} else {
			kept = append(kept, prefix)
		}
	}
	t.mutex.Lock()
	rules := out.group.rules
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		if t.outdated.Has(c.id) && t.present.Has(c.id) {
			out.earlier.Add(c.id)
		}
		return out.advertised.Has(c.id) || out.earlier.Has(c.id) || out.getAdditions().Has(c.id)
	})
	for index := range candidates {
		if c := &candidates[index]; t.present.Has(c.id) {
			c.attributeID = *t.attributeIDs.At(c.id)
		} else if c.hasEntry {
			out.unresolvedRepeats.Add(c.id)
		}
	}
	t.mutex.Unlock()
	comparer := newRouteComparer(t, nil, rules)
	for _, c := range candidates {
		switch {
		case c.attributeID == 0 && c.hasEntry:
		case c.attributeID != 0 && comparer.isExportedTo(c.id, c.attributeID, out.stream.neighbor.source):
			out.earlier.Add(c.id)
		default:
			kept = append(kept, c.prefix)
		}
	}
	return kept
}

// resolveRepeats is part of the publication of routes. It needs Table.mutex.
func (t *Table) resolveRepeats(routes []Route) {
	for member := range t.iterateMembers {
		for index := 0; index < len(routes) && member.unresolvedRepeats.Len() > 0; index++ {
			if published := &routes[index]; published.AttributeID != 0 && member.unresolvedRepeats.Has(published.ID) {
				member.unresolvedRepeats.Remove(published.ID)
				member.additions.Add(published.ID)
			}
		}
	}
}

// isExportedTo is isExported for a route that receiver does not get if it is the source.
func (c *routeComparer) isExportedTo(id, attributeID uint32, receiver route.SourceID) bool {
	origin, _, _ := bestpath.Split(c.family, c.records.Get(attributeID))
	return origin.Source != receiver && c.isExported(id, attributeID)
}

// logWithdrawals follows the encoding of nlri. It needs out.chunkMutex.
func (x *streamExporter) logWithdrawals(out *adjRIBOut, nlri []byte) {
	if rotationOffset := &x.rotationOffsets[out.table.family]; x.outputSize >= *rotationOffset+maxUnacceptedSize {
		out.written.Rotate()
		*rotationOffset = x.outputSize + uint64(len(x.data))
	}
	out.written.Append(nlri)
}
