package checker

import (
	"cmp"
	"testing"
	"time"

	"nsfr/internal/lab/record"
)

// The flow enters by card 2 and leaves by card 0, and card N is pinned to CPU 10+N.
func TestOnlyStallsOfAProbesCardsShortenItsDelay(t *testing.T) {
	newStall := func(cpu int, start, end float64) []record.MachineDelay {
		return []record.MachineDelay{
			{Kind: record.CPUStall, CPU: cpu, Start: getTime(start), End: getTime(end)},
			{Kind: record.StealTime, CPU: cpu, Start: getTime(end - 0.1), End: getTime(end + 0.15),
				Steal: getTime(end).Sub(getTime(start))},
		}
	}
	stall := newStall(12, 101.02, 101.09)[0]
	addSteal := func(machine int, start float64, steal time.Duration) []record.MachineDelay {
		return []record.MachineDelay{
			stall, {Kind: record.StealTime, Machine: machine, Start: getTime(start), End: getTime(start + 0.25), Steal: steal},
		}
	}
	for name, test := range map[string]struct {
		delays               []record.MachineDelay
		lostCount            uint32
		delay                time.Duration
		isUnpinned, expected bool
	}{
		"ingress card":      {delays: newStall(12, 101.02, 101.09), expected: true},
		"egress card":       {delays: newStall(10, 101.02, 101.09), expected: true},
		"half of the delay": {delays: newStall(12, 101.02, 101.051), delay: 60 * time.Millisecond, expected: true},
		"both in turn":      {delays: append(newStall(12, 101, 101.03), newStall(10, 101.05, 101.08)...), expected: true},
		"both at once":      {delays: append(newStall(12, 101, 101.03), newStall(10, 101, 101.03)...)},
		"no stall":          {},
		"short stall":       {delays: newStall(12, 101.02, 101.06)},
		"another card":      {delays: newStall(11, 101.02, 101.09)},
		"another time":      {delays: newStall(12, 101.2, 101.3)},
		"unpinned card":     {delays: newStall(12, 101.02, 101.09), isUnpinned: true},
		"lost probes":       {delays: newStall(12, 101, 101.2), lostCount: 11},
		"steal time is not": {delays: []record.MachineDelay{{Kind: record.StealTime, CPU: 12, Start: getTime(101), End: getTime(101.25)}}},
		// In these, the router may have caused the delay.
		"no steal time":          {delays: []record.MachineDelay{stall}},
		"little steal time":      {delays: addSteal(0, 101, 20*time.Millisecond)},
		"earlier steal time":     {delays: addSteal(0, 100.5, time.Second)},
		"another machine's":      {delays: addSteal(1, 101, time.Second)},
		"stall of under half":    {delays: newStall(12, 101.02, 101.04), delay: 60 * time.Millisecond},
		"stall before the probe": {delays: newStall(12, 101, 101.04), lostCount: 8, delay: 40 * time.Millisecond},
	} {
		delay := cmp.Or(test.delay, 90*time.Millisecond)
		f := newFixture(t)
		f.addContinuation()
		late := f.addFlow(101, test.lostCount)
		late.Start, late.InitialDelayIncrease = late.Start.Add(delay), delay
		for slot := range 8 {
			f.CardStatuses = append(f.CardStatuses,
				record.CardStatus{Router: "edge", Slot: slot, Start: getTime(2), End: getTime(2), PinnedCPU: new(10 + slot)})
		}
		if test.isUnpinned {
			f.CardStatuses = append(f.CardStatuses, record.CardStatus{Router: "edge", Slot: 2, Start: getTime(100), End: getTime(100)})
		}
		f.MachineDelays = test.delays
		result, err := CheckWithoutCardStalls(f.Record)
		if err != nil {
			t.Fatal(err)
		}
		if isHeld := result.Verdicts[0].Outcome == Held; isHeld != test.expected {
			t.Errorf("%s: P1 held is %t without the stalls, expected %t: %+v", name, isHeld, test.expected, result.Verdicts[0])
		}
		if verdict := f.getResult().Verdicts[0]; verdict.Outcome != Violated {
			t.Errorf("%s: Check gives %+v, expected a violation", name, verdict)
		}
	}
}
