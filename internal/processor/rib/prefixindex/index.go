// Package prefixindex assigns dense IDs to the prefixes of one address family.
//
// The index is an open-addressed hash table with linear probing, at most 5/8
// full. A slot is 8 bytes: a 40-bit tag and a 24-bit ID. The tag of an IPv4
// prefix is the prefix itself, so its lookup touches one cache line. The tag of
// an IPv6 prefix is a hash, confirmed against the stored address.
//
// IDs are assigned in order of arrival, and prefixes that share an UPDATE in one
// feed tend to share one in the others. Resolve therefore tries the following IDs
// before the hash table (journal/import-cache-misses.md).
//
// Lookups take no lock, and insertions claim slots by compare-and-swap. Remove
// and ReleaseRetired need exclusive access.
package prefixindex

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	idBits = 24
	// Capacity is the largest number of prefixes. Every ID is below it.
	Capacity = 1 << idBits
	// growthStep is the number of IDs by which the arrays indexed by ID grow.
	growthStep       = 1024
	initialSlotCount = 512
	missingID        = ^uint32(0)
	// slotsPerLine is the number of slots in a cache line, at whose start each probe begins.
	slotsPerLine = 8
	// tentativeBit is set in an element of Index.tags until its insertion has won a slot.
	tentativeBit = 1 << 63
)

// ErrFull reports that a new prefix exceeds Capacity.
var ErrFull = fmt.Errorf("the table holds its limit of %d prefixes", Capacity)

// Index maps prefixes to IDs and back.
type Index struct {
	family    route.Family
	pool      *paged.Pool
	seed      uint64
	table     atomic.Pointer[hashTable]
	tags      paged.Array[uint64]
	addresses paged.Array[address] // IPv6 only.
	onGrow    func(idCount int)

	idLimit    atomic.Uint32
	count      atomic.Int64
	hasRetired atomic.Bool
	pinCount   atomic.Int32
	// martianCount is raised before the insertion of a martian prefix.
	martianCount atomic.Int32

	// insertion is held shared while slots are claimed, and exclusively to copy the table.
	insertion sync.RWMutex

	// mutex guards the assignment of IDs. It precedes insertion in the lock order.
	mutex   sync.Mutex
	freeIDs []uint32
	// shrunkFreeCount is the least length of freeIDs that Shrink has seen since it last worked.
	shrunkFreeCount int
	// retired holds outgrown tables, which lookups may still be reading.
	retired []*hashTable
}

type address struct{ high, low uint64 }

type hashTable struct {
	slots paged.Array[uint64]
	mask  uint32
}

// New returns an empty index. It calls onGrow before it assigns an ID at or
// above the previous idCount, so that the owner can extend its own arrays.
// idCount is a multiple of 64.
func New(pool *paged.Pool, family route.Family, onGrow func(idCount int)) *Index {
	index := &Index{family: family, pool: pool, seed: rand.Uint64(), onGrow: onGrow}
	index.tags = paged.NewSharedArray[uint64](pool, Capacity)
	if family == route.IPv6 {
		index.addresses = paged.NewSharedArray[address](pool, Capacity)
	}
	index.table.Store(index.newTable(initialSlotCount))
	return index
}

// Len returns the number of prefixes.
func (x *Index) Len() int {
	return int(x.count.Load())
}

// GetIDLimit returns a value above every assigned ID.
func (x *Index) GetIDLimit() uint32 {
	return x.idLimit.Load()
}

// GetPrefix returns the prefix of an assigned ID.
func (x *Index) GetPrefix(id uint32) route.Prefix {
	tag := atomic.LoadUint64(x.tags.At(id)) &^ tentativeBit
	if x.family == route.IPv4 {
		return route.Prefix{High: tag >> 8 << 32, Length: uint8(tag) - 1}
	}
	address := x.addresses.At(id)
	return route.Prefix{High: address.high, Low: address.low, Length: uint8(tag) - 1, Family: route.IPv6}
}

