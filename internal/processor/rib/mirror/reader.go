package mirror

import (
	"iter"

	"nsfr/internal/processor/rib/bitset"
)

// ChangeReader lists the changes after each distinct watermark once. Concurrent
// calls may ask only for sequences that it has listed.
type ChangeReader struct {
	mirror *Mirror
	// IDs holds the changes after the lowest watermark, in ascending order.
	IDs   []uint32
	lists map[uint64]*bitset.Sparse
}

// NewChangeReader returns a reader for the watermarks from minSequence on.
func (m *Mirror) NewChangeReader(minSequence uint64) *ChangeReader {
	return &ChangeReader{mirror: m, IDs: m.listChangesAfter(minSequence), lists: map[uint64]*bitset.Sparse{}}
}

// ListChangesBetween returns the prefixes, other than excluded, whose last change is after first and at most last.
func (j *ChangeReader) ListChangesBetween(first, last uint64, excluded *bitset.Set) *bitset.Sparse {
	changes := new(bitset.Sparse)
	for id := range j.GetChangesAfter(first).All() {
		if !excluded.Has(id) && !j.mirror.IsChangedAfter(id, last) {
			changes.Append(id)
		}
	}
	return changes
}

// GetChangesAfter returns the prefixes that have changed after sequence. The caller must not modify them.
func (j *ChangeReader) GetChangesAfter(sequence uint64) *bitset.Sparse {
	if j.lists[sequence] == nil {
		list := new(bitset.Sparse)
		for _, id := range j.IDs {
			if j.mirror.IsChangedAfter(id, sequence) {
				list.Append(id)
			}
		}
		j.lists[sequence] = list
	}
	return j.lists[sequence]
}

// ReplacedReader reads the replaced routes of a journal, newest first.
type ReplacedReader struct {
	mirror    *Mirror
	remaining []ReplacedRoute
}

// NewReplacedReader returns a reader that is valid until the mirror changes.
func (m *Mirror) NewReplacedReader() ReplacedReader { return ReplacedReader{m, m.replaced} }

// ReadAfter yields the unread routes that were replaced after sequence.
func (r *ReplacedReader) ReadAfter(sequence uint64) iter.Seq[ReplacedRoute] {
	return func(yield func(ReplacedRoute) bool) {
		for last := len(r.remaining) - 1; last >= 0 && r.mirror.isLater(r.remaining[last].sequence, sequence); last-- {
			replaced := r.remaining[last]
			r.remaining = r.remaining[:last]
			if !yield(replaced) {
				return
			}
		}
	}
}
