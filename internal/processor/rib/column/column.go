// Package column maps dense IDs to nonzero 32-bit values.
//
// A sparse column is a hash table of 11 to 21 bytes for each value, with one
// presence bit for each possible ID. A dense one is an array of 4 bytes for each
// possible ID, less the blocks of IDs without a value. A partial feed thus costs
// memory in proportion to its routes, and a full feed one cache miss for each access.
package column

import (
	"iter"
	"math/bits"
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
)

const minSlotCount = 64

// prefersArray reports whether count values below idLimit are worth an array.
// A small column needs a higher density, because at a cold start most IDs are
// yet to be assigned.
func prefersArray(count int, idLimit uint32) bool {
	const smallCount = 48_000
	return count > max(3000, min(int(idLimit)/4, max(smallCount, int(idLimit)/22)))
}

// prefetchWindowSize is the number of slots that a long operation on a hash table loads together.
const prefetchWindowSize = 64

// Column is a map from IDs to values, in which 0 means absent. It is not safe
// for concurrent modification.
type Column struct {
	pool  *paged.Pool
	dense paged.Array[uint32]
	// slots is a hash table with linear probing, at most 3/4 full. It is empty
	// in a dense column.
	slots paged.Array[slot]
	// present holds the IDs in slots. It answers most reads of a partial feed.
	present bitset.Set
	count   int
	// expectedCount is the argument of Expect.
	expectedCount int
}

type slot struct{ id, value uint32 }

// New returns an empty column, which occupies no block.
func New(pool *paged.Pool) Column {
	return Column{pool: pool}
}

// Len returns the number of values.
func (c *Column) Len() int {
	return c.count
}

// Get returns the value of id.
func (c *Column) Get(id uint32) uint32 {
	if int(id) < c.dense.Len() {
		return *c.dense.At(id)
	}
	if !c.present.Has(id) {
		return 0
	}
	return c.slots.At(c.findSlot(id)).value
}

// Prefetch starts to load the cache lines of ids. scratch must be as long as
// ids, and may be the same slice.
func (c *Column) Prefetch(ids, scratch []uint32) {
	if c.IsDense() {
		c.dense.Prefetch(ids)
		return
	}
	for position, id := range ids {
		scratch[position] = c.getHomeSlot(id)
	}
	c.slots.Prefetch(scratch[:len(ids)])
}

// prefetchWindow takes at most prefetchWindowSize IDs.
func (c *Column) prefetchWindow(ids []uint32) {
	var scratch [prefetchWindowSize]uint32
	c.Prefetch(ids, scratch[:])
}

// Swap assigns values to ids in order, and stores the previous values in
// previous. idLimit is above every ID in use.
func (c *Column) Swap(ids, values, previous []uint32, idLimit uint32) {
	if c.IsDense() && c.dense.Len() < int(idLimit) && !prefersArray(max(2*c.count, c.expectedCount), idLimit) {
		c.Reserve(c.count, idLimit)
	}
	for len(ids) > 0 && !c.IsDense() {
		if c.count*4 >= c.slots.Len()*3 {
			c.Reserve(max(c.count, c.expectedCount), idLimit)
			continue
		}
		if len(ids)%prefetchWindowSize == 0 {
			c.prefetchWindow(ids[:prefetchWindowSize])
		}
		previous[0] = c.swapSparse(ids[0], values[0])
		c.count += countPresent(values[0]) - countPresent(previous[0])
		ids, values, previous = ids[1:], values[1:], previous[1:]
	}
	if len(ids) == 0 {
		return
	}
	c.dense.GrowWithHoles(int(idLimit))
	c.count += c.swapDense(ids, values, previous)
}

func (c *Column) swapDense(ids, values, previous []uint32) (addedCount int) {
	dense, values, previous := c.dense, values[:len(ids)], previous[:len(ids)]
	for position, id := range ids {
		element, value := dense.At(id), values[position]
		if paged.IsInHole(element) {
			element = c.dense.FillHole(id)
		}
		addedCount += countPresent(value) - countPresent(*element)
		previous[position], *element = *element, value
	}
	return addedCount
}

// All yields every ID and its value. The loop must not modify the column.
func (c *Column) All() iter.Seq2[uint32, uint32] {
	return func(yield func(id, value uint32) bool) {
		for start, values := range c.dense.Blocks {
			for offset, value := range values {
				if value != 0 && !yield(start+uint32(offset), value) {
					return
				}
			}
		}
		for index := range uint32(c.slots.Len()) {
			if slot := c.slots.At(index); slot.value != 0 && !yield(slot.id, slot.value) {
				return
			}
		}
	}
}

