package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"nsfr/internal/record"
	"nsfr/internal/topology"
)

const (
	// maxDiagnosisCount bounds each list of a diagnosis.
	maxDiagnosisCount = 5
	// maxMachineDelay bounds the search for the delays that overlap a period.
	maxMachineDelay = time.Minute
)

// formatTime gives the time since the start of the record, and the time of day for searching logs.
func (t *timeline) formatTime(instant record.Time) string {
	return fmt.Sprintf("%.3f s (%s)", instant.Sub(t.record.Start).Seconds(), instant.Standard().UTC().Format("15:04:05.000Z"))
}

func (j *judge) measureMachineDelays() {
	for _, delay := range j.record.MachineDelays {
		if delay.Steal == 0 {
			j.raiseMeasurement(MaxMachineStall, getMilliseconds(delay.End.Sub(delay.Start)))
		}
	}
}

// findMachineDelay returns the most time for which one CPU of a machine stalled
// within period, and the largest sample of steal time that overlaps it.
func (t *timeline) findMachineDelay(machine int, period interval) (stall, steal time.Duration) {
	period = period.widen(t.record.ClockUncertainty)
	delays, stallsByCPU := t.machineDelays[machine], map[int]time.Duration{}
	first := sort.Search(len(delays), func(index int) bool { return delays[index].End >= period.start })
	for _, delay := range delays[first:] {
		if delay.End.Sub(period.end) > maxMachineDelay {
			break
		}
		if overlap := period.getOverlap(interval{delay.Start, delay.End}); delay.Steal == 0 {
			stallsByCPU[delay.CPU] += overlap
			stall = max(stall, stallsByCPU[delay.CPU])
		} else if overlap > 0 {
			steal = max(steal, delay.Steal)
		}
	}
	return stall, steal
}

// delayText describes the delays of some machines, but only if its violation is kept as evidence.
type delayText struct {
	timeline *timeline
	period   interval
	routers  []*topology.Router
}

func (t *timeline) newDelayText(period interval, routers ...*topology.Router) delayText {
	return delayText{t, period, routers}
}

func listMachines(routers []*topology.Router) (machines []int) {
	for _, router := range routers {
		if !slices.Contains(machines, router.Machine) {
			machines = append(machines, router.Machine)
		}
	}
	return machines
}

func (d delayText) String() (text string) {
	for _, machine := range listMachines(d.routers) {
		if stall, steal := d.timeline.findMachineDelay(machine, d.period); stall+steal > 0 {
			text += fmt.Sprintf("; machine %d had a CPU stall of %s and steal time of %s", machine, stall.Round(time.Millisecond), steal)
		}
	}
	return text
}

// gapDiagnosis collects the gaps that violate P1. It is safe for concurrent use.
type gapDiagnosis struct {
	mutex sync.Mutex
	gaps  []locatedGap
}

type locatedGap struct {
	Gap
	flow   fmt.Stringer
	path   trace
	delays delayText
}

func (g locatedGap) String() string {
	return fmt.Sprintf("probes %s had a gap of %s, with %d lost; path %s%s", g.flow, g.Duration, g.LostCount, g.path, g.delays)
}

// coincidesWithStall reports whether the gap exceeds the limit by less than the machines on its path stalled.
func (g locatedGap) coincidesWithStall() bool {
	remaining := g.Duration
	for _, machine := range listMachines(g.path.routers) {
		stall, _ := g.delays.timeline.findMachineDelay(machine, g.delays.period)
		remaining -= stall
	}
	return remaining <= probeGapLimit
}

func (d *gapDiagnosis) add(gap locatedGap) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.gaps = append(d.gaps, gap)
}

// describe says what the gaps have in common, and lists the longest if the evidence omits some.
func (d *gapDiagnosis) describe(history *timeline) (lines []string) {
	if len(d.gaps) == 0 {
		return nil
	}
	routerCounts, machineCounts, lossCount, stallCount := map[string]int{}, map[int]int{}, 0, 0
	for _, gap := range d.gaps {
		for _, router := range gap.path.routers {
			routerCounts[router.Name]++
		}
		for _, machine := range listMachines(gap.path.routers) {
			machineCounts[machine]++
		}
		if gap.LostCount > 0 {
			lossCount++
		} else if gap.coincidesWithStall() {
			stallCount++
		}
	}
	lines = append(lines, fmt.Sprintf("of %d gaps, %d lost probes, and %d others exceed the limit by less than a CPU stall on their path", len(d.gaps), lossCount, stallCount))
	if len(d.gaps) <= maxEvidenceCount {
		return lines
	}
	lines = append(lines, "gaps by router on the path: "+formatLargestCounts(routerCounts), "gaps by machine on the path: "+formatLargestCounts(machineCounts))
	slices.SortFunc(d.gaps, func(left, right locatedGap) int { return cmp.Compare(right.Duration, left.Duration) })
	for _, gap := range d.gaps[:maxDiagnosisCount] {
		lines = append(lines, fmt.Sprintf("among the longest, at %s: %s", history.formatTime(gap.Start), gap))
	}
	return lines
}

func formatLargestCounts[Key cmp.Ordered](counts map[Key]int) string {
	keys := slices.SortedFunc(maps.Keys(counts), func(left, right Key) int { return cmp.Or(counts[right]-counts[left], cmp.Compare(left, right)) })
	var parts []string
	for _, key := range keys[:min(len(keys), maxDiagnosisCount)] {
		parts = append(parts, fmt.Sprintf("%v has %d", key, counts[key]))
	}
	return strings.Join(parts, ", ")
}
