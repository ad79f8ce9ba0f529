package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"nsfr/internal/api/upgrade"
	"nsfr/internal/lab/checker"
	"nsfr/internal/platform/release"
	"nsfr/internal/platform/wait"
)

// RunUpgrade replaces every process upgradeCount times during a burst: in turns with the executable at path and the original one.
// An empty path stands for a copy of this executable. The checker is told of no fault, so it excuses nothing.
func RunUpgrade(ctx context.Context, options Options, path string, upgradeCount int) (*Result, error) {
	if upgradeCount < 1 {
		return nil, fmt.Errorf("upgrade count %d is below 1", upgradeCount)
	}
	return labBenchmark{name: "upgrade", measure: func(ctx context.Context, bed *testbed) error {
		bed.result.forbiddenFigures = []string{"reconnected_session_count", checker.TotalLostProbeCount}
		executables, err := bed.openExecutables(path)
		for index := 0; index < upgradeCount && err == nil; index++ {
			err = bed.measureUpgrade(ctx, executables[index%len(executables)])
		}
		return err
	}}.run(ctx, options)
}

// openExecutables returns the executable at path, and the original one.
func (t *testbed) openExecutables(path string) ([]upgrade.Executable, error) {
	if path == "" {
		path = filepath.Join(t.Directory, "nsfr-copy")
		content, err := os.ReadFile(release.OwnPath)
		if err := errors.Join(err, os.WriteFile(path, append(content, "another digest"...), 0o700)); err != nil {
			return nil, err
		}
	}
	next, nextError := upgrade.Open(path)
	original, originalError := upgrade.Open(release.OwnPath)
	return []upgrade.Executable{next, original}, errors.Join(nextError, originalError)
}

// measureUpgrade ends with a quiet network whose tables are recorded for the checker.
func (t *testbed) measureUpgrade(ctx context.Context, executable upgrade.Executable) error {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout)
	defer cancel()
	t.router.SetChurn(t.options.ChangesPerSecond)
	if err := wait.Sleep(ctx, burstLeadTime); err != nil {
		return err
	}
	if _, err := t.waitUntilProtected(ctx); err != nil {
		return err
	}
	speakers, start := getSpeakerStatuses(t.router.Speakers), time.Now()
	plan, err := upgrade.Check(ctx, t.router.Client, executable)
	if err != nil {
		return err
	} else if !plan.IsNeeded {
		return fmt.Errorf("the router already runs %s", executable.Path)
	}
	timer := stepTimer{name: "check_seconds", start: start, figures: Figures{{"upgrade_seconds", 0}, {"failed_handover_count", 0}}}
	err = upgrade.Run(ctx, t.router.Client, executable.Digest, plan.Origin, func(step string) {
		t.Logf("%s", step)
		timer.noteStep(step)
	})
	if err != nil {
		return err
	}
	timer.begin("")
	timer.figures.add("upgrade_seconds", time.Since(start).Seconds())
	t.router.SetChurn(0)
	if err := errors.Join(t.findActive(ctx), t.DumpTables(ctx)); err != nil {
		return err
	}
	reconnectedCount := 0
	for index, status := range getSpeakerStatuses(t.router.Speakers) {
		if status.SessionCount != speakers[index].SessionCount {
			reconnectedCount++
		}
	}
	timer.figures.add("reconnected_session_count", float64(reconnectedCount))
	t.result.addRun(timer.figures)
	return nil
}

// stepTimer keeps the longest duration of each kind of step.
type stepTimer struct {
	figures Figures
	// name is the figure of the step that has run since start.
	name         string
	start        time.Time
	failureCount int
}

func (s *stepTimer) begin(name string) {
	s.figures.add(s.name, time.Since(s.start).Seconds())
	s.name, s.start = name, time.Now()
}

// noteStep takes a line of upgrade.Run.
func (s *stepTimer) noteStep(step string) {
	for start, name := range map[string]string{
		"restarting": "processor_seconds", "switching": "switchover_seconds", "handing": "card_seconds", "replacing": "supervisor_seconds",
	} {
		if strings.HasPrefix(step, start) {
			s.begin(name)
		}
	}
	if strings.Contains(step, "tries again") {
		s.failureCount++
		s.figures.add("failed_handover_count", float64(s.failureCount))
	}
}
