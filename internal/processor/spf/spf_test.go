package spf

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

const (
	testRoot = isis.SystemID(1)
	infinite = 1 << 50
)

// model answers by exhaustive relaxation, directly on the input.
type model struct {
	Input
	distances map[isis.NodeID]map[isis.NodeID]int64
}

// getContent merges the fragments of a node.
func (m *model) getContent(node isis.NodeID) (content isis.Content) {
	isPresent := node == testRoot.GetNodeID()
	for _, lsp := range m.LSPs {
		if lsp.ID == node.GetLSPID(0) && !lsp.IsPurge() {
			isPresent, content.Overload = true, lsp.Overload && !node.IsPseudonode()
		}
		if lsp.ID.GetNodeID() == node {
			content.Neighbors, content.Prefixes = append(content.Neighbors, lsp.Neighbors...), append(content.Prefixes, lsp.Prefixes...)
		}
	}
	if node == testRoot.GetNodeID() {
		content.Neighbors = nil
		for _, adjacency := range m.Adjacencies {
			content.Neighbors = append(content.Neighbors, isis.Neighbor{ID: adjacency.Neighbor.GetNodeID(), Metric: adjacency.Metric})
		}
	}
	if !isPresent {
		return isis.Content{}
	}
	return content
}

func (m *model) hasLink(from, to isis.NodeID, maxMetric uint32) bool {
	return slices.ContainsFunc(m.getContent(from).Neighbors, func(n isis.Neighbor) bool { return n.ID == to && n.Metric <= maxMetric })
}

func (m *model) relaxLinks(source isis.NodeID, excluded isis.NodeID) map[isis.NodeID]int64 {
	distances := map[isis.NodeID]int64{source: 0}
	for isChanged := true; isChanged; {
		isChanged = false
		for node, distance := range distances {
			content := m.getContent(node)
			for _, link := range content.Neighbors {
				known, isKnown := distances[link.ID]
				isAllowed := (!content.Overload || node == source) && link.ID != excluded && link.Metric < isis.MaxLinkMetric
				if isAllowed && (!isKnown || distance+int64(link.Metric) < known) && m.hasLink(link.ID, node, isis.MaxLinkMetric) {
					distances[link.ID], isChanged = distance+int64(link.Metric), true
				}
			}
		}
	}
	return distances
}

func (m *model) getDistances(source isis.SystemID) map[isis.NodeID]int64 {
	if m.distances[source.GetNodeID()] == nil {
		m.distances[source.GetNodeID()] = m.relaxLinks(source.GetNodeID(), 0)
	}
	return m.distances[source.GetNodeID()]
}

func (m *model) getPrefixDistance(distances map[isis.NodeID]int64, prefix netip.Prefix) int64 {
	best := int64(infinite)
	for node, distance := range distances {
		for _, advertised := range m.getContent(node).Prefixes {
			if advertised.Prefix == prefix && advertised.Metric <= isis.MaxPathMetric {
				best = min(best, distance+int64(advertised.Metric))
			}
		}
	}
	return best
}

// getCost returns the metric of the best path that starts with adjacency and does not return to the root.
func (m *model) getCost(adjacency Adjacency, prefix netip.Prefix) int64 {
	neighbor := adjacency.Neighbor.GetNodeID()
	if adjacency.Metric == isis.MaxLinkMetric || !m.hasLink(neighbor, testRoot.GetNodeID(), isis.MaxLinkMetric) {
		return infinite
	}
	distances := map[isis.NodeID]int64{neighbor: 0}
	if !m.getContent(neighbor).Overload {
		distances = m.relaxLinks(neighbor, testRoot.GetNodeID())
	}
	return int64(adjacency.Metric) + m.getPrefixDistance(distances, prefix)
}

// rankBackup returns nil if backup is not loop-free, and otherwise its criteria, of which lower is better.
func (m *model) rankBackup(primary, backup Adjacency, prefix netip.Prefix, distance int64) []int64 {
	fromBackup := m.getDistances(backup.Neighbor)
	remaining := m.getPrefixDistance(fromBackup, prefix)
	getDistanceTo := func(system isis.SystemID) int64 {
		if distance, isReached := fromBackup[system.GetNodeID()]; isReached {
			return distance
		}
		return infinite
	}
	loops := remaining >= getDistanceTo(testRoot)+distance && !m.getContent(testRoot.GetNodeID()).Overload
	if backup == primary || loops || m.getCost(backup, prefix) >= infinite || !backup.Families[route.FamilyOf(prefix.Addr())] ||
		!m.hasLink(backup.Neighbor.GetNodeID(), testRoot.GetNodeID(), isis.MaxLinkMetric-1) {
		return nil
	}
	toInteger := map[bool]int64{true: 1}
	cost := int64(backup.Metric) + remaining
	crossesPrimary := remaining >= getDistanceTo(primary.Neighbor)+distance-int64(primary.Metric)
	return []int64{toInteger[cost > distance], toInteger[backup.Card == primary.Card], toInteger[crossesPrimary], cost, int64(backup.Port)}
}

