package model

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

func newNetwork(t testing.TB, text string) *Network {
	empty := recordtest.New(t, text)
	return NewNetwork(empty.Topology, empty.Universe)
}

func getBest(candidates []*path, alwaysComparesMED bool) *path {
	best, _ := selectBest(candidates, alwaysComparesMED)
	return best
}

// Each step makes the winner better, and every later step makes it worse.
func TestDecisionStepsApplyInOrder(t *testing.T) {
	high := netip.MustParseAddr("192.0.2.9")
	worsen := []func(*path){
		func(p *path) { p.LocalPreference = 50 },
		func(p *path) { p.ASSet = []uint32{7, 8, 9} },
		func(p *path) { p.Origin = 2 },
		func(p *path) { p.MED = 10 },
		func(p *path) { p.from.isInternal = true },
		func(p *path) { p.cost = 10 },
		func(p *path) { p.identifier = high },
		func(p *path) { p.clusterList = clusterList{high, &clusterList{}} },
		func(p *path) { p.from.address = high },
	}
	newWorsePath := func(steps []func(*path)) *path {
		created := &path{Attributes: &workload.Attributes{LocalPreference: 100, ASPath: []uint32{1}}, from: &peering{}}
		for _, step := range steps {
			step(created)
		}
		return created
	}
	for index := range worsen {
		winner, loser := newWorsePath(worsen[index+1:]), newWorsePath(worsen[index:index+1])
		if getBest([]*path{loser, winner}, false) != winner || getBest([]*path{winner, loser}, false) != winner {
			t.Errorf("step %d does not decide", index+1)
		}
	}
}

// Compared in pairs, each of these paths beats one other.
func TestMEDIsComparedWithinOneNeighborAS(t *testing.T) {
	newMEDPath := func(as, med uint32, identifier byte) *path {
		return &path{
			Attributes: &workload.Attributes{ASPath: []uint32{as}, MED: med},
			identifier: netip.AddrFrom4([4]byte{3: identifier}), from: &peering{},
		}
	}
	paths := []*path{newMEDPath(1, 20, 1), newMEDPath(2, 30, 2), newMEDPath(1, 10, 3)}
	if best := slices.Index(paths, getBest(slices.Clone(paths), false)); best != 1 {
		t.Errorf("path %d is best, expected 1", best)
	}
	if best := slices.Index(paths, getBest(slices.Clone(paths), true)); best != 2 {
		t.Errorf("path %d is best with always-compare-MED, expected 2", best)
	}
}

func TestPropagationOfAnOriginatedPrefix(t *testing.T) {
	const template = `
policies:
  tag: [{set: {add_communities: [no-export]}, action: accept}]
  long: [{set: {prepend: 3}, action: accept}]
  direct: [{match: {as_path: '^64501$'}, action: accept}]
  transit: [{match: {as_path: '_64501_', prefix_list: short}, action: accept}]
prefix_lists: {short: [192.0.0.0/8 le 23]}
routers:
  - {name: a, as: 64501, routes: [{prefix: 192.0.2.0/24, originate: true}]}
  - {name: b, as: %d}
  - {name: c, as: %d}
links: [%s]`
	const chain = "{between: [a, b]}, {between: [b, c]}"
	for name, test := range map[string]struct {
		secondAS, thirdAS int
		links, ports      string
	}{
		"eBGP chain":         {64502, 64503, chain, "host a b"},
		"AS loop":            {64502, 64501, chain, "host a "},
		"iBGP split horizon": {64501, 64501, chain, "host a "},
		"to a client":        {64501, 64501, "{between: [a, b]}, {between: [b, c], reflector: b}", "host a b"},
		"from a client":      {64501, 64501, "{between: [a, b], reflector: b}, {between: [b, c]}", "host a b"},
		"distant next hop":   {64502, 64502, "{between: [a, b]}, {between: [b, c], peering: {b: {next_hop_self: false}}}", "host a "},
		"shortest path":      {64502, 64503, chain + ", {between: [a, c]}", "host a a"},
		"prepending":         {64502, 64503, chain + ", {between: [a, c], peering: {a: {export: long}}}", "host a b"},
		"no-export":          {64502, 64503, "{between: [a, b], peering: {a: {export: tag}}}, {between: [b, c]}", "host a "},
		"AS-path pattern":    {64502, 64503, "{between: [a, b], peering: {b: {import: direct}}}, {between: [b, c], peering: {c: {import: direct}}}", "host a "},
		"prefix length":      {64502, 64503, "{between: [a, b]}, {between: [b, c], peering: {c: {import: transit}}}", "host a "},
	} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(t, fmt.Sprintf(template, test.secondAS, test.thirdAS, test.links))
			solution := network.Initial.Solve(network.FindDestination(route.MustParsePrefix("192.0.2.0/24")), nil)
			var ports []string
			for _, owner := range network.Topology.Routers {
				ports = append(ports, solution.GetRoute(owner).Port)
			}
			if actual := strings.Join(ports, " "); actual != test.ports || solution.Oscillates {
				t.Errorf("ports are %q (oscillation: %t), expected %q", actual, solution.Oscillates, test.ports)
			}
		})
	}
}

