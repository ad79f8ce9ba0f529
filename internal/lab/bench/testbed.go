package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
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
	idleSamplePeriod   = time.Second
	fibPollInterval    = 200 * time.Microsecond
	statusPollInterval = 10 * time.Millisecond
	progressInterval   = 5 * time.Second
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
	// activeSlot is the processor that is active, or that is about to take over.
	activeSlot atomic.Int32
	// isToggledMarkerInstalled is keyed by prefix index, and false for a route that the import policy rejects.
	isToggledMarkerInstalled map[uint32]bool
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
	if err = bed.measureAndCheck(ctx, b.measure); err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w\n  %s", err, started.Diagnose(ctx))
	}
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
	flowCount, lastUpdateAt := t.options.FlowCount, getSpeakerTotals(t.router.Speakers).lastUpdateAt
	if t.options.RPKIRecordCount > 0 {
		cacheContext, stopCache := context.WithCancel(ctx)
		defer stopCache()
		if err := t.startOriginValidation(cacheContext); err != nil {
			return err
		}
	}
	if err := t.StartProbes(ctx, runner.Probes{FlowCount: flowCount, Interval: probeInterval, SinglesPerSecond: singlesPerFlow * flowCount}); err != nil {
		return err
	}
	if err := t.findActive(ctx); err != nil {
		return err
	}
	if _, err := t.waitUntilProtected(ctx); err != nil {
		return err
	}
	initialPSSBytes, idle := t.router.MeasureUsage().PSSBytes, t.sampleCPU()
	if err := wait.Sleep(ctx, idleSamplePeriod); err != nil {
		return err
	}
	t.idleCores = t.sampleCPU().getSecondsSince(idle) / time.Since(idle.time).Seconds()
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
	figures.add("peak_pss_bytes", float64(t.router.MeasureUsage().PeakPSSBytes))
	figures.add("initial_pss_bytes", float64(initialPSSBytes))
	if len(t.result.Check.Takeovers) > 0 {
		figures.add(checker.MaxProbeGap, t.result.Check.Measurements[checker.MaxProbeGap])
	}
	for _, name := range checkerFigures {
		figures.add(name, t.result.Check.Measurements[name])
	}
	figures.add("cold_start_seconds", t.ColdStart.Seconds())
	figures.add("cold_start_export_seconds", getLatest(lastUpdateAt, t.LaunchedAt).Sub(t.LaunchedAt).Seconds())
	figures.add("prefix_count", float64(t.Universe.Len()))
	return nil
}

// waitFor repeats attempt until it succeeds or Options.Timeout has passed, and reports the
// last error of a long wait as progress. The context of attempt ends when a report is due.
func (t *testbed) waitFor(ctx context.Context, description string, attempt func(context.Context) error) error {
	for start := time.Now(); ; {
		period, cancel := context.WithTimeout(ctx, min(progressInterval, t.options.Timeout))
		err := attempt(period)
		isDue := period.Err() != nil
		cancel()
		switch {
		case err == nil:
			return nil
		case !isDue || ctx.Err() != nil:
			return fmt.Errorf("wait for %s: %w", description, cmp.Or(context.Cause(ctx), err))
		case time.Since(start) >= t.options.Timeout:
			return fmt.Errorf("timeout after %s waiting for %s: %w", t.options.Timeout, description, err)
		}
		t.Logf("waiting for %s: %v", description, err)
	}
}

// waitForRedundancy polls the redundancy state of the active processor until check accepts it.
func (t *testbed) waitForRedundancy(ctx context.Context, description string, check func(api.Redundancy) error) (redundancy api.Redundancy, err error) {
	err = t.waitFor(ctx, description, func(ctx context.Context) error {
		return wait.Poll(ctx, statusPollInterval, func() (err error) {
			if redundancy, err = t.router.Client.GetProcessorRedundancy(ctx, int(t.activeSlot.Load())); err != nil {
				return err
			}
			if redundancy.Role != api.RoleActive {
				return fmt.Errorf("processor %d has the role %s", redundancy.Slot, redundancy.Role)
			}
			return check(redundancy)
		})
	})
	return redundancy, err
}

// waitUntilProtected waits until the standby is synchronized and, with nonstop routing, holds every path.
func (t *testbed) waitUntilProtected(ctx context.Context) (api.Redundancy, error) {
	return t.waitForRedundancy(ctx, "a standby that is ready", func(redundancy api.Redundancy) error {
		if unprotected := redundancy.UnprotectedSessions; redundancy.NonstopRouting && !redundancy.NonstopRoutingReady {
			return fmt.Errorf("nonstop_routing_ready is false, with %d unprotected sessions such as %v", len(unprotected), unprotected[:min(len(unprotected), 1)])
		}
		return checkStandbySynchronized(redundancy)
	})
}

func checkStandbySynchronized(redundancy api.Redundancy) error {
	if !redundancy.StandbySynchronized {
		return fmt.Errorf("the standby is not synchronized: %s", redundancy.Reason)
	}
	return nil
}

// findActive sets activeSlot.
func (t *testbed) findActive(ctx context.Context) error {
	active, err := t.router.Client.FindActive(ctx)
	t.activeSlot.Store(int32(active.Slot))
	return err
}

// getStandbyStart waits until a standby that started after earliest answers, and returns the start of its process.
func (t *testbed) getStandbyStart(ctx context.Context, earliest time.Time) (startedAt time.Time, err error) {
	err = t.waitFor(ctx, "a new standby", func(ctx context.Context) error {
		return wait.Poll(ctx, statusPollInterval, func() error {
			process, err := t.router.Client.GetProcess(ctx, fabric.ProcessorMember(1-int(t.activeSlot.Load())))
			if startedAt = process.StartedAt; err == nil && startedAt.Before(earliest) {
				return fmt.Errorf("the standby has run since %s", startedAt)
			}
			return err
		})
	})
	return startedAt, err
}

// waitForFIBs polls every card until it reflects change: the change's neighbor
// is the source of the prefix, or no longer is after a withdrawal.
func (t *testbed) waitForFIBs(ctx context.Context, change workload.Change, pollInterval time.Duration) error {
	expected := t.newExpectedEntry(change)
	group, ctx := errgroup.WithContext(ctx)
	for slot := range t.router.Client.CardCount() {
		group.Go(func() error {
			return wait.Poll(ctx, pollInterval, func() error {
				entry, err := t.router.Client.LookupFIB(ctx, slot, expected.prefix)
				if err != nil && !errors.Is(err, api.ErrNotFound) {
					return err
				}
				if !expected.isReflectedBy(entry) {
					return expected.describeMismatch(slot, entry)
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
