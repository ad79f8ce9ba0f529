package runner

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/route"
)

// marker is a prefix that only one emulated neighbor announces, so each of its changes is a best-path change on every router.
// Between takeovers it is announced if changesBeforeFault, and otherwise withdrawn.
type marker struct {
	index  uint32
	prefix netip.Prefix
	// position is that of the announcing neighbor in Router.Neighbors.
	position           int
	changesBeforeFault bool
	// isInstalled, receivers and receivingLinks say where the announcement arrives: on the router's cards, at its
	// emulated neighbors, and at other routers. Those are asked only for a sample of the markers.
	isInstalled    bool
	receivers      map[*emulator.Speaker]bool
	receivingLinks []*topology.Link
}

// routerMarkers time the takeovers of one router. They are empty unless the workload has markers.
type routerMarkers struct {
	all []*marker
	// observing is locked from a fault until the markers are back in their state between takeovers.
	observing sync.Mutex
}

// announceMarkers gives each router its markers, and announces all of them with the first tables.
func (l *Lab) announceMarkers() {
	if !l.Topology.Workload.Markers {
		return
	}
	indexes := l.Universe.ListMarkers()
	for _, router := range l.Routers {
		if len(router.Neighbors) > 0 {
			router.allocateMarkers(indexes[topology.MarkersPerNeighbor*router.Neighbors[0].Index:])
		}
	}
}

func (r *Router) allocateMarkers(indexes []uint32) {
	for position, neighbor := range r.Neighbors {
		if !neighbor.Families[route.IPv4] {
			continue
		}
		for number, index := range indexes[topology.MarkersPerNeighbor*position:][:topology.MarkersPerNeighbor] {
			added := &marker{index: index, prefix: r.lab.Universe.GetPrefix(index).NetIP(), position: position,
				changesBeforeFault: number == 0}
			r.markers.all = append(r.markers.all, added)
		}
	}
	markerState{router: r, markers: r.markers.all}.apply(true)
	markerState{router: r, markers: r.markers.all, isToggled: true}.apply(false)
}

// calibrateMarkers is collective. It notes where each marker has arrived in the
// quiet network, and then puts the markers into their state between takeovers.
func (l *Lab) calibrateMarkers(ctx context.Context) error {
	if !l.Topology.Workload.Markers {
		return nil
	}
	if err := l.forEachRouter(func(router *Router) error { return router.findMarkerReceivers(ctx) }); err != nil {
		return err
	}
	for _, router := range l.Routers {
		markerState{router: router, markers: router.markers.all}.apply(false)
	}
	return l.WaitUntilQuiet(ctx, 0)
}

func (r *Router) findMarkerReceivers(ctx context.Context) error {
	entries, err := r.lookupMarkers(ctx, 0, r.markers.all)
	if err != nil {
		return err
	}
	for position, calibrated := range r.markers.all {
		calibrated.isInstalled, calibrated.receivers = entries[position].Prefix == calibrated.prefix, map[*emulator.Speaker]bool{}
	}
	for _, speaker := range r.Speakers {
		held := speaker.GetSnapshot().Held
		for _, calibrated := range r.markers.all {
			calibrated.receivers[speaker] = held.Has(calibrated.index)
		}
	}
	for _, link := range r.Links {
		if _, far := link.GetEnds(r.Router); link.Kind.HasSession() && far.Router.Machine == r.Machine {
			if err := r.selectLinkMarker(ctx, link); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectLinkMarker finds the marker that is announced last after a fault, of those that the router exports over link.
func (r *Router) selectLinkMarker(ctx context.Context, link *topology.Link) error {
	for _, candidate := range slices.Backward(r.markers.all) {
		if candidate.changesBeforeFault {
			continue
		}
		isHeld, err := r.hasPeerReceived(ctx, link, candidate)
		if isHeld {
			candidate.receivingLinks = append(candidate.receivingLinks, link)
		}
		if isHeld || err != nil {
			return err
		}
	}
	return nil
}

// hasPeerReceived asks the router at the far end of link whether it has a path from r for the marker that is not stale.
func (r *Router) hasPeerReceived(ctx context.Context, link *topology.Link, queried *marker) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, far := link.GetEnds(r.Router)
	found, err := r.lab.routers[far.Router.Index].Client.LookupRoute(ctx, queried.prefix)
	if errors.Is(err, api.ErrNotFound) {
		return false, nil
	}
	isFromRouter := func(path api.Path) bool { return path.Neighbor == far.IPv4.Peer && !path.Stale }
	return found.Prefix == queried.prefix && slices.ContainsFunc(found.Paths, isFromRouter), err
}

// lookupMarkers returns the longest match of each marker on a card.
func (r *Router) lookupMarkers(ctx context.Context, slot int, markers []*marker) (entries []api.FIBEntry, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for batch := range slices.Chunk(markers, api.MaximumFIBBatchSize) {
		prefixes := make([]netip.Prefix, len(batch))
		for position, queried := range batch {
			prefixes[position] = queried.prefix
		}
		matches, err := r.Client.LookupFIBBatch(ctx, slot, prefixes)
		if err != nil {
			return nil, err
		}
		entries = append(entries, matches...)
	}
	return entries, nil
}
