package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/yamlfile"
)

const (
	// warmUpTime lets every probe flow arrive before the first step.
	warmUpTime       = 500 * time.Millisecond
	finalReadTimeout = 10 * time.Second
)

// Outcome is the result of a run.
type Outcome struct {
	// Directory is empty if the lab did not start.
	Directory string
	// Result is nil if the run was not judged: it did not start, it was
	// interrupted, or it has several machines, whose records must be merged.
	Result *checker.Result
}

// Run executes a complete scenario. The error reports a failed step, a violated
// promise or an unmet expectation. After a failed step, the record is still
// saved and judged.
func (s *Scenario) Run(ctx context.Context, options runner.Options) (outcome Outcome, err error) {
	if err := s.completeOptions(&options); err != nil {
		return outcome, err
	}
	running, err := runner.Start(ctx, s.Topology, options)
	if err != nil {
		return outcome, err
	}
	defer func() { err = errors.Join(err, running.Close(err)) }()
	outcome.Directory = running.Directory
	isAborted, stepErr := s.runOn(ctx, running)
	for _, router := range running.Routers {
		stepErr = errors.Join(stepErr, router.FindPanics())
	}
	if isAborted {
		return outcome, stepErr
	}
	running.Recorder.SetFailure(stepErr)
	if s.Topology.GetMachineCount() > 1 {
		// No machine may stop its routers while another is still recording.
		return outcome, errors.Join(stepErr, running.SampleClock(ctx), running.SaveRecord(), running.WaitForMachines(ctx, "end"))
	}
	if outcome.Result, err = running.Check(); err != nil || stepErr != nil {
		return outcome, errors.Join(stepErr, err)
	}
	if err = s.Expect.Check(outcome.Result, s.Topology.HasNonstopRouting()); err != nil && s.isExplainedByStalls(running, outcome.Result) {
		err = errors.Join(err, ErrCardsStalled)
	}
	return outcome, err
}

// ErrCardsStalled is the last part of the error of a run that has failed only by stalls of the machine.
var ErrCardsStalled = errors.New("every expectation holds without the time in which the machine stopped the CPUs of the late probes' cards")

func (s *Scenario) isExplainedByStalls(running *runner.Lab, result *checker.Result) bool {
	if result.Measurements[checker.MaxMachineStall] == 0 {
		return false
	}
	result, err := checker.CheckWithoutCardStalls(running.Recorder.GetRecord())
	return err == nil && s.Expect.Check(result, s.Topology.HasNonstopRouting()) == nil
}

func (s *Scenario) completeOptions(options *runner.Options) (err error) {
	options.Name, options.Seed, options.StartTimeout = s.Name, s.Seed, s.StartTimeout
	options.PeakChurnRate = s.peakChurnRate
	if options.Schedule, err = yamlfile.Marshal(s); err != nil || s.RouterCPUCount == 0 {
		return err
	}
	return scheduling.RunOnReservedThread(func() error {
		cpus, err := scheduling.GetAffinity()
		count := max(0, min(s.RouterCPUCount, len(cpus)))
		options.RouterCPUs, options.EmulatorCPUs = cpus[:count], cpus[count:]
		return err
	})
}

// runOn aborts the lab after a failure, unless this process is to judge the run.
func (s *Scenario) runOn(ctx context.Context, running *runner.Lab) (isAborted bool, err error) {
	for _, fault := range s.faults {
		if err := running.StageFault(fault); err != nil {
			return true, err
		}
	}
	if err := running.StartProbes(ctx, s.Probes); err != nil {
		return false, err
	}
	stopWriters, err := s.startConfigWriters(running)
	if err == nil {
		err = wait.Sleep(ctx, warmUpTime)
	}
	if err == nil {
		steps := &execution{lab: running, random: rand.New(rand.NewPCG(s.Seed, 0)), saved: &sync.Map{}, churnRates: &sync.Map{}}
		err = steps.runSteps(ctx, "steps", s.Steps, nil)
	}
	stopWriters()
	if err == nil {
		err = running.DumpTables(ctx)
	}
	if err == nil {
		err = readFinalConfigs(ctx, running)
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w\n%s", err, running.Diagnose(ctx))
	}
	if err != nil && (ctx.Err() != nil || s.Topology.GetMachineCount() > 1) {
		running.Logf("stopping: %v", err)
		return true, errors.Join(err, running.Abort(err))
	}
	return false, errors.Join(err, running.StopProbes(ctx))
}

func (s *Scenario) startConfigWriters(running *runner.Lab) (stopAll func(), err error) {
	routers, err := running.SelectRouters(s.ConfigWriters.Target)
	var stops []func()
	for _, router := range routers {
		for range s.ConfigWriters.Count {
			stops = append(stops, router.StartConfigWriter(s.ConfigWriters.Interval))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}, err
}

// readFinalConfigs shows the checker whether the last acknowledged commits survived.
func readFinalConfigs(ctx context.Context, running *runner.Lab) error {
	for _, router := range running.Routers {
		if !router.HasCommits() || router.IsOutOfService() {
			continue
		}
		if err := wait.Retry(ctx, finalReadTimeout, router.ReadConfig); err != nil {
			return fmt.Errorf("read the final config of %s: %w", router.Name, err)
		}
	}
	return nil
}
