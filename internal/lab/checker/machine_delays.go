package checker

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// maxMachineDelay bounds the search for the delays that overlap a period.
const maxMachineDelay = time.Minute

// delayIndex holds the delays that concern each machine, ordered by their end.
// A link stall concerns both ends.
type delayIndex [][]record.MachineDelay

func newDelayIndex(saved *record.Record) delayIndex {
	index := make(delayIndex, saved.Topology.File.GetMachineCount())
	for _, delay := range sortByTime(saved.MachineDelays, func(delay record.MachineDelay) record.Time { return delay.End }) {
		index[delay.Machine] = append(index[delay.Machine], delay)
		if delay.Kind == record.LinkStall {
			index[delay.Sender] = append(index[delay.Sender], delay)
		}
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

// delayTotals is the time that one machine lost in a period.
type delayTotals struct {
	// cpuStall and steal belong to the worst CPU. networkStall belongs to the second
	// worst link, since the stall of only one may be that of its other end.
	cpuStall, networkStall, steal time.Duration
}

func (x delayIndex) getTotals(machine int, period interval) (totals delayTotals) {
	delays, stallsByCPU, stallsByLink := x[machine], map[int]time.Duration{}, map[[2]int]time.Duration{}
	first := sort.Search(len(delays), func(index int) bool { return delays[index].End >= period.start })
	for _, delay := range delays[first:] {
		if delay.End.Sub(period.end) > maxMachineDelay {
			break
		}
		switch overlap := period.getOverlap(interval{delay.Start, delay.End}); {
		case delay.Kind == record.CPUStall:
			stallsByCPU[delay.CPU] += overlap
			totals.cpuStall = max(totals.cpuStall, stallsByCPU[delay.CPU])
		case delay.Kind == record.LinkStall:
			stallsByLink[[2]int{delay.Sender, delay.Machine}] += overlap
		case overlap > 0:
			totals.steal = max(totals.steal, delay.Steal)
		}
	}
	if stalls := slices.Sorted(maps.Values(stallsByLink)); len(stalls) > 1 {
		totals.networkStall = stalls[len(stalls)-2]
	}
	return totals
}

// delayQuery selects the delays of the machines of some routers. It is evaluated only when needed.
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

// visitTotals omits the network if all routers are on one machine.
func (q delayQuery) visitTotals(visit func(machine int, totals delayTotals)) {
	machines := listMachines(q.routers)
	for _, machine := range machines {
		totals := q.index.getTotals(machine, q.period)
		if len(machines) == 1 {
			totals.networkStall = 0
		}
		if totals != (delayTotals{}) {
			visit(machine, totals)
		}
	}
}

// sumStalls adds the longer stall of each machine.
func (q delayQuery) sumStalls() (sum time.Duration) {
	q.visitTotals(func(_ int, totals delayTotals) { sum += max(totals.cpuStall, totals.networkStall) })
	return sum
}

func (q delayQuery) String() (text string) {
	q.visitTotals(func(machine int, totals delayTotals) {
		text += fmt.Sprintf("; machine %d: CPU stall %d ms, network stall %d ms, steal time %d ms",
			machine, totals.cpuStall.Milliseconds(), totals.networkStall.Milliseconds(), totals.steal.Milliseconds())
	})
	return text
}
