package checker

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

func addDelay(f *fixture) {
	run := f.addFlow(101, 0)
	run.Start, run.InitialDelayIncrease = getTime(101.08), 80*time.Millisecond
}

func addBFDFailure(f *fixture) {
	f.BFDEvents = append(f.BFDEvents, record.BFDEvent{Time: getTime(60.15), Failed: true})
}

func addSoftReset(f *fixture, port string) {
	f.Faults = append(f.Faults, record.Fault{Kind: record.Redundant, Router: "edge", Port: port, ResendsTable: true, Start: getTime(110), End: getTime(110)})
	f.addRouteEvent(110.5, emulator.RouteRepeated)
}

func addNeighborExpiry(f *fixture) {
	f.addEvent(1, 120, record.SessionEvent{Kind: emulator.RoutesSwept, Reason: emulator.ReasonDeadline})
}

func endBehavior(f *fixture, second float64) {
	f.Faults = append(f.Faults, record.Fault{Kind: record.BehaviorChange, Router: "edge", Port: "peer-0", Start: getTime(second)})
}

func replaceBehaviorByRestarts(f *fixture, seconds ...float64) {
	f.Faults = f.Faults[1:]
	for _, second := range seconds {
		f.Faults = append(f.Faults, record.Fault{Kind: record.NeighborFault, Router: "edge", Port: "peer-0", Start: getTime(second), Downtime: new(time.Second)})
	}
}

func addCardStatus(f *fixture, second float64, granted, applied, sequence uint64) {
	f.CardStatuses = append(f.CardStatuses, record.CardStatus{
		Router: "edge", Start: getTime(second), End: getTime(second), Granted: fabric.Epoch{Counter: granted},
		Position: fib.Position{Epoch: fabric.Epoch{Counter: applied}, Sequence: sequence},
	})
}

