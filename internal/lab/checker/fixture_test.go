package checker

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

var getTime = recordtest.GetTime

// fixture builds a synthetic record of a correct router. Times are in seconds.
type fixture struct {
	*record.Record
	t       *testing.T
	network *model.Network
}

// newFixture returns a router with a grace period of 20 s that converged at 1 s.
func newFixture(t *testing.T) *fixture {
	return newFixtureFromText(t, `
grace_period: 20s
workload: {ipv4_prefixes: 500}
routers: [{name: edge, card_count: 8, neighbors: [{count: 3}]}]`)
}

func newFixtureFromText(t *testing.T, topologyText string) *fixture {
	f := &fixture{t: t, Record: recordtest.New(t, topologyText)}
	f.network = model.NewNetwork(f.Topology, f.Universe)
	for neighbor := range f.Topology.Neighbors {
		f.BFDEvents = append(f.BFDEvents, record.BFDEvent{Neighbor: neighbor, Time: getTime(0), Up: true})
		f.addSession(neighbor, 1)
	}
	return f
}

func (f *fixture) addEvent(neighbor int, second float64, event record.SessionEvent) {
	event.Neighbor, event.Time = neighbor, getTime(second)
	f.SessionEvents = append(f.SessionEvents, event)
}

func (f *fixture) addSession(neighbor int, second float64) {
	families := route.NewFamilySet(route.IPv4)
	open := &emulator.OpenFlags{GracefulRestart: true, Notification: true, Families: families, Forwarding: families}
	for _, kind := range []emulator.EventKind{emulator.OpenSent, emulator.SessionEstablished, emulator.TableSent, emulator.EndOfRIBSent, emulator.EndOfRIBReceived} {
		f.addEvent(neighbor, second, record.SessionEvent{Kind: kind, Open: open})
	}
}

// addTakeover kills the processor at 100 s. Every neighbor but those in absent resends at 102 s.
func (f *fixture) addTakeover(absent ...int) {
	f.Faults = append(f.Faults, record.Fault{Kind: record.Takeover, Router: "edge", Start: getTime(100)})
	for neighbor := range f.Topology.Neighbors {
		f.addEvent(neighbor, 100.001, record.SessionEvent{Kind: emulator.ConnectionLost, Reason: emulator.ReasonClosed})
		if !slices.Contains(absent, neighbor) {
			f.addSession(neighbor, 102)
		}
	}
}

// addContinuation kills the processor of a router that is ready for nonstop routing
// at 100 s. The successor wins its epoch 10 ms later, and closes no connection.
func (f *fixture) addContinuation() {
	f.Faults = append(f.Faults, record.Fault{Kind: record.Takeover, Router: "edge", Start: getTime(100), NonstopRoutingReady: true})
	f.addEpochChange("edge", 100.01)
}

// addEpochChange adds the statuses of a router with nonstop routing whose second epoch starts at second.
func (f *fixture) addEpochChange(router string, second float64) {
	f.Statuses = append(f.Statuses,
		record.Status{Router: router, Time: getTime(2), LastTime: getTime(99.9), NonstopRouting: true, Epoch: fabric.Epoch{Counter: 1}},
		record.Status{Router: router, Time: getTime(second + 0.2), LastTime: f.End, NonstopRouting: true, Epoch: fabric.Epoch{Counter: 2}})
	f.RecoverySteps = append(f.RecoverySteps, record.RecoveryStep{Router: router, Name: api.EventEpochWon, Time: getTime(second)})
}

// addReconnection closes a connection at second, and completes the next one 2 s later.
func (f *fixture) addReconnection(neighbor int, second float64) {
	f.addEvent(neighbor, second, record.SessionEvent{Kind: emulator.ConnectionLost, Reason: emulator.ReasonClosed})
	f.addSession(neighbor, second+2)
}

// addExpiry is a takeover after which peer-0 never reconnects.
func (f *fixture) addExpiry() {
	f.Faults = append(f.Faults, record.Fault{
		Kind: record.BehaviorChange, Router: "edge", Port: "peer-0", Start: getTime(50), Behavior: workload.Behavior{NeverReconnect: true},
	})
	f.addTakeover(0)
}

// addDump adds the tables that the initial feeds give without the neighbors in absent.
func (f *fixture) addDump(second float64, absent ...uint32) *record.Dump {
	state, router := f.network.GetInitialState(), f.Topology.Routers[0]
	state.DownSessions[route.IPv4] = workload.NewBitset(len(f.network.Sessions))
	for _, neighbor := range absent {
		state.DownSessions[route.IPv4].Add(neighbor)
	}
	expected := f.network.NewModel(state)
	dump := record.Dump{Router: "edge", Start: getTime(second), End: getTime(second + 0.1), HasBackups: true, Stride: 1, Entries: []record.Entry{{}}}
	table := record.NeighborTable{Neighbor: 1, Held: make([]byte, f.Universe.Len()/8+1), Digests: make([]workload.Digest, f.Universe.Len()), DigestStride: 1}
	for index := range uint32(f.Universe.Len()) {
		solution := expected.Solve(f.network.GetDestination(index), nil)
		dump.Codes = append(dump.Codes, record.EntryCode(len(dump.Entries)))
		dump.Entries = append(dump.Entries, record.Entry{Port: solution.GetRoute(router).Port, Backup: solution.GetBackupPort(router), Source: solution.GetSource(router)})
		if sent := solution.GetAdvertisement(f.Topology.Neighbors[1]); sent != nil {
			table.Held[index/8] |= 1 << (index % 8)
			table.Digests[index] = sent.Digest()
		}
	}
	for slot := range router.Config.Chassis.CardCount {
		dump.Cards = append(dump.Cards, record.CardTable{Slot: slot, Differences: map[uint32]record.EntryCode{}})
	}
	dump.Neighbors = []record.NeighborTable{table}
	if len(absent) == 0 {
		dump.AdjRIBsIn = f.listAdjRIBsIn()
	}
	f.Dumps = append(f.Dumps, dump)
	return &f.Dumps[len(f.Dumps)-1]
}

