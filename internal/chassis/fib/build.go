package fib

import (
	"cmp"

	"nsfr/internal/wire/route"
)

// tableBuilder collects the values of one node and stores them at once, instead
// of descending to the node and copying it for each.
type tableBuilder struct {
	table *Table
	// pending is the node being filled, or empty, and base the prefix that it covers.
	pending  node
	base     route.Prefix
	lastSlot uint
}

// buildAnnotatedTable returns the table of snapshot, whose routes are in the order of Table.walkValues if it has annotations.
func buildAnnotatedTable(snapshot *Snapshot) (*Table, error) {
	table, err := buildTable(snapshot.Routes)
	err = cmp.Or(err, snapshot.Annotations.checkCount(table.countRoutes()))
	if err != nil || len(snapshot.Annotations.Words) == 0 {
		return table, err
	}
	index := 0
	table.walkAnnotations(func(annotations []annotation) {
		for position := range annotations {
			annotations[position] = snapshot.Annotations.get(index + position)
		}
		index += len(annotations)
	})
	return table, nil
}

// buildTable returns the table that results from changes. They may come in any
// order, but that of Table.walkValues is the fastest.
func buildTable(changes Changes) (*Table, error) {
	builder := tableBuilder{table: newTable()}
	err := changes.walkValues(builder.add)
	builder.finishNode()
	return builder.table, err
}

func (b *tableBuilder) add(prefix route.Prefix, value uint64) {
	depth, slot := locatePrefix(prefix)
	base := truncatePrefix(prefix, uint8(depth*strideBits))
	if len(b.pending) == 0 || base != b.base || slot <= b.lastSlot || value == 0 {
		b.finishNode()
		if value == 0 || b.table.findPath(base, depth, new(nodePath)) != emptyNode {
			b.table.setValue(prefix, value, 0)
			return
		}
		b.pending, b.base = append(b.pending, make(node, headerWordCount)...), base
	}
	b.pending.toggleBit(slot)
	b.pending, b.lastSlot = append(b.pending, b.table.pool.acquireWord(value)), slot
	b.table.recordChange(prefix, 0, value)
}

func (b *tableBuilder) finishNode() {
	if len(b.pending) > 0 {
		b.pending.updateRanks(0)
		var path nodePath
		depth := int(b.base.Length / strideBits)
		b.table.findPath(b.base, depth, &path)
		b.table.linkNode(b.base, depth, &path, b.table.arena.storeNode(b.pending))
		b.pending = b.pending[:0]
	}
	b.table.freeRetired() // The table has no reader yet.
}

func truncatePrefix(prefix route.Prefix, length uint8) route.Prefix {
	prefix.High &^= ^uint64(0) >> length
	prefix.Low &^= ^uint64(0) >> (max(length, 64) - 64)
	prefix.Length = length
	return prefix
}
