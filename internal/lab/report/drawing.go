package report

import (
	"fmt"
	"math"

	"nsfr/internal/lab/record"
)

// The horizontal layout of every chart, in SVG units.
const (
	chartWidth = 1100
	plotLeft   = 130
	plotRight  = 940
)

// drawing is an SVG image. Its shapes are drawn in field order, and Class names a style of the template.
type drawing struct {
	Description   string
	Width, Height float64
	Paths         []path
	Bars          []bar
	Dots          []dot
	Labels        []label
}

type point struct{ X, Y float64 }

type path struct{ Class, Commands string }

type bar struct {
	point
	Width, Height  float64
	Class, Tooltip string
}

type dot struct {
	point
	Radius         float64
	Class, Tooltip string
}

type label struct {
	point
	Class, Text string
}

func (d *drawing) addLine(class string, from, to point) {
	d.Paths = append(d.Paths, path{class, fmt.Sprintf("M%.1f %.1fL%.1f %.1f", from.X, from.Y, to.X, to.Y)})
}

func (d *drawing) addLabel(class string, position point, text string) {
	d.Labels = append(d.Labels, label{position, class, text})
}

// chart is a drawing with a horizontal time axis. It grows downward, row by row.
type chart struct {
	drawing
	start, end record.Time
}

func newChart(description string, start, end record.Time) *chart {
	return &chart{drawing{Description: description, Width: chartWidth}, start, max(end, start+1)}
}

func (c *chart) getX(instant record.Time) float64 {
	fraction := float64(min(max(instant, c.start), c.end)-c.start) / float64(c.end-c.start)
	return plotLeft + fraction*(plotRight-plotLeft)
}

func (c *chart) addHeading(text string) {
	c.Height += 32
	c.addLabel("heading", point{0, c.Height - 10}, text)
}

// addRow starts a row and returns its top.
func (c *chart) addRow(name string, height float64) float64 {
	c.addLabel("end", point{plotLeft - 8, c.Height + height/2 + 3}, name)
	c.Height += height
	return c.Height - height
}

// addPeriod draws a bar in the row at top. The shortest period is still visible.
func (c *chart) addPeriod(class string, start, end record.Time, top, height float64, tooltip string) {
	c.Bars = append(c.Bars, bar{point{c.getX(start), top}, max(c.getX(end)-c.getX(start), 1.5), height, class, tooltip})
}

// finish draws the time axis below the last row, with ticks at 1, 2 or 5 times a power of ten.
func (c *chart) finish() *drawing {
	const maxTickCount = 10
	seconds := c.end.Sub(c.start).Seconds()
	tick := math.Pow(10, math.Floor(math.Log10(seconds/maxTickCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if seconds/tick > maxTickCount {
			tick *= factor
		}
	}
	for index := 0.0; index*tick <= seconds; index++ {
		x := plotLeft + index*tick/seconds*(plotRight-plotLeft)
		c.addLine("grid", point{x, 0}, point{x, c.Height + 6})
		c.addLabel("middle", point{x, c.Height + 18}, fmt.Sprintf("%.6g s", index*tick))
	}
	c.Height += 24
	return &c.drawing
}
