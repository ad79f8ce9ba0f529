// Package fib holds the forwarding state that every line card replicates.
//
// Table is the longest-prefix-match structure. Replica adds the directory that
// gives its IDs a meaning, the position in the processor's update stream, the
// grace deadlines and the locking. Replicas that apply the same batches in the
// same order are identical, and equal digests show it.
package fib

import (
	"math/bits"

	"nsfr/internal/route"
)

const (
	strideBits = 8
	// maxDepth is the number of nodes on the path to an IPv6 host route.
	maxDepth = 128 / strideBits
)

// node covers 8 address bits in 104 bytes. A prefix that ends n bits into the
// node, 1 <= n <= 8, has bit index 1<<n | (those n bits). Index 1 is the default
// route, in a root only. Values and children are stored in bit index order.
type node struct {
	prefixBits [8]uint64
	childBits  [4]uint64
	values     block
	children   block
}

// Table is a tree bitmap without pointers in its nodes or values. An IPv4 /24
// lives in the third node of its path and costs 4 bytes beyond the nodes.
// Lookups may run concurrently with each other, but not with Set.
type Table struct {
	nodes  nodePool
	words  wordArena
	roots  [route.FamilyCount]uint32
	counts [route.FamilyCount]int
	digest uint64
}

// NewTable returns an empty table.
func NewTable() *Table {
	table := &Table{}
	for family := range table.roots {
		table.roots[family] = table.nodes.allocate()
	}
	return table
}

// noValue is the value that match finds for an address without a route.
var noValue uint32

// match returns the value of the longest prefix that contains an address. It
// leaves loading the value to the caller, who may overlap several such loads.
func (t *Table) match(family route.Family, high, low uint64) *uint32 {
	var path [maxDepth]*node
	depth := 0
	for current := t.nodes.get(t.roots[family]); ; depth++ {
		path[depth] = current
		child := t.findChild(current, getOctet(high, low, depth))
		if child == nil {
			break
		}
		current = t.nodes.get(*child)
	}
	for ; depth >= 0; depth-- {
		current := path[depth]
		for index := 1<<strideBits | getOctet(high, low, depth); index > 0; index >>= 1 {
			if hasBit(current.prefixBits[:], index) {
				return t.getValue(current, index)
			}
		}
	}
	return &noValue
}

func (t *Table) getValue(owner *node, index uint) *uint32 {
	return t.words.get(owner.values, countBitsBelow(owner.prefixBits[:], index))
}

// findChild returns the word that holds the index of a child, or nil if there is none.
func (t *Table) findChild(parent *node, octet uint) *uint32 {
	if !hasBit(parent.childBits[:], octet) {
		return nil
	}
	return t.words.get(parent.children, countBitsBelow(parent.childBits[:], octet))
}

// locatePrefix returns the depth of the node that holds prefix, and its bit index there.
func locatePrefix(prefix route.Prefix) (depth int, index uint) {
	depth = max(int(prefix.Length)-1, 0) / strideBits
	bitCount := int(prefix.Length) - depth*strideBits
	return depth, (1<<strideBits | getOctet(prefix.High, prefix.Low, depth)) >> (strideBits - bitCount)
}

// Get returns the entry of exactly prefix, or the zero Entry.
func (t *Table) Get(prefix route.Prefix) route.Entry {
	lastDepth, index := locatePrefix(prefix)
	current := t.nodes.get(t.roots[prefix.Family])
	for depth := range lastDepth {
		child := t.findChild(current, getOctet(prefix.High, prefix.Low, depth))
		if child == nil {
			return route.Entry{}
		}
		current = t.nodes.get(*child)
	}
	if !hasBit(current.prefixBits[:], index) {
		return route.Entry{}
	}
	return unpackEntry(*t.getValue(current, index))
}

// Set installs entry for prefix, or removes prefix if entry is zero, and
// returns the previous entry. IDs must not exceed MaxSource and MaxPort.
func (t *Table) Set(prefix route.Prefix, entry route.Entry) route.Entry {
	lastDepth, index := locatePrefix(prefix)
	var path [maxDepth]uint32
	t.createPath(prefix, path[:lastDepth+1])
	last, value := t.nodes.get(path[lastDepth]), packEntry(entry)
	previous := t.words.set(last.prefixBits[:], &last.values, index, value)
	if previous != 0 {
		t.counts[prefix.Family]--
		t.digest -= hashRoute(prefix, previous)
	}
	if value != 0 {
		t.counts[prefix.Family]++
		t.digest += hashRoute(prefix, value)
	} else {
		t.removeEmptyNodes(prefix, path[:lastDepth+1])
	}
	return unpackEntry(previous)
}

