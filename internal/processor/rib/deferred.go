package rib

import "nsfr/internal/processor/rib/bitset"

// deferredRecord holds the announcements of a batch that adjRIBOut.advertised
// does not have yet. The prefixes of one chunk are scattered over the whole set,
// whereas those of a whole batch are added 64 at a time and in ascending order.
type deferredRecord struct {
	// batch is nil while nothing is deferred.
	batch *exportBatch
	// The deferred messages are those up to the index end that are not in excluded.
	end      int
	excluded bitset.Set
}

// prepareRecord makes out.advertised exact for the prefixes of task, and reports
// whether the task's whole messages are deferred.
func (out *adjRIBOut) prepareRecord(task *exportTask) (isDeferred bool) {
	deferred, batch := &out.deferred, task.batch
	// The prefixes of a small batch rarely share a word, and it is not worth recording a large one early.
	isWorthwhile := len(batch.ids) > out.table.rib.exporter.limits.smallBatchSize
	switch {
	case task.start == 0 && isWorthwhile:
		out.recordDeferredBatch()
		deferred.batch, deferred.end = batch, 0
	case deferred.batch == batch:
		// An urgent batch that has not begun no longer finds these in task.overtaken.
		out.recordDeferredOverlaps(task.superseded)
	case deferred.batch != task.overtaken.batch:
		out.recordDeferredBatch()
	case task.start == 0:
		out.recordDeferredOverlaps(task.overtaken.superseded)
	}
	return deferred.batch == batch
}

// finishRecord follows a task whose messages were deferred or excluded.
func (out *adjRIBOut) finishRecord(task *exportTask) {
	if out.deferred.end = task.end; task.end == len(task.batch.messages)-1 {
		out.recordDeferredBatch()
	}
}

func (out *adjRIBOut) recordDeferredOverlaps(overlaps []*batchOverlap) {
	for _, overlap := range overlaps {
		out.recordDeferredMessages(overlap.getMessageIndexes())
	}
}

func (out *adjRIBOut) recordDeferredMessages(indexes []uint32) {
	deferred := &out.deferred
	for _, index := range indexes {
		if int(index) <= deferred.end && !deferred.excluded.Has(index) {
			deferred.excluded.Add(index)
			out.advertised.AddAll(deferred.batch.getMessageIDs(int(index)))
		}
	}
}

// recordDeferredBatch adds all prefixes of the batch, and then undoes that for the
// messages that were not deferred.
func (out *adjRIBOut) recordDeferredBatch() {
	deferred, batch := &out.deferred, out.deferred.batch
	if batch == nil {
		return
	}
	var absentIDs []uint32
	collectAbsentIDs := func(ids []uint32) {
		for _, id := range ids {
			if !out.advertised.Has(id) {
				absentIDs = append(absentIDs, id)
			}
		}
	}
	for index := range deferred.excluded.All() {
		collectAbsentIDs(batch.getMessageIDs(int(index)))
	}
	collectAbsentIDs(batch.ids[batch.messages[deferred.end].idEnd:])
	out.advertised.AddSparse(&batch.prefixes)
	for _, id := range absentIDs {
		out.advertised.Remove(id)
	}
	deferred.batch = nil
	deferred.excluded.Clear()
}
