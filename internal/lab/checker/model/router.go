package model

import (
	"cmp"
	"net/netip"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const defaultLocalPreference = 100

// The well-known communities of RFC 1997.
const (
	noExport                 = 0xffffff01
	noAdvertise              = 0xffffff02
	noExportSubconfederation = 0xffffff03
)

// martianRanges hold no unicast destination (RFC 1812 section 5.3.7, RFC 4291 section 2.5).
var martianRanges = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("::/96"), netip.MustParsePrefix("::ffff:0:0/96"), netip.MustParsePrefix("fe80::/10"), netip.MustParsePrefix("ff00::/8"),
}

// rejects reports whether prefix is a martian that no router accepts.
func (n *Network) rejects(prefix netip.Prefix) bool {
	return n.Universe.Spec.KeepInvalidRoutes && !n.AcceptsInvalidRoutes &&
		slices.ContainsFunc(martianRanges, func(martian netip.Prefix) bool {
			return prefix.Bits() >= martian.Bits() && martian.Contains(prefix.Addr())
		})
}

// router is one config of one router. It and its peerings copy what they need
// of the config, because a solution for a fleet is bound by cache misses.
type router struct {
	as                  uint32
	routerID, clusterID netip.Addr
	alwaysComparesMED   bool
	// peerings is indexed by Session.position.
	peerings    []peering
	localRoutes map[route.Prefix]localRoute
	prefixLists map[string]*prefixList
	settings    *config.Router
	loopback    *loopback
}

// peering is the config of one session. It has no family if no neighbor is configured.
type peering struct {
	families                          route.FamilySet
	isInternal, isClient, setsNextHop bool
	as                                uint32
	importPolicy, exportPolicy        policy
	session                           *Session
	address                           netip.Addr
}

type localRoute struct {
	port string
	// session is the link that a static route needs, or nil.
	session      *Session
	isOriginated bool
}

// path is a route as one router holds it. It is immutable once selected.
type path struct {
	// Attributes may be shared with other paths. Call copyAttributes before a change.
	*workload.Attributes
	// from is nil for a locally originated route.
	from *peering
	// identifier is the ORIGINATOR_ID, or else the neighbor's BGP Identifier.
	identifier  netip.Addr
	clusterList clusterList
	// nextHop is nil, and cost 0, unless the path came from a session between loopbacks.
	nextHop *loopback
	cost    int
}

func (p *path) getRoute(family route.Family) Route {
	if p.nextHop != nil {
		return Route{Port: p.nextHop.ports[family], Egress: p.from.session, NextHop: p.nextHop.owner}
	}
	return Route{Port: p.from.session.Port, Egress: p.from.session}
}

func (p *path) copyAttributes() { p.Attributes = new(*p.Attributes) }

// clusterList is a CLUSTER_LIST as a linked list. It is empty if rest is nil.
type clusterList struct {
	first netip.Addr
	rest  *clusterList
}

func (l *clusterList) contains(clusterID netip.Addr) bool {
	return l.rest != nil && (l.first == clusterID || l.rest.contains(clusterID))
}

func (l *clusterList) getLength() int {
	if l.rest == nil {
		return 0
	}
	return 1 + l.rest.getLength()
}

// newPath returns an empty path with room for a typical AS path and community list.
func newPath() *path {
	var storage struct {
		path                path
		attributes          workload.Attributes
		asPath, communities [8]uint32
	}
	storage.attributes.ASPath, storage.attributes.Communities = storage.asPath[:0], storage.communities[:0]
	storage.path.Attributes = &storage.attributes
	return &storage.path
}

