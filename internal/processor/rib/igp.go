package rib

import (
	"maps"
	"net/netip"

	"github.com/gaissmai/bart"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/route"
)

// igpTable holds the recursive next hops among the ports. It changes only with the set of the IGP's destinations,
// not with their states or costs, and is immutable. A nil table has none.
type igpTable struct {
	// byPrefix lacks default routes, which would hide the failure of an exit.
	byPrefix bart.Table[route.PortID]
	// isRouted tells for each destination whether it is also a local route.
	isRouted map[igpDestination]bool
}

type igpDestination struct {
	prefix netip.Prefix
	id     route.PortID
}

// withPorts returns the table for ports, which is t itself if that is equal.
func (t *igpTable) withPorts(portsByID []Port) *igpTable {
	if len(portsByID) <= int(route.FirstRecursiveNextHop) {
		return nil
	}
	next := &igpTable{isRouted: map[igpDestination]bool{}}
	for _, port := range portsByID[route.FirstRecursiveNextHop:] {
		if port.Prefix.IsValid() {
			next.isRouted[igpDestination{port.Prefix, port.ID}] = !port.IsCovered
		}
	}
	if maps.Equal(t.getDestinations(), next.isRouted) {
		return t
	}
	for destination := range next.isRouted {
		if destination.prefix.Bits() > 0 {
			next.byPrefix.Insert(destination.prefix, destination.id)
		}
	}
	return next
}

func (t *igpTable) getDestinations() map[igpDestination]bool {
	if t == nil {
		return nil
	}
	return t.isRouted
}

// resolve returns the longest match for address, or route.NoPort. No new destination can replace a host route.
func (t *igpTable) resolve(address netip.Addr) (id route.PortID, isHostRoute bool) {
	if t == nil || !address.IsValid() {
		return route.NoPort, false
	}
	address = address.Unmap()
	match, id, _ := t.byPrefix.LookupPrefixLPM(netip.PrefixFrom(address, address.BitLen()))
	return id, match.IsSingleIP()
}

// resolvesLike reports whether t gives the results of previous for the addresses that have a host route there or,
// if hasOtherAddress is set, for all. A new link or router thus rarely costs an evaluation of the stored paths.
func (t *igpTable) resolvesLike(previous *igpTable, hasOtherAddress bool) bool {
	if t == previous || hasOtherAddress {
		return t == previous
	}
	for destination := range previous.getDestinations() {
		if _, isKept := t.getDestinations()[destination]; !isKept && destination.prefix.IsSingleIP() {
			return false
		}
	}
	return true
}

// listRoutes returns the local routes of the IGP. Each is in use while its next hop is up.
func (t *igpTable) listRoutes() (routes []LocalRoute) {
	for destination, isRouted := range t.getDestinations() {
		if isRouted {
			routes = append(routes, LocalRoute{Prefix: route.PrefixFrom(destination.prefix), Port: destination.id})
		}
	}
	return routes
}

// installIGPRoute makes the cards follow the IGP, and the neighbors get path. The IGP's route is
// never announced, so without that its appearance would withdraw the prefix from the whole Internet.
func (w *worker) installIGPRoute(item *selectionItem, path *candidate) {
	item.state.entry = route.Entry{Source: route.LocalSource, Port: item.state.localPort}
	w.loader.requestRecord(item, path.View, path.Cell)
}

// getExportedSource returns the source of the route that neighbors are sent, or else that of the entry.
// It needs the same as getFingerprint.
func (t *table) getExportedSource(state *prefixState) route.SourceID {
	if !state.entry.IsIGPRoute() || state.attributeID == 0 {
		return state.entry.Source
	}
	origin, _, _ := bestpath.Split(t.family, t.attributes.Get(state.attributeID))
	return origin.Source
}
