package cardlink

import (
	"slices"
	"sort"

	"nsfr/internal/chassis/fib"
)

const (
	// maxJournalSize bounds the processor's journal in bytes. It holds a few changes
	// of every prefix of a full table, beyond which a snapshot is cheaper.
	maxJournalSize = 64 << 20
	// maxCardJournalSize is smaller, because every card has a journal. A standby
	// that is further behind is not ready until it has caught up.
	maxCardJournalSize = 12 << 20
)

// journal holds every route batch after the sequence start, at which the table
// had startDigest. A card keeps one for the standby, and the processor for the
// standby and for cards that reconnect.
type journal struct {
	start, startDigest uint64
	batches            []RouteBatch
	size               int
}

func newJournal(status fib.Status) *journal {
	return &journal{start: status.Position.Sequence, startDigest: status.Digest}
}

// getSize returns 0 for a nil journal.
func (j *journal) getSize() int {
	if j == nil {
		return 0
	}
	return j.size
}

func (j *journal) append(batch RouteBatch, maxSize int) {
	j.batches, j.size = append(j.batches, batch), j.size+len(batch)
	for j.size > maxSize {
		j.dropFirst()
	}
}

// trim drops batches up to sequence while the journal is larger than keptSize.
func (j *journal) trim(sequence uint64, keptSize int) {
	for j.size > keptSize && j.batches[0].GetSequence() <= sequence {
		j.dropFirst()
	}
}

func (j *journal) dropFirst() {
	first := j.batches[0]
	j.start, j.startDigest, j.size = first.GetSequence(), first.GetDigest(), j.size-len(first)
	j.batches[0], j.batches = nil, j.batches[1:]
}

// listBetween returns the batches after the sequence after, up to and including
// through. It reports false if some of them have been dropped.
func (j *journal) listBetween(after, through uint64) ([]RouteBatch, bool) {
	findEnd := func(sequence uint64) int {
		return sort.Search(len(j.batches), func(index int) bool { return j.batches[index].GetSequence() > sequence })
	}
	return slices.Clone(j.batches[findEnd(after):findEnd(max(after, through))]), after >= j.start
}

// listAfterDigest returns the batches that bring a table with digest up to date. A batch that changes only
// annotations keeps the digest, so the result includes every batch after sequence, the table's last one, if it can.
func (j *journal) listAfterDigest(digest, sequence uint64) ([]RouteBatch, bool) {
	startIndex := -1
	for index, batch := range slices.Backward(j.batches) {
		if batch.GetDigest() != digest {
			continue
		}
		startIndex = index + 1
		if batch.GetSequence() <= sequence {
			return slices.Clone(j.batches[startIndex:]), true
		}
	}
	if j.startDigest == digest {
		startIndex = 0
	}
	return slices.Clone(j.batches[max(startIndex, 0):]), startIndex >= 0
}
