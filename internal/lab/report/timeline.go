package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/record"
)

const (
	rowHeight   = 11
	graphHeight = 70
	// maxResendCount is the number of sessions that a timeline shows. The slowest are chosen.
	maxResendCount = 64
	// gapLimitMilliseconds is the limit of P1.
	gapLimitMilliseconds = 50
)

var stepNames = strings.NewReplacer("end_of_rib", "End-of-RIB", "fib", "FIB", "_", " ")

// drawFaults draws one row for each kind of fault. It returns nil if there is none.
func drawFaults(saved *record.Record, takeovers []checker.Takeover) *drawing {
	if len(saved.Faults) == 0 {
		return nil
	}
	const height = 18
	image, tops := newChart("Faults over the whole run", saved.Start, saved.End), map[record.FaultKind]float64{}
	for _, fault := range saved.Faults {
		if _, found := tops[fault.Kind]; !found {
			tops[fault.Kind] = image.addRow(string(fault.Kind), height)
		}
		end := max(fault.Start, fault.End)
		if index := slices.IndexFunc(takeovers, func(takeover checker.Takeover) bool { return takeover.Start == fault.Start }); index >= 0 {
			end = takeovers[index].End
		}
		image.addPeriod("fault", fault.Start, end, tops[fault.Kind]+3, height-6, fault.Router+": "+fault.Description)
	}
	return image.finish()
}

func drawTakeover(saved *record.Record, takeover checker.Takeover) *drawing {
	image := newChart("Takeover of "+takeover.Router, takeover.Start, takeover.End+(takeover.End-takeover.Start)/10)
	if len(takeover.Steps) > 0 {
		image.addHeading("New processor")
	}
	for _, step := range takeover.Steps {
		middle := image.addRow(stepNames.Replace(step.Name), rowHeight+2) + rowHeight/2 + 1
		image.Dots = append(image.Dots, dot{point{image.getX(step.Time), middle}, 3.5, "step", step.Name})
		image.addLabel("", point{image.getX(step.Time) + 8, middle + 3}, fmt.Sprintf("%.3f s", step.Time.Sub(takeover.Start).Seconds()))
	}
	image.addStaleCounts(saved, takeover.Router)
	image.addGaps(takeover)
	image.addResends(takeover.Resends)
	return image.finish()
}

func (c *chart) addResends(resends []checker.Resend) {
	resends = slices.SortedStableFunc(slices.Values(resends), func(left, right checker.Resend) int {
		return cmp.Compare(cmp.Or(right.Imported, c.end), cmp.Or(left.Imported, c.end))
	})
	heading := "Sessions that reconnected, slowest first"
	if len(resends) > maxResendCount {
		heading += fmt.Sprintf(" (%d of %d)", maxResendCount, len(resends))
	}
	if len(resends) > 0 {
		c.addHeading(heading)
	}
	for _, resend := range resends[:min(len(resends), maxResendCount)] {
		top := c.addRow(resend.Port, rowHeight)
		addPhase := func(class, name string, start, end record.Time, offset, height float64) {
			tooltip := fmt.Sprintf("%s: %s until %.3f s", resend.Port, name, end.Sub(c.start).Seconds())
			if end == 0 {
				class, end, tooltip = "unfinished", c.end, fmt.Sprintf("%s: %s did not finish", resend.Port, name)
			}
			c.addPeriod(class, start, end, top+offset, height, tooltip)
		}
		if resend.Established != 0 {
			addPhase("connect", "reconnection", c.start, resend.Established, 1, 8)
		}
		addPhase("import", "import", max(resend.Established, c.start), resend.Imported, 1, 5)
		addPhase("export", "export", max(resend.Established, c.start), resend.Exported, 6, 3)
		if resend.RetainedCount+resend.SweptCount > 0 {
			c.addLabel("", point{plotRight + 8, top + 8}, formatNumber(resend.RetainedCount)+" retained, "+formatNumber(resend.SweptCount)+" swept")
		}
	}
}

// sample is a value from a time on.
type sample struct {
	time  record.Time
	value int
}

