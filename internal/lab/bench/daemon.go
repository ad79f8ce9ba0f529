package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/platform/wait"
)

// OwnDaemon is the Result.Daemon of a benchmark of nsfr.
const OwnDaemon = "nsfr"

const (
	// daemonDigestStride keeps the polling of the speakers' tables cheap.
	daemonDigestStride = 16
	daemonPollInterval = 50 * time.Millisecond
	// A daemon has converged when it sends nothing and uses less than
	// daemonIdleCPUSeconds within quietPeriod.
	daemonIdleCPUSeconds = 0.1
)

// daemonBenchmark measures the graceful restart of BIRD, FRR or GoBGP.
type daemonBenchmark struct {
	*standaloneNeighbors
	result            *Result
	kind              daemonKind
	binary, directory string
	process           *daemonProcess
	churner           *emulator.Churner
}

// RunDaemonRestart is RunSwitchover for the daemon called name: it sends
// SIGKILL and starts the daemon again at once. An empty binary selects Debian's.
// The daemon runs no policy, FIB, BFD or probes. It has recovered when every
// neighbor has End-of-RIB and, for the prefixes without churn, the same routes as before.
func RunDaemonRestart(ctx context.Context, options Options, failures SwitchoverOptions, name, binary string) (*Result, error) {
	kind, exists := daemonKinds[name]
	switch {
	case !exists:
		return nil, fmt.Errorf("daemon %q is not one of %s, bird, frr and gobgp", name, OwnDaemon)
	case failures.Pause || failures.Manage || failures.ProfilePath != "" || options.NoGracefulRestartCount > 0:
		return nil, fmt.Errorf("SIGSTOP, management requests, CPU profiles and neighbors without graceful restart apply to %s only, not to %s", OwnDaemon, name)
	}
	options.Policy, options.FlowCount = NoPolicy, 0
	result, err := options.newResult("switchover")
	if err := cmp.Or(err, failures.validate()); err != nil {
		return nil, err
	}
	result.Daemon = name
	benchmark := &daemonBenchmark{result: result, kind: kind}
	if binary, err = exec.LookPath(cmp.Or(binary, kind.defaultBinary)); err != nil {
		return nil, fmt.Errorf("find the binary of %s: %w", name, err)
	}
	if benchmark.binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	if benchmark.standaloneNeighbors, err = startStandaloneNeighbors(result, daemonDigestStride); err != nil {
		return nil, err
	}
	defer benchmark.close()
	if benchmark.directory, err = createDirectory(options.Directory); err != nil {
		return nil, err
	}
	if err = benchmark.run(ctx, failures); result.TimedOut != "" {
		fmt.Fprintf(options.Progress, "%s: %v\n", result.TimedOut, err)
		err = nil
	}
	return result.finish(benchmark.directory, err)
}

// createDirectory creates path, or a temporary directory if path is empty.
func createDirectory(path string) (string, error) {
	if path == "" {
		return os.MkdirTemp("", "nsfr-bench-")
	}
	return path, os.MkdirAll(path, 0o755)
}