// Each case adds observations to a takeover from 100 s to 102 s. Most come in
// pairs, one on each side of a rule.
var takeoverCases = []violationCase{
	{"gap of 50 ms", "", func(f *fixture) { f.addFlow(100, 9) }},
	{"gap of 55 ms", "P1", func(f *fixture) { f.addFlow(100, 10) }},
	{"50 ms lost between probes that arrive together", "", func(f *fixture) { f.addFlow(101, 10).Start = getTime(100.996) }},
	{"55 ms lost between probes that arrive together", "P1", func(f *fixture) { f.addFlow(101, 11).Start = getTime(100.996) }},
	{"gap after the egress machine saved", "", func(f *fixture) { f.addFlow(100, 20); f.ArrivalEnds = map[int]record.Time{0: getTime(99)} }},
	{"gap after another machine saved", "P1", func(f *fixture) { f.addFlow(100, 20); f.ArrivalEnds = map[int]record.Time{1: getTime(99)} }},
	{"gap between failures", "Forwarding", func(f *fixture) { f.addFlow(70, 20) }},
	{"gap of a changed destination", "", func(f *fixture) {
		f.addFlow(100, 9999).Egress = "edge/peer-1"
		f.addWithdrawal(100)
		f.Flows[0].End = getTime(104)
	}},
	{"delay in the router", "P1", addDelay},
	{"delay in the probe process", "", func(f *fixture) { addDelay(f); f.Stalls = []record.Stall{{Start: getTime(101), End: getTime(101.08)}} }},
	{"wrong egress", "P1 Forwarding", func(f *fixture) { f.addFlow(101, 0).Egress = "edge/peer-1" }},
	{"extra hops", "P1 Forwarding", func(f *fixture) { f.addFlow(101, 0).TTL -= 2 }},

	{"swept route", "P2", func(f *fixture) { f.addRouteEvent(102, emulator.RouteSwept) }},
	{"swept route that vanished", "", func(f *fixture) { f.addWithdrawal(101); f.addRouteEvent(102, emulator.RouteSwept) }},
	{"UPDATE without a change", "Advertisements", func(f *fixture) { f.addRouteEvent(102, emulator.RouteChanged) }},
	{"second table transfer", "Advertisements", func(f *fixture) { f.addRouteEvent(102.5, emulator.RouteRepeated) }},
	{"table transfer on request", "", func(f *fixture) {
		f.addEvent(1, 102.4, record.SessionEvent{Kind: emulator.RefreshSent})
		f.addRouteEvent(102.5, emulator.RouteRepeated)
	}},
	{"table transfer after a soft reset", "", func(f *fixture) { addSoftReset(f, "peer-1") }},
	{"table transfer after the soft reset of another session", "Advertisements", func(f *fixture) { addSoftReset(f, "peer-2") }},
	{"F bit clear", "P2", func(f *fixture) {
		f.addEvent(0, 102, record.SessionEvent{Kind: emulator.RoutesSwept, Reason: emulator.ReasonNoForwarding, Count: 5})
	}},
	{"unexplained reset", "P2", func(f *fixture) { f.addReconnection(0, 200) }},

	{"one card lacks a route", "P3", func(f *fixture) { f.addDump(101).Cards[5].Differences[f.findPrefix()] = 0 }},
	{"card without a table", "P3", func(f *fixture) { dump := f.addDump(110); dump.Cards = dump.Cards[1:] }},
	{"route that nobody announced", "P3", func(f *fixture) {
		f.addDump(110).Cards[0].Foreign = map[netip.Prefix]record.EntryCode{netip.MustParsePrefix("192.0.2.0/24"): record.EntryCode(f.findPrefix() + 1)}
	}},
	{"withdrawn route 4.9 s after End-of-RIB", "", func(f *fixture) { f.addWithdrawal(99); f.addDump(106.9) }},
	{"withdrawn route 5.1 s after End-of-RIB", "P3 Advertisements", func(f *fixture) { f.addWithdrawal(99); f.addDump(107.1) }},
	{"withdrawn route 5.1 s after a table without End-of-RIB", "P3 Advertisements", func(f *fixture) {
		removeGracefulRestart(f)
		f.SessionEvents = slices.DeleteFunc(f.SessionEvents, func(event record.SessionEvent) bool {
			return event.Neighbor == 0 && event.Kind == emulator.EndOfRIBSent
		})
		f.addWithdrawal(99)
		f.addDump(107.1)
	}},
	{"wrong attributes", "Advertisements", func(f *fixture) { f.addDump(110).Neighbors[0].Digests[f.findPrefix()]++ }},
	{"wrong attributes outside the sample of entries", "Advertisements", func(f *fixture) {
		index, dump := f.findPrefix(), f.addDump(110)
		table := &dump.Neighbors[0]
		table.Digests, table.DigestStride, table.DigestOffset = []workload.Digest{table.Digests[index] + 1}, 1024, index
		// The sample has no position, and the index is a multiple of its stride.
		dump.Stride, dump.Offset, dump.AdjRIBsIn = max(index, 1), 1024, nil
	}},
	{"wrong backup port", "P3", func(f *fixture) { f.addDump(110).Entries[f.findPrefix()+1].Backup = "peer-0" }},
	{"no backup port in an old record", "", func(f *fixture) {
		dump := f.addDump(110)
		dump.HasBackups, dump.Entries[f.findPrefix()+1].Backup = false, ""
	}},
	{"lost non-best path", "P3", func(f *fixture) { f.addDump(110).AdjRIBsIn[1].Digests[f.findSharedPrefix()] = 0 }},
	{"non-best path with old attributes", "P3", func(f *fixture) { f.addDump(110).AdjRIBsIn[1].Digests[f.findSharedPrefix()]++ }},
	{"lost path of a session that is only counted", "P3", func(f *fixture) { f.addDump(110).AdjRIBsIn[2].PathCounts[route.IPv4]-- }},
	{"withdrawn non-best path that is only counted", "P3", func(f *fixture) {
		f.Changes = []record.Change{{Time: getTime(50), PrefixIndex: f.findSharedPrefix(), Neighbor: 2, Variant: workload.Withdrawn}}
		f.addDump(110).HasBackups = false
	}},
	{"withdrawn route in the dump at the deadline", "P3", func(f *fixture) {
		f.addWithdrawal(101)
		dump := f.addDump(102 + DeadlineDumpDelay.Seconds())
		dump.AtDeadline, dump.Neighbors, dump.AdjRIBsIn = true, nil, nil
	}},
	{"stale mark after End-of-RIB", "P5", func(f *fixture) { f.addDump(110).Entries[f.findPrefix()+1].Stale = true }},

	{"batch of the new epoch", "", func(f *fixture) { addCardStatus(f, 99, 1, 1, 50); addCardStatus(f, 102, 2, 2, 1) }},
	{"batch of a fenced epoch", "P4", func(f *fixture) { addCardStatus(f, 101, 2, 1, 50); addCardStatus(f, 102, 2, 1, 51) }},

	{"BFD failure of a working link", "BFD", addBFDFailure},
	{"BFD failure during a stall of the probe process", "BFD", func(f *fixture) {
		addBFDFailure(f)
		f.Stalls = []record.Stall{{Start: getTime(60), End: getTime(60.15)}}
	}},
	{"BFD failure of a cut link", "", func(f *fixture) {
		addBFDFailure(f)
		f.Faults = append(f.Faults, record.Fault{Kind: record.LinkCut, Router: "edge", Port: "peer-0", Start: getTime(60)})
	}},
}

