package rib

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// encoder is the reusable working memory for encoding one exportBatch.
type encoder struct {
	family route.Family
	batch  *exportBatch
	group  *updateGroup
	// isShared is set if several members queued the batch.
	isShared bool

	// attributeIDs has one element for each prefix of the batch.
	attributeIDs []uint32
	// prefixData holds the encoded prefixes of runs, in the order of the batch.
	prefixData []byte
	runs       []prefixRun
	// order holds attributeID<<32 | index for each of runs.
	order, scratch []uint64
	// recordRuns is a copy of the runs with the current record.
	recordRuns []prefixRun

	parser      bgp.Parser
	policy      policy.Evaluator
	attributes  bgp.Attributes
	values      []byte
	block, nlri []byte
	data        []byte
	messages    []batchMessage
}

// prefixRun is a range of a batch whose prefixes have the same record and list mask.
type prefixRun struct {
	listMask uint64
	// start and end are positions in the batch, and dataStart and dataEnd in prefixData.
	start, end, dataStart, dataEnd uint32
}

func newEncoder() *encoder { return &encoder{parser: bgp.Parser{FourByteAS: true}} }

var encoderPool = sync.Pool{New: func() any { return newEncoder() }}

// encodeNextBatch claims and encodes a batch for the member's group.
func (out *adjRIBOut) encodeNextBatch() error {
	t := out.table
	t.rib.encodeSlots <- struct{}{}
	defer func() { <-t.rib.encodeSlots }()
	t.rib.encoding.RLock()
	defer t.rib.encoding.RUnlock()
	if t.rib.isClosed {
		return ErrClosed
	}
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	if e.batch = out.claimBatch(e); e.batch == nil {
		return nil
	}
	e.encodeBatch(t)
	if e.isShared {
		t.export.sharedByteCount.Add(e.batch.getSize())
	}
	close(e.batch.encoded)
	e.batch, e.group = nil, nil
	return nil
}

// getSize returns the approximate memory of an encoded batch in bytes.
func (b *exportBatch) getSize() int64 {
	const overhead, routeSize, messageSize = 256, 4 + unsafe.Sizeof(batchRoute{}), unsafe.Sizeof(batchMessage{})
	return int64(overhead + len(b.data) + b.prefixes.GetSize() + b.announced.GetSize() + len(b.ids)*int(routeSize) + len(b.messages)*int(messageSize))
}

func (e *encoder) encodeBatch(t *table) {
	t.mutex.Lock()
	records := t.attributes.View
	t.mutex.Unlock()
	e.family, e.data, e.messages = t.family, e.data[:0], e.messages[:0]
	e.findRuns(t)
	e.scratch = sortByKey(e.order, e.scratch)
	getAttributeID := func(index int) uint32 { return uint32(e.order[min(index, len(e.order)-1)] >> 32) }
	for index, element := range e.order {
		// Later records load while this one is encoded.
		const distance = 4
		records.PrefetchDescriptor(getAttributeID(index + 2*distance))
		records.PrefetchString(getAttributeID(index + distance))
		e.recordRuns = append(e.recordRuns, e.runs[uint32(element)])
		if index+1 == len(e.order) || getAttributeID(index+1) != getAttributeID(index) {
			e.encodeRecord(records.Get(getAttributeID(index)), e.recordRuns)
			e.recordRuns = e.recordRuns[:0]
		}
	}
	e.batch.data, e.batch.messages = slices.Clone(e.data), slices.Clone(e.messages)
	e.batch.indexRoutes()
	e.attributes = bgp.Attributes{} // It points into the pool, which Close unmaps.
}

