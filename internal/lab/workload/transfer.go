package workload

import (
	"runtime"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// addressUnitSize is the number of prefixes in a unit of an AddressOrdered transfer.
	addressUnitSize = 64
	// Prepare extrapolates its size from the first 1/sizeSampleDivisor of the units.
	sizeSampleDivisor = 16
	// lookaheadSize is the number of units that are prefetched together.
	lookaheadSize = 128
)

// Transfer encodes the routes of one family of a Table, piece by piece. Each
// piece reflects the table at the time of its call.
//
// It visits units in an order drawn from its seed. A unit is a group, a range
// of indexes or a single index, depending on the Style.
type Transfer struct {
	table         *Table
	family        route.Family
	style         Style
	sessionNumber int
	// firstUnit and unitCount give the range of unit numbers.
	firstUnit, unitCount    uint32
	order                   permutation
	position                uint32
	unitNLRI, unchangedNLRI []byte
	lookahead               [lookaheadSize]uint32
	prefetched              []uint32

	// After Prepare, encoded holds all units and prepared describes the unit at
	// each position. The units in outdated have changed since.
	encoded  []byte
	prepared []preparedUnit
	outdated Bitset
}

type preparedUnit struct {
	start            int
	unit, routeCount uint32
}

// NewTransfer returns a transfer whose order depends on the feed and on sessionNumber.
func (t *Table) NewTransfer(family route.Family, sessionNumber int) *Transfer {
	transfer := &Transfer{table: t, family: family, style: t.feed.Spec.resolveStyle(), sessionNumber: sessionNumber}
	universe := t.feed.Universe
	first, end := universe.GetRange(family)
	switch transfer.style {
	case Packed:
		first, end = universe.groupBounds[family], universe.groupBounds[family+1]
	case AddressOrdered:
		first, end = first/addressUnitSize, (end+addressUnitSize-1)/addressUnitSize
	}
	transfer.firstUnit, transfer.unitCount = first, end-first
	transfer.order = newPermutation(transfer.unitCount, derive(t.feed.seed, ^uint64(sessionNumber)))
	return transfer
}

// TransferProgress identifies the routes that an unfinished Transfer has appended.
type TransferProgress struct {
	Family        route.Family `json:"family,omitzero"`
	SessionNumber int          `json:"session_number"`
	UnitCount     uint32       `json:"unit_count"`
}

// GetProgress returns the argument of Feed.FindTransferredIndexes.
func (t *Transfer) GetProgress() TransferProgress {
	return TransferProgress{Family: t.family, SessionNumber: t.sessionNumber, UnitCount: t.position}
}

// FindTransferredIndexes returns the prefix indexes that a transfer of f has passed, with or without a route.
func (f *Feed) FindTransferredIndexes(progress TransferProgress) Bitset {
	transfer := (&Table{feed: f}).NewTransfer(progress.Family, progress.SessionNumber)
	units, indexes := NewBitset(int(transfer.firstUnit+transfer.unitCount)), NewBitset(f.Universe.Len())
	for position := range min(progress.UnitCount, transfer.unitCount) {
		units.Add(transfer.getUnit(position))
	}
	for index, end := f.Universe.GetRange(progress.Family); index < end; index++ {
		if units.Has(transfer.findUnit(index)) {
			indexes.Add(index)
		}
	}
	return indexes
}

// Prepare encodes the whole transfer in advance, so that Append only copies.
// The caller must then report every change of the table to Invalidate.
func (t *Transfer) Prepare() {
	t.prepared = make([]preparedUnit, t.unitCount+1)
	t.outdated = NewBitset(int(t.firstUnit + t.unitCount))
	for position := range t.unitCount {
		if position == t.unitCount/sizeSampleDivisor {
			t.encoded = slices.Grow(t.encoded, len(t.encoded)*sizeSampleDivisor)
		}
		unit, start := t.getNextUnit(position), len(t.encoded)
		var routeCount int
		t.encoded, routeCount = t.appendUnit(t.encoded, unit)
		t.prepared[position] = preparedUnit{start, unit, uint32(routeCount)}
	}
	t.prepared[t.unitCount].start = len(t.encoded)
}

// Invalidate discards the prepared encoding of a route of the transfer's family.
func (t *Transfer) Invalidate(index uint32) {
	if t.prepared != nil {
		t.outdated.Add(t.findUnit(index))
	}
}

// findUnit returns the unit that contains the prefix index.
func (t *Transfer) findUnit(index uint32) uint32 {
	switch t.style {
	case Packed:
		return t.table.feed.Universe.groupOf[index]
	case AddressOrdered:
		return index / addressUnitSize
	default:
		return index
	}
}

// IsDone reports whether every route has been appended.
func (t *Transfer) IsDone() bool {
	return t.position == t.unitCount
}

// Append appends whole UPDATEs until buffer has sizeLimit bytes, routeLimit
// routes are added or the transfer is done. It may exceed a limit by one unit.
func (t *Transfer) Append(buffer []byte, sizeLimit, routeLimit int) (result []byte, routeCount int) {
	for !t.IsDone() && len(buffer) < sizeLimit && routeCount < routeLimit {
		var added int
		if t.prepared == nil {
			buffer, added = t.appendUnit(buffer, t.getNextUnit(t.position))
			t.position++
		} else if unit := t.prepared[t.position].unit; t.outdated.Has(unit) {
			buffer, added = t.appendUnit(buffer, unit)
			t.position++
		} else {
			buffer, added = t.appendPrepared(buffer, sizeLimit-len(buffer), routeLimit-routeCount)
		}
		routeCount += added
	}
	return buffer, routeCount
}

