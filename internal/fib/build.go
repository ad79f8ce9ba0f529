package fib

import "nsfr/internal/route"

// tableBuilder collects the values of one node and stores them at once, instead
// of descending to the node and growing its array for each.
type tableBuilder struct {
	table *Table
	// current is the node being filled, or nil, and base the prefix that it covers.
	current   *node
	base      route.Prefix
	lastIndex uint
	values    []uint32
}

// buildTable returns the table that results from changes. They may come in any
// order, but that of Table.Walk is the fastest.
func buildTable(changes Changes) (*Table, error) {
	builder := tableBuilder{table: NewTable()}
	err := changes.Walk(builder.add)
	builder.finishNode()
	return builder.table, err
}

func (b *tableBuilder) add(change route.Change) {
	depth, index := locatePrefix(change.Prefix)
	base, value := truncatePrefix(change.Prefix, uint8(depth*strideBits)), packEntry(change.Entry)
	if b.current == nil || base != b.base || index <= b.lastIndex || value == 0 {
		b.finishNode()
		var path [maxDepth]uint32
		b.table.createPath(base, path[:depth+1])
		owner := b.table.nodes.get(path[depth])
		if value == 0 || countBits(owner.prefixBits[:]) > 0 {
			b.table.Set(change.Prefix, change.Entry)
			return
		}
		b.current, b.base = owner, base
	}
	toggleBit(b.current.prefixBits[:], index)
	b.values, b.lastIndex = append(b.values, value), index
	b.table.counts[base.Family]++
	b.table.digest += hashRoute(change.Prefix, value)
}

func (b *tableBuilder) finishNode() {
	if b.current != nil {
		b.current.values = b.table.words.store(b.values)
		b.current, b.values = nil, b.values[:0]
	}
}

func truncatePrefix(prefix route.Prefix, length uint8) route.Prefix {
	prefix.High &^= ^uint64(0) >> length
	prefix.Low &^= ^uint64(0) >> (max(length, 64) - 64)
	prefix.Length = length
	return prefix
}