// HasMartians reports whether the prefix of any assigned ID may be martian.
func (x *Index) HasMartians() bool {
	return x.martianCount.Load() > 0
}

// AppendNLRI appends the prefix of an assigned ID like bgp.AppendPrefix.
func (x *Index) AppendNLRI(buffer []byte, id uint32) []byte {
	if x.family == route.IPv6 {
		return bgp.AppendPrefix(buffer, x.GetPrefix(id))
	}
	tag := atomic.LoadUint64(x.tags.At(id))
	length := uint8(tag) - 1
	return binary.BigEndian.AppendUint32(append(buffer, length), uint32(tag>>8))[:len(buffer)+bgp.GetPrefixSize(length)]
}

// PrefetchPrefixes starts to load what GetPrefix reads for ids.
func (x *Index) PrefetchPrefixes(ids []uint32) {
	x.tags.Prefetch(ids)
	if x.family == route.IPv6 {
		x.addresses.Prefetch(ids)
	}
}

// AppendPrefixes appends the prefixes whose IDs are at least start and below end.
func (x *Index) AppendPrefixes(prefixes []route.Prefix, start, end uint32) []route.Prefix {
	x.insertion.Lock()
	defer x.insertion.Unlock()
	for id := start; id < min(end, x.GetIDLimit()); id++ {
		if *x.tags.At(id) != 0 {
			prefixes = append(prefixes, x.GetPrefix(id))
		}
	}
	return prefixes
}

// Find returns the ID of prefix, if it has one.
func (x *Index) Find(prefix route.Prefix) (uint32, bool) {
	id, _ := x.probe(x.table.Load(), getTag(prefix), address{prefix.High, prefix.Low})
	return id, id != missingID
}

// Remove frees id, unless it is already free. It needs exclusive access to the index.
func (x *Index) Remove(id uint32) {
	if *x.tags.At(id) == 0 {
		return
	}
	table, prefix := x.table.Load(), x.GetPrefix(id)
	if prefix.IsMartian() {
		x.martianCount.Add(-1)
	}
	_, hole := x.probe(table, *x.tags.At(id), address{prefix.High, prefix.Low})
	// Backward-shift deletion: move up each later slot whose probe passes the hole.
	for next := (hole + 1) & table.mask; *table.slots.At(next) != 0; next = (next + 1) & table.mask {
		slot := *table.slots.At(next)
		if (next-x.getHash(slot>>idBits))&table.mask >= (next-hole)&table.mask {
			*table.slots.At(hole), hole = slot, next
		}
	}
	*table.slots.At(hole), *x.tags.At(id) = 0, 0
	x.freeIDs = append(x.freeIDs, id)
	x.updateCount()
}

// HasRetired reports whether ReleaseRetired would free memory.
func (x *Index) HasRetired() bool {
	return x.hasRetired.Load()
}

// ReleaseRetired frees outgrown hash tables. It needs exclusive access to the index.
func (x *Index) ReleaseRetired() {
	for _, table := range x.retired {
		table.slots.Release()
	}
	x.retired = nil
	x.hasRetired.Store(false)
}

func (x *Index) updateCount() {
	x.count.Store(int64(x.GetIDLimit()) - int64(len(x.freeIDs)))
}

// getHash returns a multiple of slotsPerLine.
func (x *Index) getHash(tag uint64) uint32 {
	return uint32(mixBits(mixBits(tag^x.seed))) &^ (slotsPerLine - 1)
}

// probe returns the ID and the slot of a prefix, or missingID and the empty
// slot where it belongs.
func (x *Index) probe(table *hashTable, tag uint64, key address) (id, slotIndex uint32) {
	for slotIndex = x.getHash(tag) & table.mask; ; slotIndex = (slotIndex + 1) & table.mask {
		slot := atomic.LoadUint64(table.slots.At(slotIndex))
		if slot == 0 {
			return missingID, slotIndex
		}
		id = uint32(slot % Capacity)
		if slot>>idBits == tag && (x.family == route.IPv4 || *x.addresses.At(id) == key) {
			return id, slotIndex
		}
	}
}
