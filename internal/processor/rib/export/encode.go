package export

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/radixsort"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// maxEncodeTime ends a batch under an expensive policy. Other batches wait for its slot, and
// selection may wait for its lock.
const maxEncodeTime = 50 * time.Millisecond

// encoder is the reusable working memory for encoding one exportBatch.
type encoder struct {
	routeExporter
	family route.Family
	batch  *exportBatch
	// source is the set from which the batch was taken.
	source *dirtySet
	// filters are those of the group, and filteredIDs the prefixes that they have removed from ids.
	filters     []*exportRules
	filteredIDs []uint32
	// presumedRules are those of the members that queued the batch, unless they are the group's.
	presumedRules map[filterKey]*exportRules
	// isShared is set if several members queued the batch.
	isShared bool

	// ids holds the prefixes of the batch in ascending order, and attributeIDs their routes.
	ids, attributeIDs []uint32
	// prefixData holds the encoded prefixes of runs, in the order of ids.
	prefixData []byte
	runs       []prefixRun
	// order holds attributeID<<32 | index for each of runs.
	order, scratch []uint64
	// recordRuns is a copy of the runs with the current record.
	recordRuns []prefixRun

	nlri, data []byte
	messages   []batchMessage
	// announcedIDs holds the prefixes of messages, rejectedIDs those without a route, and
	// excessIDs those that remained when data had reached maxDataSize bytes, or the deadline had passed.
	maxDataSize                          int
	deadline                             workDeadline
	announcedIDs, rejectedIDs, excessIDs []uint32
}

// prefixRun is a range of a batch whose prefixes have the same record and list mask.
type prefixRun struct {
	listMask uint64
	// start and end are positions in ids, and dataStart and dataEnd in prefixData.
	start, end, dataStart, dataEnd uint32
}