// Each case adds observations to a grace period of peer-0 that ends at 120 s.
var expiryCases = []violationCase{
	{"routes kept until the deadline", "", func(f *fixture) { f.addDump(110); f.addDump(126, 0) }},
	{"routes deleted early", "P3", func(f *fixture) { f.addDump(110, 0) }},
	{"routes kept after the deadline", "P3 P5 Advertisements", func(f *fixture) { f.addDump(126) }},
	{"probes forwarded after the deadline", "Forwarding", func(f *fixture) { f.addFlow(70, 0) }},
	{"withdrawal before the deadline", "P2", func(f *fixture) { f.addRouteEvent(110, emulator.RouteWithdrawn) }},
	{"withdrawal 1.9 s after the deadline", "", func(f *fixture) { f.addRouteEvent(121.9, emulator.RouteWithdrawn) }},
	{"withdrawal 2.1 s after the deadline", "P2", func(f *fixture) { f.addRouteEvent(122.1, emulator.RouteWithdrawn) }},
	{"expiry of a cooperating neighbor", "P2", func(f *fixture) { f.Faults = f.Faults[1:] }},
	{"expiry of a neighbor that waits for 1 s", "P2", func(f *fixture) { f.Faults[0].Behavior = workload.Behavior{ReconnectDelay: time.Second} }},
	{"expiry of a neighbor that sends at a sufficient rate", "P2", func(f *fixture) { f.Faults[0].Behavior = workload.Behavior{RoutesPerSecond: 1000} }},
	{"expiry of a neighbor that sends too slowly", "", func(f *fixture) { f.Faults[0].Behavior = workload.Behavior{RoutesPerSecond: 10} }},
	{"expiry at a neighbor while another's table is missing", "", addNeighborExpiry},
	{"expiry at a neighbor while another's End-of-RIB is missing", "P2", func(f *fixture) {
		f.Faults[0].Behavior = workload.Behavior{OmitEndOfRIB: true}
		addNeighborExpiry(f)
	}},
	{"expiry of a neighbor while another's table is missing", "P2", func(f *fixture) { f.Faults[0].Port = "peer-1" }},
	{"expiry of a neighbor that was absent for 9 s", "P2", func(f *fixture) { endBehavior(f, 109) }},
	{"expiry of a neighbor that was absent for 11 s", "", func(f *fixture) { endBehavior(f, 111) }},
	{"expiry of a neighbor that omitted End-of-RIB only before the restart", "P2", func(f *fixture) {
		f.Faults[0].Behavior = workload.Behavior{OmitEndOfRIB: true}
		endBehavior(f, 99)
	}},
	{"expiry of a neighbor that restarted once", "P2", func(f *fixture) { replaceBehaviorByRestarts(f, 105) }},
	{"expiry of a neighbor that stayed down for 11 s", "", func(f *fixture) {
		replaceBehaviorByRestarts(f, 105)
		f.Faults[1].Downtime = new(11 * time.Second)
	}},
	{"expiry of a neighbor whose downtime an old record omits", "", func(f *fixture) {
		replaceBehaviorByRestarts(f, 105)
		f.Faults[1].Downtime = nil
	}},
	{"expiry of a neighbor that restarted twice in a takeover", "", func(f *fixture) { replaceBehaviorByRestarts(f, 105, 115) }},
	{"expiry of a neighbor that only reads slowly", "P2", func(f *fixture) { f.Faults[0].Behavior = workload.Behavior{ReadBytesPerSecond: 1e6} }},
	{"expiry at a neighbor while another, whose table has arrived, does not read", "P2", func(f *fixture) {
		f.addSession(0, 102)
		f.Faults[0].Start, f.Faults[0].Behavior = getTime(103), workload.Behavior{StopReading: true}
		addNeighborExpiry(f)
	}},
	{"expiry at a neighbor that does not read", "", func(f *fixture) {
		f.addSession(0, 102)
		f.Faults[0].Port, f.Faults[0].Behavior = "peer-1", workload.Behavior{StopReading: true}
		addNeighborExpiry(f)
	}},
	{"expiry after a short outage", "P2", func(f *fixture) {
		f.Faults = f.Faults[1:]
		f.Faults[0].Kind, f.Faults[0].End = record.ControlOutage, getTime(101)
	}},
}