func (n *Network) newRouter(owner *topology.Router, settings *config.Router) *router {
	created := &router{
		settings: settings, as: settings.AS, routerID: settings.RouterID, alwaysComparesMED: settings.BGP.AlwaysCompareMED,
		clusterID:   cmp.Or(settings.BGP.ClusterID, settings.RouterID),
		peerings:    make([]peering, len(n.GetSessions(owner))),
		localRoutes: map[route.Prefix]localRoute{}, prefixLists: map[string]*prefixList{}, loopback: newLoopback(owner),
	}
	for index := range settings.Neighbors {
		neighbor := &settings.Neighbors[index]
		if session := n.FindSession(owner, owner.GetSessionName(neighbor.Port, neighbor.Address)); session != nil {
			isInternal := neighbor.AS == settings.AS
			created.peerings[session.position] = peering{
				session: session, address: neighbor.Address, as: neighbor.AS, families: route.NewFamilySet(neighbor.Families...),
				isInternal: isInternal, isClient: *neighbor.RouteReflectorClient, setsNextHop: !isInternal || *neighbor.NextHopSelf,
				importPolicy: created.compilePolicy(neighbor.Import, isInternal), exportPolicy: created.compilePolicy(neighbor.Export, isInternal),
			}
		}
	}
	for _, port := range settings.Ports {
		if session := n.FindSession(owner, port.Name); session != nil && port.Disabled {
			created.peerings[session.position] = peering{}
		}
	}
	for _, prefix := range settings.Loopback.ListPrefixes() {
		port := cmp.Or(findLocalPort(settings, config.Route{Prefix: prefix}), record.DiscardPort)
		created.localRoutes[route.PrefixFrom(prefix)] = localRoute{port: port}
	}
	for _, configured := range settings.Routes {
		if port := findLocalPort(settings, configured); port != "" {
			created.localRoutes[route.PrefixFrom(configured.Prefix)] = localRoute{port, n.FindSession(owner, port), configured.Originate}
		}
	}
	return created
}

// findLocalPort returns the port of a configured route, or "" if no enabled port leads to it.
func findLocalPort(settings *config.Router, configured config.Route) string {
	if configured.Discard {
		return record.DiscardPort
	}
	for _, port := range settings.Ports {
		matches := port.Host
		if configured.NextHop.IsValid() {
			matches = configured.NextHop == port.IPv4.Peer || configured.NextHop == port.IPv6.Peer
		}
		if matches && !port.Disabled {
			return port.Name
		}
	}
	return ""
}

// importPath applies loop detection and the import policy to received, in place.
// Only a path from iBGP with a LOCAL_PREF may share its attributes.
func (r *router) importPath(from *peering, prefix netip.Prefix, received *path) (isAccepted bool) {
	if slices.Contains(received.ASPath, r.as) || slices.Contains(received.ASSet, r.as) {
		return false
	}
	if from.isInternal && (received.identifier == r.routerID || received.clusterList.contains(r.clusterID)) {
		return false
	}
	if !from.isInternal || !received.HasLocalPreference {
		received.LocalPreference, received.HasLocalPreference = defaultLocalPreference, true
	}
	received.from = from
	changes, isAccepted := from.importPolicy.evaluate(prefix, received.Attributes)
	received.applyChanges(changes, from.as)
	return isAccepted
}

// decideExport reports whether best is advertised to a neighbor, and with which policy changes.
func decideExport(to *peering, prefix netip.Prefix, best *path) (changes []*config.Set, isAdvertised bool) {
	switch {
	case best.from == to || slices.Contains(best.Communities, noAdvertise):
		return nil, false
	case !to.isInternal && (slices.Contains(best.Communities, noExport) || slices.Contains(best.Communities, noExportSubconfederation)):
		return nil, false
	case isReflected(to, best) && !best.from.isClient && !to.isClient:
		return nil, false
	}
	return to.exportPolicy.evaluate(prefix, best.Attributes)
}

func isReflected(to *peering, best *path) bool {
	return to.isInternal && best.from != nil && best.from.isInternal
}

// exportPath returns what the neighbor is sent for best, or nil.
func (r *router) exportPath(to *peering, prefix netip.Prefix, best *path) *path {
	changes, isAdvertised := decideExport(to, prefix, best)
	if !isAdvertised {
		return nil
	}
	sent := &path{Attributes: best.Attributes, identifier: r.routerID}
	if !to.isInternal {
		sent.copyAttributes()
		sent.MED, sent.HasMED = 0, false
		sent.ASPath = slices.Concat([]uint32{r.as}, sent.ASPath)
	}
	sent.applyChanges(changes, r.as)
	if !to.isInternal {
		sent.LocalPreference, sent.HasLocalPreference = 0, false
	}
	if isReflected(to, best) {
		sent.identifier, sent.clusterList = best.identifier, clusterList{r.clusterID, &best.clusterList}
	}
	return sent
}
