package prefixindex

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// Reserve sizes the hash table for prefixCount prefixes.
func (x *Index) Reserve(prefixCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.reserveSlots(min(prefixCount, Capacity))
}

// insertPending resolves the keys at keys.pending, which are probably new.
func (x *Index) insertPending(keys *Keys, ids []uint32) error {
	table, err := x.beginInsertion(keys, len(keys.pending))
	if err != nil {
		return err
	}
	unusedIDs := keys.reservedIDs
	defer func() { x.endInsertion(unusedIDs) }()
	for _, position := range keys.pending {
		ids[position] = x.insert(table, keys.tags[position], keys.getAddress(position), unusedIDs[0])
		if ids[position] == unusedIDs[0] {
			unusedIDs = unusedIDs[1:]
			keys.insertedCount++
		}
	}
	return nil
}

// beginInsertion fills keys.reservedIDs, and returns a table that has room for
// them and stays current until endInsertion.
func (x *Index) beginInsertion(keys *Keys, count int) (*hashTable, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.Len()+count > Capacity {
		return nil, ErrFull
	}
	keys.reservedIDs = keys.reservedIDs[:0]
	for range count {
		keys.reservedIDs = append(keys.reservedIDs, x.allocateID())
	}
	x.updateCount()
	table := x.reserveSlots(x.Len())
	x.insertion.RLock()
	return table, nil
}

func (x *Index) endInsertion(unusedIDs []uint32) {
	x.insertion.RUnlock()
	if len(unusedIDs) > 0 {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		slices.Reverse(unusedIDs) // They are then reused in ascending order.
		x.freeIDs = append(x.freeIDs, unusedIDs...)
		x.updateCount()
	}
}

// insert returns newID, or the ID that another insertion gave the prefix first.
func (x *Index) insert(table *hashTable, tag uint64, key address, newID uint32) uint32 {
	atomic.StoreUint64(x.tags.At(newID), tag|tentativeBit)
	if x.family == route.IPv6 {
		*x.addresses.At(newID) = key
	}
	isMartian := x.GetPrefix(newID).IsMartian()
	if isMartian {
		x.martianCount.Add(1)
	}
	for {
		id, slotIndex := x.probe(table, tag, key)
		if id != missingID {
			if isMartian {
				x.martianCount.Add(-1)
			}
			atomic.StoreUint64(x.tags.At(newID), 0)
			return id
		}
		if atomic.CompareAndSwapUint64(table.slots.At(slotIndex), 0, tag<<idBits|uint64(newID)) {
			atomic.StoreUint64(x.tags.At(newID), tag)
			return newID
		}
	}
}

func (x *Index) allocateID() (id uint32) {
	if last := len(x.freeIDs) - 1; last >= 0 {
		id, x.freeIDs = x.freeIDs[last], x.freeIDs[:last]
		return id
	}
	id = x.GetIDLimit()
	if id%growthStep == 0 {
		x.growArrays(int(id) + growthStep)
	}
	x.idLimit.Store(id + 1)
	return id
}

func (x *Index) growArrays(idCount int) {
	x.tags.Grow(idCount)
	if x.family == route.IPv6 {
		x.addresses.Grow(idCount)
	}
	x.onGrow(idCount)
}

func (x *Index) newTable(slotCount int) *hashTable {
	return &hashTable{slots: paged.NewArray[uint64](x.pool, slotCount), mask: uint32(slotCount - 1)}
}

// reserveSlots returns the hash table, grown to have room for prefixCount prefixes.
func (x *Index) reserveSlots(prefixCount int) *hashTable {
	old, required := x.table.Load(), prefixCount*8/5
	if required < old.slots.Len() {
		return old
	}
	return x.rebuildTable(1 << bits.Len(uint(required)))
}

// rebuildTable replaces the hash table with one of slotCount slots.
func (x *Index) rebuildTable(slotCount int) *hashTable {
	x.insertion.Lock()
	defer x.insertion.Unlock()
	old, table := x.table.Load(), x.newTable(slotCount)
	for oldIndex := range old.mask + 1 {
		if slot := *old.slots.At(oldIndex); slot != 0 {
			slotIndex := x.getHash(slot>>idBits) & table.mask
			for *table.slots.At(slotIndex) != 0 {
				slotIndex = (slotIndex + 1) & table.mask
			}
			*table.slots.At(slotIndex) = slot
		}
	}
	x.table.Store(table)
	x.retired = append(x.retired, old)
	x.hasRetired.Store(true)
	return table
}
