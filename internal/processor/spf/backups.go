package spf

import (
	"slices"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// alternate is a first hop whose neighbor reaches one prefix without the computing router.
type alternate struct {
	*firstHop
	// distances are those from the neighbor to each vertex, and distance is that to the prefix.
	distances []uint64
	distance  uint64
}

// The criteria of a backup, as bits of a rank in which lower is better. The path's metric takes the bits below them.
const (
	rankNotEqualCost     = 1 << 62
	rankSameCard         = 1 << 61
	rankNoNodeProtection = 1 << 60
)

// AddBackups gives each next hop the best other adjacency that is loop-free, if there is one. In order, it prefers one that
// has equal cost, is on another card, also avoids the next hop's router, and has the lowest metric.
// It takes the time of one Dijkstra run for each neighbor, and O(routes * adjacencies).
func (r *Result) AddBackups() {
	byVertex := map[int32][]uint64{}
	hops := make([]alternate, len(r.firstHops))
	byPort := make(map[route.PortID]*alternate, len(hops))
	for index := range r.firstHops {
		hop := &r.firstHops[index]
		if byVertex[hop.vertex] == nil {
			byVertex[hop.vertex], _ = r.graph.computeDistances(hop.vertex)
		}
		hops[index] = alternate{firstHop: hop, distances: byVertex[hop.vertex]}
		byPort[hop.Port] = &hops[index]
	}
	// RFC 5286 section 3.5 excludes a link whose reverse direction has the maximum metric.
	var candidates, loopFree []*alternate
	for index := range hops {
		if r.graph.getLinkMetric(hops[index].vertex, rootIndex) < isis.MaxLinkMetric {
			candidates = append(candidates, &hops[index])
		}
	}
	for index, current := range r.destinations {
		distance, family := current.getDistance(r.distances), route.FamilyOf(current.prefix.Addr())
		loopFree = loopFree[:0]
		for _, candidate := range candidates {
			candidate.distance = current.getDistance(candidate.distances)
			if candidate.Families[family] && r.isLoopFree(candidate, current, distance) {
				loopFree = append(loopFree, candidate)
			}
		}
		for hopIndex := range r.Routes[index].NextHops {
			nextHop := &r.Routes[index].NextHops[hopIndex]
			nextHop.Backup = selectBackup(byPort[nextHop.Port].firstHop, loopFree, distance)
		}
	}
}

// isLoopFree is inequality 1 of RFC 5286. distance is that from the root to target.
func (r *Result) isLoopFree(candidate *alternate, target *destination, distance uint64) bool {
	isAdvertiser := func(advertiser arc) bool { return advertiser.vertex == candidate.vertex }
	if r.graph.vertices[candidate.vertex].isOverloaded && !slices.ContainsFunc(target.advertisers, isAdvertiser) {
		return false
	}
	// No other router's path crosses an overloaded root.
	isAvoided := r.graph.vertices[rootIndex].isOverloaded || candidate.distance < candidate.distances[rootIndex]+distance
	return isAvoided && candidate.distance != unreachable
}

// selectBackup returns the port of the best of loopFree other than primary, or 0. distance is that of the route.
func selectBackup(primary *firstHop, loopFree []*alternate, distance uint64) (port route.PortID) {
	bestRank := ^uint64(0)
	for _, candidate := range loopFree {
		rank := uint64(candidate.Metric) + candidate.distance
		if rank > distance {
			rank |= rankNotEqualCost
		}
		if candidate.Card == primary.Card {
			rank |= rankSameCard
		}
		// Inequality 3 of RFC 5286.
		if candidate.distance >= candidate.distances[primary.vertex]+distance-uint64(primary.Metric) {
			rank |= rankNoNodeProtection
		}
		if candidate.firstHop != primary && rank < bestRank {
			bestRank, port = rank, candidate.Port
		}
	}
	return port
}
