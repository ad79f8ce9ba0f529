package rib

import (
	"net/netip"
	"testing"

	"nsfr/internal/wire/route"
)

func TestBestWalkHasPrefixesThatAwaitSelection(t *testing.T) {
	checkBestWalk(t, func(*testRouter, []route.Prefix) {})
}

func TestBestWalkHasPinnedPrefixesThatAwaitSelection(t *testing.T) {
	checkBestWalk(t, func(r *testRouter, prefixes []route.Prefix) {
		r.announce(0, prefixes...)
		r.switchOver()
	})
}

// checkBestWalk calls prepare, and walks the best paths between a withdrawal of prefixes and their selection.
func checkBestWalk(t *testing.T, prepare func(r *testRouter, prefixes []route.Prefix)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 10)
		prepare(r, prefixes)
		r.sessions[0].announce(t, makePath(0, 1), prefixes...)
		r.sessions[1].announce(t, makePath(1, 2), prefixes...)
		waitUntilIdle()
		bestCount := 0
		r.runBetweenBatches(func() {
			r.sessions[0].withdraw(t, prefixes...)
			for found := range r.WalkSource(route.IPv4, route.NoSource) {
				if found.Paths[0].Best && found.Paths[0].Source == r.neighbors[1].source {
					bestCount++
				}
			}
		})
		assertEqual(t, "number of best paths", bestCount, len(prefixes))
	})
}

func TestWalkNamesTheNeighborThatReusesASource(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes, config := makePrefixes(0, 2), makeNeighborConfig(0)
		r.announce(0, prefixes...)
		waitUntilIdle()
		routeCount := 0
		for found := range r.Walk(route.IPv4) {
			assertEqual(t, "neighbor", found.Paths[0].Neighbor.Address, config.Address)
			if routeCount++; routeCount == 1 {
				r.neighbors[0].Remove()
				config.Address = netip.MustParseAddr("192.0.2.99")
				neighbor := r.AddNeighbor(config)
				r.neighbors[0], r.sessions[0] = neighbor, openSession(neighbor, r.sessions[0].parameters)
				r.announce(0, prefixes...)
			}
		}
		assertEqual(t, "route count", routeCount, len(prefixes))
	})
}