func (m *model) getRoute(prefix netip.Prefix) Route {
	distance := m.getPrefixDistance(m.getDistances(testRoot), prefix)
	if distance == infinite || m.getPrefixDistance(map[isis.NodeID]int64{testRoot.GetNodeID(): 0}, prefix) != infinite {
		return Route{}
	}
	var nextHops []route.Path
	for _, primary := range m.Adjacencies {
		if m.getCost(primary, prefix) != distance || !primary.Families[route.FamilyOf(prefix.Addr())] || len(nextHops) == MaxNextHopCount {
			continue
		}
		best := []int64{2, 0, 0, 0, 0}
		for _, backup := range m.Adjacencies {
			if rank := m.rankBackup(primary, backup, prefix, distance); rank != nil && slices.Compare(rank, best) < 0 {
				best = rank
			}
		}
		nextHops = append(nextHops, route.Path{Port: primary.Port, Backup: route.PortID(best[4])})
	}
	if nextHops == nil {
		return Route{}
	}
	return Route{Prefix: prefix, Metric: uint32(min(distance, isis.MaxPathMetric)), NextHops: nextHops}
}

func getTestPrefix(index int) netip.Prefix {
	if index%2 == 0 {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}), 32)
	}
	return netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0x0d, 0xb8, 13: byte(index >> 16), byte(index >> 8), byte(index)}), 128)
}

const randomPrefixCount = 10

// drawInput returns a small database with many ties, and with each irregularity that SPF must handle.
func drawInput(random *rand.Rand) Input {
	input := Input{Root: testRoot}
	var nodes []isis.NodeID
	for system := range isis.SystemID(3 + random.IntN(6)) {
		nodes = append(nodes, (system + 1).GetNodeID())
	}
	routerCount := len(nodes)
	nodes = append(nodes, nodes[1]+1)
	for _, node := range nodes {
		for fragment := range uint8(2) {
			summary := isis.Summary{ID: node.GetLSPID(fragment), Lifetime: 1}
			input.LSPs = append(input.LSPs, &isis.LSP{Summary: summary, Content: isis.Content{Overload: random.IntN(7) == 0}})
		}
	}
	drawMetric := func(from int) uint32 {
		if from == routerCount {
			return 0
		}
		return []uint32{1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 5, uint32(min(from, 1) ^ 1), isis.MaxLinkMetric}[random.IntN(13)]
	}
	addLink := func(from, to int) {
		if lsp := input.LSPs[2*from+random.IntN(2)]; from != 0 {
			lsp.Neighbors = append(lsp.Neighbors, isis.Neighbor{ID: nodes[to], Metric: drawMetric(from)})
			return
		}
		for range []int{1, 1, 1, 1, 2, 2, 70}[random.IntN(7)] {
			input.Adjacencies = append(input.Adjacencies, Adjacency{
				Port: route.PortID(len(input.Adjacencies) + 1), Neighbor: nodes[to].GetSystemID(), Metric: drawMetric(from),
				Families: route.FamilySet{true, random.IntN(6) != 0}, Card: random.IntN(2),
			})
		}
	}
	for range 2 * len(nodes) {
		if order := random.Perm(len(nodes)); min(order[0], order[1]) != 0 || max(order[0], order[1]) != routerCount {
			addLink(order[0], order[1])
			if random.IntN(8) != 0 {
				addLink(order[1], order[0])
			}
		}
	}
	for range 2 * randomPrefixCount {
		lsp := input.LSPs[random.IntN(2*routerCount)]
		metric := []uint32{0, 0, 0, 1, 2, isis.MaxPathMetric, isis.MaxPathMetric + 1}[random.IntN(7)]
		lsp.Prefixes = append(lsp.Prefixes, isis.Prefix{Prefix: getTestPrefix(random.IntN(randomPrefixCount)), Metric: metric})
	}
	purged := input.LSPs[random.IntN(len(input.LSPs))]
	purged.Lifetime, purged.Content = 0, isis.Content{}
	return input
}

