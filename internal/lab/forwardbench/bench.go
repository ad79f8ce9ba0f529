// Package forwardbench measures the packet rate of one line card against that
// of a bare batched relay, which is its roofline, on GRE-in-UDP or Ethernet ports.
//
// Both targets are child processes on the same cores. The card is a real one:
// this process plays its two processors, which program it, and its neighbors,
// which keep a fixed number of packets in flight and check each one that comes
// back. The cases alternate, so that a drift of the machine affects all alike.
package forwardbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
)

// Options configure a run.
type Options struct {
	Workload workload.Spec
	// IsEthernet selects veth pairs instead of GRE-in-UDP. The process must then come from IsolateCommand.
	IsEthernet bool
	// CoreCount is the number of cores that the targets get.
	CoreCount int
	// Duration is the length of one measurement, and RoundCount the number of
	// measurements of each case.
	Duration   time.Duration
	RoundCount int
	// TargetCommand starts a process that calls RunTarget on its standard input.
	TargetCommand []string
	// OnMeasurement is called after each measurement.
	OnMeasurement func(round int, name string, packetsPerSecond float64)
}

// Result holds the measurements of one case.
type Result struct {
	Name string `json:"name"`
	// PacketsPerSecond has one element for each round, in ascending order.
	PacketsPerSecond []float64 `json:"packets_per_second"`
	// RelayRatio is the case's median rate divided by the bare relay's.
	RelayRatio float64 `json:"relay_ratio"`
	// ChangesPerSecond is the mean rate at which the card installed FIB changes.
	ChangesPerSecond float64 `json:"changes_per_second"`
	LostCount        int64   `json:"lost_count"`
	// WrongCount counts the packets that were corrupt or left by the wrong port.
	WrongCount int64 `json:"wrong_count"`
}

// GetMedian returns the median packet rate.
func (r Result) GetMedian() float64 {
	return r.PacketsPerSecond[len(r.PacketsPerSecond)/2]
}

type benchmarkCase struct {
	name             string
	target           targetKind
	isZipf           bool
	changesPerSecond int
}

// benchmarkCases starts with the relay, to which the others are compared.
var benchmarkCases = []benchmarkCase{
	{name: "bare relay", target: targetRelay},
	{name: "card, Zipf destinations", target: targetCard, isZipf: true},
	{name: "card, uniform destinations", target: targetCard},
	{name: "card, uniform, 20,000 changes/s", target: targetCard, changesPerSecond: 20_000},
	{name: "card, uniform, 500,000 changes/s", target: targetCard, changesPerSecond: 500_000},
}

// kernelCase is a lower bound. The kernel forwards in the sender's system call, so its
// cores also generate and check the packets. It gets as many as the other targets.
var kernelCase = benchmarkCase{name: "kernel, uniform, with the load on its cores", target: targetKernel}

// benchmark is a run whose targets have started.
type benchmark struct {
	options Options
	layout  layout
	table   *table
	cases   []benchmarkCase
	// openNeighbors is indexed by target.
	openNeighbors [targetKindCount]func() neighbors
	workerCount   int
	programmer    *cardlink.Programmer
}

// Run measures all cases and returns their results, the bare relay's first.
func Run(ctx context.Context, options Options) (results []Result, err error) {
	cpus, err := scheduling.GetAffinity()
	if err != nil {
		return nil, err
	}
	if options.CoreCount < 1 || options.CoreCount >= len(cpus) {
		return nil, fmt.Errorf("core count %d must be at least 1 and leave one of the %d cores for the load", options.CoreCount, len(cpus))
	}
	if options.RoundCount < 1 || options.Duration <= 0 {
		return nil, fmt.Errorf("round count %d and duration %s must be positive", options.RoundCount, options.Duration)
	}
	directory, err := os.MkdirTemp("", "nsfr-forwarding-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		b := &benchmark{options: options, cases: benchmarkCases}
		if err = b.start(ctx, group, directory, cpus); err == nil {
			results, err = b.measureCases(ctx)
		}
		if err == nil {
			cancel()
		}
		return err
	})
	err = errors.Join(group.Wait(), scheduling.SetProcessAffinity(cpus))
	return results, err
}

