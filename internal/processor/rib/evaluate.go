package rib

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"sync/atomic"

	"github.com/gaissmai/bart"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// maxAcceptedSetSize leaves policy 4 KiB below the limit of an attribute's length field.
	maxAcceptedSetSize = 60 << 10
	// maxEditedSetSize leaves room for the header of a Loc-RIB record and the attributes that policy may create.
	maxEditedSetSize = intern.MaxLength - 128
	// This does not compile if policy.GetSelectionFingerprint could ignore a rejection for ReasonAttributeSize.
	_ = uint(maxEditedSetSize - maxAcceptedSetSize - policy.MaxIgnoredAddedSize)
)

// errMixedEncoding reports an attribute block of IPv4 routes that also carries
// multiprotocol routes, and so cannot be stored as received.
var errMixedEncoding = errors.New("the UPDATE has routes in both its NLRI section and a multiprotocol attribute")

// errIncompleteSet reports an IPv6 set that no UPDATE can have produced.
var errIncompleteSet = errors.New("the attribute set lacks its next hop or AS_PATH")

// importRules is everything that the class of a path depends on, besides its
// prefix and attributes. It is immutable.
type importRules struct {
	family     route.Family
	local      identity
	neighborAS uint32
	policy     policycache.Bound
	// recordsDigest is policy.GetRecordsDigest.
	recordsDigest rpki.Digest
	// codec is the same in all rules of one Adj-RIB-In.
	codec setcodec.Codec
	// enforcesFirstAS and enforcesLink are false for an internal neighbor.
	enforcesFirstAS, enforcesLink bool
	isDrained                     bool
	// port is the neighbor's own port, and peer that port's peer address, if it has one.
	port route.PortID
	peer netip.Addr
	// subnets and basePort are those of port.
	subnets  [route.FamilyCount]netip.Prefix
	basePort route.PortID
	nextHops *nexthopid.Table
	// lacksAttachedID is set once these rules have rejected a path because no ID was free for its next hop.
	lacksAttachedID *atomic.Bool
	// portsByPeer resolves third-party next hops (RFC 4271 section 5.1.3, RFC 7947 section 2.2.1).
	portsByPeer map[netip.Addr]route.PortID
	// The fields from igp on are zero unless isLoopback is set.
	isLoopback      bool
	igp             *igpTable
	basePorts       *bart.Table[route.PortID]
	table           *table
	ownLinksVersion int
}

func newImportRules(t *table, config *NeighborConfig, codec setcodec.Codec) *importRules {
	topology := t.rib.topology.Load()
	rules := &importRules{
		family:      t.family,
		local:       topology.settings.getIdentity(),
		neighborAS:  config.AS,
		codec:       codec,
		policy:      t.policies.Bind(config.Import),
		port:        config.Port,
		isDrained:   config.DrainsImport,
		peer:        topology.getPort(config.Port).Peers[t.family],
		subnets:     topology.getPort(config.Port).Subnets,
		basePort:    topology.getPort(config.Port).BasePort,
		nextHops:    topology.nextHops,
		portsByPeer: topology.portsByPeer,
	}
	rules.recordsDigest, rules.lacksAttachedID = rules.policy.GetRecordsDigest(), new(atomic.Bool)
	if config.IsLoopback {
		rules.isLoopback, rules.igp = true, topology.igp
		rules.basePorts, rules.table, rules.ownLinksVersion = topology.basePorts, t, t.ownLinks.version
	}
	rules.enforcesFirstAS = config.EnforceFirstAS && !rules.isInternal()
	rules.enforcesLink = config.EnforceLinkNextHop && !rules.isInternal()
	return rules
}

// newSetCodec returns a codec for the neighbor's most likely next hop. The compact
// form saves a third of the tables' memory and adds a sixth to the time of a table
// transfer. Nonstop routing stores each path twice and rarely transfers a table, and
// graceful restart alone does the opposite (journal/compact-attribute-sets.md).
func newSetCodec(t *table, config *NeighborConfig) setcodec.Codec {
	topology := t.rib.topology.Load()
	if !topology.settings.NonstopRouting {
		return setcodec.Codec{Family: t.family, IsIdentity: true}
	}
	codec, nextHop := setcodec.Codec{FirstAS: config.AS, Family: t.family}, config.Address
	if route.FamilyOf(nextHop) != t.family {
		nextHop = topology.getPort(config.Port).Peers[t.family]
	}
	copy(codec.NextHop[:], nextHop.AsSlice())
	return codec
}

func (r *importRules) isInternal() bool {
	return r.neighborAS == r.local.as
}

// rulesKey is the comparable part of the importRules of one Adj-RIB-In.
type rulesKey struct {
	local           identity
	policy          policy.Fingerprint
	records         rpki.Digest
	enforcesFirstAS bool
	enforcesLink    bool
	port            route.PortID
	// addresses is text, because a digest formats the key and a netip.Addr contains a pointer.
	addresses string
}

