// Package report renders a judged lab run as one self-contained HTML page: the
// verdicts, the topology, the faults and a timeline of each takeover.
//
// The Go code only lays out shapes. The template draws them as inline SVG and
// escapes every name. The page has no script and loads nothing.
package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"slices"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/record"
)

// maxTimelineCount is the number of takeovers that get a timeline. The worst are chosen.
const maxTimelineCount = 20

//go:embed report.html
var templateText string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{"number": formatNumber}).Parse(templateText))

// page is the data of the template.
type page struct {
	*checker.Result
	Record    *record.Record
	Started   string
	Duration  time.Duration
	Topology  *drawing
	Faults    *drawing
	Timelines []timeline
}

// timeline is one takeover. Drawing is nil unless it is among the worst.
type timeline struct {
	checker.Takeover
	OffsetSeconds float64
	Drawing       *drawing
}

// Write writes the report of a record and its result to the file at path.
func Write(path string, saved *record.Record, result *checker.Result) error {
	content := page{
		Result: result, Record: saved,
		Started:  saved.Start.ToTime().UTC().Format("2006-01-02 15:04:05 MST"),
		Duration: saved.End.Sub(saved.Start).Round(time.Second),
		Topology: drawTopology(saved), Faults: drawFaults(saved, result.Takeovers),
	}
	worstFirst := slices.SortedStableFunc(slices.Values(result.Takeovers), func(left, right checker.Takeover) int {
		return cmp.Or(right.LostProbeCount-left.LostProbeCount, cmp.Compare(right.RecoverySeconds, left.RecoverySeconds))
	})
	for index, takeover := range worstFirst {
		added := timeline{Takeover: takeover, OffsetSeconds: takeover.Start.Sub(saved.Start).Seconds()}
		if index < maxTimelineCount {
			added.Drawing = drawTakeover(saved, takeover)
		}
		content.Timelines = append(content.Timelines, added)
	}
	var text bytes.Buffer
	if err := pageTemplate.Execute(&text, content); err != nil {
		return fmt.Errorf("render report %s: %w", path, err)
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// formatNumber groups the digits of an integer or float, and keeps two decimals at most.
func formatNumber(value any) string {
	return message.NewPrinter(language.English).Sprint(number.Decimal(value, number.MaxFractionDigits(2)))
}