// start runs the targets and the processors in group until ctx ends.
func (b *benchmark) start(ctx context.Context, group *errgroup.Group, directory string, cpus []int) (err error) {
	targetCPUs, loadCPUs := cpus[:b.options.CoreCount], cpus[max(b.options.CoreCount, len(cpus)/2):]
	if err = scheduling.SetProcessAffinity(loadCPUs); err != nil {
		return err
	}
	if b.table, err = newTable(b.options.Workload); err != nil {
		return err
	}
	if b.layout, err = newLayout(directory); err != nil {
		return err
	}
	b.layout.IsEthernet, b.workerCount = b.options.IsEthernet, min(len(loadCPUs), maxWorkerCount)
	if b.options.IsEthernet {
		b.cases = append(slices.Clone(b.cases), kernelCase)
		if err = createNetwork(ctx, b.table); err != nil {
			return err
		}
	}
	if b.openNeighbors, err = openNeighbors(ctx, b.layout, b.table.listFamilies()); err != nil {
		return err
	}
	for _, isRelay := range []bool{true, false} {
		group.Go(func() error {
			return runTargetProcess(ctx, b.options.TargetCommand, targetCPUs, target{b.layout, isRelay})
		})
	}
	if b.programmer, err = startProcessors(ctx, group, b.layout); err != nil {
		return err
	}
	b.programmer.Configure(b.layout.getSettings().Encode())
	if err = b.programmer.WaitInstalled(ctx, b.programmer.Program(b.table.routes)); err != nil {
		return err
	}
	return b.waitForTargets(ctx)
}

// waitForTargets returns once each target has forwarded a short burst without a loss. A card configures its interfaces in the background.
func (b *benchmark) waitForTargets(ctx context.Context) error {
	const burstDuration, timeout = 20 * time.Millisecond, 30 * time.Second
	return wait.Retry(ctx, timeout, func(ctx context.Context) error {
		for _, current := range b.cases {
			var result Result
			b.measureCase(ctx, benchmarkCase{target: current.target}, burstDuration, &result)
			if result.LostCount != 0 {
				return fmt.Errorf("case %q has lost %d packets before the first round", current.name, result.LostCount)
			}
		}
		return nil
	})
}

func (b *benchmark) measureCases(ctx context.Context) ([]Result, error) {
	results := make([]Result, len(b.cases))
	for round := range b.options.RoundCount {
		for index, current := range b.cases {
			b.measureCase(ctx, current, b.options.Duration, &results[index])
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			b.options.OnMeasurement(round+1, current.name, results[index].PacketsPerSecond[round])
		}
	}
	for index := range results {
		slices.Sort(results[index].PacketsPerSecond)
		if results[index].GetMedian() == 0 {
			return nil, fmt.Errorf("case %q forwarded no packet", results[index].Name)
		}
		results[index].RelayRatio = results[index].GetMedian() / results[0].GetMedian()
	}
	return results, nil
}

// measureCase adds one measurement to result.
func (b *benchmark) measureCase(ctx context.Context, current benchmarkCase, duration time.Duration, result *Result) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	traffic := &load{workerCount: b.workerCount, probes: b.table.uniformProbes, isRouted: current.target != targetRelay}
	if current.target == targetKernel {
		traffic.workerCount = min(b.workerCount, b.options.CoreCount)
	}
	if current.isZipf {
		traffic.probes = b.table.zipfProbes
	}
	changeRate := make(chan float64, 1)
	go func() { changeRate <- reprogram(ctx, b.programmer, b.table, current.changesPerSecond) }()
	result.PacketsPerSecond = append(result.PacketsPerSecond, traffic.run(ctx, b.openNeighbors[current.target]))
	result.Name = current.name
	result.ChangesPerSecond += <-changeRate / float64(b.options.RoundCount)
	result.LostCount += traffic.sentCount.Load() - traffic.receivedCount.Load()
	result.WrongCount += traffic.wrongCount.Load()
}
