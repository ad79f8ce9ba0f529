package backbonedemo

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

func TestAddFlowMeasuresTheLongestRunOfLostPackets(t *testing.T) {
	var packets []packetRecord
	for index, copyCount := range []int{0, 1, 0, 0, 0, 2, 0, 0} {
		packets = append(packets, packetRecord{sentAt: time.Unix(0, 0).Add(time.Duration(index) * PacketInterval), copyCount: copyCount})
	}
	packets[1].delay = time.Millisecond
	var result TrafficResult
	result.addFlow(packets)
	expected := TrafficResult{
		SentCount: 8, LostCount: 6, DuplicateCount: 1, LongestOutage: 3 * PacketInterval, LongestDelay: time.Millisecond,
	}
	if result != expected {
		t.Errorf("result %+v, expected %+v", result, expected)
	}
}

func TestJudgeNamesEachViolatedPromise(t *testing.T) {
	routers, links := newTopology()
	newObservation := func(counter uint64, connection, adjacency, lsp string) *observation {
		return &observation{
			statuses:    map[*router]api.Redundancy{routers[0]: {ProcessorRole: api.ProcessorRole{Epoch: fabric.Epoch{Counter: counter}}}},
			connections: map[string]string{connection: ""},
			adjacencies: map[string]string{"link": adjacency},
			lsps:        map[string]string{"id": lsp},
		}
	}
	kill, killBoth, cut := step{victims: routers[:1]}, step{victims: routers[:1], killsStandby: true}, step{link: links[0]}
	before, unchanged := newObservation(1, "old", "old", "old"), newObservation(2, "old", "old", "old")
	rerouted, reconnected := newObservation(1, "old", "new", "new"), newObservation(2, "new", "old", "old")
	for index, test := range []struct {
		step     step
		after    *observation
		traffic  TrafficResult
		expected []string
	}{
		{kill, unchanged, TrafficResult{}, nil},
		{kill, before, TrafficResult{}, []string{"a processor of edge1 takes over"}},
		{kill, unchanged, TrafficResult{LostCount: 1}, []string{"no packet is lost"}},
		{kill, unchanged, TrafficResult{DuplicateCount: 1}, []string{"no packet is duplicated"}},
		{kill, reconnected, TrafficResult{}, []string{"no BGP connection closes"}},
		{kill, newObservation(2, "old", "new", "old"), TrafficResult{}, []string{"no adjacency or LSP changes"}},
		{killBoth, newObservation(2, "old", "old", "new"), TrafficResult{}, []string{"no adjacency or LSP changes"}},
		{killBoth, reconnected, TrafficResult{}, nil},
		{cut, rerouted, TrafficResult{LostCount: 10, LongestOutage: RepairLimit}, nil},
		{cut, rerouted, TrafficResult{LostCount: 11, LongestOutage: RepairLimit + 1}, []string{"traffic is back within 50ms"}},
		{cut, reconnected, TrafficResult{}, []string{"no BGP connection closes", "only the adjacency of that link changes"}},
	} {
		if violations := test.step.judge(before, test.after, test.traffic).Violations; !slices.Equal(violations, test.expected) {
			t.Errorf("case %d: violations %q, expected %q", index, violations, test.expected)
		}
	}
}
