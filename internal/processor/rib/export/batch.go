package export

import (
	"slices"
	"sort"
	"sync"
	"unsafe"

	"nsfr/internal/platform/workload"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/radixsort"
	"nsfr/internal/wire/route"
)

// exportBatch is a set of prefixes with the UPDATEs that announce them. It is
// immutable once encoded is closed.
type exportBatch struct {
	prefixes    bitset.Sparse
	prefixCount int
	// isExpress is set by newExpressBatch.
	isExpress bool
	// inherited and expired are the subsets of prefixes that were in the table's sets of
	// these names when the routes were read. inherited is nil if it is empty.
	expired   bitset.Sparse
	inherited *bitset.Set
	// getInheritedMessages returns the indexes of the encoded messages that have a prefix of inherited, unless that is nil.
	getInheritedMessages func() *bitset.Set
	// holdsWithdrawals is set if HoldWithdrawals was in effect at that time, and
	// holdRequestCount is withdrawalHold.requestCount.
	holdsWithdrawals bool
	holdRequestCount uint64
	// outdated holds the prefixes that were pending as well, but await their selection under the current config.
	outdated bitset.Sparse
	// startByteCount is Table.sharedByteCount at that time.
	startByteCount int64
	// readIndex orders the batches by the time at which their routes were read.
	readIndex uint64
	// encoded is closed by the member that took the batch, after it has filled
	// the following fields.
	encoded chan struct{}

	// messages starts with a zero element, so that each one has a predecessor.
	// Each names the range of data and ids between their ends. The ids after
	// the last one exceeded MaxBatchBytes, or have a filtered route.
	messages []batchMessage
	data     []byte
	ids      []uint32
	// presumed holds the rejected prefixes that pass the members' presumedRules.
	presumed presumptionResults

	// messagesByID holds id<<32 | index for each prefix of messages, in ascending order. The first findMessages fills it.
	messagesByID []uint64
	indexing     sync.Once
	// unrejected is the result of getUnrejectedPrefixes.
	unrejected      *bitset.Sparse
	unrejectedReady sync.Once
}

// batchMessage is one UPDATE, or a group of prefixes for which the update group
// has no route. The latter has no data, and its source is route.NoSource.
type batchMessage struct {
	dataEnd, idEnd uint32
	nlriSize       uint16
	source         route.SourceID
	// needsNextHop tells each member to write its own address into its copy.
	needsNextHop bool
}

// listWithdrawalMessages returns the messages of a batch that starts with withdrawalCount prefixes
// without a route, and has room for announcementCount more.
func listWithdrawalMessages(withdrawalCount, announcementCount int) []batchMessage {
	const groupSize = 1024
	messages := make([]batchMessage, 1, 2+withdrawalCount/groupSize+announcementCount)
	for start := 0; start < withdrawalCount; start += groupSize {
		messages = append(messages, batchMessage{idEnd: uint32(min(start+groupSize, withdrawalCount))})
	}
	return messages
}

func (b *exportBatch) isEncoded() bool { return hotloop.IsClosed(b.encoded) }

// getUnrejectedPrefixes returns the prefixes of an encoded batch, without those for which the group has no route.
func (b *exportBatch) getUnrejectedPrefixes() *bitset.Sparse {
	b.unrejectedReady.Do(func() {
		b.unrejected = &b.prefixes
		last := sort.Search(len(b.messages), func(index int) bool { return b.messages[index].source != route.NoSource }) - 1
		if rejectedCount := b.messages[last].idEnd; rejectedCount > 0 {
			var remaining bitset.Set
			remaining.UseArray()
			remaining.AddAll(b.ids[rejectedCount:])
			b.unrejected = new(remaining.ToSparse())
		}
	})
	return b.unrejected
}

// getSize returns the approximate memory of an encoded batch in bytes.
func (b *exportBatch) getSize() int64 {
	const overhead, idSize, messageSize = 512, 4, int(unsafe.Sizeof(batchMessage{}))
	return int64(overhead + len(b.data) + b.prefixes.GetSize() + len(b.ids)*idSize + len(b.messages)*messageSize)
}

