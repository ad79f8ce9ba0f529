package column

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
)

// Reader reads the same IDs from many columns. Its zero value is ready for Reset.
type Reader struct {
	ids       []uint32
	sparseIDs bitset.Sparse
	// positions and homeSlots have one element for each ID that a sparse column has.
	positions, homeSlots []uint32
}

// Reset selects ids, which are in strictly ascending order. The reader retains the slice.
func (r *Reader) Reset(ids []uint32) {
	r.ids = ids
	r.sparseIDs.Reset()
	for _, id := range ids {
		r.sparseIDs.Append(id)
	}
}

// ReadDense stores the value of each ID in values. c must be dense.
func (r *Reader) ReadDense(c *Column, values []uint32) {
	count, _ := slices.BinarySearch(r.ids, uint32(c.dense.Len()))
	clear(values[count:])
	dense, ids, values := c.dense, r.ids[:count], values[:count]
	if count > 0 && int(ids[count-1]-ids[0]) == count-1 {
		dense.CopyTo(values, ids[0])
		return
	}
	dense.Prefetch(ids)
	for position, id := range ids {
		values[position] = *dense.At(id)
	}
}

// ReadSparse is ReadDense for a column that is not dense. It also returns the
// positions of the nonzero values, which are valid until its next call.
func (r *Reader) ReadSparse(c *Column, values []uint32) []uint32 {
	r.positions, r.homeSlots = c.present.AppendCommonPositions(r.positions[:0], &r.sparseIDs), r.homeSlots[:0]
	for _, position := range r.positions {
		r.homeSlots = append(r.homeSlots, c.getHomeSlot(r.ids[position]))
	}
	c.slots.Prefetch(r.homeSlots)
	clear(values)
	for _, position := range r.positions {
		values[position] = c.slots.At(c.findSlot(r.ids[position])).value
	}
	return r.positions
}