type violationCase struct {
	name, violated string
	edit           func(*fixture)
}

func runViolationCases(t *testing.T, cases []violationCase, prepare func(*fixture)) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			prepare(f)
			test.edit(f)
			if violated := strings.Join(f.listVerdicts(Violated), " "); violated != test.violated {
				t.Errorf("violated verdicts are %q, expected %q", violated, test.violated)
			}
		})
	}
}

func TestViolationsInATakeover(t *testing.T) {
	runViolationCases(t, takeoverCases, func(f *fixture) { f.addTakeover() })
}

func TestViolationsAtExpiry(t *testing.T) { runViolationCases(t, expiryCases, (*fixture).addExpiry) }

func TestOnlyExercisedPromisesHold(t *testing.T) {
	for expected, prepare := range map[string]func(*fixture){
		"Forwarding Advertisements":                 func(*fixture) {},
		"P1 P2 P3 BFD Forwarding Advertisements":    func(f *fixture) { f.addTakeover() },
		"P1 P2 P3 P5 BFD Forwarding Advertisements": func(f *fixture) { f.addExpiry(); f.addDump(126, 0) },
	} {
		f := newFixture(t)
		prepare(f)
		f.addFlow(70, 0)
		f.Flows[0].End = getTime(110)
		f.addDump(110)
		if held := strings.Join(f.listVerdicts(Held), " "); held != expected {
			t.Errorf("held verdicts are %q, expected %q", held, expected)
		}
	}
}

func TestLateChangeIsNoEventOfAStableRoute(t *testing.T) {
	for changeTime, expected := range map[float64]float64{50: 0, 150: 1} {
		f := newFixture(t)
		f.Changes = []record.Change{{Time: getTime(changeTime + 1), PrefixIndex: f.findPrefix()}}
		f.addWithdrawal(changeTime)
		slices.Reverse(f.Changes)
		f.addRouteEvent(102, emulator.RouteChanged)
		if result := f.getResult(); result.Measurements[SpuriousUpdateCount] != 1 || result.Measurements[StableRouteEventCount] != expected {
			t.Errorf("change at %g s: measurements are %v, expected 1 spurious UPDATE and %s %g", changeTime, result.Measurements, StableRouteEventCount, expected)
		}
	}
}

func TestOutageOfAnotherRouterExplainsNoExpiry(t *testing.T) {
	f := newFixtureFromText(t, "{grace_period: 20s, workload: {ipv4_prefixes: 500}, routers: [{name: edge, neighbors: [{count: 3}]}, {name: other}]}")
	f.addTakeover(0)
	f.Faults = append(f.Faults, record.Fault{Kind: record.ControlOutage, Router: "other", Start: getTime(90)})
	if violated := strings.Join(f.listVerdicts(Violated), " "); violated != "P2" {
		t.Errorf("violated verdicts are %q, expected P2", violated)
	}
}

