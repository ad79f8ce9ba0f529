// Package prefixindex assigns dense IDs to the prefixes of one address family.
//
// The index is an open-addressed hash table with linear probing, at most 5/8
// full. A slot is 8 bytes: a 40-bit tag and a 24-bit ID. The tag of an IPv4
// prefix is the prefix itself, so its lookup touches one cache line. The tag of
// an IPv6 prefix is a hash, confirmed against the stored address.
//
// Lookups take no lock, and insertions claim slots by compare-and-swap. Remove
// and ReleaseRetired need exclusive access.
package prefixindex

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"nsfr/internal/rib/paged"
	"nsfr/internal/route"
)

const (
	idBits = 24
	// Capacity is the largest number of prefixes. Every ID is below it.
	Capacity = 1 << idBits
	// growthStep is the number of IDs by which the arrays indexed by ID grow.
	growthStep       = 1024
	initialSlotCount = 512
	missingID        = ^uint32(0)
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

	// insertion is held shared while slots are claimed, and exclusively to copy the table.
	insertion sync.RWMutex

	// mutex guards the assignment of IDs. It precedes insertion in the lock order.
	mutex   sync.Mutex
	freeIDs []uint32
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
	tag := *x.tags.At(id)
	if x.family == route.IPv4 {
		return route.Prefix{High: tag >> 8 << 32, Length: uint8(tag) - 1}
	}
	address := x.addresses.At(id)
	return route.Prefix{High: address.high, Low: address.low, Length: uint8(tag) - 1, Family: route.IPv6}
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

// Resolve stores the ID of each prefix of keys in ids, and assigns IDs to new
// prefixes. If they might exceed Capacity, it assigns none and returns ErrFull.
func (x *Index) Resolve(keys *Keys, ids []uint32) error {
	table := x.table.Load()
	ids = ids[:len(keys.tags)]
	for position, tag := range keys.tags {
		ids[position] = x.getHash(tag) & table.mask
	}
	// The slots of later steps load while the current step probes.
	const step, distance = 16, 48
	table.slots.Prefetch(ids[:min(distance, len(ids))])
	missingCount := 0
	for start := 0; start < len(ids); start += step {
		table.slots.Prefetch(ids[min(start+distance, len(ids)):min(start+distance+step, len(ids))])
		missingCount += table.findTags(keys.tags[start:min(start+step, len(ids))], ids[start:])
	}
	for position, expected := range keys.addresses {
		if id := ids[position]; id != missingID && *x.addresses.At(id) != expected {
			ids[position] = missingID
			missingCount++
		}
	}
	if missingCount == 0 {
		return nil
	}
	return x.insertMissing(keys, ids, missingCount)
}

// findTags replaces the home slot of each tag, given in ids, with its ID or missingID.
func (t *hashTable) findTags(tags []uint64, ids []uint32) (missingCount int) {
	slots, mask, ids := t.slots, t.mask, ids[:len(tags)]
	for position, tag := range tags {
		slotIndex := ids[position]
		// Arithmetic chooses between the first two slots. A branch would often be mispredicted.
		difference := atomic.LoadUint64(slots.At(slotIndex))>>idBits ^ tag
		slotIndex += uint32(-difference >> 63)
		slot := atomic.LoadUint64(slots.At(slotIndex))
		for slot>>idBits != tag && slot != 0 {
			slotIndex = (slotIndex + 1) & mask
			slot = atomic.LoadUint64(slots.At(slotIndex))
		}
		ids[position] = uint32(slot % Capacity)
		if slot == 0 {
			ids[position] = missingID
			missingCount++
		}
	}
	return missingCount
}

// Remove frees id, unless it is already free. It needs exclusive access to the index.
func (x *Index) Remove(id uint32) {
	if *x.tags.At(id) == 0 {
		return
	}
	table, prefix := x.table.Load(), x.GetPrefix(id)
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

// getHash returns an even value, so that a second probe stays in the cache line.
func (x *Index) getHash(tag uint64) uint32 {
	return uint32(mixBits(mixBits(tag^x.seed))) &^ 1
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
