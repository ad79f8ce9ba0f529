// Package spf computes the routes of an IS-IS database: shortest paths with equal-cost next hops
// (ISO 10589 annex C, RFC 5305, RFC 5308), and loop-free alternates (RFC 5286).
//
// [Compute] runs Dijkstra's algorithm once, which is all that a takeover must wait for. [Result.AddBackups]
// runs it again from each neighbor. Both only read their input, so they can run beside flooding.
package spf

import (
	"math/bits"
	"net/netip"
	"slices"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// MaxNextHopCount limits the equal-cost next hops of a route. The first adjacencies of the input are chosen.
const MaxNextHopCount = 8

// Adjacency is a usable link of the computing router.
type Adjacency struct {
	// Port is not 0.
	Port     route.PortID
	Neighbor isis.SystemID
	Metric   uint32
	Families route.FamilySet
	// Card groups the adjacencies that can fail together.
	Card int
}

// Input is a snapshot of the database. Adjacencies replace the neighbors that Root's own LSPs list.
type Input struct {
	Root        isis.SystemID
	Adjacencies []Adjacency
	LSPs        []*isis.LSP
}

// Route leads to a prefix that another router advertises, and the computing router does not.
type Route struct {
	Prefix netip.Prefix
	// Metric is limited to isis.MaxPathMetric.
	Metric uint32
	// NextHops has the order of Input.Adjacencies, so that equal inputs hash flows alike.
	NextHops []route.Path
}

// Result holds the routes, in the order in which Input.LSPs first name their prefixes.
type Result struct {
	Routes []Route

	graph     *graph
	distances []uint64
	// firstHops holds the adjacencies that pass the two-way check.
	firstHops []firstHop
	// destinations has an element for each of Routes.
	destinations []*destination
}

type firstHop struct {
	Adjacency
	vertex int32
}

// Compute returns the routes without backups. It takes O((links + prefixes) * (log nodes + adjacencies / 64)) time.
func Compute(input Input) *Result {
	result := &Result{graph: buildGraph(&input)}
	for _, adjacency := range input.Adjacencies {
		index, isPresent := result.graph.indexes[adjacency.Neighbor.GetNodeID()]
		if isPresent && adjacency.Metric < isis.MaxLinkMetric && result.graph.getLinkMetric(rootIndex, index) != unreachable {
			result.firstHops = append(result.firstHops, firstHop{Adjacency: adjacency, vertex: index})
		}
	}
	distances, order := result.graph.computeDistances(rootIndex)
	result.distances = distances
	result.addRoutes(result.propagateFirstHops(order))
	return result
}

// hopSets holds a bit set of indexes into Result.firstHops for each vertex.
type hopSets struct {
	words     []uint64
	wordCount int
}

func (s hopSets) getSet(vertex int32) []uint64 {
	return s.words[int(vertex)*s.wordCount:][:s.wordCount]
}

// mergeSet adds source to target, and reports whether that changed it.
func mergeSet(target, source []uint64) (isChanged bool) {
	for index, word := range source {
		isChanged = isChanged || word&^target[index] != 0
		target[index] |= word
	}
	return isChanged
}

// propagateFirstHops finds the first hops of all shortest paths to each vertex. order starts with the root.
func (r *Result) propagateFirstHops(order []int32) hopSets {
	sets := hopSets{wordCount: (len(r.firstHops) + 63) / 64}
	sets.words = make([]uint64, sets.wordCount*len(r.distances))
	for index, hop := range r.firstHops {
		if uint64(hop.Metric) == r.distances[hop.vertex] {
			sets.getSet(hop.vertex)[index/64] |= 1 << (index % 64)
		}
	}
	var propagate func(from int32)
	propagate = func(from int32) {
		for _, link := range r.graph.getTransitLinks(rootIndex, from) {
			isShortest := link.metric < isis.MaxLinkMetric && r.distances[from]+uint64(link.metric) == r.distances[link.vertex]
			// A link with metric 0, as from a pseudonode, can lead to a vertex whose turn has passed.
			if isShortest && link.vertex != rootIndex && mergeSet(sets.getSet(link.vertex), sets.getSet(from)) && link.metric == 0 {
				propagate(link.vertex)
			}
		}
	}
	for _, from := range order[1:] {
		propagate(from)
	}
	return sets
}

func (r *Result) addRoutes(sets hopSets) {
	destinations := r.graph.destinations
	r.Routes, r.destinations = make([]Route, 0, len(destinations)), make([]*destination, 0, len(destinations))
	set, nextHops := make([]uint64, sets.wordCount), make([]route.Path, 0, 2*len(destinations))
	for index := range destinations {
		current := &destinations[index]
		distance := current.getDistance(r.distances)
		if distance == unreachable || slices.ContainsFunc(current.advertisers, func(a arc) bool { return a.vertex == rootIndex }) {
			continue
		}
		clear(set)
		for _, advertiser := range current.advertisers {
			if r.distances[advertiser.vertex]+uint64(advertiser.metric) == distance {
				mergeSet(set, sets.getSet(advertiser.vertex))
			}
		}
		start := len(nextHops)
		nextHops = r.appendNextHops(nextHops, set, route.FamilyOf(current.prefix.Addr()))
		if len(nextHops) > start {
			metric := uint32(min(distance, isis.MaxPathMetric))
			r.Routes = append(r.Routes, Route{Prefix: current.prefix, Metric: metric, NextHops: slices.Clip(nextHops[start:])})
			r.destinations = append(r.destinations, current)
		}
	}
}

// appendNextHops appends up to MaxNextHopCount members of set that forward family.
func (r *Result) appendNextHops(nextHops []route.Path, set []uint64, family route.Family) []route.Path {
	limit := len(nextHops) + MaxNextHopCount
	for wordIndex, word := range set {
		for ; word != 0 && len(nextHops) < limit; word &= word - 1 {
			if hop := &r.firstHops[64*wordIndex+bits.TrailingZeros64(word)]; hop.Families[family] {
				nextHops = append(nextHops, route.Path{Port: hop.Port})
			}
		}
	}
	return nextHops
}
