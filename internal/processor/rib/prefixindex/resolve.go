package prefixindex

import (
	"slices"
	"sync/atomic"
)

// Resolve stores the ID of each prefix of keys in ids, and assigns IDs to new
// prefixes. If they might exceed Capacity, it assigns none and returns ErrFull.
func (x *Index) Resolve(keys *Keys, ids []uint32) error {
	ids, keys.pending, keys.insertedCount = ids[:len(keys.tags)], keys.pending[:0], 0
	missingCount := x.findTags(keys, keys.runStarts, ids)
	if len(keys.runStarts) < len(ids) {
		x.predictRuns(keys, ids)
		missingCount += x.findTags(keys, keys.pending, ids)
	}
	if missingCount+x.confirmAddresses(keys, ids) == 0 {
		return nil
	}
	keys.pending = keys.pending[:0]
	for position, id := range ids {
		if id == missingID {
			keys.pending = append(keys.pending, uint32(position))
		}
	}
	return x.insertPending(keys, ids)
}

// findTags stores, at each of positions in ids, the ID that the hash table has
// for the key's tag, or missingID.
func (x *Index) findTags(keys *Keys, positions, ids []uint32) (missingCount int) {
	table, homeSlots := x.table.Load(), slices.Grow(keys.scratch[:0], len(positions))[:len(positions)]
	keys.scratch = homeSlots
	for index, position := range positions {
		homeSlots[index] = x.getHash(keys.tags[position]) & table.mask
	}
	// The slots of later steps load while the current step probes.
	const step, distance = 16, 48
	table.slots.Prefetch(homeSlots[:min(distance, len(homeSlots))])
	for index, position := range positions {
		if index%step == 0 && index+distance < len(homeSlots) {
			table.slots.Prefetch(homeSlots[index+distance : min(index+distance+step, len(homeSlots))])
		}
		ids[position] = table.findTag(keys.tags[position], homeSlots[index])
		if ids[position] == missingID {
			missingCount++
		}
	}
	return missingCount
}

// findTag searches one cache line at a time, with no branch for each slot.
func (t *hashTable) findTag(tag uint64, slotIndex uint32) uint32 {
	for ; ; slotIndex = (slotIndex + slotsPerLine) & t.mask {
		line := (*[slotsPerLine]uint64)(t.slots.Slice(slotIndex, slotsPerLine))
		if id := getMinDifference(line, tag<<idBits); id < Capacity {
			return uint32(id)
		}
		if atomic.LoadUint64(&line[slotsPerLine-1]) == 0 {
			return missingID
		}
	}
}

// getMinDifference returns the least exclusive or of value and a slot of line.
func getMinDifference(line *[slotsPerLine]uint64, value uint64) uint64 {
	getPairMinimum := func(index int) uint64 {
		return min(atomic.LoadUint64(&line[index])^value, atomic.LoadUint64(&line[index+1])^value)
	}
	return min(getPairMinimum(0), getPairMinimum(2), getPairMinimum(4), getPairMinimum(6))
}

// predictRuns resolves the keys that have the IDs after that of their run's
// first key, and lists the other keys in keys.pending.
func (x *Index) predictRuns(keys *Keys, ids []uint32) {
	idLimit := x.GetIDLimit()
	runs, predictedIDs := keys.findLongRuns(), keys.scratch[:0]
	for _, run := range runs {
		if firstID := ids[run.start]; firstID != missingID {
			lastID := min(firstID+run.end-run.start-1, idLimit-1)
			predictedIDs = append(predictedIDs, firstID, (firstID+lastID)/2, lastID)
		}
	}
	keys.scratch = predictedIDs
	x.tags.Prefetch(predictedIDs)
	hasTag := func(id uint32, tag uint64) bool { return id < idLimit && atomic.LoadUint64(x.tags.At(id)) == tag }
	for _, run := range runs {
		nextID := min(ids[run.start], idLimit) + 1
		for position := run.start + 1; position < run.end; position++ {
			switch tag := keys.tags[position]; {
			case hasTag(nextID, tag):
				ids[position], nextID = nextID, nextID+1
			case hasTag(nextID+1, tag): // This feed announces one of the prefixes separately.
				ids[position], nextID = nextID+1, nextID+2
			default:
				keys.pending = append(keys.pending, position)
			}
		}
	}
}

// confirmAddresses replaces each ID whose IPv6 address differs from its key's with missingID.
func (x *Index) confirmAddresses(keys *Keys, ids []uint32) (missingCount int) {
	if len(keys.addresses) == 0 {
		return 0
	}
	keys.scratch = slices.DeleteFunc(append(keys.scratch[:0], ids...), func(id uint32) bool { return id == missingID })
	x.addresses.Prefetch(keys.scratch)
	for position, expected := range keys.addresses {
		if id := ids[position]; id != missingID && *x.addresses.At(id) != expected {
			ids[position] = missingID
			missingCount++
		}
	}
	return missingCount
}
