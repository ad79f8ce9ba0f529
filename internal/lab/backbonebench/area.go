package backbonebench

import (
	"math"
	"net/netip"
	"slices"

	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

const (
	lspLifetime = math.MaxUint16
	// accessMetric is that of the link between an emulated neighbor and its core router.
	accessMetric = 1
)

var areaAddressing = isis.Addressing{Areas: []isis.Area{{0x49, 0, 1}}, Families: route.FamilySet{route.IPv4: true}}

// area is a generated backbone. Its nodes are numbered from 1, which gives them their system IDs and loopbacks.
// Apart from the real router and its two neighbors, they exist only as LSPs.
type area struct {
	// root is the real router, an edge router. The emulated neighbor of each of its uplinks lies between it and a core router.
	root    int
	uplinks []uplink
	links   []areaLink
	// sequences holds that of each node's LSP. Element 0 is unused.
	sequences []uint32
}

type uplink struct{ neighbor, core, metric int }

type areaLink struct {
	ends   [2]int
	metric int
	isCut  bool
}

func newArea(routerCount int, seed uint64) (*area, error) {
	file, err := topology.Backbone{Carrier: topology.Carrier{RouterCount: routerCount}, MetricSeed: seed}.Generate()
	if err != nil {
		return nil, err
	}
	numbers := map[string]int{}
	for index, router := range file.Routers {
		numbers[router.Name] = index + 1
	}
	a := &area{root: routerCount}
	for _, spec := range file.Links {
		first, second, metric := numbers[spec.Between[0]], numbers[spec.Between[1]], int(spec.Metric)
		if second == a.root {
			neighbor := routerCount + 1 + len(a.uplinks)
			a.uplinks = append(a.uplinks, uplink{neighbor, first, metric})
			a.links = append(a.links, areaLink{ends: [2]int{first, neighbor}, metric: accessMetric})
			first = neighbor
		}
		a.links = append(a.links, areaLink{ends: [2]int{first, second}, metric: metric})
	}
	a.sequences = make([]uint32, 1+routerCount+len(a.uplinks))
	return a, nil
}

// isEmulated reports whether the node exists only as an LSP.
func (a *area) isEmulated(node int) bool { return node < a.root }

// encodeLSP returns the next version of the node's LSP, with its loopback and a subnet for each link.
func (a *area) encodeLSP(node int) []byte {
	content := isis.Content{Addressing: areaAddressing, Prefixes: []isis.Prefix{{Prefix: netip.PrefixFrom(getLoopback(node), 32)}}}
	for index, current := range a.links {
		if side := slices.Index(current.ends[:], node); side >= 0 && !current.isCut {
			subnet := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 128, byte(index >> 7), byte(index << 1)}), 31)
			far, metric := isis.SystemID(current.ends[1-side]), uint32(current.metric)
			content.Neighbors = append(content.Neighbors, isis.Neighbor{ID: far.GetNodeID(), Metric: metric})
			content.Prefixes = append(content.Prefixes, isis.Prefix{Prefix: subnet, Metric: metric})
		}
	}
	a.sequences[node]++
	summary := isis.Summary{Lifetime: lspLifetime, ID: isis.SystemID(node).GetNodeID().GetLSPID(0), Sequence: a.sequences[node]}
	return isis.NewLSP(summary, content, password).Data
}

// computeCosts returns the cost from the root to the loopback of each emulated node that it reaches, by Bellman and Ford's algorithm.
func (a *area) computeCosts() map[netip.Addr]int {
	distances := map[int]int{a.root: 0}
	for isChanging := true; isChanging; {
		isChanging = false
		for _, current := range a.links {
			for side, near := range current.ends {
				distance, isReached := distances[near]
				known, isKnown := distances[current.ends[1-side]]
				if isReached && !current.isCut && (!isKnown || distance+current.metric < known) {
					distances[current.ends[1-side]], isChanging = distance+current.metric, true
				}
			}
		}
	}
	costs := map[netip.Addr]int{}
	for node, distance := range distances {
		if a.isEmulated(node) {
			costs[getLoopback(node)] = distance
		}
	}
	return costs
}
