// Package fib holds the forwarding state that every line card replicates.
//
// Table is the longest-prefix-match structure. Replica adds the directory that
// gives its IDs a meaning, the position in the processor's update stream, the
// grace deadlines and the locking. Replicas that apply the same batches in the
// same order are identical, and equal digests show it.
package fib

import (
	"math/bits"
	"sync/atomic"

	"nsfr/internal/wire/route"
)

// maxDepth is the number of nodes on the path to an IPv6 host route.
const maxDepth = 128 / strideBits

// nodePath holds the offsets of the nodes from a root toward a prefix, by depth.
type nodePath [maxDepth]uint32

// Table is a tree bitmap without pointers in its nodes or values. An IPv4 /24
// lives in the third node of its path and costs 4 bytes beyond the nodes.
//
// Lookups take no lock, and may run while one writer changes the table. A change
// becomes visible by one atomic store: of the value, or of the link to a modified
// copy of its node. A lookup sees each concurrent change entirely or not at all.
type Table struct {
	arena  arena
	roots  [route.FamilyCount]atomic.Uint32
	pool   *entryPool
	counts [route.FamilyCount]int
	// wideCount is the number of routes with a wide value.
	wideCount int
	digest    uint64
	// filter is nil unless a deadline has passed. It applies to lookups by address only.
	filter   atomic.Pointer[expiryFilter]
	nextHops atomic.Pointer[nextHopTable]
}

func newTable() *Table {
	table := &Table{pool: newEntryPool()}
	table.arena.initialize()
	return table
}

// noValue is the value that match finds for an address without a route.
var noValue uint32

// match returns the value of the longest prefix that contains the address of key and passes filter.
// Without one it leaves loading the value to the caller, who may overlap several such loads.
func (t *Table) match(key route.Prefix, filter *expiryFilter) *uint32 {
	var path nodePath
	depth := 0
	for offset := t.roots[key.Family].Load(); offset != emptyNode; depth++ {
		path[depth] = offset
		offset = t.arena.getNode(offset).loadSlot(getChildSlot(key, depth))
	}
	for depth--; depth >= 0; depth-- {
		current := t.arena.getNode(path[depth])
		for slot := 1<<strideBits | getOctet(key, depth); slot > 0; slot >>= 1 {
			index, isOccupied := current.findSlot(slot)
			if isOccupied && (filter == nil ||
				filter.apply(key.Family, t.pool.getEntry(atomic.LoadUint32(&current[index]))).Source != route.NoSource) {
				return &current[index]
			}
		}
	}
	return &noValue
}

// locatePrefix returns the depth of the node that holds prefix, and its slot there.
func locatePrefix(prefix route.Prefix) (depth int, slot uint) {
	depth = max(int(prefix.Length)-1, 0) / strideBits
	return depth, getPathSlot(prefix, depth)
}

// findPath fills path up to lastDepth, and returns the node there or emptyNode.
func (t *Table) findPath(prefix route.Prefix, lastDepth int, path *nodePath) uint32 {
	offset := t.roots[prefix.Family].Load()
	for depth := range lastDepth {
		path[depth] = offset
		offset = t.arena.getNode(offset).loadSlot(getChildSlot(prefix, depth))
	}
	path[lastDepth] = offset
	return offset
}

// Get returns the entry of exactly prefix, or the zero Entry.
func (t *Table) Get(prefix route.Prefix) route.Entry {
	depth, slot := locatePrefix(prefix)
	return t.pool.getEntry(t.arena.getNode(t.findPath(prefix, depth, new(nodePath))).loadSlot(slot))
}

// setValue installs the packed entry value for prefix, or removes prefix if value
// is 0, and returns the previous value.
func (t *Table) setValue(prefix route.Prefix, value uint64, added annotation) (previous uint64) {
	var path nodePath
	depth, slot := locatePrefix(prefix)
	offset, previousWord := t.arena.setSlot(t.findPath(prefix, depth, &path), slot, t.pool.acquireWord(value))
	if index, isOccupied := t.arena.getNode(offset).findSlot(slot); isOccupied {
		t.arena.annotate(offset+uint32(index), added)
	}
	t.linkNode(prefix, depth, &path, offset)
	previous = t.pool.releaseWord(previousWord)
	t.recordChange(prefix, previous, value)
	return previous
}

