package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/lab/topology"
)

const markup = `<img src="x">`

// writeFleetReport writes the report of 400 routers that each had one takeover.
func writeFleetReport(t *testing.T) (path, text string) {
	file, err := topology.Carrier{RouterCount: 400, NeighborCount: 7}.Generate()
	if err != nil {
		t.Fatal(err)
	}
	saved := recordtest.NewFromFile(t, file)
	saved.Name = markup
	result := &checker.Result{
		Verdicts: []checker.Verdict{
			{Name: "P1", Outcome: checker.Held},
			{Name: "P2", Outcome: checker.Violated, Evidence: []string{markup}},
		},
		Measurements: map[string]float64{checker.LostProbeCount: 1234567},
	}
	for index, router := range saved.Topology.Routers {
		start := recordtest.GetTime(float64(2 * index))
		end := start.Add(time.Second + time.Duration(index)*time.Millisecond)
		saved.Faults = append(saved.Faults, record.Fault{Kind: record.Takeover, Router: router.Name, Description: markup, Start: start})
		result.Takeovers = append(result.Takeovers, checker.Takeover{
			Router: router.Name, Description: markup, Start: start, End: end, Complete: true, RecoverySeconds: end.Sub(start).Seconds(),
			Resends: []checker.Resend{{Port: markup, Imported: end}}, Gaps: []checker.Gap{{Start: start, Duration: 20 * time.Millisecond}},
		})
	}
	path = filepath.Join(t.ArtifactDir(), "report.html")
	if err := Write(path, saved, result); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, string(content)
}

func TestFleetReportIsSmallAndSelfContained(t *testing.T) {
	_, text := writeFleetReport(t)
	if len(text) > 1<<20 {
		t.Errorf("report has %d bytes, expected at most 1 MiB", len(text))
	}
	for part, expectedCount := range map[string]int{
		"<img": 0, "<script": 0, "://": 0, "NaN": 0, "ZgotmplZ": 0,
		`<circle class="router faulted"`: 400, `aria-label="Takeover of`: maxTimelineCount, "All 400 takeovers": 1, "1,234,567": 1,
	} {
		if count := strings.Count(text, part); count != expectedCount {
			t.Errorf("report contains %q %d times, expected %d", part, count, expectedCount)
		}
	}
}
