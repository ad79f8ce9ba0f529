package rib

import (
	"encoding/binary"

	"nsfr/internal/bgp"
	"nsfr/internal/rib/intern"
	"nsfr/internal/route"
)

// pathKind is the kind of a best path's source, which decides where it is exported.
type pathKind uint8

const (
	kindLocal pathKind = iota
	kindExternal
	kindClient
	kindNonClient
)

// pathOrigin identifies the source of a best path.
type pathOrigin struct {
	routerID uint32
	source   route.SourceID
	kind     pathKind
}

const pathOriginSize = 7

// appendBestPath appends a Loc-RIB record: the origin, the next hop and the
// canonical attribute block after import policy.
func appendBestPath(buffer []byte, origin pathOrigin, attributes *bgp.Attributes) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, origin.routerID)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(origin.source)), byte(origin.kind))
	return attributes.Append(append(buffer, attributes.NextHop...), true)
}

// splitBestPath returns the parts of a record of appendBestPath.
func splitBestPath(family route.Family, record []byte) (origin pathOrigin, nextHop, block []byte) {
	origin = pathOrigin{
		routerID: binary.LittleEndian.Uint32(record),
		source:   route.SourceID(binary.LittleEndian.Uint16(record[4:])),
		kind:     pathKind(record[6]),
	}
	blockStart := pathOriginSize + getAddressSize(family)
	return origin, record[pathOriginSize:blockStart], record[blockStart:]
}

func newLocalAttributes(family route.Family) *bgp.Attributes {
	attributes := &bgp.Attributes{Origin: bgp.OriginIGP, NextHop: make([]byte, getAddressSize(family))}
	attributes.SetLocalPreference(defaultLocalPreference)
	return attributes
}

const pathCacheBits = 10

// pathLoader reads the attributes of stored paths for one selection worker. A
// direct-mapped cache spares it the attribute sets that many prefixes share.
type pathLoader struct {
	table     *table
	evaluator pathEvaluator
	record    []byte
	// passNumber invalidates the cache, because IDs are reused between passes.
	passNumber uint64
	cache      [1 << pathCacheBits]cachedPath
}

type cachedPath struct {
	tag pathTag
	key decisionKey
	// attributeID is 0 until the path is interned as a best path.
	attributeID uint32
}

type pathTag struct {
	passNumber, listMask uint64
	cell, source         uint32
}

func (l *pathLoader) startPass(t *table) {
	l.table = t
	l.passNumber++
}

// findPath returns the cache element of a path. If isNew is set, l.evaluator
// holds the path's attributes.
func (l *pathLoader) findPath(view *adjRIBInView, id, cell uint32) (path *cachedPath, isNew bool) {
	tag := pathTag{l.passNumber, view.rules.policy.getListMask(id), cell, uint32(view.neighbor.source)}
	path = &l.cache[(cell+tag.source<<18)*0x9e3779b1>>(32-pathCacheBits)]
	if path.tag == tag {
		return path, false
	}
	l.evaluator.evaluateCell(view, id, cell)
	*path = cachedPath{tag: tag, key: newDecisionKey(view, &l.evaluator.attributes)}
	return path, true
}

func (l *pathLoader) loadKey(view *adjRIBInView, id, cell uint32) decisionKey {
	path, _ := l.findPath(view, id, cell)
	return path.key
}

// internBestPath copies a path to the Loc-RIB and returns the ID of its record.
func (l *pathLoader) internBestPath(view *adjRIBInView, id, cell uint32) uint32 {
	path, isNew := l.findPath(view, id, cell)
	if path.attributeID != 0 {
		return path.attributeID
	}
	if !isNew {
		l.evaluator.evaluateCell(view, id, cell)
	}
	origin := pathOrigin{source: view.neighbor.source, kind: kindExternal}
	if view.rules.isInternal() {
		origin.routerID, origin.kind = view.regularKey.routerID, kindNonClient
		if view.isClient {
			origin.kind = kindClient
		}
	}
	path.attributeID = l.internRecord(origin, &l.evaluator.attributes)
	return path.attributeID
}

func (l *pathLoader) internLocalPath() uint32 {
	return l.internRecord(pathOrigin{source: route.LocalSource, kind: kindLocal}, newLocalAttributes(l.table.family))
}

// internRecord returns 0 for a record that the store cannot hold. The route is
// then installed but not advertised, like one that fits no UPDATE.
func (l *pathLoader) internRecord(origin pathOrigin, attributes *bgp.Attributes) uint32 {
	l.record = appendBestPath(l.record[:0], origin, attributes)
	hash := intern.GetHash(l.record)
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	attributeID, _ := l.table.attributes.Intern(l.record, hash)
	return attributeID
}