// ReadRange stores the values of the IDs from start on in values.
func (c *Column) ReadRange(values []uint32, start uint32) {
	count := min(len(values), max(0, c.dense.Len()-int(start)))
	c.dense.CopyTo(values[:count], start)
	for index := count; index < len(values); index++ {
		values[index] = c.Get(start + uint32(index))
	}
}

// ListSparse appends the IDs of a sparse column in ascending order, and their values.
func (c *Column) ListSparse(ids, values []uint32) (allIDs, allValues []uint32) {
	start := len(ids)
	ids, values = slices.AppendSeq(slices.Grow(ids, c.count), c.present.All()), slices.Grow(values, c.count)
	for window := range slices.Chunk(ids[start:], prefetchWindowSize) {
		c.prefetchWindow(window)
		for _, id := range window {
			values = append(values, c.slots.At(c.findSlot(id)).value)
		}
	}
	return ids, values
}

// Expect makes the column grow directly to the form and size for count values, until
// EndExpectation or Release.
func (c *Column) Expect(count int) {
	c.expectedCount = count
}

// EndExpectation shrinks a column that has got far fewer values than were expected.
func (c *Column) EndExpectation(idLimit uint32) {
	isOversized := c.expectedCount > 2*c.count
	c.expectedCount = 0
	if isOversized {
		c.Shrink(idLimit)
	}
}

// Shrink returns the memory that the values no longer need.
func (c *Column) Shrink(idLimit uint32) {
	switch {
	case c.count == 0:
		c.Release()
	case c.IsDense() && prefersArray(2*c.count, idLimit):
		c.dense.PunchHoles()
	case c.IsDense() || c.slots.Len() > 2*getSlotCount(c.count):
		c.Reserve(c.count, idLimit)
	}
}

// Release empties the column and returns its blocks to the pool.
func (c *Column) Release() {
	c.dense.Release()
	c.slots.Release()
	c.present, c.count, c.expectedCount = bitset.Set{}, 0, 0
}

// IsDense reports whether the column is an array.
func (c *Column) IsDense() bool {
	return c.dense.Len() > 0
}

// countPresent returns 0 for the value 0 and otherwise 1, without a branch.
func countPresent(value uint32) int {
	return int((uint64(value) + 1<<32 - 1) >> 32)
}

// getHomeSlot uses the top bits of the hash, so that growth reads and writes sequentially.
func (c *Column) getHomeSlot(id uint32) uint32 {
	return uint32(uint64(id*0x9e3779b9) * uint64(c.slots.Len()) >> 32)
}

// findSlot returns the slot that holds id, or the empty slot where it belongs.
func (c *Column) findSlot(id uint32) uint32 {
	mask := uint32(c.slots.Len() - 1)
	for index := c.getHomeSlot(id); ; index = (index + 1) & mask {
		if slot := c.slots.At(index); slot.value == 0 || slot.id == id {
			return index
		}
	}
}

func (c *Column) swapSparse(id, value uint32) (previous uint32) {
	index := c.findSlot(id)
	previous = c.slots.At(index).value
	if value != 0 {
		*c.slots.At(index) = slot{id, value}
		c.present.Add(id)
	} else if previous != 0 {
		c.deleteSlot(index)
		c.present.Remove(id)
	}
	return previous
}

// deleteSlot empties a slot and moves up each later one whose probe passes it.
func (c *Column) deleteSlot(hole uint32) {
	mask := uint32(c.slots.Len() - 1)
	for next := (hole + 1) & mask; c.slots.At(next).value != 0; next = (next + 1) & mask {
		if moved := *c.slots.At(next); (next-c.getHomeSlot(moved.id))&mask >= (next-hole)&mask {
			*c.slots.At(hole), hole = moved, next
		}
	}
	*c.slots.At(hole) = slot{}
}

// getSlotCount returns the size of a hash table with room for more than count values.
func getSlotCount(count int) int {
	return max(minSlotCount, 1<<bits.Len(uint(count*4/3)))
}

// Reserve rebuilds the column in the form and size that suit count values, which
// is at least Len.
func (c *Column) Reserve(count int, idLimit uint32) {
	old := *c
	defer old.Release()
	*c = Column{pool: c.pool, count: c.count, expectedCount: c.expectedCount}
	if prefersArray(count, idLimit) {
		c.dense = paged.NewArray[uint32](c.pool, 0)
		c.dense.GrowWithHoles(int(idLimit))
		for id, value := range old.All() {
			*c.dense.FillHole(id) = value
		}
		return
	}
	c.slots, c.present = paged.NewArray[slot](c.pool, getSlotCount(count)), old.present
	c.present.UseArray() // A selection searches it for every prefix.
	for id, value := range old.All() {
		*c.slots.At(c.findSlot(id)) = slot{id, value}
		if old.IsDense() {
			c.present.Add(id)
		}
	}
}