// appendPrepared copies consecutive units up to a limit or an outdated unit.
func (t *Transfer) appendPrepared(buffer []byte, sizeLimit, routeLimit int) (result []byte, routeCount int) {
	start := t.prepared[t.position].start
	for ; !t.IsDone() && routeCount < routeLimit; t.position++ {
		next := &t.prepared[t.position]
		if next.start-start >= sizeLimit || t.outdated.Has(next.unit) {
			break
		}
		routeCount += int(next.routeCount)
	}
	return append(buffer, t.encoded[start:t.prepared[t.position].start]...), routeCount
}

func (t *Transfer) getUnit(position uint32) uint32 {
	if t.style == AddressOrdered {
		return t.firstUnit + (t.order.apply(0)+position)%t.unitCount
	}
	return t.firstUnit + t.order.apply(position)
}

// getNextUnit is getUnit for a caller that visits every position in order.
func (t *Transfer) getNextUnit(position uint32) uint32 {
	if position%lookaheadSize == 0 {
		units := t.lookahead[:min(lookaheadSize, t.unitCount-position)]
		for offset := range units {
			units[offset] = t.getUnit(position + uint32(offset))
		}
		t.prefetch(units)
	}
	return t.lookahead[position%lookaheadSize]
}

// prefetch loads what encoding units needs, in loops without other work, so that the cache misses overlap.
func (t *Transfer) prefetch(units []uint32) {
	universe, offsets := t.table.feed.Universe, t.prefetched[:0]
	var sum uint8
	for _, unit := range units {
		if t.style == Packed && t.table.mayHaveRoutes(unit) {
			offsets = append(offsets, universe.nlriBounds[unit])
			sum += uint8(universe.memberBounds[unit])
		} else if t.style == Unpacked && t.table.mayHaveRoutes(universe.groupOf[unit]) {
			offsets = append(offsets, unit)
		}
	}
	for _, offset := range offsets {
		if t.style == Unpacked {
			sum += uint8(universe.prefixes[offset].High) + universe.prefixes[offset].Length // They may be in two cache lines.
		} else if int(offset) < len(universe.memberNLRI) {
			sum += universe.memberNLRI[offset]
		}
	}
	runtime.KeepAlive(sum)
	t.prefetched = offsets
}

func (t *Transfer) appendUnit(buffer []byte, unit uint32) (result []byte, routeCount int) {
	universe := t.table.feed.Universe
	switch t.style {
	case Packed:
		if !t.table.mayHaveRoutes(unit) {
			return buffer, 0
		}
		return t.appendEncodedMembers(buffer, unit, universe.GetMembers(unit), universe.getMemberNLRI(unit))
	case Unpacked:
		if !t.table.mayHaveRoutes(universe.groupOf[unit]) {
			return buffer, 0
		}
		return t.appendMembers(buffer, universe.groupOf[unit], []uint32{unit})
	}
	first, end := universe.GetRange(t.family)
	first, end = max(unit*addressUnitSize, first), min((unit+1)*addressUnitSize, end)
	adjacent := make([]uint32, 0, addressUnitSize)
	for index := first; index < end; index++ {
		group := universe.groupOf[index]
		if !t.table.mayHaveRoutes(group) {
			continue
		}
		if adjacent = append(adjacent, index); index+1 == end || universe.groupOf[index+1] != group {
			var added int
			buffer, added = t.appendMembers(buffer, group, adjacent)
			routeCount, adjacent = routeCount+added, adjacent[:0]
		}
	}
	return buffer, routeCount
}

// appendMembers announces the routes of indexes, which belong to group, and packs the unchanged ones.
func (t *Transfer) appendMembers(buffer []byte, group uint32, indexes []uint32) (result []byte, routeCount int) {
	t.unitNLRI = t.table.feed.Universe.appendNLRI(t.unitNLRI[:0], indexes)
	return t.appendEncodedMembers(buffer, group, indexes, t.unitNLRI)
}

// appendEncodedMembers is appendMembers for a caller that has the prefixes of indexes in nlri.
func (t *Transfer) appendEncodedMembers(buffer []byte, group uint32, indexes []uint32, nlri []byte) (result []byte, routeCount int) {
	unchangedCount := len(indexes)
	if t.table.changedGroups.Has(group) {
		// The unchanged prefixes in nlri[start:end] are yet to be copied.
		unchanged, start, end := t.unchangedNLRI[:0], 0, 0
		for _, index := range indexes {
			next := end + bgp.GetPrefixSize(nlri[end])
			if variant := t.table.GetVariant(index); variant != Initial {
				unchanged, start = append(unchanged, nlri[start:end]...), next
				unchangedCount--
				if variant != Withdrawn {
					buffer = t.table.AppendRoute(buffer, index, variant)
					routeCount++
				}
			}
			end = next
		}
		t.unchangedNLRI = append(unchanged, nlri[start:]...)
		nlri = t.unchangedNLRI
	}
	if unchangedCount == 0 || !t.table.containedGroups.Has(group) {
		return buffer, routeCount
	}
	return t.table.appendGroup(buffer, t.family, group, Initial, nlri), routeCount + unchangedCount
}
