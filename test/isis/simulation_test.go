package isis

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/processor/spf"
	"nsfr/internal/testutil/simulation"
	wire "nsfr/internal/wire/isis"
)

// settleTime exceeds a hold time and two periods of CSNPs.
const settleTime = 55 * time.Second

func buildRandomNetwork(s *simulation.Scheduler) *network {
	n := &network{Scheduler: s, checksRules: true, maxStoreDelay: s.DrawDuration(time.Millisecond, time.Second)}
	key := []string{"", "secret"}[s.IntN(2)]
	addLink := func(first, second *node) {
		n.addLink(first, second, uint32(1+s.IntN(3)), s.DrawDuration(100*time.Microsecond, 50*time.Millisecond))
	}
	n.addNode(key)
	for index := range 2 + s.IntN(6) {
		addLink(n.nodes[s.IntN(index+1)], n.addNode(key))
	}
	for range s.IntN(len(n.nodes) + 2) {
		order := s.Perm(len(n.nodes))
		addLink(n.nodes[order[0]], n.nodes[order[1]])
	}
	n.start()
	return n
}

// replacePrefixes gives the router a random set, which takes up to three fragments.
func (n *node) replacePrefixes() {
	n.Config.Prefixes = slices.Clone(n.Config.Prefixes[:2])
	for index := range n.IntN(3) * n.IntN(100) {
		address := netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 0, byte(n.Config.SystemID), 15: byte(index)})
		if n.DrawChance(0.8) {
			n.Config.Prefixes = append(n.Config.Prefixes, wire.Prefix{Prefix: netip.PrefixFrom(address, 128)})
		}
	}
	n.Instance.Configure(n.Config, n.GetWallTime())
	n.Advance()
}

func (n *node) replaceProcessor(delay time.Duration) {
	if n.Instance != nil {
		n.KillProcessor()
		n.Schedule(delay, n.StartProcessor)
	}
}

func (n *network) injectFault() {
	target, carrier := n.nodes[n.IntN(len(n.nodes))], n.links[n.IntN(len(n.links))]
	switch fault := n.IntN(7); {
	case fault == 0:
		n.Trace("link cut", carrier.ends[0].node.Config.Hostname, carrier.ends[0].port)
		carrier.setCondition([]adjacency.Link{adjacency.LinkDown, adjacency.LinkFailed}[n.IntN(2)])
	case fault == 1:
		n.Trace("silent cut", carrier.ends[0].node.Config.Hostname, carrier.ends[0].port)
		carrier.isCut = true
	case fault == 2 || fault == 3:
		n.Trace("link repair", carrier.ends[0].node.Config.Hostname, carrier.ends[0].port)
		carrier.setCondition(adjacency.LinkUp)
	case target.Instance == nil:
	case fault == 4:
		n.Trace("power loss", target.Config.Hostname)
		target.LosePower()
		clear(target.sentVersions)
		target.Config.Prefixes = target.Config.Prefixes[:2]
		n.Schedule(n.DrawDuration(time.Millisecond, 40*time.Second), target.StartProcessor)
	default:
		n.Trace("commit", target.Config.Hostname)
		target.replacePrefixes()
	}
	for _, other := range n.nodes {
		if n.DrawChance(0.2) {
			n.Schedule(n.DrawDuration(100*time.Microsecond, 200*time.Millisecond), func() {
				n.Trace("takeover during flooding", other.Config.Hostname)
				other.replaceProcessor(n.DrawDuration(time.Millisecond, 10*time.Second))
			})
		}
	}
}

// observation is what a takeover in a quiet network must not change.
type observation struct {
	Versions    []wire.Summary
	Adjacencies []wire.Adjacency
	Routes      []spf.Route
}

func (n *node) observe() (result observation) {
	computed := spf.Compute(n.SPFInput)
	computed.AddBackups()
	result.Versions, result.Routes = n.GetOwnVersions(), computed.Routes
	for _, machine := range n.Machines {
		result.Adjacencies = append(result.Adjacencies, machine.GetAdjacency())
	}
	return result
}

