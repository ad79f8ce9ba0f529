package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	// quietPeriod without a FIB change or an UPDATE ends a reconvergence.
	quietPeriod       = 2 * time.Second
	expiryGracePeriod = 10 * time.Second
)

// RunResend measures the router as a helper: one neighbor restarts, resends its
// table and receives the router's.
func RunResend(ctx context.Context, options Options) (*Result, error) {
	const runCount = 5
	return labBenchmark{name: "resend", measure: func(ctx context.Context, bed *testbed) error {
		for range runCount {
			if err := bed.measureResend(ctx); err != nil {
				return err
			}
		}
		return bed.DumpTables(ctx)
	}}.run(ctx, options)
}

func (t *testbed) getFirstNeighbor() runner.Target {
	return runner.Target(t.router.Neighbors[0].Name)
}

func (t *testbed) measureResend(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout)
	defer cancel()
	restarting, others := t.router.Speakers[:1], t.router.Speakers[1:]
	prepareSpeakers(restarting)
	usage, otherUpdateCount := t.sampleCPU(), getSpeakerTotals(others).updateCount
	start, err := t.Inject(ctx, runner.Fault{Kind: "restart-neighbor", Target: t.getFirstNeighbor()})
	if err != nil {
		return err
	}
	if err := errors.Join(waitForSessions(ctx, restarting, start), t.WaitUntilQuiet(ctx, t.options.Timeout)); err != nil {
		return err
	}
	totals := getSpeakerTotals(restarting)
	t.result.addRun(Figures{
		{"reconnection_seconds", totals.establishedAt.Sub(start).Seconds()},
		{"import_seconds", totals.tableSentAt.Sub(totals.establishedAt).Seconds()},
		{"export_seconds", totals.endOfRIBReceivedAt.Sub(totals.establishedAt).Seconds()},
		{"cpu_seconds", t.getNetCPUSeconds(usage, t.sampleCPU())},
		{"other_neighbors_update_count", float64(getSpeakerTotals(others).updateCount - otherUpdateCount)},
	})
	return nil
}

// RunExpiry measures the sweep of a neighbor that holds nearly all best paths
// and does not return from a restart. Times count from its deadline.
func RunExpiry(ctx context.Context, options Options) (*Result, error) {
	adjust := func(file *topology.File) {
		preferFirstNeighbor(file)
		file.GracePeriod = expiryGracePeriod
	}
	return labBenchmark{name: "expiry", adjust: adjust, measure: func(ctx context.Context, bed *testbed) error {
		bed.router.SetBehavior(bed.router.Neighbors[0], workload.Behavior{NeverReconnect: true})
		fault := runner.Fault{Kind: "restart-neighbor", Target: bed.getFirstNeighbor()}
		return bed.measureReconvergence(ctx, "", fault, expiryGracePeriod)
	}}.run(ctx, options)
}

// RunReroute cuts the link of a neighbor that holds nearly all best paths.
func RunReroute(ctx context.Context, options Options) (*Result, error) {
	result, err := labBenchmark{name: "reroute", adjust: preferFirstNeighbor, measure: func(ctx context.Context, bed *testbed) error {
		return bed.measureReconvergence(ctx, "", runner.Fault{Kind: "cut-link", Target: bed.getFirstNeighbor()}, 0)
	}}.run(ctx, options)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{checker.LinkCutDetectionTime, checker.RerouteTime} {
		if value, found := result.Check.Measurements[name]; found {
			result.Figures.add(name, value)
		}
	}
	return result, nil
}

// RunPolicyChange commits an import policy that moves nearly all best paths to
// one neighbor, and then an export policy that changes every route to every neighbor.
func RunPolicyChange(ctx context.Context, options Options) (*Result, error) {
	return labBenchmark{name: "policy-change", measure: func(ctx context.Context, bed *testbed) error {
		commit := runner.Fault{Kind: "commit", Target: routerName}
		commit.Config.Sessions = []runner.SessionChange{{Ports: bed.router.Neighbors[0].Port, Peering: config.Peering{Import: "from-preferred"}}}
		if err := bed.measureReconvergence(ctx, "import_policy_", commit, 0); err != nil {
			return err
		}
		setMED := config.Policy{{Set: config.Set{MED: new(uint32(1000))}}}
		commit.Config = runner.ConfigChange{
			Policies: map[string]config.Policy{"with-med": slices.Concat(setMED, bed.router.Config.Policies["to-neighbor"])},
			Sessions: []runner.SessionChange{{Ports: "*", Peering: config.Peering{Export: "with-med"}}},
		}
		return bed.measureReconvergence(ctx, "export_policy_", commit, 0)
	}}.run(ctx, options)
}

// measureReconvergence injects a fault that takes effect after delay, and times
// the last FIB change and the last UPDATE. The figures' names start with namePrefix.
func (t *testbed) measureReconvergence(ctx context.Context, namePrefix string, fault runner.Fault, delay time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout+delay)
	defer cancel()
	initialCount, err := t.countFIBChanges(ctx)
	if err != nil {
		return err
	}
	usage, traffic := t.sampleCPU(), getSpeakerTotals(t.router.Speakers)
	start, err := t.Inject(ctx, fault)
	if err != nil {
		return err
	}
	start = getLatest(start, usage.time).Add(delay)
	changeCount, fibChangedAt, latest := initialCount, start, traffic
	err = wait.Poll(ctx, statusPollInterval, func() error {
		count, err := t.countFIBChanges(ctx)
		if err != nil {
			return err
		}
		if count != changeCount {
			changeCount, fibChangedAt = count, time.Now()
		}
		latest = getSpeakerTotals(t.router.Speakers)
		if latest.updateCount == traffic.updateCount || time.Since(getLatest(fibChangedAt, latest.lastUpdateAt)) < quietPeriod {
			return errors.New("the router has not finished sending UPDATEs")
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, figure := range (Figures{
		{"fib_seconds", fibChangedAt.Sub(start).Seconds()},
		{"export_seconds", latest.lastUpdateAt.Sub(start).Seconds()},
		{"cpu_seconds", t.getNetCPUSeconds(usage, t.sampleCPU())},
		{"fib_change_count", float64(changeCount-initialCount) / float64(t.router.Client.CardCount())},
		{"export_route_count", float64(latest.announcedCount - traffic.announcedCount)},
	}) {
		t.result.Figures.add(namePrefix+figure.Name, figure.Value)
	}
	return t.DumpTables(ctx)
}

func (t *testbed) countFIBChanges(ctx context.Context) (count uint64, err error) {
	for slot := range t.router.Client.CardCount() {
		status, err := t.router.Client.GetCardStatus(ctx, slot)
		if err != nil {
			return 0, err
		}
		count += status.FIBChangeCount
	}
	return count, nil
}