// getOutputOffset returns the bytes of output up to the end of the message at index. Any prefix may need a withdrawal.
func (b *exportBatch) getOutputOffset(index int) int {
	const withdrawalSize = 4
	return int(b.messages[index].dataEnd) + withdrawalSize*int(b.messages[index].idEnd)
}

// findChunkEnd returns the index of the first message after start with which the
// output reaches size bytes, or else of the last message.
func (b *exportBatch) findChunkEnd(start, size int) int {
	return start + sort.Search(len(b.messages)-1-start, func(count int) bool {
		return b.getOutputOffset(start+count)-b.getOutputOffset(start) >= size
	})
}

// queuedBatch is the progress of one member through a batch.
type queuedBatch struct {
	batch *exportBatch
	// since is that of the dirtySet from which the member's prefixes came.
	since exportPosition
	// isFromBacklog is set if that set is the member's own.
	isFromBacklog bool
	// takenCount is the number of messages that Export has taken.
	takenCount int
	// superseded has one element for each newer batch that preempts this one and
	// shares prefixes with it. Export takes them with the next messages.
	superseded []*batchOverlap
}

// batchOverlap is the part of a bulk batch that an urgent one supersedes, or that a member does not need.
type batchOverlap struct {
	prefixes bitset.Sparse
	// getMessageIndexes lists the messages that contain prefixes. The bulk batch must be encoded.
	getMessageIndexes func() []uint32
}

// findOverlap returns nil if the batch has none of prefixes.
func (b *exportBatch) findOverlap(prefixes *bitset.Sparse) *batchOverlap {
	common := prefixes.Intersect(&b.prefixes)
	if common.IsEmpty() {
		return nil
	}
	return b.newOverlap(common)
}

func (b *exportBatch) newOverlap(prefixes bitset.Sparse) *batchOverlap {
	return &batchOverlap{prefixes, sync.OnceValue(func() []uint32 { return b.findMessages(&prefixes) })}
}