func (n *network) checkQuietTakeovers() {
	var before []observation
	for _, current := range n.nodes {
		before = append(before, current.observe())
	}
	compare := func(index int) {
		if after := n.nodes[index].observe(); !reflect.DeepEqual(after, before[index]) {
			n.ReportViolation("a takeover changed router %d from %+v to %+v", index+1, before[index], after)
		}
	}
	for index, current := range n.nodes {
		if n.DrawChance(0.5) {
			n.Trace("quiet takeover", current.Config.Hostname)
			current.KillProcessor()
			n.Schedule(n.DrawDuration(time.Millisecond, GracePeriod-time.Second), func() {
				current.StartProcessor()
				compare(index) // The first computation uses nothing but the records.
			})
		}
	}
	n.RunFor(GracePeriod + 15*time.Second)
	for index := range n.nodes {
		compare(index)
	}
}

func simulateFaults(s *simulation.Scheduler) {
	n := buildRandomNetwork(s)
	n.faultRate = 0.15 * s.Float64()
	for range 25 {
		s.RunFor(s.DrawDuration(time.Millisecond, 10*time.Second))
		n.injectFault()
	}
	s.RunFor(41 * time.Second)
	n.faultRate = 0
	// A router that restarted without a neighbor stays overloaded until its timeout.
	s.RunFor(GracePeriod)
	if s.Violation == nil {
		n.checkConvergence()
		n.checkQuietTakeovers()
	}
}

func TestSimulatedNetworkConvergesAfterFaults(t *testing.T) {
	simulation.RunSchedules(t, simulateFaults, "loss", "duplication", "reordering", "corruption", "link cut", "silent cut",
		"link repair", "power loss", "commit", "takeover during flooding", "quiet takeover")
}

func runScenario(t *testing.T, scenario func(*network)) {
	simulation.RunSeed(t, func(s *simulation.Scheduler) {
		n := &network{Scheduler: s, checksRules: true, maxStoreDelay: time.Millisecond}
		for range 4 {
			n.addNode("secret")
		}
		for index, current := range n.nodes {
			n.addLink(current, n.nodes[(index+1)%len(n.nodes)], 10, time.Millisecond)
		}
		n.start()
		s.RunFor(time.Second)
		n.checkConvergence()
		scenario(n)
	}, 1, nil)
}

func TestLinkFailureAndRepairConvergeWithin100Milliseconds(t *testing.T) {
	runScenario(t, func(n *network) {
		for _, condition := range []adjacency.Link{adjacency.LinkFailed, adjacency.LinkUp, adjacency.LinkDown, adjacency.LinkUp} {
			n.RunFor(settleTime)
			n.links[0].setCondition(condition)
			n.RunFor(100 * time.Millisecond)
			n.checkConvergence()
		}
	})
}

func TestRouterWithoutProcessorLeavesTheTopologyAtTheDeadline(t *testing.T) {
	runScenario(t, func(n *network) {
		hasRoute := func() bool {
			isTarget := func(computed spf.Route) bool { return computed.Prefix == n.nodes[0].Config.Prefixes[0].Prefix }
			return slices.ContainsFunc(spf.Compute(n.nodes[2].SPFInput).Routes, isTarget)
		}
		n.nodes[0].KillProcessor()
		n.RunFor(GracePeriod - time.Millisecond)
		if !hasRoute() {
			n.ReportViolation("the route vanished within the grace period")
		}
		n.RunFor(time.Second)
		if hasRoute() {
			n.ReportViolation("the route outlived the grace period by 1 s")
		}
		n.nodes[0].StartProcessor()
		n.RunFor(time.Second)
		n.checkConvergence()
	})
}

func TestRefreshesKeepTheNetworkConvergedBeyondTheLifetime(t *testing.T) {
	runScenario(t, func(n *network) {
		n.checksRules = false
		sequence := n.nodes[0].GetOwnVersions()[0].Sequence
		for range 19 {
			n.RunFor(time.Hour)
			n.checkConvergence()
			n.nodes[0].replaceProcessor(time.Second)
		}
		n.RunFor(2 * time.Second)
		if actual := n.nodes[0].GetOwnVersions()[0].Sequence; actual != sequence+2 {
			n.ReportViolation("sequence number %d after 19 hours, expected %d", actual, sequence+2)
		}
	})
}
