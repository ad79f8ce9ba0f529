package policy

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

// The reasons for which a neighbor's settings, and no term, reject a route.
const (
	ReasonLoop = "loop detected"
	ReasonLeak = "route leak: its Only to Customer attribute forbids this direction"
)

// sessionRules are the settings of a neighbor that filter or change routes in one direction. The zero value has no effect.
// They omit what has no effect in that direction, so that as many neighbors as possible share their UPDATEs.
type sessionRules struct {
	// loopAS and otherLoopASes, which may be nil, are further AS numbers whose presence in a path is a loop.
	loopAS        uint32
	otherLoopASes *asList
	// rejectsOTC rejects a route with the OTC attribute, except that acceptsOwnOTC passes one with the sender's AS.
	// addsOTC gives the sender's AS to a route without it (RFC 9234 section 5).
	rejectsOTC, acceptsOwnOTC, addsOTC bool

	// localAS, unless 0, replaces the router's AS.
	localAS           uint32
	originatesDefault bool
	removesPrivateAS  bool
	// keptAS is the neighbor's AS if that is private. Its removal would hide a loop from the neighbor.
	keptAS uint32
}

// listLoopASes returns the numbers that replace the router's AS toward some neighbor, or nil. It omits
// the AS of any neighbor, since that is in paths which have not passed this router.
func listLoopASes(router *config.Router) *asList {
	isLoop := map[uint32]bool{}
	for index := range router.Neighbors {
		isLoop[router.Neighbors[index].LocalAS] = true
	}
	delete(isLoop, 0)
	for index := range router.Neighbors {
		delete(isLoop, router.Neighbors[index].AS)
	}
	var numbers config.ASList
	for _, as := range slices.Sorted(maps.Keys(isLoop)) {
		numbers = append(numbers, config.NumberRange{Min: as, Max: as})
	}
	if numbers == nil {
		return nil
	}
	return newASList(numbers)
}

func newImportRules(neighbor *config.Neighbor, loopASes *asList) sessionRules {
	role, isPeer := neighbor.Role, neighbor.Role == bgp.RolePeer
	return sessionRules{
		loopAS: neighbor.LocalAS, otherLoopASes: loopASes,
		rejectsOTC: role.IsUpstream() || isPeer, acceptsOwnOTC: isPeer, addsOTC: role.IsDownstream() || isPeer,
	}
}

func newExportRules(neighbor *config.Neighbor) sessionRules {
	role, isPeer := neighbor.Role, neighbor.Role == bgp.RolePeer
	rules := sessionRules{
		rejectsOTC: role.IsDownstream() || isPeer, addsOTC: role.IsUpstream() || isPeer, localAS: neighbor.LocalAS,
		originatesDefault: config.IsEnabled(neighbor.DefaultOriginate), removesPrivateAS: config.IsEnabled(neighbor.RemovePrivateAS),
	}
	if rules.removesPrivateAS && isPrivateAS(neighbor.AS) {
		rules.keptAS = neighbor.AS
	}
	return rules
}

var defaultRoutes = NewPrefixList(config.PrefixList{
	{Prefix: netip.PrefixFrom(netip.IPv4Unspecified(), 0)}, {Prefix: netip.PrefixFrom(netip.IPv6Unspecified(), 0)},
})

// HasDefaultRoute reports whether the neighbor has default_originate.
func (p *Policy) HasDefaultRoute() bool { return p.session.originatesDefault }

// OriginatesDefault reports whether the prefix with listMask is a default route that the router originates toward
// the neighbor. The caller then passes the attributes of a local route, to which no term applies.
func (p *Policy) OriginatesDefault(listMask uint64) bool {
	return p.session.originatesDefault && listMask>>(len(p.prefixLists)-1)&1 != 0
}

// GetLocalAS returns the AS number under which a router in routerAS exports.
func (p *Policy) GetLocalAS(routerAS uint32) uint32 { return cmp.Or(p.session.localAS, routerAS) }

// findRejection returns "" if the terms decide. senderAS is the neighbor's AS on import, and the local AS on export.
func (r *sessionRules) findRejection(attributes *bgp.Attributes, senderAS uint32) string {
	switch {
	case r.rejectsOTC && attributes.Present.Has(bgp.AttributeOnlyToCustomer) && (!r.acceptsOwnOTC || attributes.OnlyToCustomer != senderAS):
		return ReasonLeak
	case r.loopAS != 0 && (&asList{ranges: []config.NumberRange{{Min: r.loopAS, Max: r.loopAS}}}).intersects(attributes.ASPath),
		r.otherLoopASes != nil && r.otherLoopASes.intersects(attributes.ASPath):
		return ReasonLoop
	default:
		return ""
	}
}

// applySessionChanges follows the match of the terms, and precedes their changes.
func (e *Evaluator) applySessionChanges(rules *sessionRules, attributes *bgp.Attributes, senderAS uint32) {
	if rules.addsOTC && !attributes.Present.Has(bgp.AttributeOnlyToCustomer) {
		attributes.OnlyToCustomer = senderAS
		attributes.Present.Add(bgp.AttributeOnlyToCustomer)
	}
	if rules.removesPrivateAS {
		e.removePrivateAS(attributes, rules.keptAS)
	}
}

// isPrivateAS applies RFC 6996 section 5.
func isPrivateAS(as uint32) bool {
	return config.NumberRange{Min: 64512, Max: 65534}.Contains(as) || config.NumberRange{Min: 4200000000, Max: 4294967294}.Contains(as)
}

// removePrivateAS takes a path without sets, as import has made sure.
func (e *Evaluator) removePrivateAS(attributes *bgp.Attributes, keptAS uint32) {
	e.numbers = e.numbers[:0]
	for _, members := range bgp.IterateSegments(attributes.ASPath) {
		for ; len(members) > 0; members = members[4:] {
			if as := binary.BigEndian.Uint32(members); !isPrivateAS(as) || as == keptAS {
				e.numbers = append(e.numbers, as)
			}
		}
	}
	start := len(e.scratch)
	e.scratch = bgp.AppendASSequence(e.scratch, e.numbers...)
	attributes.ASPath, attributes.PathLength = e.scratch[start:], len(e.numbers)
}
