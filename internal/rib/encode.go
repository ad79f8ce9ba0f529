package rib

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"nsfr/internal/bgp"
	"nsfr/internal/policy"
	"nsfr/internal/route"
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
	// These slices have one element for each prefix with a route. order holds
	// attributeID<<32 | position.
	order, scratch []uint64
	sortedIDs      []uint32
	routes         []sortedRoute

	parser      bgp.Parser
	policy      policy.Evaluator
	attributes  bgp.Attributes
	values      []byte
	block, nlri []byte
	data        []byte
	messages    []batchMessage
}

// sortedRoute is a copy that lets the encoder read memory sequentially.
type sortedRoute struct {
	prefix                route.Prefix
	listMask              uint64
	attributeID, position uint32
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
	e.sortRoutes(t)
	for routes := e.routes; len(routes) > 0; {
		count := 1
		for count < len(routes) && routes[count].attributeID == routes[0].attributeID {
			count++
		}
		// Later records load while this one is encoded.
		const distance = 16
		records.PrefetchDescriptor(routes[min(count+distance, len(routes)-1)].attributeID)
		records.PrefetchString(routes[min(count, len(routes)-1)].attributeID)
		e.encodeRecord(records.Get(routes[0].attributeID), routes[:count])
		routes = routes[count:]
	}
	e.batch.data, e.batch.messages = slices.Clone(e.data), slices.Clone(e.messages)
	e.batch.indexRoutes()
	e.attributes = bgp.Attributes{} // It points into the pool, which Close unmaps.
}

// sortRoutes fills e.routes in order of attribute ID.
func (e *encoder) sortRoutes(t *table) {
	e.order = e.order[:0]
	for position, attributeID := range e.attributeIDs {
		if attributeID != 0 {
			e.order = append(e.order, uint64(attributeID)<<32|uint64(position))
		}
	}
	count := len(e.order)
	e.scratch, e.sortedIDs, e.routes = resize(e.scratch, count), resize(e.sortedIDs, count), resize(e.routes, count)
	const minRadixSortLength = 512
	if count < minRadixSortLength {
		slices.Sort(e.order)
	} else {
		sortByDigit(e.scratch, e.order, 32)
		sortByDigit(e.order, e.scratch, 32+digitBits)
	}
	for index, element := range e.order {
		e.sortedIDs[index] = e.batch.ids[uint32(element)]
	}
	const windowSize = 128
	var scratch [windowSize]uint32
	for index, element := range e.order {
		if index%windowSize == 0 {
			window := e.sortedIDs[index:min(index+windowSize, count)]
			t.index.PrefetchPrefixes(window)
			e.group.policy.getListMasks(window, e.scratch[index:], scratch[:])
		}
		e.routes[index] = sortedRoute{t.index.GetPrefix(e.sortedIDs[index]), e.scratch[index], uint32(element >> 32), uint32(element)}
	}
}

// digitBits is half the width of an attribute ID.
const digitBits = 12

// sortByDigit is one stable pass of a radix sort, on the digit at shift.
func sortByDigit(destination, source []uint64, shift uint) {
	var offsets [1 << digitBits]uint32
	for _, value := range source {
		offsets[value>>shift%(1<<digitBits)]++
	}
	var total uint32
	for digit := range offsets {
		offsets[digit], total = total, total+offsets[digit]
	}
	for _, value := range source {
		offset := &offsets[value>>shift%(1<<digitBits)]
		destination[*offset] = value
		*offset++
	}
}

// encodeRecord announces routes, which share a Loc-RIB record.
// It applies the export policy once for each distinct list mask.
func (e *encoder) encodeRecord(record []byte, routes []sortedRoute) {
	if slices.ContainsFunc(routes, func(other sortedRoute) bool { return other.listMask != routes[0].listMask }) {
		slices.SortFunc(routes, func(a, b sortedRoute) int { return cmp.Compare(a.listMask, b.listMask) })
	}
	key := &e.group.key
	origin, nextHop, block := splitBestPath(e.family, record)
	message := batchMessage{source: origin.source, needsNextHop: !key.keepsNextHop || origin.kind == kindLocal}
	for len(routes) > 0 && (key.hasNextHop || !message.needsNextHop) {
		listMask, count := routes[0].listMask, 1
		for count < len(routes) && routes[count].listMask == listMask {
			count++
		}
		if e.parser.ParseAttributes(block, false, &e.attributes) == nil && e.applyExportRules(origin, listMask) {
			e.block = e.attributes.Append(e.block[:0], key.hasFourByteAS)
			e.appendAnnouncements(message, nextHop, routes[:count])
		}
		routes = routes[count:]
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

// appendAnnouncements packs routes into UPDATEs with e.block. A
// route that fits no UPDATE is left out, and so withdrawn (RFC 8654 section 4).
func (e *encoder) appendAnnouncements(message batchMessage, nextHop []byte, routes []sortedRoute) {
	capacity := e.group.key.maxMessageSize - bgp.GetAnnouncementOverhead(e.family) - len(e.block)
	for index := range routes {
		prefix := routes[index].prefix
		size := bgp.GetPrefixSize(prefix.Length)
		if size > capacity {
			continue
		}
		if len(e.nlri)+size > capacity {
			e.appendMessage(message, nextHop)
		}
		e.nlri = bgp.AppendPrefix(e.nlri, prefix)
		e.batch.routes[routes[index].position].source = message.source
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
