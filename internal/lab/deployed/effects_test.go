package deployed

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
)

func getTime(seconds int64) record.Time { return record.TimeOf(time.Unix(seconds, 0)) }

func TestSessionEffects(t *testing.T) {
	newEvent := func(seconds int64, kind emulator.EventKind, reason emulator.Reason) emulator.Event {
		return emulator.Event{Time: time.Unix(seconds, 0).UnixNano(), Kind: kind, Reason: reason}
	}
	loseTwice := func(firstReason emulator.Reason) []emulator.Event {
		return []emulator.Event{
			newEvent(2, emulator.ConnectionLost, firstReason), newEvent(3, emulator.OpenSent, ""),
			newEvent(4, emulator.SessionEstablished, ""), newEvent(5, emulator.ConnectionLost, emulator.ReasonClosed),
		}
	}
	type kinds = []EffectKind
	cut := []record.Time{getTime(1)}
	bfdEvents := []record.BFDEvent{{Time: getTime(2)}, {Time: getTime(3), Up: true}, {Time: getTime(4)}}
	handshakes := []emulator.Event{newEvent(1, emulator.OpenSent, ""), newEvent(2, emulator.OpenSent, "")}
	for name, test := range map[string]struct {
		history  sessionHistory
		expected []EffectKind
	}{
		"two closes":                {sessionHistory{events: loseTwice(emulator.ReasonClosed)}, kinds{ConnectionReset, ConnectionReset}},
		"own reset and a close":     {sessionHistory{events: loseTwice(emulator.ReasonOwnReset)}, kinds{ConnectionReset}},
		"a cut explains one close":  {sessionHistory{events: loseTwice(emulator.ReasonBFDDown), linkCuts: cut}, kinds{ConnectionReset}},
		"a cut explains one outage": {sessionHistory{bfdEvents: bfdEvents, linkCuts: cut}, kinds{BFDFailure}},
		"repeated handshake":        {sessionHistory{events: handshakes}, kinds{HandshakeReset}},
	} {
		var found kinds
		for _, effect := range test.history.findEffects() {
			found = append(found, effect.Kind)
		}
		if !slices.Equal(found, test.expected) {
			t.Errorf("%s: effects are %v, expected %v", name, found, test.expected)
		}
	}
}

func TestLongestOutage(t *testing.T) {
	flow := record.Flow{Interval: time.Millisecond, SentCount: 100}
	newRun := func(egress string, first, count uint32) record.Arrival {
		return record.Arrival{Egress: egress, FirstSequence: first, Count: count}
	}
	late := record.Arrival{Egress: "a", FirstSequence: 50, Count: 50, InitialDelayIncrease: 60 * time.Millisecond}
	for name, test := range map[string]struct {
		arrivals             []record.Arrival
		expectedMilliseconds int64
	}{
		"nothing lost":    {[]record.Arrival{newRun("a", 0, 100)}, 0},
		"nothing arrived": {nil, 100},
		"gap":             {[]record.Arrival{newRun("a", 70, 30), newRun("a", 0, 10)}, 60},
		"lost end":        {[]record.Arrival{newRun("a", 0, 45)}, 55},
		"wrong neighbor":  {[]record.Arrival{newRun("a", 0, 10), newRun("b", 10, 70), newRun("a", 80, 20)}, 70},
		"duplicates":      {[]record.Arrival{newRun("a", 0, 90), newRun("a", 10, 1), newRun("a", 90, 10)}, 0},
		"loss and delay":  {[]record.Arrival{newRun("a", 0, 48), late}, 62},
	} {
		var longest time.Duration
		for _, found := range findOutages(flow, test.arrivals) {
			longest = max(longest, found.duration)
		}
		if longest.Milliseconds() != test.expectedMilliseconds {
			t.Errorf("%s: the longest outage is %s, expected %d ms", name, longest, test.expectedMilliseconds)
		}
	}
}

func TestDifferencesCoverPresenceAndSampledAttributes(t *testing.T) {
	first := emulator.Snapshot{Held: workload.Bitset{0b001011}, Digests: []workload.Digest{1, 2, 3}, DigestStride: 2, DigestOffset: 1}
	second := emulator.Snapshot{Held: workload.Bitset{0b011010}, Digests: []workload.Digest{1, 9, 9}, DigestStride: 2, DigestOffset: 1}
	if indexes, expected := findDifferences(first, second), []uint32{0, 3, 4}; !slices.Equal(indexes, expected) {
		t.Errorf("the differing indexes are %v, expected %v", indexes, expected)
	}
}
