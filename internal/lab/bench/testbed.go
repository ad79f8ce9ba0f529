package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	probeInterval = 5 * time.Millisecond
	// singlesPerFlow is the rate of single probes for each continuous flow.
	singlesPerFlow = 4
	// idleSamplePeriod is how long the router's CPU use is sampled with only probes and BFD.
	idleSamplePeriod = time.Second
	fibPollInterval  = 200 * time.Microsecond
)

// checkerFigures are the measurements of the checker that every result reports.
var checkerFigures = []string{checker.TotalLostProbeCount, checker.WithdrawnRouteCount, checker.FIBMismatchCount, checker.BFDDownCount}

// testbed is a converged lab with one router.
type testbed struct {
	*runner.Lab
	router  *runner.Router
	options Options
	result  *Result
	// idleCores is the CPU time that the router spends each second on probes and BFD.
	idleCores float64
}

// labBenchmark is a benchmark of an nsfr router.
type labBenchmark struct {
	name string
	// adjust, if not nil, edits the topology.
	adjust  func(*topology.File)
	measure func(context.Context, *testbed) error
}

func (b labBenchmark) run(ctx context.Context, options Options) (*Result, error) {
	result, err := options.newResult(b.name)
	if err != nil {
		return nil, err
	}
	file, err := options.buildTopology()
	if err != nil {
		return nil, err
	}
	if b.adjust != nil {
		b.adjust(file)
	}
	started, err := runner.Start(ctx, file, runner.Options{
		Name: "bench-" + b.name, Directory: options.Directory, Binary: options.Binary, Seed: options.Workload.Seed,
		RouterCPUs: result.CPUs.Router, EmulatorCPUs: result.CPUs.Emulators, StartTimeout: options.Timeout, Progress: options.Progress,
	})
	if err != nil {
		return nil, err
	}
	bed := &testbed{Lab: started, router: started.Routers[0], options: options, result: result}
	err = bed.measureAndCheck(ctx, b.measure)
	return result.finish(started.Directory, errors.Join(err, started.Close(err)))
}

// finish deletes a temporary directory unless the run failed.
func (r *Result) finish(directory string, failure error) (*Result, error) {
	switch {
	case failure != nil:
		return nil, fmt.Errorf("%w (logs are in %s)", failure, directory)
	case r.Options.Directory != "" || r.HasViolation() || r.TimedOut != "":
		r.Directory = directory
		return r, nil
	default:
		return r, os.RemoveAll(directory)
	}
}

func (t *testbed) measureAndCheck(ctx context.Context, measure func(context.Context, *testbed) error) (err error) {
	flowCount := t.options.FlowCount
	if err := t.StartProbes(ctx, runner.Probes{FlowCount: flowCount, Interval: probeInterval, SinglesPerSecond: singlesPerFlow * flowCount}); err != nil {
		return err
	}
	idle := t.sampleUsage()
	if err := wait.Sleep(ctx, idleSamplePeriod); err != nil {
		return err
	}
	t.idleCores = (t.sampleUsage().CPUSeconds - idle.CPUSeconds) / time.Since(idle.time).Seconds()
	if err := measure(ctx, t); err != nil {
		return err
	}
	if err := t.StopProbes(ctx); err != nil {
		return err
	}
	if t.result.Check, err = t.Check(); err != nil {
		return err
	}
	figures := &t.result.Figures
	figures.add("peak_pss_bytes", float64(t.sampleUsage().PeakPSSBytes))
	if len(t.result.Check.Takeovers) > 0 {
		figures.add(checker.MaxProbeGap, t.result.Check.Measurements[checker.MaxProbeGap])
	}
	for _, name := range checkerFigures {
		figures.add(name, t.result.Check.Measurements[name])
	}
	figures.add("cold_start_seconds", t.ColdStart.Seconds())
	figures.add("prefix_count", float64(t.Universe.Len()))
	return nil
}

type usageSample struct {
	time time.Time
	runner.Usage
}

func (t *testbed) sampleUsage() usageSample {
	return usageSample{time.Now(), t.router.MeasureUsage()}
}

// getNetCPUSeconds returns the router's CPU time between two samples, less that of probes and BFD.
func (t *testbed) getNetCPUSeconds(before, after usageSample) float64 {
	return max(after.CPUSeconds-before.CPUSeconds-t.idleCores*after.time.Sub(before.time).Seconds(), 0)
}

// waitForFIBs polls every card until it reflects change: the change's neighbor
// is the source of the prefix, or no longer is after a withdrawal.
func (t *testbed) waitForFIBs(ctx context.Context, change workload.Change) error {
	prefix, source := t.Universe.GetPrefix(change.Index).NetIP(), t.Topology.Neighbors[change.Feed].IPv4.Address
	group, ctx := errgroup.WithContext(ctx)
	for slot := range t.router.Client.CardCount() {
		group.Go(func() error {
			return wait.Poll(ctx, fibPollInterval, func() error {
				entry, err := t.router.Client.LookupFIB(ctx, slot, prefix)
				if err != nil && !errors.Is(err, api.ErrNotFound) {
					return err
				}
				if isInstalled := entry.Prefix == prefix && entry.Source == source; isInstalled == (change.Variant == workload.Withdrawn) {
					return fmt.Errorf("card %d does not reflect the change of %s by %s", slot, prefix, source)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func getMilliseconds(duration time.Duration) float64 {
	return duration.Seconds() * 1000
}
