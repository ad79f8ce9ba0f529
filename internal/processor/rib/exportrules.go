package rib

import (
	"encoding/binary"
	"net/netip"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// routeExporter is the reusable working memory for applying exportRules.
type routeExporter struct {
	rules      *exportRules
	parser     bgp.Parser
	policy     policy.Evaluator
	attributes bgp.Attributes
	values     []byte
	block      []byte
}

// exportedRoute is what a group gets for a record. The zero value means no route.
type exportedRoute struct {
	source route.SourceID
	// nextHop is nil if each member sends its own address.
	nextHop, block []byte
}

// exportRecord applies e.rules. The result is valid until the next call.
func (e *routeExporter) exportRecord(family route.Family, record []byte, listMask uint64) exportedRoute {
	origin, nextHop, block := splitBestPath(family, record)
	// A link-local address means nothing on another link (RFC 2545 section 3).
	isKept := e.rules.key.keepsNextHop || e.rules.key.keepsReflectedNextHop && origin.kind != kindExternal
	if !isKept || origin.kind == kindLocal || family == route.IPv6 && netip.AddrFrom16([16]byte(nextHop)).IsLinkLocalUnicast() {
		nextHop = nil
	}
	e.parser.FourByteAS = true
	if nextHop == nil && e.rules.key.nextHopSize == 0 || e.parser.ParseAttributes(block, false, &e.attributes) != nil || !e.applyExportRules(origin, listMask) {
		return exportedRoute{}
	}
	e.block = e.attributes.Append(e.block[:0], e.rules.key.hasFourByteAS)
	return exportedRoute{origin.source, nextHop, e.block}
}

// release drops the references to the pool, which Close unmaps.
func (e *routeExporter) release() {
	e.rules, e.attributes = nil, bgp.Attributes{}
}

// applyExportRules edits e.attributes and reports whether the group gets the route.
func (e *routeExporter) applyExportRules(origin pathOrigin, listMask uint64) bool {
	key, attributes := &e.rules.key, &e.attributes
	// RFC 4456 section 6 reflects a non-client's route only to clients.
	if !policy.IsExportAllowed(attributes, !key.isInternal) || key.isInternal && origin.kind == kindNonClient && !key.isClient {
		return false
	}
	if !key.isInternal { // A received MED stays in the AS (RFC 4271 section 5.1.4).
		attributes.Present.Remove(bgp.AttributeMED)
	}
	if !e.policy.Apply(e.rules.policy.Policy, attributes, listMask, key.local.as) {
		return false
	}
	if !key.isInternal {
		e.editForExternalNeighbor()
	} else if origin.kind == kindClient || origin.kind == kindNonClient {
		e.editForReflection(origin)
	}
	return true
}

func (e *routeExporter) editForExternalNeighbor() {
	attributes := &e.attributes
	attributes.Present.Remove(bgp.AttributeLocalPreference)
	attributes.Present.Remove(bgp.AttributeOriginatorID)
	attributes.ClusterList = nil
	e.values = attributes.PrependAS(e.values[:0], e.rules.key.local.as, 1)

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
func (e *routeExporter) editForReflection(origin pathOrigin) {
	attributes := &e.attributes
	if !attributes.Present.Has(bgp.AttributeOriginatorID) {
		attributes.SetOriginatorID(origin.routerID)
	}
	e.values = append(binary.BigEndian.AppendUint32(e.values[:0], e.rules.key.local.clusterID), attributes.ClusterList...)
	attributes.ClusterList = e.values
}
