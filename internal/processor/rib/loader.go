package rib

import (
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const pathCacheBits = 10

// pathLoader reads the attributes of stored paths for one selection worker, and
// copies best paths to the Loc-RIB. A direct-mapped cache spares it the
// attribute sets that many prefixes share.
type pathLoader struct {
	table     *table
	evaluator pathEvaluator
	// passNumber invalidates the cache, because IDs are reused whenever the
	// selection lock is released.
	passNumber uint64
	cache      [1 << pathCacheBits]cachedPath

	requests []recordRequest
	// records holds the new records of requests, and recordData backs them.
	records      [][]byte
	recordData   []byte
	attributeIDs []uint32
}

type cachedPath struct {
	tag pathTag
	key decision.Key
	// attributeID is 0 until the path is interned as a best path. Until then,
	// recordNumber is 0 or the index plus 1 of its pending record.
	attributeID, recordNumber uint32
}

type pathTag struct {
	passNumber, listMask, originTag uint64
	cell                            uint32
	source                          route.SourceID
	generation                      uint16
}

// recordRequest asks for the attribute ID of a best path. view is nil for a local route, which has localKind.
type recordRequest struct {
	result       *uint32
	view         *adjRIBInView
	cached       *cachedPath
	id, cell     uint32
	recordNumber uint32
	localKind    bestpath.Kind
}

func (l *pathLoader) startPass(t *table) {
	l.table = t
	l.passNumber++
}

// findPath returns the cache element of a path. If isNew is set, l.evaluator
// holds the path's attributes.
func (l *pathLoader) findPath(view *adjRIBInView, id, cell uint32) (path *cachedPath, isNew bool) {
	bound := &view.rules.policy
	tag := pathTag{l.passNumber, bound.GetListMask(id), bound.GetOriginTag(id), cell, view.neighbor.source, view.generation}
	path = &l.cache[(cell+uint32(tag.source)<<18)*0x9e3779b1>>(32-pathCacheBits)]
	if path.tag == tag {
		return path, false
	}
	l.evaluator.evaluateCell(view, id, cell)
	*path = cachedPath{tag: tag, key: decision.NewKey(view.regularKey, &l.evaluator.attributes)}
	return path, true
}

// LoadKey implements decision.Loader.
func (l *pathLoader) LoadKey(view *adjRIBInView, id, cell uint32) (key decision.Key, dependsOnPrefix bool) {
	path, _ := l.findPath(view, id, cell)
	return path.key, view.rules.policy.DependsOnPrefix()
}

// requestRecord makes the next completeRequests set the item's attribute ID.
func (l *pathLoader) requestRecord(item *selectionItem, view *adjRIBInView, cell uint32) {
	view.sets.PrefetchDescriptor(pathclass.GetSetID(cell))
	l.requests = append(l.requests, recordRequest{result: &item.state.attributeID, view: view, id: item.id, cell: cell})
}

// requestLocalRecord is requestRecord for a route of this router.
func (l *pathLoader) requestLocalRecord(item *selectionItem, kind bestpath.Kind) {
	l.requests = append(l.requests, recordRequest{result: &item.state.attributeID, id: item.id, localKind: kind})
}

// completeRequests runs in stages, so that cache misses overlap and the table
// is locked once.
func (l *pathLoader) completeRequests() {
	l.records, l.recordData = l.records[:0], l.recordData[:0]
	for index := range l.requests {
		if request := &l.requests[index]; request.view != nil {
			request.view.sets.PrefetchString(pathclass.GetSetID(request.cell))
		}
	}
	for index := range l.requests {
		l.prepareRequest(&l.requests[index])
	}
	if len(l.records) > 0 {
		l.internRecords()
	}
	for _, request := range l.requests {
		if request.recordNumber == 0 {
			continue
		}
		*request.result = l.attributeIDs[request.recordNumber-1]
		if path := request.cached; path != nil && path.recordNumber == request.recordNumber {
			path.attributeID, path.recordNumber = *request.result, 0
		}
	}
	l.requests = l.requests[:0]
}

// prepareRequest answers request from the cache or assigns it a pending record.
func (l *pathLoader) prepareRequest(request *recordRequest) {
	view := request.view
	if view == nil {
		origin := bestpath.Origin{Source: route.LocalSource, Kind: request.localKind}
		request.recordNumber = l.addRecord(origin, bestpath.NewLocalAttributes(l.table.family))
		return
	}
	path, isNew := l.findPath(view, request.id, request.cell)
	if path.attributeID == 0 && path.recordNumber == 0 {
		if !isNew {
			l.evaluator.evaluateCell(view, request.id, request.cell)
		}
		path.recordNumber = l.addRecord(view.getOrigin(), &l.evaluator.attributes)
	}
	*request.result, request.cached, request.recordNumber = path.attributeID, path, path.recordNumber
}

func (l *pathLoader) addRecord(origin bestpath.Origin, attributes *bgp.Attributes) (recordNumber uint32) {
	start := len(l.recordData)
	l.recordData = bestpath.Append(l.recordData, origin, attributes)
	l.records = append(l.records, l.recordData[start:])
	return uint32(len(l.records))
}

// internRecords gives the ID 0 to a record that the store cannot hold, and selects
// the prefixes again after a compaction.
func (l *pathLoader) internRecords() {
	t := l.table
	l.attributeIDs = hotloop.Resize(l.attributeIDs, len(l.records))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.publishRecordBytes()
	if hasOmitted := t.omitLargeRecords(l.records); t.attributes.InternAll(l.records, l.attributeIDs) != nil || hasOmitted {
		t.isStoreFull = true
		for _, request := range l.requests {
			t.markDirty(request.id)
		}
		t.rib.selector.wake.Notify()
	}
}
