package workload

import (
	"encoding/binary"
	"math/bits"

	"nsfr/internal/route"
)

const (
	indexBits = 24
	indexMask = 1<<indexBits - 1
	// ipv6KeyFlag is the top bit of a 40-bit key.
	ipv6KeyFlag = 1 << 39
)

// NoIndex is the result of a lookup for a prefix outside the universe.
const NoIndex = ^uint32(0)

// Key is a nonzero 40-bit value for a prefix. It is exact for IPv4 and a hash for IPv6.
type Key uint64

// DecodeIPv4Key returns the key of the IPv4 prefix whose NLRI encoding starts
// nlri. It reads five bytes and ignores those beyond the prefix.
func DecodeIPv4Key(nlri []byte) Key {
	length := nlri[0]
	return makeIPv4Key(binary.BigEndian.Uint32(nlri[1:])&^uint32(uint64(0xffffffff)>>(length&63)), length)
}

// GetIPv4Prefix is the inverse of DecodeIPv4Key.
func (k Key) GetIPv4Prefix() route.Prefix {
	return route.PrefixFromIPv4(uint32(k>>6), uint8(k&63)-1)
}

func makeIPv4Key(address uint32, length uint8) Key {
	return Key(address)<<6 | Key(length+1)
}

func makeKey(prefix route.Prefix) Key {
	if prefix.Family == route.IPv4 {
		return makeIPv4Key(uint32(prefix.High>>32), prefix.Length)
	}
	return Key(derive(mix(prefix.High)^prefix.Low, uint64(prefix.Length))>>indexBits) | ipv6KeyFlag
}

// prefixIndex is an open-addressing table with linear probing, at most 55%
// full. A slot holds key<<indexBits | index, or 0.
type prefixIndex []uint64

func newPrefixIndex(prefixes []route.Prefix) prefixIndex {
	slots := make(prefixIndex, 1<<bits.Len(uint(len(prefixes)*20/11)))
	for index, prefix := range prefixes {
		key := makeKey(prefix)
		position := slots.getHome(key)
		for slots[position] != 0 {
			position = (position + 1) & (len(slots) - 1)
		}
		slots[position] = uint64(key)<<indexBits | uint64(index)
	}
	return slots
}

func (p prefixIndex) getHome(key Key) int {
	high, low := bits.Mul64(uint64(key), goldenRatio)
	return int(high^low>>32) & (len(p) - 1)
}

// FindIndex returns the index of prefix, or NoIndex and false.
func (u *Universe) FindIndex(prefix route.Prefix) (uint32, bool) {
	key := makeKey(prefix)
	for position := u.index.getHome(key); u.index[position] != 0; position = (position + 1) & (len(u.index) - 1) {
		slot := u.index[position]
		if Key(slot>>indexBits) == key && (prefix.Family == route.IPv4 || u.prefixes[slot&indexMask] == prefix) {
			return uint32(slot & indexMask), true
		}
	}
	return NoIndex, false
}

// KeyBatch is a batch of IPv4 lookups. Looking up many keys at once overlaps
// their cache misses.
type KeyBatch struct {
	Keys    []Key
	Indexes []uint32
	slots   []uint64
}

// FindIndexes sets batch.Indexes to the index of each of batch.Keys, or NoIndex.
func (u *Universe) FindIndexes(batch *KeyBatch) {
	table := u.index
	slots, indexes := batch.slots[:0], batch.Indexes[:0]
	// No branch in this loop depends on a loaded value.
	for _, key := range batch.Keys {
		slots = append(slots, table[table.getHome(key)])
	}
	for position, key := range batch.Keys {
		slot := slots[position]
		for distance := 1; Key(slot>>indexBits) != key && slot != 0; distance++ {
			slot = table[(table.getHome(key)+distance)&(len(table)-1)]
		}
		index := uint32(slot & indexMask)
		if slot == 0 {
			index = NoIndex
		}
		indexes = append(indexes, index)
	}
	batch.slots, batch.Indexes = slots, indexes
}
