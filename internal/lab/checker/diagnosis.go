package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"nsfr/internal/lab/record"
)

// maxDiagnosisCount bounds each list of a diagnosis.
const maxDiagnosisCount = 5

// formatTime gives the time since the start of the record, and the time of day for searching logs.
func (t *timeline) formatTime(instant record.Time) string {
	return fmt.Sprintf("%.3f s (%s)", instant.Sub(t.record.Start).Seconds(), instant.ToTime().UTC().Format("15:04:05.000Z"))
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
	delays delayQuery
}

func (g locatedGap) String() string {
	return fmt.Sprintf("probes %s had a gap of %s, with %d lost; path %s%s", g.flow, g.Duration, g.LostCount, g.path, g.delays)
}

// isExplainedByStalls reports whether the gap exceeds the limit by no more than the stalls on its path.
func (g locatedGap) isExplainedByStalls() bool {
	stall := g.delays.sumStalls()
	return stall > 0 && g.Duration-stall <= probeGapLimit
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
		}
		if gap.isExplainedByStalls() {
			stallCount++
		}
	}
	lines = append(lines, fmt.Sprintf("of %d gaps that violate P1, %d lost probes, and %d exceed the limit by less than the CPU and network stalls on their path",
		len(d.gaps), lossCount, stallCount))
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
