package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	// churnPeriodCount periods are reported separately, which shows any growth of latency or memory.
	churnPeriodCount    = 10
	maxDrawnChangeCount = 64_000_000
	// drawnTimeFactor covers periods that end late, and the sample of the CPU use.
	drawnTimeFactor     = 1.35
	maxCPUSamplePeriod  = 10 * time.Second
	standbyRestartCount = 3
	markerInterval      = 7 * time.Millisecond
)

// RunChurn applies churn for duration and measures the time from a change at a
// neighbor until all cards report it. That includes the transfer of the UPDATE
// and the polling of the cards, so it is an upper bound on the router's latency.
func RunChurn(ctx context.Context, options Options, duration time.Duration) (*Result, error) {
	if duration <= 0 {
		return nil, fmt.Errorf("duration %s is not positive", duration)
	}
	return labBenchmark{name: "churn", measure: func(ctx context.Context, bed *testbed) error {
		if err := bed.findInstalledMarkers(ctx); err != nil {
			return err
		}
		// The first marker opens the connections to the cards.
		if _, err := bed.measureMarker(ctx); err != nil {
			return err
		}
		bed.router.GetChurner().DrawAhead(int(min(drawnTimeFactor*float64(options.ChangesPerSecond)*duration.Seconds(), maxDrawnChangeCount)))
		if err := bed.measureChurn(ctx, duration/churnPeriodCount); err != nil {
			return err
		}
		if err := bed.measureChurnCPU(ctx, min(duration/4, maxCPUSamplePeriod)); err != nil {
			return err
		}
		if err := bed.measureSynchronization(ctx); err != nil {
			return err
		}
		return bed.DumpTables(ctx)
	}}.run(ctx, options)
}

// churnProgress counts changes, each of which is one UPDATE.
type churnProgress struct {
	// time and appliedCount are read after receivedCount, which can only overstate a backlog.
	time time.Time
	// The neighbors have applied appliedCount changes, and the router has read receivedCount.
	appliedCount, receivedCount float64
}

func (t *testbed) readChurnProgress(ctx context.Context) (progress churnProgress, err error) {
	summary, err := t.router.Client.GetBGPSummary(ctx)
	for _, session := range summary.Neighbors {
		progress.receivedCount += float64(session.Received.UpdateCount)
	}
	progress.time, progress.appliedCount = time.Now(), float64(t.router.GetChurner().GetAppliedCount())
	return progress, err
}

// measureChurn starts the churn. It adds a run for each period, and the figures of all periods together.
func (t *testbed) measureChurn(ctx context.Context, period time.Duration) error {
	usage := t.sampleCPU()
	first, err := t.readChurnProgress(ctx)
	if err != nil {
		return err
	}
	t.router.SetChurn(t.options.ChangesPerSecond)
	var last churnProgress
	var all []float64
	var unprotectedCount float64
	for range churnPeriodCount {
		latencies, err := t.measureMarkers(ctx, period)
		if err == nil {
			last, err = t.readChurnProgress(ctx)
		}
		if err != nil {
			return err
		}
		redundancy, err := t.router.Client.GetProcessorRedundancy(ctx, int(t.activeSlot.Load()))
		if err != nil {
			return err
		}
		if redundancy.NonstopRouting && !redundancy.NonstopRoutingReady {
			unprotectedCount++
		}
		t.result.addRun(Figures{
			{"period_median_latency_ms", getQuantile(latencies, 0.5)},
			{"max_latency_ms", getQuantile(latencies, 1)},
			{"backlog_change_count", last.appliedCount - first.appliedCount - (last.receivedCount - first.receivedCount)},
			{"unsent_change_count", float64(getSpeakerTotals(t.router.Speakers).backlogCount)},
			{"pss_bytes", float64(t.router.MeasureUsage().PSSBytes)},
		})
		all = append(all, latencies...)
	}
	corrected, seconds := addOmittedLatencies(all), last.time.Sub(first.time).Seconds()
	t.result.Figures.addAll(Figures{
		{"median_latency_ms", getQuantile(corrected, 0.5)},
		{"p99_latency_ms", getQuantile(corrected, 0.99)},
		{"latency_sample_count", float64(len(all))},
		{"offered_changes_per_second", (last.appliedCount - first.appliedCount) / seconds},
		{"changes_per_second", (last.receivedCount - first.receivedCount) / seconds},
		{"cpu_seconds", t.getNetCPUSeconds(usage, t.sampleCPU())},
		{"unprotected_period_count", unprotectedCount},
	})
	return nil
}

// measureChurnCPU samples the router's CPU use without markers, since the lookups that time them cost the cards CPU time.
func (t *testbed) measureChurnCPU(ctx context.Context, period time.Duration) error {
	before := t.sampleCPU()
	if err := wait.Sleep(ctx, period); err != nil {
		return err
	}
	after := t.sampleCPU()
	seconds := after.time.Sub(before.time).Seconds()
	t.result.Figures.addAll(Figures{
		{"cpu_cores", t.getNetCPUSeconds(before, after) / seconds},
		{"cpu_with_probes_cores", after.getSecondsSince(before) / seconds},
	})
	return nil
}

