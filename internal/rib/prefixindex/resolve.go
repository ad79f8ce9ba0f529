package prefixindex

import "sync/atomic"

// Resolve stores the ID of each prefix of keys in ids, and assigns IDs to new
// prefixes. If they might exceed Capacity, it assigns none and returns ErrFull.
func (x *Index) Resolve(keys *Keys, ids []uint32) error {
	ids = ids[:len(keys.tags)]
	missingCount := x.findPositions(keys, keys.runStarts, ids)
	missingCount += x.findPositions(keys, x.followRuns(keys, ids), ids)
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

// followRuns resolves the keys whose IDs continue from the first of their run,
// and returns the positions of the others. Prefixes that arrived together got
// consecutive IDs, and they often arrive together again.
func (x *Index) followRuns(keys *Keys, ids []uint32) (remaining []uint32) {
	remaining, firstIDs, tags := keys.remaining[:0], keys.slotIndexes[:0], keys.tags
	if len(keys.runStarts) == len(tags) {
		return remaining
	}
	for _, start := range keys.runStarts {
		if ids[start] != missingID {
			firstIDs = append(firstIDs, ids[start])
		}
	}
	x.tags.Prefetch(firstIDs)
	idLimit, bounds := x.GetIDLimit(), append(keys.runStarts, uint32(len(tags)))
	for run, start := range keys.runStarts {
		nextID := min(ids[start], idLimit) + 1
		for position := start + 1; position < bounds[run+1]; position++ {
			if nextID < idLimit && atomic.LoadUint64(x.tags.At(nextID)) == tags[position] {
				ids[position] = nextID
				nextID++
			} else {
				remaining = append(remaining, position)
			}
		}
	}
	keys.remaining, keys.slotIndexes = remaining, firstIDs
	return remaining
}

// findPositions looks up the keys at positions in the hash table.
func (x *Index) findPositions(keys *Keys, positions, ids []uint32) (missingCount int) {
	table, homes := x.table.Load(), keys.slotIndexes[:0]
	for _, position := range positions {
		homes = append(homes, x.getHash(keys.tags[position])&table.mask)
	}
	keys.slotIndexes = homes
	// The slots of later steps load while the current step probes.
	const step, distance = 16, 48
	table.slots.Prefetch(homes[:min(distance, len(homes))])
	for start := 0; start < len(homes); start += step {
		table.slots.Prefetch(homes[min(start+distance, len(homes)):min(start+distance+step, len(homes))])
		missingCount += table.findTags(keys.tags, positions[start:min(start+step, len(homes))], homes[start:], ids)
	}
	return missingCount
}

// findTags stores the ID or missingID of the tag at each of positions, whose
// probes start at homes.
func (t *hashTable) findTags(tags []uint64, positions, homes, ids []uint32) (missingCount int) {
	slots, mask := t.slots, t.mask
	for index, position := range positions {
		tag, slotIndex := tags[position], homes[index]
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

func (x *Index) insertMissing(keys *Keys, ids []uint32, missingCount int) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.Len()+missingCount > Capacity {
		return ErrFull
	}
	table := x.reserveSlots(x.Len() + missingCount)
	for position, id := range ids {
		if id != missingID {
			continue
		}
		tag, key := keys.tags[position], keys.getAddress(position)
		id, slotIndex := x.probe(table, tag, key)
		if id == missingID {
			id = x.assignID(tag, key)
			atomic.StoreUint64(table.slots.At(slotIndex), tag<<idBits|uint64(id))
		}
		ids[position] = id
	}
	x.updateCount()
	return nil
}