// addStaleCounts graphs the restarter's unresolved FIB entries and the stale
// routes of the adjacent routers.
func (c *chart) addStaleCounts(saved *record.Record, name string) {
	router, staleCounts := saved.Topology.GetRouter(name), map[string]int{}
	for _, link := range router.Links {
		_, far := link.GetEnds(router)
		staleCounts[far.Router.Name] = 0
	}
	statuses := slices.DeleteFunc(slices.Clone(saved.Statuses), func(status record.Status) bool {
		return status.Unreachable || status.LastTime < c.start || status.Time > c.end
	})
	slices.SortStableFunc(statuses, func(left, right record.Status) int { return cmp.Compare(left.Time, right.Time) })
	var unresolved, stale []sample
	total, maximum := 0, 1
	for _, status := range statuses {
		if previous, isHelper := staleCounts[status.Router]; isHelper {
			total, staleCounts[status.Router] = total-previous+status.StaleCount, status.StaleCount
			stale, maximum = append(stale, sample{status.Time, total}), max(maximum, total)
		} else if status.Router == name {
			unresolved, maximum = append(unresolved, sample{status.Time, status.UnresolvedCount}), max(maximum, status.UnresolvedCount)
		}
	}
	getY := c.addGraph("Stale routes (sampled)", float64(maximum), "")
	c.addSeries("import", "unresolved in the FIB", unresolved, getY, getY(0)-24)
	c.addSeries("export", "stale at adjacent routers", stale, getY, getY(0)-10)
}

// addGraph starts a graph of the values from 0 to maximum, and returns their mapping.
func (c *chart) addGraph(heading string, maximum float64, unit string) (getY func(value float64) float64) {
	c.addHeading(heading)
	c.Height += graphHeight
	bottom := c.Height
	c.addLine("axis", point{plotLeft, bottom}, point{plotRight, bottom})
	c.addLabel("end", point{plotLeft - 8, bottom}, "0")
	c.addLabel("end", point{plotLeft - 8, bottom - graphHeight + 6}, formatNumber(maximum)+unit)
	return func(value float64) float64 { return bottom - value/maximum*graphHeight }
}

func (c *chart) addSeries(class, name string, samples []sample, getY func(float64) float64, labelY float64) {
	if len(samples) == 0 {
		return
	}
	var commands strings.Builder
	fmt.Fprintf(&commands, "M%.1f %.1f", c.getX(samples[0].time), getY(float64(samples[0].value)))
	for _, next := range samples {
		fmt.Fprintf(&commands, "H%.1fV%.1f", c.getX(next.time), getY(float64(next.value)))
	}
	fmt.Fprintf(&commands, "H%d", plotRight)
	c.Paths = append(c.Paths, path{"series " + class, commands.String()})
	c.addLabel(class, point{plotRight + 8, labelY}, name)
}

func (c *chart) addGaps(takeover checker.Takeover) {
	getY := c.addGraph("Probe gaps", max(takeover.MaxProbeGapMs, gapLimitMilliseconds), " ms")
	c.addLine("limit", point{plotLeft, getY(gapLimitMilliseconds)}, point{plotRight, getY(gapLimitMilliseconds)})
	c.addLabel("limit", point{plotRight + 8, getY(gapLimitMilliseconds) + 3}, "50 ms limit of P1")
	c.addLabel("", point{plotLeft + 6, getY(0) - graphHeight - 10},
		fmt.Sprintf("longest %.1f ms, %s probes lost", takeover.MaxProbeGapMs, formatNumber(takeover.LostProbeCount)))
	drawn := map[[2]int]bool{}
	for _, gap := range takeover.Gaps {
		position, class := point{c.getX(gap.Start), getY(gap.Duration.Seconds() * 1000)}, "gap"
		if gap.LostCount > 0 {
			class = "gap loss"
		}
		if pixel := [2]int{int(position.X), int(position.Y)}; !drawn[pixel] {
			drawn[pixel] = true
			c.Dots = append(c.Dots, dot{position, 2.5, class, fmt.Sprintf("%s, %d probes lost", gap.Duration, gap.LostCount)})
		}
	}
}