func TestRoutesAndBackupsMatchTheNaiveModel(t *testing.T) {
	var fullSetCount, backupCount, unprotectedCount int
	for seed := range uint64(250) {
		input := drawInput(rand.New(rand.NewPCG(seed, 0)))
		result, reference := Compute(input), &model{Input: input, distances: map[isis.NodeID]map[isis.NodeID]int64{}}
		result.AddBackups()
		routes := map[netip.Prefix]Route{}
		for _, computed := range result.Routes {
			routes[computed.Prefix] = computed
			fullSetCount += len(computed.NextHops) / MaxNextHopCount
			if computed.NextHops[0].Backup == 0 {
				unprotectedCount++
			} else if len(computed.NextHops) == 1 {
				backupCount++
			}
		}
		for index := range randomPrefixCount {
			prefix := getTestPrefix(index)
			if expected := reference.getRoute(prefix); !reflect.DeepEqual(routes[prefix], expected) {
				t.Fatalf("seed %d: route %+v, expected %+v", seed, routes[prefix], expected)
			}
		}
	}
	if min(fullSetCount, backupCount, unprotectedCount) < 20 {
		t.Errorf("%d full sets, %d alternates and %d routes without one, expected 20 of each", fullSetCount, backupCount, unprotectedCount)
	}
}

func TestPrefixesThatMustNotBeForwardedGetNoRoute(t *testing.T) {
	lsp := &isis.LSP{Summary: isis.Summary{ID: isis.SystemID(2).GetNodeID().GetLSPID(0), Lifetime: 1}}
	lsp.Neighbors = []isis.Neighbor{{ID: testRoot.GetNodeID(), Metric: 1}}
	for _, text := range []string{"fe80::/64", "127.0.0.0/8", "224.0.0.0/4", "::ffff:10.0.0.0/104", "0.0.0.0/0"} {
		lsp.Prefixes = append(lsp.Prefixes, isis.Prefix{Prefix: netip.MustParsePrefix(text)})
	}
	adjacencies := []Adjacency{{Port: 1, Neighbor: 2, Metric: 1, Families: route.FamilySet{true, true}}}
	routes := Compute(Input{Root: testRoot, Adjacencies: adjacencies, LSPs: []*isis.LSP{lsp}}).Routes
	if len(routes) != 1 || routes[0].Prefix.Bits() != 0 {
		t.Errorf("routes %+v, expected only the default route", routes)
	}
}

// buildBackbone returns the view of a core router with 23 adjacencies among 1,000 routers, 2,050 links and 6,100 prefixes.
func buildBackbone() Input {
	const coreCount, routerCount = 100, 1000
	input, random, prefixCount := Input{Root: testRoot}, rand.New(rand.NewPCG(1, 0)), 0
	addPrefixes := func(metric uint32, routers ...int) {
		for _, index := range routers {
			lsp := input.LSPs[index]
			lsp.Prefixes = append(lsp.Prefixes, isis.Prefix{Prefix: getTestPrefix(prefixCount), Metric: metric})
			lsp.Prefixes = append(lsp.Prefixes, isis.Prefix{Prefix: getTestPrefix(prefixCount + 1), Metric: metric})
		}
		prefixCount += 2
	}
	addLink := func(first, second int, metric uint32) {
		for _, ends := range [][2]int{{first, second}, {second, first}} {
			lsp, neighbor := input.LSPs[ends[0]], isis.SystemID(ends[1]+1)
			lsp.Neighbors = append(lsp.Neighbors, isis.Neighbor{ID: neighbor.GetNodeID(), Metric: metric})
			if port := len(lsp.Neighbors); ends[0] == 0 {
				input.Adjacencies = append(input.Adjacencies, Adjacency{
					Port: route.PortID(port), Neighbor: neighbor, Metric: metric, Families: route.FamilySet{true, true}, Card: port % 8,
				})
			}
		}
		addPrefixes(metric, first, second)
	}
	for index := range routerCount {
		input.LSPs = append(input.LSPs, &isis.LSP{Summary: isis.Summary{ID: isis.SystemID(index + 1).GetNodeID().GetLSPID(0), Lifetime: 1}})
		addPrefixes(0, index)
	}
	for index := range routerCount {
		if site := index % (coreCount / 2); index >= coreCount {
			addLink(index, 2*site, 100)
			addLink(index, 2*site+1, 100)
			continue
		}
		addLink(index, (index+2)%coreCount, uint32(1000+random.IntN(1000)))
		addLink(index, (index+14)%coreCount, uint32(1000+random.IntN(1000)))
		if index%2 == 0 {
			addLink(index, index+1, 10)
		}
	}
	return input
}

func BenchmarkCompute(b *testing.B) {
	input := buildBackbone()
	b.ReportAllocs()
	for b.Loop() {
		Compute(input)
	}
	b.ReportMetric(float64(len(Compute(input).Routes)), "routes")
}

func BenchmarkAddBackups(b *testing.B) {
	result := Compute(buildBackbone())
	b.ReportAllocs()
	for b.Loop() {
		result.AddBackups()
	}
}
