package rib

import (
	"cmp"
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
	// rejection tells why the last result of exportRecord was no route.
	rejection Reason
	// communities backs those of a drained route.
	communities []byte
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
	e.parser.FourByteAS = true
	switch {
	case e.rules.policy.OriginatesDefault(listMask):
		origin.kind, e.attributes = kindLocal, *newLocalAttributes(family)
	case origin.kind == kindPlaceholder || e.parser.ParseAttributes(block, false, &e.attributes) != nil:
		e.rejection = ReasonNotOriginated
		return exportedRoute{}
	}
	e.rejection = e.applyExportRules(origin, listMask)
	if e.rejection != "" {
		return exportedRoute{}
	}
	nextHop = e.chooseNextHop(family, origin.kind, nextHop)
	if nextHop == nil && e.rules.key.nextHopSize == 0 {
		e.rejection = ReasonNoLocalNextHop
		return exportedRoute{}
	}
	if e.rules.key.isDrained && (nextHop == nil || !e.rules.key.isInternal) {
		e.markDrained()
	}
	e.block = e.attributes.Append(e.block[:0], e.rules.key.hasFourByteAS)
	return exportedRoute{origin.source, nextHop, e.block}
}

// chooseNextHop follows the policy. It returns nil for the router's own address.
func (e *routeExporter) chooseNextHop(family route.Family, kind pathKind, received []byte) []byte {
	if changed := e.policy.GetNextHop(family); changed != nil {
		return changed.Addresses[family]
	}
	// A link-local address means nothing on another link (RFC 2545 section 3).
	isKept := e.rules.key.keepsNextHop || e.rules.key.keepsReflectedNextHop && kind != kindExternal
	if !isKept || kind == kindLocal || family == route.IPv6 && netip.AddrFrom16([16]byte(received)).IsLinkLocalUnicast() {
		return nil
	}
	return received
}

// release drops the references to the pool, which Close unmaps.
func (e *routeExporter) release() {
	e.rules, e.attributes = nil, bgp.Attributes{}
}

// applyExportRules edits e.attributes. It returns why the group does not get the route, or "".
func (e *routeExporter) applyExportRules(origin pathOrigin, listMask uint64) Reason {
	key, attributes := &e.rules.key, &e.attributes
	if !policy.IsExportAllowed(attributes, !key.isInternal) {
		return ReasonWellKnown
	}
	if key.isInternal && origin.kind == kindNonClient && !key.isClient { // RFC 4456 section 6
		return ReasonNotReflected
	}
	if !key.isInternal { // A received MED stays in the AS (RFC 4271 section 5.1.4).
		attributes.Present.Remove(bgp.AttributeMED)
	}
	if !e.policy.Apply(e.rules.policy.Policy, attributes, listMask, e.rules.policy.GetLocalAS(key.local.as)) {
		return cmp.Or(e.policy.GetRejection(), ReasonExportPolicy)
	}
	if !key.isInternal {
		e.editForExternalNeighbor()
	} else if origin.kind == kindClient || origin.kind == kindNonClient {
		e.editForReflection(origin)
	}
	return ""
}

func (e *routeExporter) editForExternalNeighbor() {
	attributes := &e.attributes
	attributes.Present.Remove(bgp.AttributeLocalPreference)
	attributes.Present.Remove(bgp.AttributeOriginatorID)
	attributes.ClusterList = nil
	e.values = attributes.PrependAS(e.values[:0], e.rules.policy.GetLocalAS(e.rules.key.local.as), 1)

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
