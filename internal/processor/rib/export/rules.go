package export

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Config is what the export to one neighbor depends on. The neighbor is internal if AS equals LocalAS.
type Config struct {
	LocalAS, RouterID, ClusterID uint32

	AS     uint32
	Policy *policy.Policy
	// LocalNextHops holds the router's own address toward the neighbor in each family.
	LocalNextHops                [route.FamilyCount]netip.Addr
	ReflectorClient, NextHopSelf bool
	// IsLoopback keeps the next hops of the reflected routes, whatever NextHopSelf says.
	IsLoopback bool
	// IsDrained applies graceful shutdown (RFC 8326) to the routes with this router as their next hop.
	IsDrained bool
}

type identity struct{ as, routerID, clusterID uint32 }

// groupKey is everything that an encoded UPDATE depends on, except the local
// next hop. Watermark.Export is a hash of its fields, so a change of them makes the takeover of an upgrade repeat each table.
type groupKey struct {
	local          identity
	policy         policy.Fingerprint
	maxMessageSize int
	// nextHopSize is the length of the local next hop's field, and 0 if the port
	// has no address in the family.
	nextHopSize   int
	hasFourByteAS bool
	isInternal    bool
	isClient      bool
	keepsNextHop  bool
	// keepsReflectedNextHop limits next-hop-self to the routes that enter the AS here (RFC 4456 section 10).
	keepsReflectedNextHop bool
	isDrained             bool
}

// exportRules turn a Loc-RIB record into what a neighbor gets. They are immutable.
type exportRules struct {
	key    groupKey
	policy policycache.Bound
}

func (out *adjRIBOut) newExportRules(config *Config) *exportRules {
	return out.table.newExportRules(config, &out.stream.parameters)
}

func (t *Table) newExportRules(config *Config, parameters *Parameters) *exportRules {
	local, isInternal := identity{config.LocalAS, config.RouterID, config.ClusterID}, config.AS == config.LocalAS
	return &exportRules{policy: t.policies.Bind(config.Policy), key: groupKey{
		local:                 local,
		policy:                config.Policy.GetFingerprint(),
		maxMessageSize:        parameters.MaxMessageSize,
		hasFourByteAS:         parameters.FourByteAS,
		isInternal:            isInternal,
		isClient:              isInternal && config.ReflectorClient,
		keepsNextHop:          isInternal && !config.NextHopSelf,
		keepsReflectedNextHop: config.IsLoopback,
		isDrained:             config.IsDrained,
		nextHopSize:           len(bgp.EncodeNextHop(config.LocalNextHops[t.family])),
	}}
}

// The reasons for which a neighbor is not sent a route, besides policy.ReasonLeak.
const (
	ReasonNoSession        = "no established session carries the family"
	ReasonNoBestPath       = "no path is selected"
	ReasonNotOriginated    = "the local route is not originated"
	ReasonWellKnown        = "no-export, no-export-subconfed or no-advertise community"
	ReasonNotReflected     = "learned over iBGP, and neither neighbor is a route reflector client"
	ReasonExportPolicy     = "rejected by export policy"
	ReasonNoLocalNextHop   = "the port has no address in the family"
	ReasonSource           = "the best path is from this neighbor"
	ReasonNotYetAdvertised = "the route fits no UPDATE of the session, or has just changed"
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
	rejection string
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
	origin, nextHop, block := bestpath.Split(family, record)
	e.parser.FourByteAS = true
	switch {
	case e.rules.policy.OriginatesDefault(listMask):
		origin.Kind, e.attributes = bestpath.KindLocal, *bestpath.NewLocalAttributes(family)
	case origin.Kind == bestpath.KindPlaceholder || e.parser.ParseAttributes(block, false, &e.attributes) != nil:
		e.rejection = ReasonNotOriginated
		return exportedRoute{}
	}
	e.rejection = e.applyExportRules(origin, listMask)
	if e.rejection != "" {
		return exportedRoute{}
	}
	nextHop = e.chooseNextHop(family, origin.Kind, nextHop)
	if nextHop == nil && e.rules.key.nextHopSize == 0 {
		e.rejection = ReasonNoLocalNextHop
		return exportedRoute{}
	}
	if e.rules.key.isDrained && (nextHop == nil || !e.rules.key.isInternal) {
		e.markDrained()
	}
	e.block = e.attributes.Append(e.block[:0], e.rules.key.hasFourByteAS)
	return exportedRoute{origin.Source, nextHop, e.block}
}

// chooseNextHop follows the policy. It returns nil for the router's own address.
func (e *routeExporter) chooseNextHop(family route.Family, kind bestpath.Kind, received []byte) []byte {
	if changed := e.policy.GetNextHop(family); changed != nil {
		return changed.Addresses[family]
	}
	// A link-local address means nothing on another link (RFC 2545 section 3).
	isKept := e.rules.key.keepsNextHop || e.rules.key.keepsReflectedNextHop && kind != bestpath.KindExternal
	if !isKept || kind == bestpath.KindLocal || family == route.IPv6 && netip.AddrFrom16([16]byte(received)).IsLinkLocalUnicast() {
		return nil
	}
	return received
}

// release drops the references to the pool, which Close unmaps.
func (e *routeExporter) release() {
	e.rules, e.attributes = nil, bgp.Attributes{}
}

// applyExportRules edits e.attributes. It returns why the group does not get the route, or "".
func (e *routeExporter) applyExportRules(origin bestpath.Origin, listMask uint64) string {
	key, attributes := &e.rules.key, &e.attributes
	if !policy.IsExportAllowed(attributes, !key.isInternal) {
		return ReasonWellKnown
	}
	if key.isInternal && origin.Kind == bestpath.KindNonClient && !key.isClient { // RFC 4456 section 6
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
	} else if origin.Kind == bestpath.KindClient || origin.Kind == bestpath.KindNonClient {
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
func (e *routeExporter) editForReflection(origin bestpath.Origin) {
	attributes := &e.attributes
	if !attributes.Present.Has(bgp.AttributeOriginatorID) {
		attributes.SetOriginatorID(origin.RouterID)
	}
	e.values = append(binary.BigEndian.AppendUint32(e.values[:0], e.rules.key.local.clusterID), attributes.ClusterList...)
	attributes.ClusterList = e.values
}

// markDrained follows the export rules, for a route whose next hop is this router.
func (e *routeExporter) markDrained() {
	e.communities = bestpath.AddGracefulShutdown(e.communities, &e.attributes)
	if e.rules.key.isInternal {
		e.attributes.SetLocalPreference(0)
	}
}
