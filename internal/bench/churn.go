package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/wait"
)

const (
	// churnPeriodCount periods are reported separately, which shows any growth of latency or memory.
	churnPeriodCount    = 10
	maxDrawnChangeCount = 16_000_000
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
		// The first marker reserves the others, and opens the connections to the cards.
		if _, err := bed.measureMarker(ctx); err != nil {
			return err
		}
		bed.router.GetChurner().DrawAhead(int(min(float64(options.ChangesPerSecond)*duration.Seconds(), maxDrawnChangeCount)))
		churning, stopChurn := context.WithCancel(ctx)
		appliedCount, before := make(chan int), bed.sampleUsage()
		start := time.Now()
		go func() { appliedCount <- bed.router.GetChurner().Run(churning, options.ChangesPerSecond) }()
		latencies, err := bed.measurePeriods(ctx, duration/churnPeriodCount)
		stopChurn()
		changesPerSecond := float64(<-appliedCount) / time.Since(start).Seconds()
		if err != nil {
			return err
		}
		bed.result.Figures.addAll(Figures{
			{"median_latency_ms", getQuantile(latencies, 0.5)},
			{"p99_latency_ms", getQuantile(latencies, 0.99)},
			{"latency_sample_count", float64(len(latencies))},
			{"changes_per_second", changesPerSecond},
			{"cpu_seconds", bed.getNetCPUSeconds(before, bed.sampleUsage())},
		})
		return bed.DumpTables(ctx)
	}}.run(ctx, options)
}

// measurePeriods adds a run for each period and returns all latencies in ascending order.
func (t *testbed) measurePeriods(ctx context.Context, period time.Duration) (all []float64, err error) {
	for range churnPeriodCount {
		var latencies []float64
		for start := time.Now(); len(latencies) == 0 || time.Since(start) < period; {
			latency, err := t.measureMarker(ctx)
			if err != nil {
				return nil, err
			}
			latencies = append(latencies, getMilliseconds(latency))
		}
		backlogCount := 0
		for _, speaker := range t.router.Speakers {
			backlogCount += speaker.GetStatus().BacklogCount
		}
		slices.Sort(latencies)
		t.result.addRun(Figures{
			{"period_median_latency_ms", getQuantile(latencies, 0.5)},
			{"max_latency_ms", getQuantile(latencies, 1)},
			{"unsent_change_count", float64(backlogCount)},
			{"pss_bytes", float64(t.sampleUsage().PSSBytes)},
		})
		all = append(all, latencies...)
	}
	slices.Sort(all)
	return all, nil
}

func (t *testbed) measureMarker(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout)
	defer cancel()
	if err := wait.Sleep(ctx, markerInterval); err != nil {
		return 0, err
	}
	marker, found := t.router.GetChurner().ToggleMarker()
	if !found {
		return 0, errors.New("the table has too few single-homed prefixes to time changes")
	}
	err := t.waitForFIBs(ctx, marker)
	return time.Since(time.Unix(0, marker.Time)), err
}
