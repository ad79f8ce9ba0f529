package checker

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/record"
)

// Every route of edge leaves at east, over three paths of equal cost.
const backboneText = `
grace_period: 20s
workload: {ipv4_prefixes: 500, single_homed_fraction: 0.01}
routers:
  - {name: edge, as: 1, card_count: 2, neighbors: [{count: 3, feed: {empty: true}}]}
  - {name: north, as: 1, card_count: 2}
  - {name: south, as: 1, card_count: 2}
  - {name: east, as: 1, card_count: 2, neighbors: [{count: 1}]}
links:
  - {between: [edge, north], metric: 10}
  - {between: [edge, south], metric: 10}
  - {between: [edge, east], metric: 20}
  - {between: [north, east], metric: 10}
  - {between: [south, east], metric: 10}
sessions:
  - {between: [east, edge]}
  - {between: [east, north]}
  - {between: [east, south]}`

var (
	edgeLoopback  = netip.MustParsePrefix("10.255.0.1/32")
	northLoopback = netip.MustParsePrefix("10.255.0.2/32")
	southLoopback = netip.MustParsePrefix("10.255.0.3/32")
	eastLoopback  = netip.MustParsePrefix("10.255.0.4/32")
)

// backboneFixture has a takeover of edge at 100 s, and a dump at 160 s.
type backboneFixture struct {
	*fixture
	dump *record.Dump
	// status and card are the reports of edge after the takeover.
	status *record.Status
	card   *record.CardStatus
}

func newResolution(cost uint32, portsAndBackups ...string) record.Resolution {
	resolution := record.Resolution{Cost: cost}
	for pair := range slices.Chunk(portsAndBackups, 2) {
		resolution.Paths = append(resolution.Paths, api.ForwardingPath{Port: pair[0], Backup: pair[1]})
	}
	return resolution
}

func newBackboneFixture(t *testing.T) *backboneFixture {
	f := &backboneFixture{fixture: newFixtureFromText(t, backboneText)}
	for _, router := range f.Topology.Routers[1:] {
		f.Statuses = append(f.Statuses, record.Status{Router: router.Name, Time: getTime(2), LastTime: f.End, NonstopRouting: true})
	}
	f.addContinuation()
	f.status = &f.Statuses[len(f.Statuses)-1]
	for _, counter := range []uint64{1, 2} {
		second := float64(100*counter - 98)
		f.CardStatuses = append(f.CardStatuses, record.CardStatus{
			Router: "edge", Start: getTime(second), End: getTime(second), LastTime: getTime(second + 97),
			Granted:     fabric.Epoch{Counter: counter},
			Adjacencies: map[string]record.Adjacency{"north": {State: "Up", UpCount: 1}},
		})
	}
	f.card = &f.CardStatuses[1]

	f.dump = f.addDump(160)
	f.dump.AdjRIBsIn = nil
	foreign := map[netip.Prefix]record.EntryCode{}
	for _, prefix := range []netip.Prefix{edgeLoopback, northLoopback, southLoopback, eastLoopback} {
		foreign[prefix] = record.EntryCode(len(f.dump.Entries))
		f.dump.Entries = append(f.dump.Entries, record.Entry{Port: record.GetRecursivePort(prefix)})
	}
	f.dump.Entries[foreign[edgeLoopback]].Port = record.DiscardPort
	for slot := range f.dump.Cards {
		f.dump.Cards[slot].Foreign = foreign
	}
	f.dump.Resolutions = []record.ResolutionTable{{
		northLoopback: newResolution(10, "north", "east"),
		southLoopback: newResolution(10, "south", "east"),
		eastLoopback:  newResolution(20, "east", "north", "north", "south", "south", "east"),
	}}
	return f
}

// addFlow sends probes to east from 50 s to 150 s. They take the direct link, and from second on hopCount routers.
func (f *backboneFixture) addFlow(second float64, lostCount uint32, hopCount uint8) {
	f.addFlowTo(f.Universe.GetPrefix(f.findRoutedPrefix()).Addr(), second, lostCount).TTL = record.InitialTTL - hopCount
	f.Arrivals[0].Egress, f.Arrivals[1].Egress, f.Arrivals[0].TTL = "east/peer-0", "east/peer-0", record.InitialTTL-2
}

