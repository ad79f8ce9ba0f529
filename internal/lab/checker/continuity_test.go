package checker

import (
	"strings"
	"testing"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
)

// removeGracefulRestart removes the capability from the OPENs of peer-0.
func removeGracefulRestart(f *fixture) {
	for index, event := range f.SessionEvents {
		if event.Neighbor == 0 && event.Kind == emulator.OpenSent {
			f.SessionEvents[index].Open = &emulator.OpenFlags{}
		}
	}
}

func addFaultAndReconnection(fault record.Fault) func(*fixture) {
	return func(f *fixture) {
		fault.Router = "edge"
		f.Faults = append(f.Faults, fault)
		f.addReconnection(0, 100.5)
	}
}

// Each case adds observations to a takeover under nonstop routing at 100 s.
var continuationCases = []violationCase{
	{"no connection closes", "", func(f *fixture) { f.addDump(110) }},
	{"gap of 55 ms", "P1", func(f *fixture) { f.addFlow(100, 10) }},
	{"withdrawal without a change", "P2", func(f *fixture) { f.addRouteEvent(100.1, emulator.RouteWithdrawn) }},
	{"duplicate of a prefix in flight", "", func(f *fixture) { f.addWithdrawal(99.99); f.addRouteEvent(100.1, emulator.RouteRepeated) }},
	{"duplicate of a prefix that changed long before", "Advertisements", func(f *fixture) {
		f.Changes = []record.Change{{Time: getTime(50), PrefixIndex: f.findPrefix(), Variant: 1}}
		f.addRouteEvent(100.1, emulator.RouteRepeated)
	}},
	{"withdrawn route 4.9 s after the detection", "", func(f *fixture) { f.addWithdrawal(99.99); f.addDump(104.9) }},
	{"withdrawn route 5.1 s after the detection", "P3 Advertisements", func(f *fixture) { f.addWithdrawal(99.99); f.addDump(105.1) }},
	{"routes of a neighbor without graceful restart stay", "", func(f *fixture) { removeGracefulRestart(f); f.addDump(130) }},
	{"routes of a neighbor without graceful restart go", "P3 Advertisements", func(f *fixture) { removeGracefulRestart(f); f.addDump(130, 0) }},

	{"connection closes", "P2", func(f *fixture) { f.addReconnection(0, 100.02) }},
	{"connection without graceful restart closes", "P2", func(f *fixture) { f.addReconnection(0, 101); removeGracefulRestart(f) }},
	{"connection of an unready router closes", "", func(f *fixture) { f.Faults[0].NonstopRoutingReady = false; f.addReconnection(0, 100.02) }},
	{"restarted session delays P3", "", func(f *fixture) {
		f.Faults[0].NonstopRoutingReady = false
		f.addReconnection(0, 100.02)
		f.addWithdrawal(99.99)
		f.addDump(106.9)
	}},
	{"connection closes without CPU time", "", addFaultAndReconnection(record.Fault{Kind: record.Redundant, StarvesCPU: true, Start: getTime(90)})},
	{"connection closes after CPU time has returned", "P2", addFaultAndReconnection(record.Fault{Kind: record.Redundant, StarvesCPU: true, Start: getTime(90), End: getTime(95)})},
	{"connection closes without a standby", "", addFaultAndReconnection(record.Fault{Kind: record.StandbyOutage, Start: getTime(99.99)})},
	{"connection closes in a second failure", "", addFaultAndReconnection(record.Fault{Kind: record.Takeover, Start: getTime(100.4)})},
	{"connection stays without any processor", "P2", func(f *fixture) { f.Faults[0].Kind, f.Faults[0].End = record.ControlOutage, getTime(104) }},
	{"connection stays through a short outage", "", func(f *fixture) { f.Faults[0].Kind, f.Faults[0].End = record.ControlOutage, getTime(100.5) }},
}

func TestViolationsUnderNonstopRouting(t *testing.T) {
	runViolationCases(t, continuationCases, (*fixture).addContinuation)
}

func TestContinuedConnectionsExerciseThePromises(t *testing.T) {
	f := newFixture(t)
	f.addContinuation()
	f.addFlow(70, 0)
	f.addDump(110)
	if held := strings.Join(f.listVerdicts(Held), " "); held != "P1 P2 P3 BFD Forwarding Advertisements" {
		t.Errorf("held verdicts are %q", held)
	}
	if takeover := f.getResult().Takeovers[0]; !takeover.Complete || takeover.RecoverySeconds != 0.01 || takeover.ContinuedSessionCount != 3 {
		t.Errorf("takeover is %+v, expected 3 continued sessions after 0.01 s", takeover)
	}
}

func TestTakeoverCountsContinuedAndReconnectedSessions(t *testing.T) {
	f := newFixture(t)
	f.addContinuation()
	f.addReconnection(1, 101)
	result := f.getResult()
	if measured := result.Measurements; measured[ContinuedSessionCount] != 2 || measured[ReconnectedSessionCount] != 1 || measured[RecoveryTime] != 3 {
		t.Errorf("measurements are %v, expected 2 continued sessions and 1 that reconnected within 3 s", measured)
	}
}

func TestHelperRevealsTheReconnectionOfALink(t *testing.T) {
	for restartCount, expected := range []Outcome{Held, Violated} {
		f := newFixtureFromText(t, "{routers: [{name: edge}, {name: core}], links: [{between: [edge, core]}]}")
		f.addContinuation()
		port := f.Topology.Links[0].Ends[1].Port
		f.Statuses = append(f.Statuses,
			record.Status{Router: "core", Time: getTime(2), LastTime: getTime(99.8)},
			record.Status{Router: "core", Time: getTime(100.3), LastTime: f.End, RestartCounts: map[string]uint64{port: uint64(restartCount)}})
		if result := f.getResult(); result.Verdicts[1].Outcome != expected || result.Takeovers[0].ReconnectedSessionCount != restartCount {
			t.Errorf("with a restart count of %d, P2 is %+v and the takeover %+v", restartCount, result.Verdicts[1], result.Takeovers[0])
		}
	}
}

func TestMarkersReplaceTheRecoveryTimeOfTheirOwnTakeover(t *testing.T) {
	for _, test := range []struct {
		faultSecond, recoverySeconds, unobservedCount float64
		reconnects                                    bool
	}{{100, 0.4, 0, false}, {100, 3, 0, true}, {90, 0.01, 1, false}} {
		f := newFixtureFromText(t, "{workload: {ipv4_prefixes: 500, markers: true}, routers: [{name: edge, neighbors: [{count: 3}]}]}")
		f.addContinuation()
		if test.reconnects {
			f.addReconnection(1, 101)
		}
		f.Measurements = []record.Measurement{{Name: record.ObservedRecoveryTime, Router: "edge", Time: getTime(test.faultSecond),
			Value: 0.4}}
		measured := f.getResult().Measurements
		if measured[RecoveryTime] != test.recoverySeconds || measured[UnobservedTakeoverCount] != test.unobservedCount {
			t.Errorf("measurements for %+v are %v", test, measured)
		}
	}
}
