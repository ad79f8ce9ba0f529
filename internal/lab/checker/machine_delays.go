package checker

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// maxMachineDelay bounds the search for the delays that overlap a period.
const maxMachineDelay = time.Minute

// delaySource is the CPUs of a machine if sender equals receiver, and otherwise
// one direction of the network between two machines.
type delaySource struct{ sender, receiver int }

func (s delaySource) String() string {
	if s.sender == s.receiver {
		return fmt.Sprintf("CPUs of machine %d", s.sender)
	}
	return fmt.Sprintf("network from machine %d to %d", s.sender, s.receiver)
}

// delayIndex holds the delays of each source, ordered by their end.
type delayIndex map[delaySource][]record.MachineDelay

func newDelayIndex(saved *record.Record) delayIndex {
	index := delayIndex{}
	for _, delay := range sortByTime(saved.MachineDelays, func(delay record.MachineDelay) record.Time { return delay.End }) {
		source := delaySource{delay.Machine, delay.Machine}
		if delay.Kind == record.LinkStall {
			source.sender = delay.Sender
		}
		index[source] = append(index[source], delay)
	}
	return index
}

func (c *checker) measureMachineDelays() {
	names := map[record.DelayKind]string{record.CPUStall: MaxMachineStall, record.LinkStall: MaxLinkStall}
	for _, delay := range c.record.MachineDelays {
		if name, found := names[delay.Kind]; found {
			c.raiseMeasurement(name, getMilliseconds(delay.End.Sub(delay.Start)))
		}
	}
}

// delayQuery selects the delays along a path of routers. It is evaluated only when needed.
type delayQuery struct {
	index   delayIndex
	period  interval
	routers []*topology.Router
}

func (c *checker) newDelayQuery(period interval, routers ...*topology.Router) delayQuery {
	return delayQuery{c.delays, period.widen(c.record.ClockUncertainty), routers}
}

func listMachines(routers []*topology.Router) (machines []int) {
	for _, router := range routers {
		if !slices.Contains(machines, router.Machine) {
			machines = append(machines, router.Machine)
		}
	}
	return machines
}

// listSources returns the machines of the routers, and the links between successive ones.
func (q delayQuery) listSources() (sources []delaySource) {
	for index, router := range q.routers {
		for _, sender := range []int{q.routers[max(index-1, 0)].Machine, router.Machine} {
			if source := (delaySource{sender, router.Machine}); !slices.Contains(sources, source) {
				sources = append(sources, source)
			}
		}
	}
	return sources
}

// listDelays returns the delays of source that overlap the period.
func (q delayQuery) listDelays(source delaySource) (overlapping []record.MachineDelay) {
	delays := q.index[source]
	for _, delay := range delays[sort.Search(len(delays), func(index int) bool { return delays[index].End > q.period.start }):] {
		if delay.End.Sub(q.period.end) > maxMachineDelay {
			break
		}
		if delay.Start < q.period.end {
			overlapping = append(overlapping, delay)
		}
	}
	return overlapping
}

// getTotals returns the time that source lost in the period. Of a machine, the worst CPU counts.
func (q delayQuery) getTotals(source delaySource) (stall, steal time.Duration) {
	stallsByCPU := map[int]time.Duration{}
	for _, delay := range q.listDelays(source) {
		if steal = max(steal, delay.Steal); delay.Kind != record.StealTime {
			stallsByCPU[delay.CPU] += q.period.getOverlap(interval{delay.Start, delay.End})
			stall = max(stall, stallsByCPU[delay.CPU])
		}
	}
	return stall, steal
}

// sumStalls adds the stalls of all sources.
func (q delayQuery) sumStalls() (sum time.Duration) {
	for _, source := range q.listSources() {
		stall, _ := q.getTotals(source)
		sum += stall
	}
	return sum
}

// findStall returns the start of the first stall in the period that lasted for minimum or longer.
func (q delayQuery) findStall(minimum time.Duration) (start record.Time, found bool) {
	start = maxTime
	for _, source := range q.listSources() {
		for _, delay := range q.listDelays(source) {
			if delay.Kind != record.StealTime && delay.End.Sub(delay.Start) >= minimum {
				start = min(start, delay.Start)
			}
		}
	}
	return start, start != maxTime
}

func (q delayQuery) String() (text string) {
	for _, source := range q.listSources() {
		stall, steal := q.getTotals(source)
		if stall > 0 || steal > 0 {
			text += fmt.Sprintf("; %s: stall %d ms", source, stall.Milliseconds())
		}
		if steal > 0 {
			text += fmt.Sprintf(", steal time %d ms", steal.Milliseconds())
		}
	}
	return text
}