func (f *backboneFixture) findRoutedPrefix() uint32 {
	for index := uint32(0); ; index++ {
		destination := f.network.GetDestination(index)
		if destination.Prefix.Length == 24 && f.network.Initial.Solve(destination, nil).GetRoute(f.Topology.Routers[0]).NextHop != nil {
			return index
		}
	}
}

// cutLink cuts a link from second until 152 s, before the dump.
func (f *backboneFixture) cutLink(router, port string, second float64) {
	f.Faults = append(f.Faults, record.Fault{Kind: record.LinkCut, Router: router, Port: port, Start: getTime(second), End: getTime(152)})
}

// addCounters lets edge report counters of its session with east from second on.
func (f *backboneFixture) addCounters(second float64, flapCount, restartCount uint64) {
	next := *f.status
	f.status.LastTime, next.Time = getTime(second-0.2), getTime(second)
	next.FlapCounts, next.RestartCounts = map[string]uint64{"loopback:east": flapCount}, map[string]uint64{"loopback:east": restartCount}
	f.Statuses = append(f.Statuses, next)
}

func (f *backboneFixture) killAnchor() {
	f.Faults = append(f.Faults, record.Fault{Kind: record.CardOutage, Router: "edge", Start: getTime(120), End: getTime(123)})
}

func (f *backboneFixture) isolateEdge(second float64) {
	for _, port := range []string{"north", "south", "east"} {
		f.cutLink("edge", port, second)
	}
}

func setResolution(prefix netip.Prefix, cost uint32, portsAndBackups ...string) func(*backboneFixture) {
	return func(f *backboneFixture) { f.dump.Resolutions[0][prefix] = newResolution(cost, portsAndBackups...) }
}

