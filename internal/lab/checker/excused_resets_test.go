package checker

import (
	"slices"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/bgp"
)

// addHardReset makes the router end the session of neighbor at 101 s. It returns 2 s later.
func (f *fixture) addHardReset(neighbor int, cause *bgp.ErrorCode) {
	f.addEvent(neighbor, 101, record.SessionEvent{Kind: emulator.NotificationReceived, Code: 6, Subcode: 9, ResetCause: cause})
	f.addEvent(neighbor, 101, record.SessionEvent{Kind: emulator.ConnectionLost, Reason: emulator.ReasonNotification})
	f.addEvent(neighbor, 101, record.SessionEvent{Kind: emulator.SessionDown, Reason: emulator.ReasonNotification})
	f.addSession(neighbor, 103)
}

// commitPrefixLimit sets maximum_prefixes for every session of the first router at 100 s.
func (f *fixture) commitPrefixLimit(limit int) {
	settings := *f.Topology.Routers[0].Config
	settings.Neighbors = slices.Clone(settings.Neighbors)
	for index := range settings.Neighbors {
		settings.Neighbors[index].MaximumPrefixes.IPv4, settings.Neighbors[index].MaximumPrefixes.IPv6 = limit, limit
	}
	text, err := yamlfile.Marshal(&settings)
	if err != nil {
		f.t.Fatal(err)
	}
	f.Reconfigurations = append(f.Reconfigurations, record.Reconfiguration{Router: "edge", Start: getTime(100), End: getTime(100.1), ConfigText: string(text)})
}

func TestOnlyAnExceededLimitExplainsAHardReset(t *testing.T) {
	newEdit := func(limit int, cause *bgp.ErrorCode) func(*fixture) {
		return func(f *fixture) { f.commitPrefixLimit(limit); f.addHardReset(0, cause) }
	}
	runViolationCases(t, []violationCase{
		{"exceeded limit", "", newEdit(10, new(bgp.MaximumPrefixesReached))},
		{"exceeded limit in a record without causes", "", newEdit(10, nil)},
		{"another cause", "P2", newEdit(10, new(bgp.AdministrativeReset))},
		{"no cause", "P2", newEdit(10, new(bgp.ErrorCode(0)))},
		{"cause of a limit that has its default", "P2", newEdit(10, new(bgp.OutOfResources))},
		{"limit above the feed and below the workload", "P2", newEdit(509, new(bgp.MaximumPrefixesReached))},
	}, func(*fixture) {})
}

func TestOnlyAnExceededLimitExplainsTheLossOfALink(t *testing.T) {
	for _, test := range []struct {
		limit       int
		ceases      map[string]bgp.ErrorCode
		isViolation bool
	}{
		{10, map[string]bgp.ErrorCode{"core": bgp.MaximumPrefixesReached}, false},
		{10, nil, true},
		{510, map[string]bgp.ErrorCode{"core": bgp.MaximumPrefixesReached}, true},
	} {
		f := newFixtureFromText(t, "{workload: {ipv4_prefixes: 500}, routers: [{name: edge}, {name: core, neighbors: [{count: 3}]}], links: [between: [edge, core]]}")
		f.commitPrefixLimit(test.limit)
		for router, port := range map[string]string{"edge": "core", "core": "edge"} {
			f.Statuses = append(f.Statuses, record.Status{Router: router, Time: getTime(2), LastTime: getTime(99.9)}, record.Status{
				Router: router, Time: getTime(100.2), LastTime: f.End, PendingPorts: []string{port}, FlapCounts: map[string]uint64{port: 1}, LimitCeases: test.ceases,
			})
		}
		if violated := f.listVerdicts(Violated); slices.Contains(violated, "P2") != test.isViolation {
			t.Errorf("violated verdicts for %+v are %v", test, violated)
		}
	}
}

// In each case, the router resets peer-1 on card 1 during a degradation.
func TestDegradationExplainsOnlyTheResetsThatItConcerns(t *testing.T) {
	newEdit := func(slots []int, concurrent ...record.Fault) func(*fixture) {
		return func(f *fixture) {
			f.Faults[0].IsConfined = true
			for _, slot := range slots {
				f.Faults[0].ImpairedCards = f.Faults[0].ImpairedCards.With(fabric.CardMember(slot))
			}
			for _, fault := range concurrent {
				fault.Router, fault.Start, fault.End = "edge", getTime(91), getTime(92)
				f.Faults = append(f.Faults, fault)
			}
		}
	}
	runViolationCases(t, []violationCase{
		{"whole router", "", func(*fixture) {}},
		{"its port", "", func(f *fixture) { f.Faults[0].Port = "peer-1" }},
		{"another port", "P2", func(f *fixture) { f.Faults[0].Port = "peer-0" }},
		{"its card", "", newEdit([]int{1})},
		{"other cards", "P2", newEdit([]int{0, 2, 3})},
		{"too many cards for a majority", "", newEdit([]int{0, 2, 3, 4})},
		{"another card and the standby", "P2", newEdit([]int{0}, record.Fault{Kind: record.StandbyOutage})},
		{"another card and a second fault", "", newEdit([]int{0}, record.Fault{Kind: record.CardOutage, Card: 2})},
		{"another card with two faults", "P2", newEdit([]int{0}, record.Fault{Kind: record.Degradation, IsConfined: true, ImpairedCards: fabric.MemberSet(0).With(fabric.CardMember(0))})},
		{"another card and a soft clear", "P2", newEdit([]int{0}, record.Fault{Kind: record.Redundant, Port: "peer-1"})},
		{"the active processor", "P2", newEdit(nil)},
		{"the active processor, which resigns", "P2", newEdit(nil, record.Fault{Kind: record.Takeover, IsResignation: true})},
		{"both processors", "", newEdit(nil, record.Fault{Kind: record.StandbyOutage})},
	}, func(f *fixture) {
		f.Faults = []record.Fault{{Kind: record.Degradation, Router: "edge", Start: getTime(90), End: getTime(110)}}
		f.addHardReset(1, new(bgp.AdministrativeReset))
	})
}

func TestMeasurementsThatNoLatenessExplains(t *testing.T) {
	for name, test := range map[string]struct {
		edit                       func(*fixture)
		lostProbeCount, resetCount float64
	}{
		"delayed probes": {edit: addDelay},
		"lost probes":    {edit: func(f *fixture) { f.addFlow(101, 3) }, lostProbeCount: 3},
		"lost probes of a changed prefix": {edit: func(f *fixture) {
			f.addFlow(101, 3)
			f.Changes = []record.Change{{Time: getTime(30), PrefixIndex: f.findPrefix()}}
		}},
		"missed deadline": {edit: func(f *fixture) {
			f.addEvent(1, 120, record.SessionEvent{Kind: emulator.SessionDown, Reason: emulator.ReasonDeadline})
		}},
		"closed connection": {edit: func(f *fixture) { f.addReconnection(0, 200) }, resetCount: 1},
		"F bit clear": {edit: func(f *fixture) {
			f.addEvent(0, 102, record.SessionEvent{Kind: emulator.RoutesSwept, Reason: emulator.ReasonNoForwarding, Count: 5})
		}, resetCount: 1},
	} {
		f := newFixture(t)
		f.addTakeover()
		test.edit(f)
		if actual := f.getResult().Measurements; actual[StableLostProbeCount] != test.lostProbeCount || actual[UnexplainedResetCount] != test.resetCount {
			t.Errorf("%s: %g lost probes and %g resets, expected %g and %g", name, actual[StableLostProbeCount], actual[UnexplainedResetCount], test.lostProbeCount, test.resetCount)
		}
	}
}
