package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	// burstLeadTime is how long churn runs before the signal.
	burstLeadTime = time.Second
	// One best path in vanishingDivisor is withdrawn during the outage.
	vanishingDivisor = 1000
	// Slow neighbors send at rates spread evenly over this range.
	minSlowRoutesPerSecond = 30_000
	maxSlowRoutesPerSecond = 130_000
	statusPollInterval     = 10 * time.Millisecond
	lossPollInterval       = 100 * time.Microsecond
)

// SwitchoverOptions describe the failures of RunSwitchover.
type SwitchoverOptions struct {
	KillCount int
	// Pause sends SIGSTOP in place of SIGKILL, and SIGCONT after the recovery.
	Pause bool
	// SlowNeighbors limits the rate of each table transfer after the cold start.
	SlowNeighbors bool
	// Manage times show requests and a config commit during each recovery.
	Manage bool
	// ProfilePath receives a CPU profile of the processor that takes over last.
	ProfilePath string
}

func (s SwitchoverOptions) validate() error {
	if s.KillCount < 1 {
		return fmt.Errorf("kill count %d is below 1", s.KillCount)
	}
	return nil
}

// listBehaviors returns the behavior of each neighbor after the cold start, or none if all are fast.
func (s SwitchoverOptions) listBehaviors(neighborCount int) (behaviors []workload.Behavior) {
	for index := 0; s.SlowNeighbors && index < neighborCount; index++ {
		rate := minSlowRoutesPerSecond + (maxSlowRoutesPerSecond-minSlowRoutesPerSecond)*index/(neighborCount-1)
		behaviors = append(behaviors, workload.Behavior{RoutesPerSecond: rate})
	}
	return behaviors
}

// RunSwitchover measures recovery from the loss of the active processor during a burst of changes.
func RunSwitchover(ctx context.Context, options Options, failures SwitchoverOptions) (*Result, error) {
	if err := failures.validate(); err != nil {
		return nil, err
	}
	return labBenchmark{name: "switchover", measure: func(ctx context.Context, bed *testbed) error {
		for index, behavior := range failures.listBehaviors(options.NeighborCount) {
			bed.router.SetBehavior(bed.router.Neighbors[index], behavior)
		}
		for range failures.KillCount {
			run, err := (&switchover{testbed: bed, SwitchoverOptions: failures}).measure(ctx)
			if err != nil {
				return fmt.Errorf("switchover %d: %w", len(bed.result.Runs)+1, err)
			}
			bed.result.addRun(run)
			if err := bed.DumpTables(ctx); err != nil {
				return err
			}
		}
		return nil
	}}.run(ctx, options)
}

// switchover is one measured failure.
type switchover struct {
	*testbed
	SwitchoverOptions
	// failed is the processor that gets the signal.
	failed   api.ProcessorRole
	signalAt time.Time
	// recovering ends with the recovery.
	recovering context.Context
	// These samples precede the signal.
	usage              usageSample
	traffic            speakerTotals
	emulatorCPUSeconds float64
}

func (s *switchover) measure(ctx context.Context) (run Figures, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	prepareSpeakers(s.router.Speakers)
	s.router.SetChurn(s.options.ChangesPerSecond)
	if err := wait.Sleep(ctx, burstLeadTime); err != nil {
		return nil, err
	}
	if s.failed, err = s.router.Client.FindActive(ctx); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	if s.ProfilePath != "" {
		group.Go(func() error { return s.saveProfile(ctx) })
	}
	s.usage, s.traffic, s.emulatorCPUSeconds = s.sampleUsage(), getSpeakerTotals(s.router.Speakers), getOwnCPUSeconds()
	group.Go(armVanishing(ctx, s.router.Speakers[0], s.router.GetChurner()))
	fault := runner.Fault{Kind: "kill", Target: routerName + "/" + runner.SelectActive}
	if s.Pause {
		fault.Kind = "pause"
	}
	if s.signalAt, err = s.Inject(ctx, fault); err != nil {
		return nil, err
	}
	var endRecovery context.CancelFunc
	s.recovering, endRecovery = context.WithCancel(ctx)
	observers := s.listObservers()
	observations := make([]Figures, len(observers))
	for index, observe := range observers {
		group.Go(func() (err error) {
			observations[index], err = observe(ctx)
			return err
		})
	}
	group.Go(func() (err error) {
		defer endRecovery()
		if run, err = s.observeRecovery(ctx); err == nil && s.Pause {
			_, err = s.Inject(ctx, runner.Fault{Kind: "resume", Target: routerName})
		}
		return err
	})
	err = group.Wait()
	for _, observation := range observations {
		run.addAll(observation)
	}
	return run, err
}

func vanishRoutes(churner *emulator.Churner, universe *workload.Universe) {
	churner.Vanish(1 + universe.Len()/vanishingDivisor)
}

// armVanishing returns a function that withdraws routes as soon as speaker loses its current session.
func armVanishing(ctx context.Context, speaker *emulator.Speaker, churner *emulator.Churner) func() error {
	establishedAt := speaker.GetStatus().EstablishedAt
	errStillEstablished := errors.New("the session of the first neighbor did not end")
	return func() error {
		return wait.Poll(ctx, lossPollInterval, func() error {
			if speaker.GetStatus().EstablishedAt.Equal(establishedAt) {
				return errStillEstablished
			}
			vanishRoutes(churner, speaker.GetConfig().Feed.Universe)
			return nil
		})
	}
}

func (s *switchover) observeRecovery(ctx context.Context) (Figures, error) {
	if err := waitForSessions(ctx, s.router.Speakers, s.signalAt); err != nil {
		return nil, err
	}
	redundancy, err := s.waitForSuccessor(ctx, "has not finished its recovery", func(redundancy api.Redundancy) bool {
		return redundancy.Recovery != nil && !redundancy.Recovery.InProgress
	})
	if err != nil {
		return nil, err
	}
	emulatorCPUSeconds, traffic, usage := getOwnCPUSeconds(), getSpeakerTotals(s.router.Speakers), s.sampleUsage()
	endedAt := getLatest(traffic.endOfRIBReceivedAt, redundancy.Recovery.EndedAt)
	run := Figures{
		{"recovery_seconds", endedAt.Sub(s.signalAt).Seconds()},
		{"after_end_of_rib_seconds", max(endedAt.Sub(traffic.tableSentAt), 0).Seconds()},
		{"cpu_seconds", s.getNetCPUSeconds(s.usage, usage)},
		{"cpu_with_probes_seconds", usage.CPUSeconds - s.usage.CPUSeconds},
		{"emulator_cpu_seconds", emulatorCPUSeconds - s.emulatorCPUSeconds},
		{"pss_bytes", float64(usage.PSSBytes)},
	}
	for _, event := range redundancy.Recovery.Timeline {
		run.add(event.Name+"_seconds", event.Time.Sub(s.signalAt).Seconds())
	}
	run.addAll(traffic.getTrafficSince(s.traffic))
	return run, nil
}

// waitForSuccessor polls the other processor until it is active and isReached holds.
func (s *switchover) waitForSuccessor(ctx context.Context, failureMessage string, isReached func(api.Redundancy) bool) (redundancy api.Redundancy, err error) {
	slot := 1 - s.failed.Slot
	err = wait.Poll(ctx, statusPollInterval, func() (err error) {
		redundancy, err = s.router.Client.GetProcessorRedundancy(ctx, slot)
		if err == nil && (redundancy.Role != api.RoleActive || !isReached(redundancy)) {
			err = fmt.Errorf("processor %d (%s) %s", slot, redundancy.Role, failureMessage)
		}
		return err
	})
	return redundancy, err
}