func (r *importRules) getKey() rulesKey {
	addresses := fmt.Sprint(r.peer, r.subnets, r.basePort, r.isDrained)
	return rulesKey{r.local, r.policy.GetFingerprint(), r.recordsDigest, r.enforcesFirstAS, r.enforcesLink, r.port, addresses}
}

// getClassKey returns the part of getKey on which the class of a path depends.
func (r *importRules) getClassKey() rulesKey {
	key := r.getKey()
	key.policy = r.policy.GetSelectionFingerprint()
	return key
}

// classifiesLike reports whether the rules give each path the same class. Other ports
// matter only if a path has a third-party next hop.
func (r *importRules) classifiesLike(other *importRules, hasThirdPartyNextHop bool) bool {
	hasSamePorts := func() bool {
		return r.ownLinksVersion == other.ownLinksVersion && maps.Equal(r.portsByPeer, other.portsByPeer)
	}
	return r.getClassKey() == other.getClassKey() && (!hasThirdPartyNextHop || hasSamePorts()) &&
		r.igp.resolvesLike(other.igp, hasThirdPartyNextHop) && !other.lacksAttachedID.Load()
}

// findPort returns route.NoPort if nothing leads to the next hop. isThirdParty is set if a new port could change the result.
func (r *importRules) findPort(nextHop []byte) (port route.PortID, isThirdParty bool) {
	address, _ := netip.AddrFromSlice(nextHop)
	if r.peer.IsValid() && (address == r.peer || isLinkScoped(address) && !r.isRouteServer()) {
		return r.port, false
	}
	recursive, isHostRoute := r.igp.resolve(address)
	if isHostRoute {
		return recursive, false
	}
	if r.isLoopback {
		return r.findLoopbackPort(address, recursive), true
	}
	if port = r.portsByPeer[address]; port != route.NoPort {
		return port, true
	}
	return r.findAttachedHost(r.basePort, r.subnets, address), true
}

// isInSubnet reports whether the next hop belongs to a subnet of the neighbor's port.
func (r *importRules) isInSubnet(nextHop []byte) bool {
	address, _ := netip.AddrFromSlice(nextHop)
	return r.subnets[route.IPv4].Contains(address.Unmap()) || r.subnets[route.IPv6].Contains(address)
}

// hasLoop applies RFC 4271 section 9.1.2 and RFC 4456 section 8.
func (r *importRules) hasLoop(attributes *bgp.Attributes) bool {
	return attributes.HasLoop ||
		attributes.Present.Has(bgp.AttributeOriginatorID) && attributes.OriginatorID == r.local.routerID ||
		len(attributes.ClusterList) > 0 && attributes.HasCluster(r.local.clusterID)
}

// appendAttributeSet appends the plain form of package setcodec. Most received
// IPv4 blocks have that form already.
func appendAttributeSet(buffer []byte, routes *bgp.Routes, attributes *bgp.Attributes) []byte {
	if routes.Family == route.IPv4 {
		buffer = bgp.AppendAttribute(buffer, bgp.FlagTransitive, bgp.AttributeNextHop, routes.NextHop)
	} else {
		buffer = append(buffer, routes.NextHop...)
	}
	return attributes.Append(buffer, true)
}

// pathEvaluator applies importRules to stored attribute sets. It is not safe
// for concurrent use.
type pathEvaluator struct {
	parser bgp.Parser
	policy policy.Evaluator
	// attributes describes the last evaluated path, after import policy. Only
	// evaluateCell applies the changes of communities.
	attributes bgp.Attributes
	// rejection tells why the last evaluated path has the zero class.
	rejection            Reason
	hasThirdPartyNextHop bool
	// plainSet backs attributes if they are those of a stored set.
	plainSet []byte
	// communities backs those of a drained path.
	communities []byte
}

// expandSet returns the plain form of a stored set. It is valid until the next call.
func (e *pathEvaluator) expandSet(rules *importRules, compact []byte) []byte {
	e.plainSet = rules.codec.AppendPlain(e.plainSet[:0], compact)
	return e.plainSet
}

