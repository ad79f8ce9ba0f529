package model

import (
	"cmp"
	"net/netip"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/record"
	"nsfr/internal/route"
	"nsfr/internal/topology"
	"nsfr/internal/workload"
)

const defaultLocalPreference = 100

// The well-known communities of RFC 1997.
const (
	noExport                 = 0xffffff01
	noAdvertise              = 0xffffff02
	noExportSubconfederation = 0xffffff03
)

// router is one config of one router.
type router struct {
	*config.Router
	clusterID netip.Addr
	// peerings is indexed by Session.position, with nil where no neighbor is configured.
	peerings    []*peering
	localRoutes map[route.Prefix]localRoute
	prefixLists map[string]*prefixList
}

// peering is the config of one session.
type peering struct {
	*config.Neighbor
	session                    *Session
	families                   route.FamilySet
	isInternal                 bool
	importPolicy, exportPolicy policy
}

type localRoute struct {
	port string
	// session is the link that a static route needs, or nil.
	session      *Session
	isOriginated bool
}

// path is a route as one router holds it. It is immutable once selected.
type path struct {
	workload.Attributes
	// from is nil for a locally originated route.
	from *peering
	// identifier is the ORIGINATOR_ID, or else the neighbor's BGP Identifier.
	identifier  netip.Addr
	clusterList []netip.Addr
}

// newPath returns an empty path with room for a typical AS path and community list.
func newPath() *path {
	buffer := make([]uint32, 16)
	return &path{Attributes: workload.Attributes{ASPath: buffer[:0:8], Communities: buffer[8:8]}}
}

func (n *Network) newRouter(owner *topology.Router, settings *config.Router) *router {
	created := &router{
		Router: settings, clusterID: cmp.Or(settings.BGP.ClusterID, settings.RouterID),
		peerings:    make([]*peering, len(n.GetSessions(owner))),
		localRoutes: map[route.Prefix]localRoute{}, prefixLists: map[string]*prefixList{},
	}
	for index := range settings.Neighbors {
		neighbor := &settings.Neighbors[index]
		if session := n.FindSession(owner, neighbor.Port); session != nil {
			isInternal := neighbor.AS == settings.AS
			created.peerings[session.position] = &peering{
				neighbor, session, route.NewFamilySet(neighbor.Families...), isInternal,
				created.compilePolicy(neighbor.Import, isInternal), created.compilePolicy(neighbor.Export, isInternal),
			}
		}
	}
	for _, port := range settings.Ports {
		if session := n.FindSession(owner, port.Name); session != nil && port.Disabled {
			created.peerings[session.position] = nil
		}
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
func (r *router) importPath(from *peering, prefix netip.Prefix, received *path) (isAccepted bool) {
	if slices.Contains(received.ASPath, r.AS) || slices.Contains(received.ASSet, r.AS) {
		return false
	}
	if from.isInternal && (received.identifier == r.RouterID || slices.Contains(received.clusterList, r.clusterID)) {
		return false
	}
	if !from.isInternal || !received.HasLocalPreference {
		received.LocalPreference, received.HasLocalPreference = defaultLocalPreference, true
	}
	received.from = from
	changes, isAccepted := from.importPolicy.evaluate(prefix, &received.Attributes)
	applyChanges(changes, &received.Attributes, from.AS)
	return isAccepted
}

// decideExport reports whether best is advertised to a neighbor, and with which policy changes.
func decideExport(to *peering, prefix netip.Prefix, best *path) (changes []*config.Set, isAdvertised bool) {
	switch {
	case best.from == to || slices.Contains(best.Communities, noAdvertise):
		return nil, false
	case !to.isInternal && (slices.Contains(best.Communities, noExport) || slices.Contains(best.Communities, noExportSubconfederation)):
		return nil, false
	case isReflected(to, best) && !*best.from.RouteReflectorClient && !*to.RouteReflectorClient:
		return nil, false
	}
	return to.exportPolicy.evaluate(prefix, &best.Attributes)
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
	sent := &path{Attributes: best.Attributes, identifier: r.RouterID}
	if !to.isInternal {
		sent.MED, sent.HasMED = 0, false
		sent.ASPath = slices.Concat([]uint32{r.AS}, sent.ASPath)
	}
	applyChanges(changes, &sent.Attributes, r.AS)
	if !to.isInternal {
		sent.LocalPreference, sent.HasLocalPreference = 0, false
	}
	if isReflected(to, best) {
		sent.identifier, sent.clusterList = best.identifier, slices.Concat([]netip.Addr{r.clusterID}, best.clusterList)
	}
	return sent
}