// createPath fills path with the nodes from the root toward prefix, and creates those that are missing.
func (t *Table) createPath(prefix route.Prefix, path []uint32) {
	path[0] = t.roots[prefix.Family]
	for depth := range len(path) - 1 {
		parent, octet := t.nodes.get(path[depth]), getOctet(prefix.High, prefix.Low, depth)
		if child := t.findChild(parent, octet); child != nil {
			path[depth+1] = *child
		} else {
			path[depth+1] = t.nodes.allocate()
			t.words.set(parent.childBits[:], &parent.children, octet, path[depth+1])
		}
	}
}

// removeEmptyNodes frees the nodes at the end of path that hold nothing.
func (t *Table) removeEmptyNodes(prefix route.Prefix, path []uint32) {
	for depth := len(path) - 1; depth > 0; depth-- {
		current := t.nodes.get(path[depth])
		if countBits(current.prefixBits[:])+countBits(current.childBits[:]) > 0 {
			return
		}
		t.nodes.free(path[depth])
		parent := t.nodes.get(path[depth-1])
		t.words.set(parent.childBits[:], &parent.children, getOctet(prefix.High, prefix.Low, depth-1), 0)
	}
}

// compact returns a copy of the table without free nodes or blocks.
func (t *Table) compact() *Table {
	compacted := &Table{counts: t.counts, digest: t.digest}
	for family, root := range t.roots {
		compacted.roots[family] = compacted.copyNode(t, root)
	}
	return compacted
}

func (t *Table) copyNode(source *Table, sourceIndex uint32) uint32 {
	index := t.nodes.allocate()
	current := t.nodes.get(index)
	*current = *source.nodes.get(sourceIndex)
	current.values = t.words.store(source.words.getAll(current.prefixBits[:], current.values))
	current.children = t.words.store(source.words.getAll(current.childBits[:], current.children))
	children := t.words.getAll(current.childBits[:], current.children)
	for rank, child := range children {
		children[rank] = t.copyNode(source, child)
	}
	return index
}

// Walk calls visit for each route of family: a node's own prefixes, then those
// of its children in address order. visit must not change the table.
func (t *Table) Walk(family route.Family, visit func(route.Change)) {
	t.walkNode(t.roots[family], route.Prefix{Family: family}, visit)
}

func (t *Table) walkNode(nodeIndex uint32, base route.Prefix, visit func(route.Change)) {
	current := t.nodes.get(nodeIndex)
	values := t.words.getAll(current.prefixBits[:], current.values)
	for rank, index := range iterateBits(current.prefixBits[:]) {
		bitCount := uint8(bits.Len(index) - 1)
		prefix := extendPrefix(base, uint8(index<<(strideBits-bitCount)), bitCount)
		visit(route.Change{Prefix: prefix, Entry: unpackEntry(values[rank])})
	}
	children := t.words.getAll(current.childBits[:], current.children)
	for rank, octet := range iterateBits(current.childBits[:]) {
		t.walkNode(children[rank], extendPrefix(base, uint8(octet), strideBits), visit)
	}
}

// extendPrefix appends the top bitCount bits of octet to a prefix of whole octets.
func extendPrefix(prefix route.Prefix, octet, bitCount uint8) route.Prefix {
	if shifted := uint64(octet) << (56 - prefix.Length%64); prefix.Length < 64 {
		prefix.High |= shifted
	} else {
		prefix.Low |= shifted
	}
	prefix.Length += bitCount
	return prefix
}

func getOctet(high, low uint64, depth int) uint {
	if depth >= 8 {
		high = low
	}
	return uint(uint8(high >> (56 - uint(depth)%8*8)))
}

func hashRoute(prefix route.Prefix, value uint32) uint64 {
	hash := uint64(value)<<16 | uint64(prefix.Length)<<8 | uint64(prefix.Family)
	for _, word := range [...]uint64{0x243f6a8885a308d3, prefix.High, prefix.Low} {
		high, low := bits.Mul64(hash^word, 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	return hash
}
