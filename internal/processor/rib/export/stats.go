package export

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// This file shows the work and the memory of export, on which the RIB's tests assert.

// GetBatchCount returns the number of batches so far.
func (x *Exporter) GetBatchCount() uint64 { return x.batchCount.Load() }

// GetEncodedPrefixCount returns the number of prefixes in the batches that have needed an encoder.
func (x *Exporter) GetEncodedPrefixCount() uint64 { return x.encodedPrefixCount.Load() }

// TableStats describes a Table.
type TableStats struct {
	// Revision is the argument of SetRevision.
	Revision uint64
	// ReplacedRulesCount counts the replaced rules under which a neighbor still holds a route.
	ReplacedRulesCount int
	// OutdatedRouteCount counts the changes that a commit has outdated before their publication.
	OutdatedRouteCount int
	IsRestricted       bool
}

// Inspect calls visit while the table's streams take no task.
func (t *Table) Inspect(visit func(TableStats)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	visit(TableStats{
		Revision: t.revision, ReplacedRulesCount: len(t.replacedExports),
		OutdatedRouteCount: t.outdatedRoutes.Len(), IsRestricted: t.getEarlierPolicies != nil,
	})
}

// StreamStats describes one family of a Stream.
type StreamStats struct {
	// BulkBatchCount counts the queued bulk batches, and BulkBytes the UPDATEs of those that are encoded.
	BulkBatchCount, BulkBytes int
	PresumedRulesCount        int
	// ExceptionBytes is the size of the sets in which the Adj-RIB-Out differs from what the stream has advertised.
	ExceptionBytes int
}

// GetStats takes a negotiated family.
func (s *Stream) GetStats(family route.Family) StreamStats {
	out := s.findAdjRIBOut(family)
	s.exporter.access.Lock() // It keeps Export from using the sets.
	defer s.exporter.access.Unlock()
	out.table.mutex.Lock()
	defer out.table.mutex.Unlock()
	stats := StreamStats{BulkBatchCount: len(out.queues[priorityBulk]), PresumedRulesCount: len(out.presumedRules)}
	for _, queued := range out.queues[priorityBulk] {
		if queued.batch.isEncoded() {
			stats.BulkBytes += len(queued.batch.data)
		}
	}
	for _, set := range []*bitset.Set{&out.earlier, &out.additions, &out.superseded, &out.heldWithdrawals.Set, &out.unconfirmed} {
		stats.ExceptionBytes += set.GetSize()
	}
	return stats
}
