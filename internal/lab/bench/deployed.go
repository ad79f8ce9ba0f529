package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/deployed"
	"nsfr/internal/lab/runner"
	"nsfr/internal/platform/wait"
)

const (
	// maxFaultDelay bounds the random time from a loaded standby to the next fault.
	maxFaultDelay = 500 * time.Millisecond
	// maxReportedEffectCount bounds the effects that a result lists for one fault.
	maxReportedEffectCount = 3
)

// faultKind is a way to lose the active processor.
type faultKind string

const (
	killFault faultKind = "kill"
	stopFault faultKind = "stop"
	cutFault  faultKind = "cut"
)

// deployedRun is one benchmark of the deployed router.
type deployedRun struct {
	*deployed.Network
	result *Result
	// faults holds the kind of each fault, and faultTimes the times of those that have happened.
	faults     []faultKind
	faultTimes []time.Time
	// failedEpoch is that of the last fault.
	failedEpoch fabric.Epoch
	isDisturbed bool
	random      *rand.Rand
	markers     markerSet
}

// RunDeployed counts the failures of the active processor that a neighbor or a packet notices. With a
// randomFaultCount above 0 their kinds are random, and links, sessions, metrics and policies change meanwhile.
// The calling process must be root in a network namespace of its own.
func RunDeployed(ctx context.Context, options Options, failures SwitchoverOptions, randomFaultCount int) (*Result, error) {
	result, err := options.newResult("switchover")
	if err := errors.Join(err, failures.validate()); err != nil {
		return nil, err
	}
	d := &deployedRun{result: result, isDisturbed: randomFaultCount > 0, random: rand.New(rand.NewPCG(options.Workload.Seed, 1<<32))}
	for range cmp.Or(randomFaultCount, failures.KillCount) {
		kinds := []faultKind{killFault, stopFault, cutFault}
		switch {
		case !d.isDisturbed && failures.Pause:
			kinds = kinds[1:2]
		case !d.isDisturbed:
			kinds = kinds[:1]
		}
		d.faults = append(d.faults, kinds[d.random.IntN(len(kinds))])
	}
	settings := deployed.Options{Binary: options.Binary, RouterCPUs: result.CPUs.Router, OtherCPUs: result.CPUs.Emulators}
	settings.HasMachines = d.isDisturbed
	if settings.Topology, err = options.buildTopology(); err != nil {
		return nil, err
	}
	if settings.Binary == "" {
		if settings.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	directory, err := runner.CreateRunDirectory(options.Directory, "bench-deployed")
	if err != nil {
		return nil, err
	}
	if settings.Directory, err = filepath.Abs(filepath.Join(directory, runner.RoutersName)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if d.Network, err = deployed.Start(settings, cancel); err == nil {
		err = errors.Join(d.measure(ctx), context.Cause(ctx), d.Close())
	}
	return result.finish(directory, err)
}

// withTimeout runs step for at most Options.Timeout.
func (d *deployedRun) withTimeout(ctx context.Context, description string, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.result.Options.Timeout)
	defer cancel()
	if err := step(ctx); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

func (d *deployedRun) waitUntilQuiet(ctx context.Context) error {
	return d.withTimeout(ctx, "wait for a quiet network", d.WaitUntilQuiet)
}

func (d *deployedRun) measure(ctx context.Context) (err error) {
	options, start := d.result.Options, time.Now()
	if err := d.waitUntilQuiet(ctx); err != nil {
		return err
	}
	coldStart := time.Since(start)
	d.markers, err = markerAllocator{
		client: d.GetEdge().Client, speakers: d.ListStableSpeakers(), churner: d.Churner, universe: d.Universe,
		families: options.getFamilies(), waitUntilQuiet: d.waitUntilQuiet,
	}.reserve(ctx)
	if err := cmp.Or(err, d.waitUntilQuiet(ctx)); err != nil {
		return err
	}
	var counts deployed.DisturbanceCounts
	observation, err := d.Observe(ctx, options.FlowCount, func(ctx context.Context) (err error) {
		if counts, err = d.injectFaults(ctx); err != nil {
			return err
		}
		return d.waitUntilQuiet(ctx)
	})
	if err == nil {
		err = d.withTimeout(ctx, "compare the tables", func(ctx context.Context) error {
			differences, err := d.CompareWithColdStart(ctx)
			observation.Effects = append(observation.Effects, differences...)
			return err
		})
	}
	d.addEffects(observation.Effects)
	if err != nil {
		return fmt.Errorf("%w, after these visible effects: %v", err, d.result.VisibleEffects)
	}
	d.result.Figures.addAll(Figures{
		{"max_probe_gap_ms", getMilliseconds(observation.LongestOutage)}, {"probe_count", float64(observation.ProbeCount)},
		{"link_change_count", float64(counts.LinkChangeCount)}, {"session_end_count", float64(counts.SessionEndCount)},
		{"metric_change_count", float64(counts.MetricChangeCount)}, {"commit_count", float64(counts.CommitCount)},
		{"cold_start_seconds", coldStart.Seconds()}, {"prefix_count", float64(d.Universe.Len())},
	})
	return nil
}

// addEffects blames each effect on the last fault before it, whatever its real cause was.
func (d *deployedRun) addEffects(effects []deployed.Effect) {
	countsByFault, countsByKind := map[int]int{}, map[deployed.EffectKind]int{}
	d.result.VisibleEffects = []deployed.Effect{}
	for _, effect := range effects {
		effect.FaultNumber, _ = slices.BinarySearchFunc(d.faultTimes, effect.Time, time.Time.Compare)
		countsByKind[effect.Kind]++
		if countsByFault[effect.FaultNumber]++; countsByFault[effect.FaultNumber] <= maxReportedEffectCount {
			d.result.VisibleEffects = append(d.result.VisibleEffects, effect)
		}
	}
	d.result.Figures.addAll(Figures{{"fault_count", float64(len(d.faultTimes))}, {"visible_failure_count", float64(len(countsByFault))}})
	for _, kind := range deployed.EffectKinds {
		d.result.Figures.add(string(kind)+"_count", float64(countsByKind[kind]))
	}
}

// injectFaults runs the churn and the disturbances beside the faults.
func (d *deployedRun) injectFaults(ctx context.Context) (counts deployed.DisturbanceCounts, err error) {
	group, ctx := errgroup.WithContext(ctx)
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	group.Go(func() error {
		d.Churner.Run(load, d.result.Options.ChangesPerSecond)
		return nil
	})
	if d.isDisturbed {
		group.Go(func() (err error) {
			counts, err = d.Disturb(load)
			return err
		})
	}
	group.Go(func() error {
		defer stopLoad()
		for index, kind := range d.faults {
			description := fmt.Sprintf("fault %d (%s)", index+1, kind)
			if err := d.withTimeout(ctx, description, func(ctx context.Context) error { return d.injectFault(ctx, kind) }); err != nil {
				return err
			}
		}
		return nil
	})
	err = group.Wait()
	return counts, err
}

// checkStandbyLoaded fails until the standby has the tables of the sessions that no disturbance ends.
// Without disturbances the router must be ready.
func (d *deployedRun) checkStandbyLoaded(ctx context.Context) error {
	getStatus := d.GetEdge().GetReadyStatus
	if d.isDisturbed {
		getStatus = d.GetEdge().Client.GetRedundancy
	}
	status, err := getStatus(ctx)
	if err == nil && status.Epoch.Compare(d.failedEpoch) <= 0 {
		return fmt.Errorf("the processor of epoch %s does not know yet that it was replaced", status.Epoch)
	}
	for _, session := range status.UnprotectedSessions {
		if status.NonstopRouting && !d.IsUnstable(session.Neighbor) {
			return fmt.Errorf("neighbor %s: %s", session.Neighbor, session.Reason)
		}
	}
	return cmp.Or(err, checkStandbySynchronized(status))
}

func (d *deployedRun) injectFault(ctx context.Context, kind faultKind) error {
	if err := wait.Poll(ctx, statusPollInterval, func() error { return d.checkStandbyLoaded(ctx) }); err != nil {
		return fmt.Errorf("wait for a standby: %w", err)
	}
	if err := wait.Sleep(ctx, time.Duration(d.random.Int64N(int64(maxFaultDelay)))); err != nil {
		return err
	}
	status, err := d.GetEdge().Client.FindActive(ctx)
	if err != nil {
		return err
	}
	pid, err := d.FindProcessor(status.Slot)
	if err != nil {
		return err
	}
	speakers := d.ListStableSpeakers()
	d.markers.expectAtNeighbors(speakers, true)
	d.markers.toggleInFlightMarkers()
	d.markers.toggle(beforeSignal)
	faultAt := time.Now()
	d.faultTimes, d.failedEpoch = append(d.faultTimes, faultAt), status.Epoch
	repair, err := d.failProcessor(kind, status.Slot, pid)
	if err != nil {
		return err
	}
	d.markers.toggle(afterSignal)
	recoveredAt := faultAt
	for _, speaker := range speakers {
		reachedAt, err := speaker.WaitForExpectedRoutes(ctx)
		if err != nil {
			return fmt.Errorf("wait for the recovery: %w", err)
		}
		recoveredAt = getLatest(recoveredAt, reachedAt)
	}
	seconds := recoveredAt.Sub(faultAt).Seconds()
	d.result.addRun(Figures{{"recovery_seconds", seconds}, {string(kind) + "_recovery_seconds", seconds}})
	// An earlier return counts as a stall and raises the silence timeout for the rest of the run, so only the second half has those.
	if kind != killFault && 2*len(d.faultTimes) <= len(d.faults) {
		err = wait.Sleep(ctx, time.Until(faultAt.Add(minPauseDuration)))
	}
	return errors.Join(err, repair())
}

// failProcessor returns the function that ends the fault.
func (d *deployedRun) failProcessor(kind faultKind, slot, pid int) (repair func() error, err error) {
	if kind == cutFault {
		return func() error { return d.SetMachineCutOff(slot, false) }, d.SetMachineCutOff(slot, true)
	}
	if kind == killFault {
		return func() error { return nil }, os.NewSyscallError("kill", syscall.Kill(pid, syscall.SIGKILL))
	}
	return func() error {
		_ = syscall.Kill(pid, syscall.SIGCONT) // The supervisor may have replaced the process.
		return nil
	}, os.NewSyscallError("kill", syscall.Kill(pid, syscall.SIGSTOP))
}
