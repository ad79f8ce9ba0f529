package spf

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"nsfr/internal/wire/isis"
)

// unreachable is the distance without a path. The sum of two does not overflow.
const unreachable = math.MaxUint64 / 4

// rootIndex is the vertex of the computing router.
const rootIndex = 0

// arc leads to a vertex, or from a prefix to a vertex that advertises it.
type arc struct {
	vertex int32
	metric uint32
}

type vertex struct {
	// links is sorted by vertex, and has one element for each.
	links        []arc
	isOverloaded bool
}

type destination struct {
	prefix      netip.Prefix
	advertisers []arc
}

// graph holds the nodes that have a fragment 0, and the links that both of their ends advertise.
type graph struct {
	vertices     []vertex
	indexes      map[isis.NodeID]int32
	destinations []destination
}

func buildGraph(input *Input) *graph {
	root := input.Root.GetNodeID()
	g := &graph{vertices: make([]vertex, 1, len(input.LSPs)+1), indexes: make(map[isis.NodeID]int32, len(input.LSPs))}
	g.indexes[root] = rootIndex
	prefixCount := 0
	for _, lsp := range input.LSPs {
		prefixCount += len(lsp.Prefixes)
		node := lsp.ID.GetNodeID()
		switch {
		case lsp.ID.GetFragment() != 0 || lsp.IsPurge():
		case node == root:
			g.vertices[rootIndex].isOverloaded = lsp.Overload
		default:
			g.indexes[node] = int32(len(g.vertices))
			g.vertices = append(g.vertices, vertex{isOverloaded: lsp.Overload && !node.IsPseudonode()})
		}
	}
	for _, adjacency := range input.Adjacencies {
		g.addLink(rootIndex, isis.Neighbor{ID: adjacency.Neighbor.GetNodeID(), Metric: adjacency.Metric})
	}
	destinationIndexes := make(map[netip.Prefix]int32, prefixCount)
	// Most prefixes have one or two advertisers, which then share one allocation.
	arcs := make([]arc, 2*prefixCount)
	g.destinations = make([]destination, 0, prefixCount)
	for _, lsp := range input.LSPs {
		index, isPresent := g.indexes[lsp.ID.GetNodeID()]
		if !isPresent {
			continue
		}
		if index != rootIndex {
			g.vertices[index].links = slices.Grow(g.vertices[index].links, len(lsp.Neighbors))
			for _, neighbor := range lsp.Neighbors {
				g.addLink(index, neighbor)
			}
		}
		for _, prefix := range lsp.Prefixes {
			if prefix.Metric > isis.MaxPathMetric || !isRoutable(prefix.Prefix) {
				continue
			}
			destinationIndex, isKnown := destinationIndexes[prefix.Prefix]
			if !isKnown {
				destinationIndex = int32(len(g.destinations))
				destinationIndexes[prefix.Prefix] = destinationIndex
				g.destinations = append(g.destinations, destination{prefix: prefix.Prefix, advertisers: arcs[2*destinationIndex:][:0:2]})
			}
			advertisers := &g.destinations[destinationIndex].advertisers
			*advertisers = append(*advertisers, arc{vertex: index, metric: prefix.Metric})
		}
	}
	g.removeOneWayLinks()
	return g
}

// isRoutable excludes the prefixes that no router may forward to (RFC 5308 section 2).
func isRoutable(prefix netip.Prefix) bool {
	address := prefix.Addr()
	return !address.IsLinkLocalUnicast() && !address.IsMulticast() && !address.IsLoopback() && !address.Is4In6()
}

func (g *graph) addLink(from int32, neighbor isis.Neighbor) {
	if to, isPresent := g.indexes[neighbor.ID]; isPresent {
		g.vertices[from].links = append(g.vertices[from].links, arc{vertex: to, metric: neighbor.Metric})
	}
}

func (g *graph) removeOneWayLinks() {
	for index := range g.vertices {
		links := g.vertices[index].links
		slices.SortFunc(links, func(a, b arc) int { return cmp.Or(cmp.Compare(a.vertex, b.vertex), cmp.Compare(a.metric, b.metric)) })
		g.vertices[index].links = slices.CompactFunc(links, func(a, b arc) bool { return a.vertex == b.vertex })
	}
	// A removed link has no reverse, so its removal does not affect another.
	for index := range g.vertices {
		links := g.vertices[index].links
		isOneWay := func(link arc) bool { return g.getLinkMetric(link.vertex, int32(index)) == unreachable }
		if slices.ContainsFunc(links, isOneWay) {
			g.vertices[index].links = slices.DeleteFunc(slices.Clone(links), isOneWay)
		}
	}
}

// getLinkMetric returns the metric of the link between two vertices, or unreachable.
func (g *graph) getLinkMetric(from, to int32) uint64 {
	links := g.vertices[from].links
	index, isFound := slices.BinarySearchFunc(links, to, func(link arc, to int32) int { return cmp.Compare(link.vertex, to) })
	if !isFound {
		return unreachable
	}
	return uint64(links[index].metric)
}

// getTransitLinks returns the links on which a path from source may leave the vertex index (RFC 3787 section 4).
func (g *graph) getTransitLinks(source, index int32) []arc {
	if g.vertices[index].isOverloaded && index != source {
		return nil
	}
	return g.vertices[index].links
}

// computeDistances is Dijkstra's algorithm. It also returns the reachable vertices, nearest first.
func (g *graph) computeDistances(source int32) (distances []uint64, order []int32) {
	distances, order = slices.Repeat([]uint64{unreachable}, len(g.vertices)), make([]int32, 0, len(g.vertices))
	distances[source] = 0
	queue := append(make(candidateQueue, 0, len(g.vertices)), candidate{vertex: source})
	for len(queue) > 0 {
		nearest := queue.pop()
		if nearest.distance > distances[nearest.vertex] {
			continue
		}
		order = append(order, nearest.vertex)
		for _, link := range g.getTransitLinks(source, nearest.vertex) {
			distance := nearest.distance + uint64(link.metric)
			if link.metric < isis.MaxLinkMetric && distance < distances[link.vertex] {
				distances[link.vertex] = distance
				queue.push(candidate{distance: distance, vertex: link.vertex})
			}
		}
	}
	return distances, order
}

// getDistance returns the distance of the prefix, given those of the vertices.
func (d *destination) getDistance(distances []uint64) uint64 {
	distance := uint64(unreachable)
	for _, advertiser := range d.advertisers {
		distance = min(distance, distances[advertiser.vertex]+uint64(advertiser.metric))
	}
	return distance
}

type candidate struct {
	distance uint64
	vertex   int32
}

// candidateQueue is a binary min-heap. Package container/heap would allocate for each element.
type candidateQueue []candidate

func (q *candidateQueue) push(element candidate) {
	heap := append(*q, element)
	index := len(heap) - 1
	for ; index > 0 && heap[(index-1)/2].distance > element.distance; index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index], *q = element, heap
}

func (q *candidateQueue) pop() candidate {
	heap := *q
	nearest, last, size := heap[0], heap[len(heap)-1], len(heap)-1
	index := 0
	for child := 1; child < size; child = 2*index + 1 {
		if child+1 < size && heap[child+1].distance < heap[child].distance {
			child++
		}
		if heap[child].distance >= last.distance {
			break
		}
		heap[index], index = heap[child], child
	}
	heap[index], *q = last, heap[:size]
	return nearest
}