func TestCachedSolutionsEqualComputedOnes(t *testing.T) {
	network := newNetwork(t, `
workload: {ipv4_prefixes: 2000, ipv6_prefixes: 500}
prefix_lists: {some: [0.0.0.0/1 ge 20 le 23, '::/0 le 40']}
policies: {prefer: [{match: {prefix_list: some}, set: {local_preference: 200}}, {action: accept}]}
routers:
  - {name: a, neighbors: [{count: 3}, {name: customer, import: prefer}]}
  - {name: b, neighbors: [{count: 2}]}
links: [{between: [a, b]}]`)
	outage := network.GetInitialState()
	outage.DownSessions[route.IPv4] = workload.Bitset{1 << 4}
	for _, model := range []*Model{network.Initial, network.NewModel(outage)} {
		uncached := network.NewModel(model.State)
		clear(uncached.hasInitialFeeds)
		for index := range uint32(network.Universe.Len()) {
			overrides := [][]Override{nil, {{0, workload.Withdrawn}}, {{1, 0x100}}, {{5, 0x200}}}[index%4]
			cached, computed := model.Solve(network.GetDestination(index), overrides), uncached.propagate(network.GetDestination(index), overrides)
			for _, owner := range network.Topology.Routers {
				if !cached.AgreesAt(computed, owner) {
					t.Fatalf("prefix index %d at %s: cached route %+v, computed %+v", index, owner.Name, cached.GetRoute(owner), computed.GetRoute(owner))
				}
			}
		}
	}
}

func BenchmarkPropagate(b *testing.B) {
	file, err := topology.Carrier{RouterCount: 400}.Generate()
	if err != nil {
		b.Fatal(err)
	}
	fleet := recordtest.NewFromFile(b, file)
	for name, network := range map[string]*Network{
		"60 feeds":    newNetwork(b, "routers: [{name: edge, neighbors: [{count: 60}]}]"),
		"400 routers": NewNetwork(fleet.Topology, fleet.Universe),
	} {
		b.Run(name, func(b *testing.B) {
			model, index := network.Initial, 0
			for b.Loop() {
				index += 37
				model.propagate(network.GetDestination(uint32(index%network.Universe.Len())), nil)
			}
		})
	}
}

// The backup must be what the router selects once the session of its best path is down.
func TestBackupPortIsTheBestPathWithoutThePrimary(t *testing.T) {
	network := newNetwork(t, "{workload: {ipv4_prefixes: 300}, routers: [{name: edge, neighbors: [{count: 4}]}]}")
	edge := network.Topology.Routers[0]
	for index := range uint32(network.Universe.Len()) {
		destination := network.GetDestination(index)
		solution, expected := network.Initial.Solve(destination, nil), ""
		if primary := solution.GetRoute(edge).Egress; primary != nil {
			withdrawal := []Override{{Neighbor: uint16(primary.ID), Variant: workload.Withdrawn}}
			expected = network.Initial.Solve(destination, withdrawal).GetRoute(edge).Port
		}
		if actual := solution.GetBackupPort(edge); actual != expected {
			t.Errorf("backup port of %s is %q, expected %q", destination.Prefix, actual, expected)
		}
	}
}
