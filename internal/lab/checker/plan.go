package checker

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/probe"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

const (
	defaultProbeInterval = 5 * time.Millisecond
	// maxFlowAttempts bounds the search for one flow that meets every condition.
	maxFlowAttempts = 30
	// The cycle of single probes has at most maxSingleCount targets. Judging one
	// reads the feed of every neighbor, and maxFeedReadCount bounds that work.
	maxSingleCount   = 1 << 15
	maxFeedReadCount = 1 << 25
	// The single probes follow a Zipf distribution with these parameters.
	zipfExponent = 1.01
	zipfOffset   = 10
	// rankMultiplier is a prime above any table size, which makes it a permutation of the ranks.
	rankMultiplier = 2_654_435_761
)

// ProbeOptions configures PlanProbes.
type ProbeOptions struct {
	Machine int
	// FlowCount is the number of continuous flows that Machine sends.
	FlowCount int
	// Interval defaults to 5 ms.
	Interval         time.Duration
	SinglesPerSecond int
	// CrossedRouters names routers of which two thirds of the flows cross one,
	// if a route from Machine leads through them.
	CrossedRouters []string
	Seed           uint64
}

// planner chooses probes from the model of the network before any fault.
type planner struct {
	network       *model.Network
	localPrefixes []netip.Prefix
	// ingresses are the machine's emulated neighbors.
	ingresses []*topology.Neighbor
	crossed   []*topology.Router
}

// PlanProbes chooses the probes of one machine. Its flows enter by all emulated
// neighbors in turn, and go to routed destinations that churn never changes.
func PlanProbes(layout *topology.Topology, universe *workload.Universe, options ProbeOptions) probe.Plan {
	plan := probe.Plan{Interval: cmp.Or(options.Interval, defaultProbeInterval), SinglesPerSecond: options.SinglesPerSecond}
	network := model.NewNetwork(layout, universe)
	p := planner{network, listLocalPrefixes(network.Initial.Configs), layout.GetNeighborsOn(options.Machine), nil}
	if len(p.ingresses) == 0 || universe.Len() == 0 {
		return plan
	}
	for _, name := range options.CrossedRouters {
		p.crossed = append(p.crossed, layout.GetRouter(name))
	}
	newRandom := func(stream int) *rand.Rand {
		return rand.New(rand.NewPCG(options.Seed, uint64(options.Machine)<<32|uint64(stream)))
	}
	random := newRandom(options.FlowCount)
	random.Shuffle(len(p.ingresses), func(left, right int) { p.ingresses[left], p.ingresses[right] = p.ingresses[right], p.ingresses[left] })

	plan.Flows = make([]probe.Target, options.FlowCount)
	runInParallel(options.FlowCount, func(index int) {
		plan.Flows[index] = p.chooseFlow(options.Machine*options.FlowCount+index, newRandom(index))
	})
	if options.SinglesPerSecond > 0 {
		plan.Singles = p.chooseSingles(random)
	}
	return plan
}

// chooseFlow drops its conditions one by one while no draw meets them: first
// that of several hops, then the crossed router, and last that of a route.
func (p *planner) chooseFlow(number int, random *rand.Rand) (target probe.Target) {
	for attempt := range 3 * maxFlowAttempts {
		var crossed *topology.Router
		if len(p.crossed) > 0 && number%3 != 0 && attempt < 2*maxFlowAttempts {
			crossed = p.crossed[(number-number/3)%len(p.crossed)]
		}
		needsSeveralHops := len(p.network.Topology.Links) > 0 && number%4 != 0 && attempt < maxFlowAttempts
		prefix := p.drawStablePrefix(random, func(owner *topology.Router) bool {
			// Most routers have an exit of their own for a prefix with several sources.
			return attempt%3 == 2 || !needsSeveralHops || owner != nil && (attempt%3 == 0 || crossed == nil || owner == crossed)
		})
		if len(p.localPrefixes) > 0 && number%10 == 0 && attempt < maxFlowAttempts/3 {
			prefix = p.localPrefixes[random.IntN(len(p.localPrefixes))]
		}
		target = probe.Target{Ingress: p.ingresses[number%len(p.ingresses)].Index, Destination: drawAddress(random, prefix)}
		ingress := p.findIngress(number, target.Destination, func(path trace) bool {
			return (crossed == nil || path.mustCross(crossed)) && (!needsSeveralHops || len(path.routers) > 1)
		})
		if ingress != nil {
			target.Ingress = ingress.Index
			break
		}
	}
	return target
}

// drawStablePrefix returns a prefix whose owner is accepted, if there is one. The
// owner is the router of the only neighbor that announces the prefix, or nil.
func (p *planner) drawStablePrefix(random *rand.Rand, accepts func(owner *topology.Router) bool) netip.Prefix {
	universe := p.network.Universe
	size := uint32(universe.Len())
	first := random.Uint32N(size)
	for distance := range size {
		index := (first + distance) % size
		var owner *topology.Router
		if feed, isSingleHomed := universe.GetOwner(index); isSingleHomed {
			owner = p.network.Sessions[feed].Router
		}
		if universe.IsStable(index) && accepts(owner) {
			return universe.GetPrefix(index).NetIP()
		}
	}
	return universe.GetPrefix(first).NetIP()
}

// findIngress returns the first neighbor, from position first on, whose probes to
// address use stable prefixes only and leave by another port on an accepted path.
func (p *planner) findIngress(first int, address netip.Addr, accepts func(trace) bool) *topology.Neighbor {
	covering := findCoveringPrefixes(p.network, p.localPrefixes, address)
	solve := func(_ *topology.Router, destination model.Destination) *model.Solution {
		if !destination.IsForeign() && !p.network.Universe.IsStable(destination.Index) {
			return nil
		}
		return p.network.Initial.Solve(destination, nil)
	}
	for distance := range len(p.ingresses) {
		ingress := p.ingresses[(first+distance)%len(p.ingresses)]
		path := followRoutes(newFixedView(p.network.Initial), p.network.Sessions[ingress.Index], covering, solve)
		if path.isDelivered() && path.exits[0].egress != ingress.Name && accepts(path) {
			return ingress
		}
	}
	return nil
}

func (p *planner) chooseSingles(random *rand.Rand) []probe.Target {
	size := uint64(p.network.Universe.Len())
	ranks := rand.NewZipf(random, zipfExponent, zipfOffset, size-1)
	targets := make([]probe.Target, min(maxSingleCount, int(size), maxFeedReadCount/len(p.network.Topology.Neighbors)))
	for index := range targets {
		prefix := p.network.Universe.GetPrefix(uint32(ranks.Uint64() * rankMultiplier % size))
		targets[index] = probe.Target{Ingress: p.ingresses[index%len(p.ingresses)].Index, Destination: drawAddress(random, prefix.NetIP())}
	}
	return targets
}

func drawAddress(random *rand.Rand, prefix netip.Prefix) netip.Addr {
	bytes := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(bytes); bit++ {
		bytes[bit/8] |= byte(random.IntN(2)) << (7 - bit%8)
	}
	address, _ := netip.AddrFromSlice(bytes) // The length is that of an address.
	return address
}