func TestWrongTableAtTheDeadlineOverridesTheReportedRecoveryTime(t *testing.T) {
	f := newFixture(t)
	f.addContinuation()
	f.RecoverySteps = append(f.RecoverySteps, record.RecoveryStep{Router: "edge", Name: api.EventFIBConverged, Time: getTime(100.02)})
	f.addWithdrawal(100.1)
	f.addDump(105.25).AtDeadline = true
	if seconds := f.getResult().Measurements[RecoveryTime]; seconds != 5.25 {
		t.Errorf("%s is %g, expected 5.25", RecoveryTime, seconds)
	}
}

func TestMismatchIsFinalUnlessItsDumpIsAtTheDeadline(t *testing.T) {
	for _, atDeadline := range []bool{true, false} {
		f := newFixture(t)
		f.addContinuation()
		f.addWithdrawal(100.1)
		f.addDump(110).AtDeadline = atDeadline
		measurements := f.getResult().Measurements
		if total, final := measurements[FIBMismatchCount], measurements[FinalFIBMismatchCount]; total == 0 || (final == 0) != atDeadline {
			t.Errorf("with AtDeadline %t, %g of %g mismatches are final", atDeadline, final, total)
		}
	}
}

func TestHeldDownLinkNeedNotForward(t *testing.T) {
	for failureCount, expected := range map[int]string{1: "Forwarding", 2: ""} {
		f := newFixture(t)
		for index := range failureCount {
			second := 60 - float64(index)
			f.Faults = append(f.Faults, record.Fault{Kind: record.LinkCut, Router: "edge", Port: "peer-2", Start: getTime(second), End: getTime(second + 0.3)})
			f.BFDEvents = slices.Insert(f.BFDEvents, 3,
				record.BFDEvent{Neighbor: 2, Time: getTime(second + 0.15), Failed: true}, record.BFDEvent{Neighbor: 2, Time: getTime(second + 0.4), Up: true})
		}
		f.addEvent(2, 60.15, record.SessionEvent{Kind: emulator.ConnectionLost, Reason: emulator.ReasonBFDDown})
		f.addSession(2, 76)
		f.addFlow(60, 3000)
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != expected {
			t.Errorf("violated verdicts are %q after %d failures, expected %q", violated, failureCount, expected)
		}
	}
}

func TestIntervalSetMatchesASetOfInstants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func() record.Time { return record.Time(rapid.IntRange(0, 40).Draw(t, "time")) }
		var set intervalSet
		instants := map[record.Time]bool{}
		for range rapid.IntRange(0, 8).Draw(t, "count") {
			start, end := drawTime(), drawTime()
			for set.add(start, end); start <= end; start++ {
				instants[start] = true
			}
		}
		if instant := drawTime(); set.includes(instant) != instants[instant] {
			t.Fatalf("set %v includes %d: %t", set, instant, set.includes(instant))
		}
	})
}

func TestPlannedFlowsCrossTheChosenRouterAndEveryCard(t *testing.T) {
	file, err := topology.Carrier{RouterCount: 20, NeighborCount: 12}.Generate()
	if err != nil {
		t.Fatal(err)
	}
	empty := recordtest.NewFromFile(t, file)
	network := model.NewNetwork(empty.Topology, empty.Universe)
	initial := network.Initial
	for _, crossed := range []*topology.Router{empty.Topology.Routers[0], empty.Topology.Routers[1], empty.Topology.Routers[19]} {
		plan := PlanProbes(empty.Topology, empty.Universe, ProbeOptions{FlowCount: 60, CrossedRouters: []string{crossed.Name}})
		crossingCount, multihopCount, cards := 0, 0, map[int]bool{}
		for _, flow := range plan.Flows {
			path := followRoutes(newFixedView(network.Initial), network.Sessions[flow.Ingress],
				findCoveringPrefixes(network, nil, flow.Destination),
				func(_ *topology.Router, destination model.Destination) *model.Solution {
					return initial.Solve(destination, nil)
				})
			if !path.isDelivered() {
				t.Errorf("flow %+v has no route", flow)
			}
			if slices.Contains(path.routers, crossed) {
				crossingCount++
			}
			if len(path.routers) > 1 {
				multihopCount++
			}
			cards[path.links[0].Card] = true
		}
		if crossingCount < 30 || multihopCount < 20 || len(cards) != 8 {
			t.Errorf("of 60 flows, %d cross %s, %d cross several routers, and they enter by %d cards", crossingCount, crossed.Name, multihopCount, len(cards))
		}
	}
}

