package workload

import (
	"encoding/binary"
	"math/bits"

	"nsfr/internal/wire/route"
)

// NoIndex is the result of a lookup for a prefix outside the universe.
const NoIndex = ^uint32(0)

const indexBits = 24

// A block covers the IPv4 prefixes from /20 to /24 inside one /20.
const (
	minBlockLength = 20
	maxBlockLength = 24
)

// prefixIndex finds the index of a prefix. Speakers look up every received
// route, so it is built to stay in cache: about 5 bytes a prefix.
//
// The prefixes of a block have consecutive indexes, in preorder of the binary
// tree, so a bitmap of the tree's 31 nodes and the first index describe them
// all. The same scheme finds the nonempty blocks. That covers 93% of a real
// IPv4 table, and a hash table holds the other prefixes.
type prefixIndex struct {
	directory, blocks []rankedBitmap
	// slots uses linear probing and is at most half full. A slot holds a key and an index, or 0.
	slots []uint64
}

// rankedBitmap maps its n-th set bit to first+n.
type rankedBitmap struct {
	bitmap, first uint32
}

// add requires ascending bits and consecutive values.
func (r *rankedBitmap) add(bit, value uint32) {
	if r.bitmap == 0 {
		r.first = value
	}
	r.bitmap |= 1 << bit
}

func (r rankedBitmap) find(bit uint32) (value uint32, found bool) {
	mask := uint32(1) << (bit % 32)
	return r.first + uint32(bits.OnesCount32(r.bitmap&(mask-1))), r.bitmap&mask != 0
}

// IPv4Prefix is a compact IPv4 prefix.
type IPv4Prefix struct {
	Address uint32
	Length  uint8
}

// DecodeIPv4Prefix decodes the valid prefix at the start of nlri. It reads five
// bytes and ignores those beyond the prefix.
func DecodeIPv4Prefix(nlri []byte) IPv4Prefix {
	return IPv4Prefix{binary.BigEndian.Uint32(nlri[1:]) &^ uint32(uint64(0xffffffff)>>(nlri[0]&63)), nlri[0]}
}

func (p IPv4Prefix) fitsBlock() bool {
	return p.Length >= minBlockLength && p.Length <= maxBlockLength
}

func (p IPv4Prefix) getBlockNumber() uint32 {
	return p.Address >> (32 - minBlockLength)
}

// getNode returns the preorder position of the prefix within its block.
func (p IPv4Prefix) getNode() uint32 {
	offset := p.Address >> (32 - maxBlockLength) & 15
	return uint32(p.Length) - minBlockLength + 2*offset - uint32(bits.OnesCount32(offset))
}

func newPrefixIndex(sorted []route.Prefix) *prefixIndex {
	// Block 0 stays empty and stands for every absent block.
	table := &prefixIndex{directory: make([]rankedBitmap, 1<<minBlockLength/32), blocks: make([]rankedBitmap, 1)}
	var others []uint32
	for index, prefix := range sorted {
		if prefix.Family != route.IPv4 || !table.addToBlock(IPv4Prefix{uint32(prefix.High >> 32), prefix.Length}, uint32(index)) {
			others = append(others, uint32(index))
		}
	}
	table.slots = make([]uint64, 1<<bits.Len(uint(2*len(others))))
	for _, index := range others {
		key := makeSlotKey(sorted[index])
		position := table.getHomeSlot(key)
		for table.slots[position] != 0 {
			position = (position + 1) & (len(table.slots) - 1)
		}
		table.slots[position] = key<<indexBits | uint64(index)
	}
	return table
}

// addToBlock refuses a prefix whose index is not consecutive, because a longer prefix precedes it.
func (p *prefixIndex) addToBlock(prefix IPv4Prefix, index uint32) bool {
	if !prefix.fitsBlock() {
		return false
	}
	if number := prefix.getBlockNumber(); p.findBlock(prefix).bitmap == 0 {
		p.directory[number/32].add(number%32, uint32(len(p.blocks)))
		p.blocks = append(p.blocks, rankedBitmap{first: index})
	}
	block := &p.blocks[len(p.blocks)-1]
	if next, _ := block.find(prefix.getNode()); next != index {
		return false
	}
	block.add(prefix.getNode(), index)
	return true
}

func (p *prefixIndex) findBlock(prefix IPv4Prefix) rankedBitmap {
	number := prefix.getBlockNumber()
	position, found := p.directory[number/32].find(number)
	if !found {
		position = 0
	}
	return p.blocks[position]
}

// makeSlotKey returns a nonzero 40-bit value that is exact for IPv4 and a hash for IPv6.
func makeSlotKey(prefix route.Prefix) uint64 {
	if prefix.Family == route.IPv4 {
		return prefix.High>>32<<6 | uint64(prefix.Length+1)
	}
	return derive(mix(prefix.High)^prefix.Low, uint64(prefix.Length))>>indexBits | 1<<39
}

func (p *prefixIndex) getHomeSlot(key uint64) int {
	return int(mix(key)) & (len(p.slots) - 1)
}

func (u *Universe) findInSlots(prefix route.Prefix) uint32 {
	slots, key := u.index.slots, makeSlotKey(prefix)
	for position := u.index.getHomeSlot(key); slots[position] != 0; position = (position + 1) & (len(slots) - 1) {
		index := uint32(slots[position] % MaxPrefixCount)
		if slots[position]>>indexBits == key && (prefix.Family == route.IPv4 || u.prefixes[index] == prefix) {
			return index
		}
	}
	return NoIndex
}

// FindIndex returns the index of prefix, or NoIndex and false.
func (u *Universe) FindIndex(prefix route.Prefix) (uint32, bool) {
	if compact := (IPv4Prefix{uint32(prefix.High >> 32), prefix.Length}); prefix.Family == route.IPv4 && compact.fitsBlock() {
		if index, found := u.index.findBlock(compact).find(compact.getNode()); found {
			return index, true
		}
	}
	index := u.findInSlots(prefix)
	return index, index != NoIndex
}

// LookupBatch is a batch of IPv4 lookups, whose cache misses overlap.
type LookupBatch struct {
	Prefixes []IPv4Prefix
	Indexes  []uint32
	blocks   []rankedBitmap
}

// FindIndexes sets batch.Indexes to the index of each of batch.Prefixes, or NoIndex.
func (u *Universe) FindIndexes(batch *LookupBatch) {
	blocks, indexes := batch.blocks[:0], batch.Indexes[:0]
	for _, prefix := range batch.Prefixes {
		blocks = append(blocks, u.index.findBlock(prefix))
	}
	for position, prefix := range batch.Prefixes {
		index, found := blocks[position].find(prefix.getNode())
		if !found || !prefix.fitsBlock() {
			index = u.findInSlots(route.PrefixFromIPv4(prefix.Address, prefix.Length))
		}
		indexes = append(indexes, index)
	}
	batch.blocks, batch.Indexes = blocks, indexes
}