var backboneCases = []struct {
	name, violated string
	edit           func(*backboneFixture)
}{
	{"missing port of equal cost", "P3", setResolution(eastLoopback, 20, "north", "south", "south", "north")},
	{"surplus port", "P3", setResolution(northLoopback, 10, "east", "north", "north", "east")},
	{"repeated port", "P3", setResolution(eastLoopback, 20, "north", "south", "north", "south", "south", "north")},
	{"wrong cost", "P3", setResolution(northLoopback, 11, "north", "east")},
	{"unresolved next hop", "P3", setResolution(northLoopback, 0)},
	{"backup that loops", "P3", setResolution(northLoopback, 10, "north", "south")},
	{"missing backup", "P3", setResolution(northLoopback, 10, "north", "")},
	{"other backups of equal cost", "", setResolution(eastLoopback, 20, "east", "south", "north", "east", "south", "north")},
	{"resolution of an unknown prefix", "P3", setResolution(netip.MustParsePrefix("10.255.0.9/32"), 10, "north", "")},
	{"one card without resolutions", "P3", func(f *backboneFixture) {
		f.dump.Resolutions, f.dump.Cards[1].ResolutionIndex = append(f.dump.Resolutions, nil), 1
	}},
	{"missing route of IS-IS", "P3", func(f *backboneFixture) { delete(f.dump.Cards[0].Foreign, northLoopback) }},
	{"wrong next hop", "P3", func(f *backboneFixture) {
		f.dump.Entries[f.dump.Codes[f.findRoutedPrefix()]].Port = record.GetRecursivePort(northLoopback)
	}},

	{"new LSP in a takeover", "IGP", func(f *backboneFixture) { f.status.LSPSequence++ }},
	{"new LSP after a cut of an own link", "", func(f *backboneFixture) {
		f.status.LSPSequence++
		f.cutLink("north", "edge", 100)
	}},
	{"new LSP after a cut of another link", "IGP", func(f *backboneFixture) {
		f.status.LSPSequence++
		f.cutLink("north", "east", 100)
	}},
	{"new adjacency in a takeover", "IGP", func(f *backboneFixture) {
		f.card.Adjacencies["north"] = record.Adjacency{State: "Up", UpCount: 2}
	}},
	{"lost adjacency after a cut of its link", "", func(f *backboneFixture) {
		f.card.Adjacencies["north"] = record.Adjacency{State: "Down", UpCount: 1}
		f.cutLink("edge", "north", 100)
	}},
	{"lost adjacency after a cut of another link", "IGP", func(f *backboneFixture) {
		f.card.Adjacencies["north"] = record.Adjacency{State: "Down", UpCount: 1}
		f.cutLink("edge", "south", 100)
	}},
	{"new resolution in a takeover", "IGP", func(f *backboneFixture) { f.card.NextHopChangeCount++ }},
	{"new resolution after a cut", "", func(f *backboneFixture) {
		f.card.NextHopChangeCount++
		f.cutLink("north", "east", 100)
	}},

	{"session dropped after a cut", "P2", func(f *backboneFixture) {
		f.cutLink("edge", "east", 120)
		f.addCounters(121, 1, 0)
	}},
	{"connection lost after a cut", "P2", func(f *backboneFixture) {
		f.cutLink("edge", "east", 120)
		f.addCounters(121, 0, 1)
	}},
	{"session dropped 5 s into a partition", "", func(f *backboneFixture) {
		f.isolateEdge(120)
		f.addCounters(125.5, 1, 0)
	}},
	{"session dropped 1 s into a partition", "P2", func(f *backboneFixture) {
		f.isolateEdge(120)
		f.addCounters(121, 1, 0)
	}},
	{"connection lost with its card", "", func(f *backboneFixture) {
		f.killAnchor()
		f.addCounters(120.2, 0, 1)
	}},
	{"session dropped with its card", "P2", func(f *backboneFixture) {
		f.killAnchor()
		f.addCounters(120.2, 1, 0)
	}},
	{"connection lost with another card", "P2", func(f *backboneFixture) {
		f.status.Anchors = map[string]int{"loopback:east": 1}
		f.killAnchor()
		f.addCounters(120.2, 0, 1)
	}},
	{"session dropped at the deadline of a card that stays dead", "P2", func(f *backboneFixture) {
		f.killAnchor()
		f.Faults[len(f.Faults)-1].End = getTime(150)
		f.addCounters(120.2, 0, 1)
		f.status = &f.Statuses[len(f.Statuses)-1]
		f.status.PendingPorts = []string{"loopback:east"}
		f.addCounters(140.2, 1, 1)
	}},

	{"probes on a longer path of equal cost", "", func(f *backboneFixture) {
		f.addFlow(101, 0, 3)
		f.Arrivals[0].TTL = f.Arrivals[1].TTL
	}},
	{"probes that change their path in a takeover", "IGP", func(f *backboneFixture) { f.addFlow(101, 0, 3) }},
	{"probes with the TTL of no path", "P1 Forwarding", func(f *backboneFixture) { f.addFlow(101, 0, 4) }},
	{"gap in a takeover", "P1", func(f *backboneFixture) { f.addFlow(100, 20, 2) }},
	{"gap until 1 s after the detection of a cut", "", func(f *backboneFixture) {
		f.cutLink("edge", "east", 120)
		f.addFlow(120, 200, 3)
	}},
	{"gap until 2 s after a cut", "Forwarding", func(f *backboneFixture) {
		f.cutLink("edge", "east", 120)
		f.addFlow(120, 400, 3)
	}},
	{"probes with the TTL of a path that is cut", "Forwarding", func(f *backboneFixture) {
		f.cutLink("edge", "east", 120)
		f.addFlow(120, 0, 2)
	}},
}

func TestBackboneVerdicts(t *testing.T) {
	t.Run("correct router", func(t *testing.T) {
		f := newBackboneFixture(t)
		result := f.getResult()
		if result.HasViolation() || !slices.Contains(f.listVerdicts(Held), "IGP") || result.Measurements[ComparedResolutionCount] != 6 {
			t.Errorf("result is %+v, expected no violation, IGP held and 6 compared resolutions", result)
		}
		if len(result.Notes) != 1 || !strings.Contains(result.Notes[0], "outside the tunnels") {
			t.Errorf("notes are %q, expected one about the path of the sessions", result.Notes)
		}
	})
	for _, test := range backboneCases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newBackboneFixture(t)
			test.edit(f)
			if violated := strings.Join(f.listVerdicts(Violated), " "); violated != test.violated {
				t.Errorf("violated verdicts are %q, expected %q", violated, test.violated)
			}
		})
	}
}