func TestUnrelatedStallDoesNotShortenAGap(t *testing.T) {
	f := newFixture(t)
	f.addTakeover()
	f.addFlow(70, 0).MaxDelayIncrease = 20 * time.Millisecond
	f.Stalls = []record.Stall{{Start: getTime(80), End: getTime(81)}}
	if result, err := Check(f.Record); err != nil || result.Measurements[MaxProbeGap] != 25 {
		t.Errorf("Check returned %+v, %v, expected a longest gap of 25 ms", result, err)
	}
}

func TestMissingMachineIsAViolation(t *testing.T) {
	result, err := Check(recordtest.New(t, "{machine_count: 2, routers: [{name: west}, {name: east, machine: 1, neighbors: [{count: 1}]}]}"))
	var text strings.Builder
	if err != nil || result.WriteText(&text) != nil || !result.HasViolation() || !strings.Contains(text.String(), "machine 1 has no record") {
		t.Errorf("Check returned %v and the text %q, expected a violation that names machine 1", err, text.String())
	}
}

func TestMissingMachineExcludesOnlyPrefixesThatChurnCanChange(t *testing.T) {
	for isStable, expected := range map[bool]string{false: "Record", true: "P3 Record"} {
		f := newFixture(t)
		f.Topology.File.MachineCount = 2
		index := uint32(0)
		for f.Universe.IsStable(index) != isStable {
			index++
		}
		f.addDump(110).Cards[5].Differences[index] = 0
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != expected {
			t.Errorf("violated verdicts are %q with isStable %t, expected %q", violated, isStable, expected)
		}
	}
}

func TestMachineStallChangesNoVerdict(t *testing.T) {
	f := newFixture(t)
	f.addTakeover()
	delayed := f.addFlow(101, 0)
	delayed.Start, delayed.InitialDelayIncrease = getTime(101.08), 80*time.Millisecond
	f.MachineDelays = []record.MachineDelay{
		{Kind: record.CPUStall, CPU: 1, Start: getTime(101), End: getTime(101.07)},
		{Kind: record.StealTime, CPU: 1, Start: getTime(101), End: getTime(101.25), Steal: 60 * time.Millisecond},
		{Kind: record.CPUStall, CPU: 2, Start: getTime(102), End: getTime(103)},
	}
	result, err := Check(f.Record)
	var text strings.Builder
	if err != nil || result.WriteText(&text) != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"VIOLATED       longest probe gap 85.0 ms", "path edge (machine 0, cards 2>0)", "CPUs of machine 0: stall 70 ms, steal time 60 ms", "and 1 exceed",
	} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the text lacks %q:\n%s", expected, &text)
		}
	}
}

func TestProbeFailureIsStableOnlyBeforeAChangeOfItsPrefix(t *testing.T) {
	for changeTime, expected := range map[float64]float64{30: 0, 150: 1} {
		f := newFixture(t)
		f.addFlow(70, 20)
		f.Changes = []record.Change{{Time: getTime(changeTime), PrefixIndex: f.findPrefix()}}
		if actual := f.getResult().Measurements[StableProbeFailureCount]; actual != expected || !slices.Contains(f.listVerdicts(Violated), "Forwarding") {
			t.Errorf("change at %g s: %s is %g with the violations %v, expected %g and Forwarding", changeTime, StableProbeFailureCount, actual, f.listVerdicts(Violated), expected)
		}
	}
}