// listAdjRIBsIn returns the initial feeds. That of peer-2 is only counted.
func (f *fixture) listAdjRIBsIn() (tables []record.AdjRIBIn) {
	for _, neighbor := range f.Topology.Neighbors {
		feed, table := f.Universe.NewFeed(neighbor.Feed), record.AdjRIBIn{Port: neighbor.Port, Digests: make([]workload.Digest, f.Universe.Len())}
		for index := range uint32(f.Universe.Len()) {
			if attributes := new(workload.Attributes); feed.Announces(index, workload.Initial) {
				feed.GetAttributes(index, workload.Initial, attributes)
				attributes.LocalPreference, attributes.HasLocalPreference = 100, true
				table.Digests[index] = record.GetPathDigest(attributes.Digest())
				table.PathCounts[route.IPv4]++
			}
		}
		tables = append(tables, table)
	}
	tables[2].Digests = nil
	return tables
}

// findSharedPrefix returns the index of a prefix that all neighbors announce, and whose best path is that of peer-0.
func (f *fixture) findSharedPrefix() uint32 {
	for index := uint32(0); ; index++ {
		selected := f.network.Initial.Solve(f.network.GetDestination(index), nil).GetRoute(f.Topology.Routers[0])
		if _, isSingleHomed := f.Universe.GetOwner(index); !isSingleHomed && selected.Egress == f.network.Sessions[0] {
			return index
		}
	}
}

// findPrefix returns the index of a /24 whose best path is that of peer-0.
func (f *fixture) findPrefix() uint32 {
	expected := f.network.Initial
	for index := uint32(0); ; index++ {
		destination := f.network.GetDestination(index)
		if destination.Prefix.Length == 24 && expected.Solve(destination, nil).GetRoute(f.Topology.Routers[0]).Port == "peer-0" {
			return index
		}
	}
}

// addWithdrawal makes peer-0 withdraw the prefix of findPrefix.
func (f *fixture) addWithdrawal(second float64) {
	f.Changes = append(f.Changes, record.Change{Time: getTime(second), PrefixIndex: f.findPrefix(), Variant: workload.Withdrawn})
}

func (f *fixture) addRouteEvent(second float64, action emulator.RouteAction) {
	f.RouteEvents = append(f.RouteEvents, record.RouteEvent{Time: getTime(second), PrefixIndex: f.findPrefix(), Neighbor: 1, Action: action})
}

// addFlow sends probes to the prefix of findPrefix from 50 s to 150 s. They
// arrive in two runs, with lostCount probes missing from gapStart on.
func (f *fixture) addFlow(gapStart float64, lostCount uint32) (secondRun *record.Arrival) {
	return f.addFlowTo(f.Universe.GetPrefix(f.findPrefix()).Addr(), gapStart, lostCount)
}

func (f *fixture) addFlowTo(destination netip.Addr, gapStart float64, lostCount uint32) (secondRun *record.Arrival) {
	const probesPerSecond, sentCount = 200, 20_000
	f.Flows = []record.Flow{{
		ID: 1, Ingress: 2, Destination: destination,
		Interval: time.Second / probesPerSecond, Start: getTime(50), End: getTime(149.995), SentCount: sentCount,
	}}
	firstLost := uint32((gapStart - 50) * probesPerSecond)
	for _, sequences := range [][2]uint32{{0, firstLost}, {firstLost + lostCount, sentCount}} {
		f.Arrivals = append(f.Arrivals, record.Arrival{
			Flow: 1, Egress: "edge/peer-0", TTL: record.InitialTTL - 1, FirstSequence: sequences[0], Count: sequences[1] - sequences[0],
			Start: getTime(50 + float64(sequences[0])/probesPerSecond), End: getTime(50 + float64(sequences[1]-1)/probesPerSecond),
		})
	}
	return &f.Arrivals[1]
}

func (f *fixture) getResult() *Result {
	result, err := Check(f.Record)
	if err != nil {
		f.t.Fatal(err)
	}
	for name := range result.Measurements {
		if !slices.Contains(MeasurementNames, name) {
			f.t.Errorf("MeasurementNames lacks %s", name)
		}
	}
	return result
}

// listVerdicts returns the names of the verdicts with outcome.
func (f *fixture) listVerdicts(outcome Outcome) (names []string) {
	for _, verdict := range f.getResult().Verdicts {
		if verdict.Outcome == outcome {
			names = append(names, verdict.Name)
			f.t.Log(verdict.Name, verdict.Summary, verdict.Evidence)
		}
	}
	return names
}