// linkNode replaces the node at depth of the path toward prefix with the one at
// offset. It creates the ancestors that are missing and removes those left empty.
func (t *Table) linkNode(prefix route.Prefix, depth int, path *nodePath, offset uint32) {
	for ; offset != path[depth]; depth-- {
		if depth == 0 {
			t.roots[prefix.Family].Store(offset)
			return
		}
		offset, _ = t.arena.setSlot(path[depth-1], getChildSlot(prefix, depth-1), offset)
	}
}

// recordChange updates the counts and the digest.
func (t *Table) recordChange(prefix route.Prefix, previous, value uint64) {
	t.wideCount += int(value/wideFlag) - int(previous/wideFlag)
	if previous != 0 {
		t.counts[prefix.Family]--
		t.digest -= hashRoute(prefix, previous)
	}
	if value != 0 {
		t.counts[prefix.Family]++
		t.digest += hashRoute(prefix, value)
	}
}

// freeRetired requires that no lookup is in progress that began before the last change.
func (t *Table) freeRetired() {
	t.arena.freeRetired()
	t.pool.freeRetired()
}

// compact returns a copy of the table without free blocks.
func (t *Table) compact() *Table {
	compacted := newTable()
	compacted.pool, compacted.counts, compacted.wideCount, compacted.digest = t.pool, t.counts, t.wideCount, t.digest
	for family := range t.roots {
		if root := t.roots[family].Load(); root != emptyNode {
			compacted.roots[family].Store(compacted.copyNode(t, root))
		}
	}
	return compacted
}

func (t *Table) copyNode(source *Table, sourceOffset uint32) uint32 {
	offset := t.arena.storeNode(source.arena.getNode(sourceOffset))
	copy(t.arena.getSlotAnnotations(offset), source.arena.getSlotAnnotations(sourceOffset))
	copied := t.arena.getNode(offset)
	for index, _ := copied.findSlot(firstChildSlot); index < copied.getWordCount(); index++ {
		copied[index] = t.copyNode(source, copied[index])
	}
	return offset
}

// walkValues calls visit with each route of family and its packed entry: a node's
// own prefixes, then those of its children in address order. The table must not
// change meanwhile.
func (t *Table) walkValues(family route.Family, visit func(prefix route.Prefix, value uint64)) {
	t.walkNode(t.roots[family].Load(), route.Prefix{Family: family}, visit)
}

func (t *Table) walkNode(offset uint32, base route.Prefix, visit func(prefix route.Prefix, value uint64)) {
	for slot, word := range t.arena.getNode(offset).iterateSlots() {
		if slot >= firstChildSlot {
			t.walkNode(word, extendPrefix(base, uint8(slot), strideBits), visit)
			continue
		}
		bitCount := uint8(bits.Len(slot) - 1)
		visit(extendPrefix(base, uint8(slot<<(strideBits-bitCount)), bitCount), t.pool.getValue(word))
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

func getOctet(prefix route.Prefix, depth int) uint {
	half := prefix.High
	if depth >= 8 {
		half = prefix.Low
	}
	return uint(uint8(half >> (56 - uint(depth)%8*8)))
}

func getChildSlot(prefix route.Prefix, depth int) uint {
	return firstChildSlot + getOctet(prefix, depth)
}

func hashRoute(prefix route.Prefix, value uint64) uint64 {
	hash := value<<16 | uint64(prefix.Length)<<8 | uint64(prefix.Family)
	// The source and the flag of a wide value move to bits that are otherwise 0.
	for _, word := range [...]uint64{0x243f6a8885a308d3 ^ value>>48&MaxSource<<17 ^ value>>63<<1, prefix.High, prefix.Low} {
		high, low := bits.Mul64(hash^word, 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	return hash
}
