package record_test

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const twoMachines = `
machine_count: 2
workload: {ipv4_prefixes: 1000}
routers:
  - {name: west, neighbors: [{count: 2}]}
  - {name: east, machine: 1, neighbors: [{count: 2}]}
links: [{between: [west, east]}]
`

func save(t *testing.T, recorder *record.Recorder) (directory string) {
	t.Helper()
	directory = t.TempDir()
	if err := recorder.Save(directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

// Each slice of Record gets one event, so a slice without a stream fails.
func TestEveryStreamSurvivesSaveAndLoad(t *testing.T) {
	events := recordtest.New(t, twoMachines)
	var names []string
	for field, value := range reflect.ValueOf(events).Elem().Fields() {
		if value.Kind() == reflect.Slice && value.IsNil() {
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
			names = append(names, field.Name)
		}
	}
	for index := range 100_000 {
		events.Changes = append(events.Changes, record.Change{
			Time: recordtest.GetTime(float64(index % 777)), PrefixIndex: uint32(index * 40_000), Neighbor: uint16(index), Variant: workload.Withdrawn,
		})
	}
	for index, destination := range []string{"192.0.2.1", "2001:db8::1", "ff02::ffff:ffff:ffff:ffff"} {
		id, start, end := record.FlowID(7<<32-index), recordtest.GetTime(9.000001-float64(index)), recordtest.GetTime(9.5)
		events.Flows = append(events.Flows, record.Flow{
			ID: id, Ingress: 3, Destination: netip.MustParseAddr(destination), Interval: 1234, Single: true, Start: start, End: end, SentCount: 5,
		})
		events.Arrivals = append(events.Arrivals, record.Arrival{
			Flow: id, Egress: []string{"west/peer-0", "east/peer-1", "east/host"}[index], TTL: 63, FirstSequence: 4, Count: 2, Start: start, End: end,
			MaxDelayIncrease: time.Microsecond, InitialDelayIncrease: time.Second,
		})
	}
	recorder := recordtest.NewRecorder(events, 0)
	recorder.Add(events)
	loaded, err := record.Load(save(t, recorder))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		getField := func(source *record.Record) any { return reflect.ValueOf(source).Elem().FieldByName(name).Interface() }
		if !reflect.DeepEqual(getField(loaded), getField(events)) {
			t.Errorf("loaded %s differ from the saved ones", name)
		}
	}
}

func TestPredictedChangesAreSmallAndLossless(t *testing.T) {
	events := recordtest.New(t, twoMachines)
	router := events.Topology.Routers[1]
	churn := workload.NewChurn([]*workload.Feed{events.Universe.NewFeed(router.Neighbors[0].Feed), events.Universe.NewFeed(router.Neighbors[1].Feed)}, 5)
	drawn := churn.WithdrawBestPaths(20)
	for range 20_000 {
		change, _ := churn.Next()
		drawn = append(drawn, change)
	}
	drawn[1000].Index++ // The prediction of this change is wrong.
	for _, change := range append(drawn, churn.WithdrawBestPaths(5)...) {
		events.Changes = append(events.Changes, record.Change{PrefixIndex: change.Index, Neighbor: change.Feed, Variant: change.Variant})
	}
	recorder := recordtest.NewRecorder(events, 0)
	recorder.Add(events)
	recorder.SetChurnHistory(router, churn.GetHistory())
	save(t, recorder) // Saving must leave the recorder's changes intact.
	directory := save(t, recorder)
	if loaded, err := record.Load(directory); err != nil || !slices.Equal(loaded.Changes, events.Changes) {
		t.Errorf("Load returned %v, or changes that differ from the saved ones", err)
	}
	if content, err := os.ReadFile(filepath.Join(directory, "record-0", "changes.columns.gz")); err != nil || len(content) > len(drawn)/2 {
		t.Errorf("%d changes take %d bytes (%v), expected under half a byte each", len(drawn), len(content), err)
	}
}

func TestRecordsOfEarlierVersionsLoad(t *testing.T) {
	for _, directory := range []string{"testdata/version-1", "testdata/version-2", "testdata/version-3"} {
		loaded, err := record.Load(directory)
		if err != nil || len(loaded.Flows) == 0 || len(loaded.Arrivals) == 0 || len(loaded.Changes) == 0 {
			t.Fatalf("Load of %s returned %v, or a record without flows, arrivals or changes", directory, err)
		}
		if first := loaded.Changes[0]; first.Time < loaded.Start || first.Time > loaded.End {
			t.Errorf("first change %+v of %s lies outside the run", first, directory)
		}
	}
}

func TestLoadMovesMachinesOntoOneClock(t *testing.T) {
	empty := recordtest.New(t, twoMachines)
	second := recordtest.NewRecorder(empty, 1)
	second.AddClockSample(record.ClockSample{Offset: 10 * time.Second, Uncertainty: time.Millisecond})
	second.AddClockSample(record.ClockSample{Offset: 10*time.Second + 4*time.Millisecond, Uncertainty: time.Millisecond})
	second.AddFault(record.Fault{Kind: record.Takeover, Router: "east", Start: recordtest.GetTime(1)})
	second.Add(&record.Record{Changes: []record.Change{{Time: recordtest.GetTime(1)}}})
	merged, err := record.Load(save(t, recordtest.NewRecorder(empty, 0)), save(t, second))
	if err != nil {
		t.Fatal(err)
	}
	expected := recordtest.GetTime(11.002)
	if fault := merged.Faults[0]; fault.Start != expected || fault.End != 0 || merged.Changes[0].Time != expected {
		t.Errorf("fault is %+v and change %+v, expected time %d and no end", fault, merged.Changes[0], expected)
	}
	if merged.ClockUncertainty != 6*time.Millisecond || len(merged.Machines) != 2 {
		t.Errorf("uncertainty is %s for machines %v, expected 6ms for two", merged.ClockUncertainty, merged.Machines)
	}
}

func TestLoadRejectsUnusableRecords(t *testing.T) {
	empty := recordtest.New(t, twoMachines)
	saveEdited := func(name string, edit func([]byte) []byte) string {
		directory := save(t, recordtest.NewRecorder(empty, 0))
		path := filepath.Join(directory, "record-0", name)
		content, err := os.ReadFile(path)
		if err != nil || os.WriteFile(path, edit(content), 0o600) != nil {
			t.Fatalf("editing %s failed", path)
		}
		return directory
	}
	valid := save(t, recordtest.NewRecorder(empty, 0))
	other := recordtest.NewRecorder(recordtest.New(t, twoMachines+"name: other"), 1)
	other.AddClockSample(record.ClockSample{})
	for expected, directories := range map[string][]string{
		"contain no record.json": {t.TempDir()},
		"has a second record":    {valid, valid},
		"has no clock sample":    {save(t, recordtest.NewRecorder(empty, 1))},
		"differs from that of":   {valid, save(t, other)},
		"dumps.jsonl.gz":         {saveEdited("dumps.jsonl.gz", func(content []byte) []byte { return content[:len(content)-3] })},
		"record version is 9": {saveEdited("record.json", func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"version":4`), []byte(`"version":9`), 1)
		})},
	} {
		if _, err := record.Load(directories...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestDumpKeepsDifferencesAndForeignRoutes(t *testing.T) {
	empty := recordtest.New(t, twoMachines)
	recorder, source := recordtest.NewRecorder(empty, 0), netip.MustParseAddr("192.0.2.1")
	directory := fib.Directory{
		Ports:     map[route.PortID]string{route.FirstPort: "peer-0", route.FirstPort + 1: "peer-1"},
		Neighbors: map[route.SourceID]fib.Neighbor{route.FirstNeighborSource: {Address: source}},
	}
	foreign := route.MustParsePrefix("192.0.2.0/24")
	routes := []route.Change{
		{Prefix: foreign, Entry: route.Entry{Source: route.LocalSource, Port: route.DiscardPort}},
		{Prefix: empty.Universe.GetPrefix(7), Entry: route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort, Backup: route.FirstPort + 1, Stale: true}},
	}
	builder := recorder.BeginDump(empty.Topology.Routers[0], 0)
	for slot, held := range [][]route.Change{routes, routes[:1], routes} {
		if err := builder.AddCard(slot, fib.Snapshot{Directory: directory, Routes: fib.EncodeChanges(held)}); err != nil {
			t.Fatal(err)
		}
	}
	builder.Finish()
	dump := recorder.GetRecord().Dumps[0]
	if entry, expected := dump.Entries[dump.Codes[7]], (record.Entry{Port: "peer-0", Backup: "peer-1", Source: source, Stale: true}); entry != expected {
		t.Errorf("entry 7 is %+v, expected %+v", entry, expected)
	}
	if entry := dump.Entries[dump.Cards[1].Foreign[foreign.NetIP()]]; entry.Port != record.DiscardPort {
		t.Errorf("entry of %s is %+v, expected a discard route", foreign, entry)
	}
	first, second, third := dump.Cards[0], dump.Cards[1], dump.Cards[2]
	if !reflect.DeepEqual(second.Differences, map[uint32]record.EntryCode{7: 0}) || second.Digest == first.Digest || third.Digest != first.Digest {
		t.Errorf("cards are %+v, expected only card 1 to differ, at position 7", dump.Cards)
	}
}

func TestRecorderDropsRepetitions(t *testing.T) {
	empty := recordtest.New(t, twoMachines)
	recorder, router := recordtest.NewRecorder(empty, 0), empty.Topology.Routers[0]
	summary := &api.BGPSummary{Neighbors: []api.Neighbor{{Port: "east"}, {Port: "peer-0"}}}
	for second := range 3 {
		recorder.AddStatus(router, recordtest.GetTime(float64(second)).ToTime(), &api.Redundancy{}, summary, api.ISISDatabase{})
	}
	recorder.AddStatus(router, recordtest.GetTime(3).ToTime(), nil, nil, api.ISISDatabase{})
	log := emulator.Log{Routes: []emulator.RouteEvent{{Time: 1, Index: 5}}}
	recorder.AddSpeakerLogs(router, []emulator.Log{log, {Routes: slices.Repeat(log.Routes, 5)}})

	recorded := recorder.GetRecord()
	if statuses := recorded.Statuses; len(statuses) != 2 || statuses[0].LastTime != recordtest.GetTime(2) ||
		!reflect.DeepEqual(statuses[0].PendingPorts, []string{"east"}) || !statuses[1].Unreachable {
		t.Errorf("statuses are %+v, expected one with port east pending until 2 s and one unreachable", statuses)
	}
	if len(recorded.RouteEvents) != 2 {
		t.Errorf("route events are %+v, expected two", recorded.RouteEvents)
	}
}

func TestAbortOfOneMachineEndsTheMergedRecord(t *testing.T) {
	empty, earlier := recordtest.New(t, twoMachines), record.Now().Add(-time.Minute)
	first, second := recordtest.NewRecorder(empty, 0), recordtest.NewRecorder(empty, 1)
	first.Abort()
	later := record.Now() + 1
	second.AddClockSample(record.ClockSample{})
	second.Add(&record.Record{
		SessionEvents: []record.SessionEvent{{Time: earlier}, {Time: later}}, Flows: []record.Flow{{Start: earlier, End: later}, {Start: later, End: later}},
	})
	merged, err := record.Load(save(t, first), save(t, second))
	if err != nil {
		t.Fatal(err)
	}
	if len(merged.SessionEvents) != 1 || len(merged.Flows) != 1 || merged.Flows[0].End >= later {
		t.Errorf("events are %+v and flows %+v, expected one of each before %d", merged.SessionEvents, merged.Flows, later)
	}
}

func TestArrivalsEndWhenTheirMachineSaves(t *testing.T) {
	empty := recordtest.New(t, twoMachines)
	first, second := recordtest.NewRecorder(empty, 0), recordtest.NewRecorder(empty, 1)
	second.AddClockSample(record.ClockSample{Offset: time.Minute})
	merged, err := record.Load(save(t, first), save(t, second))
	if err != nil {
		t.Fatal(err)
	}
	if ends, now := merged.ArrivalEnds, record.Now(); ends[0] == 0 || ends[0] > now || ends[1] < now {
		t.Errorf("ArrivalEnds is %v, expected machine 0 before %d and machine 1 after it", ends, now)
	}
}

func TestOnlyLargeFleetsAreSampled(t *testing.T) {
	for _, test := range []struct {
		routerCount, prefixCount int
		stride                   uint32
	}{{1, 10_000_000, 1}, {24, 100_000, 1}, {48, 1_000_000, 128}, {400, 1_000_000, 1024}} {
		network := &topology.Topology{Routers: make([]*topology.Router, test.routerCount)}
		if sampling := record.ChooseSampling(network, test.prefixCount); sampling.Stride != test.stride {
			t.Errorf("stride is %d for %+v", sampling.Stride, test)
		}
	}
}

func TestAttributeSampleDiffersByNeighborAndSeed(t *testing.T) {
	sampling := record.Sampling{Stride: 2, DigestStride: 8}
	var byNeighbor, bySeed []int
	for index := range 4 {
		byNeighbor = append(byNeighbor, sampling.GetDigestOffset(&topology.Neighbor{Index: index}, 0))
		bySeed = append(bySeed, sampling.GetDigestOffset(&topology.Neighbor{}, uint64(index)))
	}
	if expected := []int{0, 2, 4, 6}; !slices.Equal(byNeighbor, expected) || !slices.Equal(bySeed, expected) {
		t.Errorf("the offsets are %v by neighbor and %v by seed, expected %v", byNeighbor, bySeed, expected)
	}
}
