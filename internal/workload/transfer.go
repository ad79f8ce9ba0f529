package workload

import "nsfr/internal/route"

// addressUnitSize is the number of prefixes in a unit of an AddressOrdered transfer.
const addressUnitSize = 64

// Transfer encodes the routes of one family of a Table, piece by piece. Each
// piece reflects the table at the time of its call.
//
// It visits units in an order drawn from its seed. A unit is a group, a range
// of indexes or a single index, depending on the Style.
type Transfer struct {
	table  *Table
	family route.Family
	style  Style
	// firstUnit and unitCount give the range of unit numbers.
	firstUnit, unitCount uint32
	order                permutation
	position             uint32
	prefixes             []route.Prefix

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
	transfer := &Transfer{table: t, family: family, style: t.feed.Spec.resolveStyle()}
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

// Prepare encodes the whole transfer in advance, so that Append only copies.
// The caller must then report every change of the table to Invalidate.
func (t *Transfer) Prepare() {
	t.prepared = make([]preparedUnit, t.unitCount+1)
	t.outdated = NewBitset(int(t.firstUnit + t.unitCount))
	const typicalRouteSize = 18
	first, end := t.table.feed.Universe.GetRange(t.family)
	t.encoded = make([]byte, 0, typicalRouteSize*int(end-first))
	for position := range t.unitCount {
		unit, start := t.getUnit(position), len(t.encoded)
		var routeCount int
		t.encoded, routeCount = t.appendUnit(t.encoded, unit)
		t.prepared[position] = preparedUnit{start, unit, uint32(routeCount)}
	}
	t.prepared[t.unitCount].start = len(t.encoded)
}

// Invalidate discards the prepared encoding of a route of the transfer's family.
func (t *Transfer) Invalidate(index uint32) {
	if t.prepared == nil {
		return
	}
	switch t.style {
	case Packed:
		t.outdated.Add(t.table.feed.Universe.groupOf[index])
	case AddressOrdered:
		t.outdated.Add(index / addressUnitSize)
	default:
		t.outdated.Add(index)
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
		if t.prepared != nil && !t.outdated.Has(t.prepared[t.position].unit) {
			buffer, added = t.appendPrepared(buffer, sizeLimit-len(buffer), routeLimit-routeCount)
		} else {
			buffer, added = t.appendUnit(buffer, t.getUnit(t.position))
			t.position++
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

func (t *Transfer) appendUnit(buffer []byte, unit uint32) (result []byte, routeCount int) {
	feed := t.table.feed
	switch t.style {
	case Packed:
		if t.table.changed == nil && !feed.containsGroup(unit) {
			return buffer, 0
		}
		return t.appendIndexes(buffer, feed.Universe.GetMembers(unit))
	case AddressOrdered:
		first, end := feed.Universe.GetRange(t.family)
		indexes := make([]uint32, 0, addressUnitSize)
		for index := max(unit*addressUnitSize, first); index < min((unit+1)*addressUnitSize, end); index++ {
			indexes = append(indexes, index)
		}
		return t.appendIndexes(buffer, indexes)
	default:
		return t.appendIndexes(buffer, []uint32{unit})
	}
}

// appendIndexes announces the routes of indexes, and packs consecutive
// unchanged routes of one group.
func (t *Transfer) appendIndexes(buffer []byte, indexes []uint32) (result []byte, routeCount int) {
	feed := t.table.feed
	groupOf := feed.Universe.groupOf
	for position, index := range indexes {
		if variant := t.table.GetVariant(index); feed.Announces(index, variant) {
			routeCount++
			if variant == Initial {
				t.prefixes = append(t.prefixes, feed.Universe.prefixes[index])
			} else {
				buffer = t.table.AppendRoute(buffer, index, variant)
			}
		}
		if len(t.prefixes) > 0 && (position == len(indexes)-1 || groupOf[indexes[position+1]] != groupOf[index]) {
			buffer = t.table.appendGroup(buffer, groupOf[index], Initial, t.prefixes)
			t.prefixes = t.prefixes[:0]
		}
	}
	return buffer, routeCount
}