// findMessages returns the indexes of the messages that contain any of prefixes.
func (b *exportBatch) findMessages(prefixes *bitset.Sparse) (indexes []uint32) {
	b.indexing.Do(b.indexMessages)
	for id := range prefixes.All() {
		position, _ := slices.BinarySearch(b.messagesByID, uint64(id)<<32)
		if position < len(b.messagesByID) && uint32(b.messagesByID[position]>>32) == id {
			indexes = append(indexes, uint32(b.messagesByID[position]))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (b *exportBatch) indexMessages() {
	b.messagesByID = make([]uint64, 0, len(b.ids))
	for index := 1; index < len(b.messages); index++ {
		for _, id := range b.getMessageIDs(index) {
			b.messagesByID = append(b.messagesByID, uint64(id)<<32|uint64(index))
		}
	}
	radixsort.SortByKey(b.messagesByID, nil)
}

func (b *exportBatch) getMessageIDs(index int) []uint32 {
	return b.ids[b.messages[index-1].idEnd:b.messages[index].idEnd]
}

// newBatch reads the routes of the next prefixes of dirty into encoder. The caller holds Table.mutex.
func (t *Table) newBatch(dirty *dirtySet, encoder *encoder) {
	batchSize := workload.LimitBatchSize(workload.Export, t.exporter.Limits.BatchSize)
	encoder.ids = dirty.appendNextBatch(encoder.ids[:0], &t.attributeIDs, t.position, batchSize)
	t.readBatch(encoder)
}

// readBatch is newBatch for the prefixes in encoder.ids.
func (t *Table) readBatch(encoder *encoder) {
	limits := &t.exporter.Limits
	var outdated bitset.Sparse
	encoder.ids, outdated = t.splitOutdatedPrefixes(encoder.ids)
	batch := t.startBatch(encoder.ids)
	encoder.batch, batch.outdated = batch, outdated
	encoder.attributeIDs = hotloop.Resize(encoder.attributeIDs, len(encoder.ids))
	t.attributeIDs.Prefetch(encoder.ids[:min(len(encoder.ids), limits.SmallBatchSize)])
	for position, id := range encoder.ids {
		encoder.attributeIDs[position] = *t.attributeIDs.At(id)
	}
	if inherited := t.inherited.IntersectSparse(&batch.prefixes); !inherited.IsEmpty() {
		batch.inherited = new(bitset.Set)
		batch.inherited.UseArray() // Every member searches it for each prefix.
		batch.inherited.AddSparse(&inherited)
		batch.getInheritedMessages = sync.OnceValue(batch.findInheritedMessages)
	}
}

func (b *exportBatch) findInheritedMessages() *bitset.Set {
	indexes := new(bitset.Set)
	indexes.UseArray()
	for index := 1; index < len(b.messages); index++ {
		if slices.ContainsFunc(b.getMessageIDs(index), b.inherited.Has) {
			indexes.Add(uint32(index))
		}
	}
	return indexes
}

// startBatch returns a batch of the ascending prefixes ids that has yet to be encoded. It needs Table.mutex.
func (t *Table) startBatch(ids []uint32) *exportBatch {
	batch := &exportBatch{
		prefixCount: len(ids), holdsWithdrawals: t.hold.isActive, holdRequestCount: t.hold.requestCount,
		startByteCount: t.sharedByteCount.Load(), readIndex: t.exporter.batchCount.Add(1), encoded: make(chan struct{}),
	}
	for _, id := range ids {
		batch.prefixes.Append(id)
	}
	batch.expired = t.hold.exempt.IntersectSparse(&batch.prefixes)
	return batch
}

// distributeBatch queues the encoder's batch for the whole group if dirty is the
// group's set, and otherwise for the members whose backlog has all or nearly all of it.
func (g *updateGroup) distributeBatch(encoder *encoder, priority priority, dirty *dirtySet) {
	batch, isForGroup, memberCount := encoder.batch, dirty == &g.pending[priority], 0
	overlaps := map[*exportBatch]*batchOverlap{}
	switch t := g.members[0].table; {
	case batch.outdated.IsEmpty():
	case priority == priorityUrgent:
		t.locRIB.ExpediteUrgentSelection(batch.outdated.All())
	case dirty.Len() <= maxExpeditedCount:
		t.locRIB.ExpediteSelection(batch.outdated.All())
	}
	for _, member := range g.members {
		source, queued := dirty, queuedBatch{batch: batch, isFromBacklog: !isForGroup}
		if !isForGroup {
			unneeded, isShared := member.findUnneededPrefixes(batch, priority)
			if !isShared {
				continue
			}
			if !unneeded.IsEmpty() {
				queued.superseded = []*batchOverlap{batch.newOverlap(unneeded)}
			}
			source = &member.backlogs[priority]
			source.RemoveSparse(&batch.prefixes)
			source.RemoveSparse(&batch.outdated)
		}
		if priority == priorityUrgent {
			member.supersede(&batch.prefixes, overlaps)
		}
		if !batch.outdated.IsEmpty() {
			member.postponePrefixes(priority, source.since).AddSparse(&batch.outdated)
		}
		queued.since = source.since
		member.enqueue(priority, queued)
		encoder.addPresumedRules(member)
		memberCount++
	}
	if isForGroup {
		dirty.RemoveSparse(&batch.prefixes)
		dirty.RemoveSparse(&batch.outdated)
	}
	encoder.rules, encoder.filters, encoder.source, encoder.isShared = g.rules, g.filters, dirty, memberCount > 1
}

// returnExcessPrefixes adds the prefixes that exceeded the size of the encoder's batch
// to the backlog of each member that has queued it, and postpones the filtered ones.
func (t *Table) returnExcessPrefixes(encoder *encoder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.iterateMembers {
		for priority := range priorityCount {
			queue := member.queues[priority]
			index := slices.IndexFunc(queue, func(queued queuedBatch) bool { return queued.batch == encoder.batch })
			if index < 0 {
				continue
			}
			member.postponePrefixes(priority, queue[index].since).AddAll(encoder.filteredIDs)
			if backlog := &member.backlogs[priority]; backlog == encoder.source {
				backlog.returnToRound(encoder.excessIDs, queue[index].since, t.position)
			} else {
				backlog.extend(queue[index].since).AddAll(encoder.excessIDs)
			}
		}
	}
}