// orderRange is the range of encoder.order that has record.
type orderRange struct {
	record     []byte
	start, end int
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// encodeNextBatch encodes the batch that claim, which runs with Table.mutex
// held, gives to the encoder, if any.
func (t *Table) encodeNextBatch(claim func(*encoder) bool) error {
	t.exporter.encodingCount.Add(1)
	defer t.exporter.encodingCount.Add(-1)
	t.exporter.recordLock.RLock()
	defer t.exporter.recordLock.RUnlock()
	if t.exporter.access.IsClosed() {
		return ErrClosed
	}
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	t.mutex.Lock()
	isClaimed := claim(e)
	t.mutex.Unlock()
	if !isClaimed {
		return nil
	}
	e.removeFilteredRoutes(t)
	e.encodeBatch(t)
	e.evaluateRejectedRoutes(t)
	t.exporter.encodedPrefixCount.Add(uint64(len(e.ids) - len(e.excessIDs)))
	if len(e.excessIDs)+len(e.filteredIDs) > 0 {
		t.returnExcessPrefixes(e)
	}
	if e.isShared {
		t.sharedByteCount.Add(e.batch.getSize())
	}
	close(e.batch.encoded)
	e.batch, e.source, e.filters = nil, nil, nil
	e.release()
	return nil
}

func (e *encoder) encodeBatch(t *Table) {
	records := t.locRIB.GetRecords()
	e.family, e.data, e.messages = t.family, e.data[:0], e.messages[:0]
	e.announcedIDs, e.rejectedIDs = e.announcedIDs[:0], e.rejectedIDs[:0]
	e.excessIDs, e.maxDataSize = e.excessIDs[:0], t.exporter.Limits.MaxBatchBytes
	e.findRuns(t)
	e.scratch = radixsort.SortByKey(e.order, e.scratch)
	e.deadline = workDeadline{timeout: maxEncodeTime}
	defer e.deadline.stop()
	e.encodeOriginatedDefault(t)
	getAttributeID := func(index int) uint32 { return uint32(e.order[min(index, len(e.order)-1)] >> 32) }
	encodeRange := func(part orderRange) {
		e.recordRuns = e.recordRuns[:0]
		for _, element := range e.order[part.start:part.end] {
			e.recordRuns = append(e.recordRuns, e.runs[uint32(element)])
		}
		e.encodeRecord(part.record, e.recordRuns)
	}
	var large []orderRange
	start := 0
	for index := range e.order {
		// Later records load while this one is encoded.
		const distance = 4
		records.PrefetchDescriptor(getAttributeID(index + 2*distance))
		records.PrefetchString(getAttributeID(index + distance))
		if index+1 < len(e.order) && getAttributeID(index+1) == getAttributeID(index) {
			continue
		}
		part := orderRange{record: records.Get(getAttributeID(index)), start: start, end: index + 1}
		start = part.end
		if len(part.record) > bestpath.MaxOrdinarySize {
			large = append(large, part)
		} else {
			encodeRange(part)
		}
	}
	// The largest records come last, so that the limits of the batch delay them and not the routes of other neighbors.
	slices.SortStableFunc(large, func(a, b orderRange) int { return cmp.Compare(len(a.record), len(b.record)) })
	for _, part := range large {
		encodeRange(part)
	}
	e.fillBatch()
}

// fillBatch copies the results. The prefixes without a route come first.
func (e *encoder) fillBatch() {
	batch, rejectedCount := e.batch, uint32(len(e.rejectedIDs))
	batch.data, batch.ids = slices.Clone(e.data), slices.Concat(e.rejectedIDs, e.announcedIDs, e.excessIDs, e.filteredIDs)
	batch.messages = listWithdrawalMessages(len(e.rejectedIDs), len(e.messages))
	for _, message := range e.messages {
		message.idEnd += rejectedCount
		batch.messages = append(batch.messages, message)
	}
}

// findRuns fills e.prefixData, e.runs and e.order from the prefixes that have a
// route. The ID of any other prefix may have been freed.
func (e *encoder) findRuns(t *Table) {
	const windowSize = 128
	var listMasks [windowSize]uint64
	var ids, positions, scratch [windowSize]uint32
	e.prefixData, e.runs, e.order = e.prefixData[:0], e.runs[:0], e.order[:0]
	for position := 0; position < len(e.ids); {
		count := 0
		for ; position < len(e.ids) && count < windowSize; position++ {
			if e.attributeIDs[position] == 0 {
				e.rejectedIDs = append(e.rejectedIDs, e.ids[position])
			} else {
				ids[count], positions[count] = e.ids[position], uint32(position)
				count++
			}
		}
		t.index.PrefetchPrefixes(ids[:count])
		e.rules.policy.GetListMasks(ids[:count], listMasks[:], scratch[:])
		for index, id := range ids[:count] {
			run := e.findRun(positions[index], listMasks[index])
			e.prefixData = t.index.AppendNLRI(e.prefixData, id)
			run.end, run.dataEnd = positions[index]+1, uint32(len(e.prefixData))
		}
	}
}

// findRun returns the last run if the prefix at position continues it, or else a new one.
func (e *encoder) findRun(position uint32, listMask uint64) *prefixRun {
	attributeID, last := e.attributeIDs[position], len(e.runs)-1
	if last < 0 || e.runs[last].end != position || e.runs[last].listMask != listMask || e.attributeIDs[position-1] != attributeID {
		last++
		e.runs = append(e.runs, prefixRun{listMask: listMask, start: position, dataStart: uint32(len(e.prefixData))})
		e.order = append(e.order, uint64(attributeID)<<32|uint64(last))
	}
	return &e.runs[last]
}

// encodeRecord announces runs, which share a Loc-RIB record.
// It applies the export policy once for each distinct list mask.
func (e *encoder) encodeRecord(record []byte, runs []prefixRun) {
	if slices.ContainsFunc(runs, func(other prefixRun) bool { return other.listMask != runs[0].listMask }) {
		slices.SortFunc(runs, func(a, b prefixRun) int { return cmp.Compare(a.listMask, b.listMask) })
	}
	for len(runs) > 0 {
		listMask, count := runs[0].listMask, 1
		for count < len(runs) && runs[count].listMask == listMask {
			count++
		}
		if len(e.data) >= e.maxDataSize || e.deadline.hasPassed() {
			e.excessIDs = e.appendRunIDs(e.excessIDs, runs[:count])
		} else if exported := e.exportRecord(e.family, record, listMask); exported.source != route.NoSource {
			e.appendAnnouncements(exported, runs[:count])
		} else {
			e.rejectedIDs = e.appendRunIDs(e.rejectedIDs, runs[:count])
		}
		runs = runs[count:]
	}
}

func (e *encoder) appendRunIDs(ids []uint32, runs []prefixRun) []uint32 {
	for _, run := range runs {
		ids = append(ids, e.ids[run.start:run.end]...)
	}
	return ids
}

// nextHopPlaceholder fills the field that each member overwrites.
var nextHopPlaceholder [32]byte

// appendAnnouncements packs runs into UPDATEs. A route that fits no UPDATE is
// left out, and so withdrawn (RFC 8654 section 4).
func (e *encoder) appendAnnouncements(exported exportedRoute, runs []prefixRun) {
	message := batchMessage{source: exported.source, needsNextHop: exported.nextHop == nil}
	if message.needsNextHop {
		exported.nextHop = nextHopPlaceholder[:e.rules.key.nextHopSize]
	}
	capacity := e.rules.key.maxMessageSize - bgp.GetAnnouncementOverheadFor(e.family, exported.nextHop) - len(exported.block)
	for runIndex, run := range runs {
		data, ids := e.prefixData[run.dataStart:run.dataEnd], e.ids[run.start:run.end]
		for len(e.nlri)+len(data) > capacity && len(data) > 0 {
			size := bgp.GetPrefixSize(data[0])
			if size > capacity {
				e.rejectedIDs = append(e.rejectedIDs, ids[0])
			} else {
				if len(e.nlri)+size > capacity {
					e.appendMessage(message, exported)
					if len(e.data) >= e.maxDataSize {
						e.excessIDs = e.appendRunIDs(append(e.excessIDs, ids...), runs[runIndex+1:])
						return
					}
				}
				e.nlri, e.announcedIDs = append(e.nlri, data[:size]...), append(e.announcedIDs, ids[0])
			}
			data, ids = data[size:], ids[1:]
		}
		e.nlri, e.announcedIDs = append(e.nlri, data...), append(e.announcedIDs, ids...)
	}
	if len(e.nlri) > 0 {
		e.appendMessage(message, exported)
	}
}

func (e *encoder) appendMessage(message batchMessage, exported exportedRoute) {
	e.data = bgp.AppendAnnouncement(e.data, e.family, exported.nextHop, exported.block, e.nlri)
	message.dataEnd, message.idEnd, message.nlriSize = uint32(len(e.data)), uint32(len(e.announcedIDs)), uint16(len(e.nlri))
	e.messages, e.nlri = append(e.messages, message), e.nlri[:0]
}