// measureSynchronization kills the standby several times, and measures the latency until its replacement is ready.
func (t *testbed) measureSynchronization(ctx context.Context) error {
	var latencies []float64
	for range standbyRestartCount {
		if _, err := t.waitUntilProtected(ctx); err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		synchronizing, endSynchronization := context.WithCancel(ctx)
		group.Go(func() error {
			defer endSynchronization()
			return t.measureStandbyRestart(ctx)
		})
		group.Go(func() error {
			for isRunning := true; isRunning; isRunning = synchronizing.Err() == nil {
				latency, err := t.measureMarker(ctx)
				if err != nil {
					return err
				}
				latencies = append(latencies, getMilliseconds(latency))
			}
			return nil
		})
		if err := group.Wait(); err != nil {
			return err
		}
	}
	corrected := addOmittedLatencies(latencies)
	t.result.Figures.addAll(Figures{
		{"synchronizing_p99_latency_ms", getQuantile(corrected, 0.99)},
		{"synchronizing_max_latency_ms", getQuantile(corrected, 1)},
		{"synchronizing_sample_count", float64(len(latencies))},
	})
	return nil
}

func (t *testbed) measureStandbyRestart(ctx context.Context) error {
	killedAt, err := t.Inject(ctx, runner.Fault{Kind: "kill", Target: routerName + "/" + runner.SelectStandby})
	if err != nil {
		return err
	}
	startedAt, err := t.getStandbyStart(ctx, killedAt)
	if err != nil {
		return err
	}
	if _, err := t.waitUntilProtected(ctx); err != nil {
		return err
	}
	t.result.Figures.add("standby_ready_seconds", time.Since(startedAt).Seconds())
	return nil
}

// addOmittedLatencies corrects coordinated omission. No marker is sent while one is
// late, so it adds the latency that each omitted marker would have had. The result is sorted.
func addOmittedLatencies(latencies []float64) []float64 {
	corrected := slices.Sorted(slices.Values(latencies))
	median := getQuantile(corrected, 0.5)
	cycle := median + getMilliseconds(markerInterval)
	for _, latency := range latencies {
		for omitted := latency - cycle; omitted > median; omitted -= cycle {
			corrected = append(corrected, omitted)
		}
	}
	slices.Sort(corrected)
	return corrected
}

// findInstalledMarkers withdraws and restores every marker, and sets isToggledMarkerInstalled.
// It fails unless the router installs at least one.
func (t *testbed) findInstalledMarkers(ctx context.Context) error {
	var restorations []workload.Change
	var prefixes []netip.Prefix
	for range 2 * workload.MaxMarkerCount {
		if change, found := t.router.GetChurner().ToggleMarker(); found && change.Variant != workload.Withdrawn {
			restorations, prefixes = append(restorations, change), append(prefixes, t.Universe.GetPrefix(change.Index).NetIP())
		}
	}
	errTooFew := errors.New("the table has too few accepted single-homed prefixes to time changes")
	if len(prefixes) == 0 {
		return errTooFew
	}
	if err := t.WaitUntilQuiet(ctx, t.options.Timeout); err != nil {
		return err
	}
	entries, err := t.router.Client.LookupFIBBatch(ctx, 0, prefixes)
	if err != nil {
		return err
	}
	t.isToggledMarkerInstalled = map[uint32]bool{}
	for number, change := range restorations {
		t.isToggledMarkerInstalled[change.Index] = t.newExpectedEntry(change).isReflectedBy(entries[number])
	}
	if !slices.Contains(slices.Collect(maps.Values(t.isToggledMarkerInstalled)), true) {
		return errTooFew
	}
	return nil
}

// measureMarkers returns the latencies of one period in milliseconds, in ascending order.
func (t *testbed) measureMarkers(ctx context.Context, period time.Duration) (latencies []float64, err error) {
	for start := time.Now(); len(latencies) == 0 || time.Since(start) < period; {
		latency, err := t.measureMarker(ctx)
		if err != nil {
			return nil, err
		}
		latencies = append(latencies, getMilliseconds(latency))
	}
	slices.Sort(latencies)
	return latencies, nil
}

func (t *testbed) measureMarker(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout)
	defer cancel()
	if err := wait.Sleep(ctx, markerInterval); err != nil {
		return 0, err
	}
	marker, _ := t.router.GetChurner().ToggleMarker()
	for !t.isToggledMarkerInstalled[marker.Index] {
		marker, _ = t.router.GetChurner().ToggleMarker()
	}
	err := t.waitForFIBs(ctx, marker, fibPollInterval)
	return time.Since(time.Unix(0, marker.Time)), err
}
