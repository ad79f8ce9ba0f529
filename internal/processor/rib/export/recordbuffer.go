package export

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// bufferedRecord holds the announcements of a batch that adjRIBOut.advertised
// does not have yet. The prefixes of one chunk are scattered over the whole set,
// whereas those of a whole batch are added 64 at a time and in ascending order.
type bufferedRecord struct {
	// batch is nil while nothing is buffered.
	batch *exportBatch
	// The buffered messages are those up to the index end that are not in excluded.
	end      int
	excluded bitset.Set
}

// prepareRecord makes out.advertised exact for the prefixes of task, and reports
// whether the task's whole messages are buffered.
func (out *adjRIBOut) prepareRecord(task *exportTask) (isBuffered bool) {
	buffered, batch := &out.buffered, task.batch
	// The prefixes of a small batch rarely share a word, and it is not worth recording a large one early.
	isWorthwhile := len(batch.ids) > out.table.exporter.Limits.SmallBatchSize
	switch {
	case task.start == 0 && isWorthwhile:
		out.recordBufferedBatch()
		buffered.batch, buffered.end = batch, 0
	case buffered.batch == batch:
		// An urgent batch that has not begun no longer finds these in task.preempted.
		out.recordBufferedOverlaps(task.superseded)
	case buffered.batch != task.preempted.batch:
		out.recordBufferedBatch()
	case task.start == 0:
		out.recordBufferedOverlaps(task.preempted.superseded)
	}
	return buffered.batch == batch
}

// finishRecord follows a task whose messages were buffered or excluded.
func (out *adjRIBOut) finishRecord(task *exportTask) {
	out.buffered.end = task.end
	if task.end == len(task.batch.messages)-1 {
		out.recordBufferedBatch()
	}
}

func (out *adjRIBOut) recordBufferedOverlaps(overlaps []*batchOverlap) {
	for _, overlap := range overlaps {
		out.recordBufferedMessages(overlap.getMessageIndexes())
	}
}

func (out *adjRIBOut) recordBufferedMessages(indexes []uint32) {
	buffered := &out.buffered
	for _, index := range indexes {
		if int(index) <= buffered.end && !buffered.excluded.Has(index) {
			buffered.excluded.Add(index)
			out.advertised.AddAll(buffered.batch.getMessageIDs(int(index)))
		}
	}
}

// recordBufferedBatch adds all prefixes that the group's rules have not rejected, and then undoes that for the
// messages that were not buffered.
func (out *adjRIBOut) recordBufferedBatch() {
	buffered, batch := &out.buffered, out.buffered.batch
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
	for index := range buffered.excluded.All() {
		if batch.messages[index].source != route.NoSource {
			collectAbsentIDs(batch.getMessageIDs(int(index)))
		}
	}
	collectAbsentIDs(batch.ids[batch.messages[buffered.end].idEnd:])
	out.advertised.AddSparse(batch.getUnrejectedPrefixes())
	for _, id := range absentIDs {
		out.advertised.Remove(id)
	}
	buffered.batch = nil
	buffered.excluded.Clear()
}