// findRuns fills e.prefixData, e.runs and e.order from the prefixes that have a
// route. The ID of any other prefix may have been freed.
func (e *encoder) findRuns(t *table) {
	const windowSize = 128
	var listMasks [windowSize]uint64
	var ids, positions, scratch [windowSize]uint32
	e.prefixData, e.runs, e.order = e.prefixData[:0], e.runs[:0], e.order[:0]
	for position := 0; position < len(e.batch.ids); {
		count := 0
		for ; position < len(e.batch.ids) && count < windowSize; position++ {
			ids[count], positions[count] = e.batch.ids[position], uint32(position)
			count += countTrue(e.attributeIDs[position] != 0)
		}
		t.index.PrefetchPrefixes(ids[:count])
		e.group.policy.getListMasks(ids[:count], listMasks[:], scratch[:])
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
	key := &e.group.key
	origin, nextHop, block := splitBestPath(e.family, record)
	message := batchMessage{source: origin.source, needsNextHop: !key.keepsNextHop || origin.kind == kindLocal}
	for len(runs) > 0 && (key.hasNextHop || !message.needsNextHop) {
		listMask, count := runs[0].listMask, 1
		for count < len(runs) && runs[count].listMask == listMask {
			count++
		}
		if e.parser.ParseAttributes(block, false, &e.attributes) == nil && e.applyExportRules(origin, listMask) {
			e.block = e.attributes.Append(e.block[:0], key.hasFourByteAS)
			e.appendAnnouncements(message, nextHop, runs[:count])
		}
		runs = runs[count:]
	}
}

// applyExportRules edits e.attributes and reports whether the group gets the route.
func (e *encoder) applyExportRules(origin pathOrigin, listMask uint64) bool {
	key, attributes := &e.group.key, &e.attributes
	// RFC 4456 section 6 reflects a non-client's route only to clients.
	if !policy.IsExportAllowed(attributes, !key.isInternal) || key.isInternal && origin.kind == kindNonClient && !key.isClient {
		return false
	}
	if !key.isInternal { // A received MED stays in the AS (RFC 4271 section 5.1.4).
		attributes.Present.Remove(bgp.AttributeMED)
	}
	if !e.policy.Apply(e.group.policy.Policy, attributes, listMask, key.local.as) {
		return false
	}
	if !key.isInternal {
		e.editForExternalNeighbor()
	} else if origin.kind == kindClient || origin.kind == kindNonClient {
		e.editForReflection(origin)
	}
	return true
}

func (e *encoder) editForExternalNeighbor() {
	attributes := &e.attributes
	attributes.Present.Remove(bgp.AttributeLocalPreference)
	attributes.Present.Remove(bgp.AttributeOriginatorID)
	attributes.ClusterList = nil
	e.values = attributes.PrependAS(e.values[:0], e.group.key.local.as, 1)

	const extendedCommunitySize, nonTransitiveBit = 8, 0x40 // RFC 4360 sections 2 and 6.
	start := len(e.values)
	for values := attributes.ExtendedCommunities; len(values) > 0; values = values[extendedCommunitySize:] {
		if values[0]&nonTransitiveBit == 0 {
			e.values = append(e.values, values[:extendedCommunitySize]...)
		}
	}
	attributes.ExtendedCommunities = e.values[start:]
}

// editForReflection applies RFC 4456 section 8.
func (e *encoder) editForReflection(origin pathOrigin) {
	attributes := &e.attributes
	if !attributes.Present.Has(bgp.AttributeOriginatorID) {
		attributes.SetOriginatorID(origin.routerID)
	}
	e.values = append(binary.BigEndian.AppendUint32(e.values[:0], e.group.key.local.clusterID), attributes.ClusterList...)
	attributes.ClusterList = e.values
}

// appendAnnouncements packs runs into UPDATEs with e.block. A route that fits no
// UPDATE is left out, and so withdrawn (RFC 8654 section 4).
func (e *encoder) appendAnnouncements(message batchMessage, nextHop []byte, runs []prefixRun) {
	capacity := e.group.key.maxMessageSize - bgp.GetAnnouncementOverhead(e.family) - len(e.block)
	for _, run := range runs {
		data, routes := e.prefixData[run.dataStart:run.dataEnd], e.batch.routes[run.start:run.end]
		for len(e.nlri)+len(data) > capacity && len(data) > 0 {
			size := bgp.GetPrefixSize(data[0])
			if size <= capacity {
				if len(e.nlri)+size > capacity {
					e.appendMessage(message, nextHop)
				}
				e.nlri, routes[0].source = append(e.nlri, data[:size]...), message.source
			}
			data, routes = data[size:], routes[1:]
		}
		e.nlri = append(e.nlri, data...)
		for index := range routes {
			routes[index].source = message.source
		}
	}
	if len(e.nlri) > 0 {
		e.appendMessage(message, nextHop)
	}
}

func (e *encoder) appendMessage(message batchMessage, nextHop []byte) {
	start := len(e.data)
	e.data = bgp.AppendAnnouncement(e.data, e.family, nextHop, e.block, e.nlri)
	message.length = uint16(len(e.data) - start)
	e.messages, e.nlri = append(e.messages, message), e.nlri[:0]
}