func (d *daemonBenchmark) run(ctx context.Context, failures SwitchoverOptions) error {
	if err := writeDaemonConfig(d.directory, d.result.Daemon, d.standaloneNeighbors); err != nil {
		return err
	}
	fmt.Fprintf(d.result.Options.Progress, "starting %s in %s\n", d.binary, d.directory)
	start := time.Now()
	if err := d.startProcess(); err != nil {
		return err
	}
	defer func() { d.process.kill() }()
	if err := d.runStep(ctx, "cold start", d.waitUntilIdle); err != nil {
		return err
	}
	coldStart := getSpeakerTotals(d.speakers).lastUpdateAt.Sub(start)
	fmt.Fprintf(d.result.Options.Progress, "converged %.1f s after launch\n", coldStart.Seconds())
	defer d.result.Figures.addAll(Figures{{"cold_start_seconds", coldStart.Seconds()}, {"prefix_count", float64(d.universe.Len())}})
	d.churner = emulator.NewChurner(d.speakers, d.result.Options.Workload.Seed)
	for index, behavior := range failures.listBehaviors(len(d.speakers)) {
		d.speakers[index].SetBehavior(behavior)
	}
	for index := range failures.KillCount {
		if index > 0 {
			if err := d.runStep(ctx, "convergence after churn", d.waitUntilIdle); err != nil {
				return err
			}
		}
		if err := d.measureRestart(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *daemonBenchmark) startProcess() error {
	process, err := startDaemonProcess(d.binary, d.kind, d.directory, d.result.CPUs.Router)
	if err == nil {
		d.process = process
	}
	return err
}

// runStep ends step early if the daemon exits or the timeout passes, and records a timeout in the result.
func (d *daemonBenchmark) runStep(ctx context.Context, name string, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.result.Options.Timeout)
	defer cancel()
	defer context.AfterFunc(d.process.running, cancel)()
	err := step(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		d.result.TimedOut = name
	}
	return cmp.Or(context.Cause(d.process.running), err)
}

func (d *daemonBenchmark) waitUntilIdle(ctx context.Context) error {
	if err := waitForSessions(ctx, d.speakers, time.Time{}); err != nil {
		return err
	}
	var lastCPUSeconds float64
	var lastUpdateCount int64
	return wait.Poll(ctx, quietPeriod, func() (err error) {
		cpuSeconds, _ := d.process.getUsage()
		updateCount := getSpeakerTotals(d.speakers).updateCount
		if updateCount == 0 || updateCount != lastUpdateCount || cpuSeconds-lastCPUSeconds > daemonIdleCPUSeconds {
			err = errors.New("the daemon is busy")
		}
		lastCPUSeconds, lastUpdateCount = cpuSeconds, updateCount
		return err
	})
}

func (d *daemonBenchmark) measureRestart(ctx context.Context) error {
	expected := make([]emulator.Snapshot, len(d.speakers))
	var sweptCount int64
	for index, speaker := range d.speakers {
		speaker.TakeLog()
		expected[index] = speaker.GetSnapshot()
		sweptCount -= speaker.GetStatus().SweptCount
	}
	prepareSpeakers(d.speakers)
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { d.churner.Run(ctx, d.result.Options.ChangesPerSecond) })
	if err := wait.Sleep(ctx, burstLeadTime); err != nil {
		return err
	}
	traffic, signalAt := getSpeakerTotals(d.speakers), time.Now()
	d.process.kill()
	withdrawBestPaths(d.churner, d.universe)
	if err := d.startProcess(); err != nil {
		return err
	}
	err := d.runStep(ctx, "recovery", func(ctx context.Context) error {
		return cmp.Or(waitForSessions(ctx, d.speakers, signalAt), d.waitForTables(ctx, expected))
	})
	if err != nil {
		return err
	}
	totals := getSpeakerTotals(d.speakers)
	endedAt := getLatest(totals.endOfRIBReceivedAt, totals.lastUpdateAt)
	cpuSeconds, peakRSSBytes := d.process.getUsage()
	for _, speaker := range d.speakers {
		sweptCount += speaker.GetStatus().SweptCount
	}
	d.result.addRun(append(Figures{
		{"recovery_seconds", endedAt.Sub(signalAt).Seconds()},
		{"after_end_of_rib_seconds", endedAt.Sub(totals.tableSentAt).Seconds()},
		{"sessions_established_seconds", totals.establishedAt.Sub(signalAt).Seconds()},
		{"cpu_seconds", cpuSeconds},
		{"peak_rss_bytes", peakRSSBytes},
		{"swept_route_count", float64(sweptCount)},
	}, totals.getTrafficSince(traffic)...))
	return nil
}

// waitForTables waits until each speaker has received the stable routes of its snapshot again.
func (d *daemonBenchmark) waitForTables(ctx context.Context, expected []emulator.Snapshot) error {
	completeCount := 0
	return wait.Poll(ctx, daemonPollInterval, func() error {
		for ; completeCount < len(d.speakers); completeCount++ {
			before, now := expected[completeCount], d.speakers[completeCount].GetSnapshot()
			for index := range before.Held.All() {
				sample := index / daemonDigestStride
				isEqual := now.Held.Has(index) && (index%daemonDigestStride != 0 || now.Digests[sample] == before.Digests[sample])
				if !isEqual && d.universe.IsStable(index) {
					return fmt.Errorf("neighbor %d lacks its previous route for %s", completeCount, d.universe.GetPrefix(index))
				}
			}
		}
		return nil
	})
}