// evaluate validates the plain set and returns the class of a path that has it. listMask
// comes from rules.policy.GetListMask and rules.getStateMask. A set that an Adj-RIB-In refers to never
// gives an error.
func (e *pathEvaluator) evaluate(rules *importRules, set []byte, listMask uint64) (pathclass.Class, error) {
	if err := e.parse(rules, set); err != nil {
		return pathclass.Class{}, err
	}
	attributes, receivedNextHop := &e.attributes, e.attributes.NextHop
	e.hasThirdPartyNextHop = false
	switch {
	case rules.hasLoop(attributes):
		e.rejection = ReasonLoop
	case attributes.FirstAS != rules.neighborAS && rules.enforcesFirstAS:
		e.rejection = ReasonFirstAS
	case len(set) > maxAcceptedSetSize:
		e.rejection = ReasonAttributeSize
	case !e.policy.ApplyForSelection(rules.policy.Policy, attributes, listMask, rules.neighborAS):
		e.rejection = cmp.Or(e.policy.GetRejection(), ReasonImportPolicy)
	case e.policy.ExceedsAddedSize(attributes, maxEditedSetSize-len(set)):
		e.rejection = ReasonAttributeSize
		_ = e.parse(rules, set) // It has succeeded before. The edited attributes may have no encoding.
	default:
		rules.applyGracefulShutdown(attributes)
		return e.resolveNextHop(rules, receivedNextHop), nil
	}
	return pathclass.Class{}, nil
}

// resolveNextHop returns the class of a path that the import policy has accepted.
func (e *pathEvaluator) resolveNextHop(rules *importRules, receivedNextHop []byte) pathclass.Class {
	if changed := e.policy.GetNextHop(rules.family); changed != nil && changed.IsDiscard {
		return decision.Classify(&e.attributes, route.DiscardPort, rules.neighborAS)
	} else if changed != nil && !changed.IsSelf {
		e.attributes.NextHop = changed.Addresses[rules.family]
	}
	nextHop := e.attributes.NextHop
	var port route.PortID
	port, e.hasThirdPartyNextHop = rules.findPort(nextHop)
	isSetPort := port != rules.port && bytes.Equal(nextHop, receivedNextHop)
	switch {
	case port == route.NoPort:
		e.rejection = ReasonNextHop
	case isSetPort && rules.enforcesLink && !port.IsDynamic() && !rules.isInSubnet(nextHop):
		e.rejection = ReasonOffLink
	default:
		class := decision.Classify(&e.attributes, port, rules.neighborAS)
		if isSetPort {
			class.Flags |= pathclass.HasSetPort
		}
		return class
	}
	return pathclass.Class{}
}

func (e *pathEvaluator) parse(rules *importRules, set []byte) error {
	e.parser.FourByteAS, e.parser.External, e.parser.LocalAS = true, !rules.isInternal(), rules.local.as
	attributes := &e.attributes
	var err error
	if rules.family == route.IPv4 {
		err = e.parser.ParseAttributes(set, true, attributes)
	} else {
		size := min(bestpath.GetAddressSize(route.IPv6), len(set))
		if err = e.parser.ParseAttributes(set[size:], false, attributes); err == nil && !attributes.Present.Has(bgp.AttributeASPath) {
			err = errIncompleteSet
		}
		attributes.NextHop = set[:size]
	}
	if len(attributes.Reach.NLRI)+len(attributes.Unreach.NLRI) > 0 {
		return errMixedEncoding
	}
	if !attributes.Present.Has(bgp.AttributeLocalPreference) {
		attributes.SetLocalPreference(bestpath.DefaultLocalPreference)
	}
	return err
}

// evaluateCell evaluates a stored path.
func (e *pathEvaluator) evaluateCell(view *adjRIBInView, id, cell uint32) pathclass.Class {
	set := e.expandSet(view.rules, view.sets.Get(pathclass.GetSetID(cell)))
	class, _ := e.evaluate(view.rules, set, view.rules.policy.GetListMask(id)|view.rules.getStateMask(id, set))
	if pathclass.GetIndex(cell) == pathclass.RejectedIndex && view.neighbor.rib.tables[view.rules.family].index.GetPrefix(id).IsMartian() {
		class, e.rejection = pathclass.Class{}, ReasonMartian
	}
	if class.Preference != 0 {
		e.editCommunities(view.rules)
	}
	return class
}

// editCommunities completes the attributes of the path that evaluate has accepted.
func (e *pathEvaluator) editCommunities(rules *importRules) {
	e.policy.EditCommunities(&e.attributes)
	if rules.isDrained {
		e.communities = bestpath.AddGracefulShutdown(e.communities, &e.attributes)
	}
}

// getExactClass returns the class of a stored path, also if that overflowed the class table.
func (e *pathEvaluator) getExactClass(view *adjRIBInView, id, cell uint32) pathclass.Class {
	if pathclass.GetIndex(cell) != pathclass.OverflowIndex {
		return view.getClass(cell)
	}
	return e.evaluateCell(view, id, cell)
}

// applyGracefulShutdown follows the import policy. An internal neighbor has set the local preference itself.
func (r *importRules) applyGracefulShutdown(attributes *bgp.Attributes) {
	if r.isDrained || bestpath.HasGracefulShutdown(attributes.Communities) && !r.isInternal() {
		attributes.SetLocalPreference(0)
	}
}
