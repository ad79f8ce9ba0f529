package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

const (
	// burstLeadTime is how long churn runs before the signal.
	burstLeadTime    = time.Second
	minPauseDuration = consensus.HeartbeatTimeout + 100*time.Millisecond
	// One best path in withdrawalDivisor is withdrawn during the outage.
	withdrawalDivisor = 1000
	// Slow neighbors send at rates spread evenly over this range.
	minSlowRoutesPerSecond = 30_000
	maxSlowRoutesPerSecond = 130_000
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
		markers, err := bed.reserveMarkers(ctx)
		if err != nil {
			return err
		}
		for index, behavior := range failures.listBehaviors(options.NeighborCount) {
			behavior.NoGracefulRestart = bed.router.Neighbors[index].Behavior.NoGracefulRestart
			bed.router.SetBehavior(bed.router.Neighbors[index], behavior)
		}
		for range failures.KillCount {
			run, err := (&switchover{testbed: bed, SwitchoverOptions: failures, markers: markers}).measure(ctx)
			if err != nil {
				return fmt.Errorf("switchover %d: %w", len(bed.result.Runs)+1, err)
			}
			bed.result.addRun(run)
		}
		return nil
	}}.run(ctx, options)
}

// switchover is one measured failure.
type switchover struct {
	*testbed
	SwitchoverOptions
	markers markerSet
	// These samples are from the start of the burst, the end of the recovery, and when the next standby is ready.
	burstStart, recovered, final loadSample
	// These fields are set when signaled is closed.
	signaled chan struct{}
	signalAt time.Time
	initial  loadSample
	// getOutageChanges applies the withdrawals of the outage once, and returns them.
	getOutageChanges func() []workload.Change
	// recovering ends with the recovery.
	recovering context.Context
}

// loadSample holds the counters of the router and its neighbors at one time.
type loadSample struct {
	cpu                cpuSample
	emulatorCPUSeconds float64
	speakers           []emulator.Status
}

func (s *switchover) sampleLoad() loadSample {
	return loadSample{s.sampleCPU(), getOwnCPUSeconds(), getSpeakerStatuses(s.router.Speakers)}
}

// measure ends with a quiet network whose tables are recorded for the checker.
func (s *switchover) measure(ctx context.Context) (Figures, error) {
	if err := s.startBurst(ctx); err != nil {
		return nil, err
	}
	run, err := s.failActiveProcessor(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.DumpTables(ctx); err != nil {
		return nil, err
	}
	// A router may send a table or reset a session after its standby is ready.
	s.final.speakers = getSpeakerStatuses(s.router.Speakers)
	run.add("reconnected_session_count", float64(len(s.listReconnected(s.final.speakers))))
	run.addAll(getSwitchoverTraffic(s.burstStart, s.initial, s.recovered, s.final))
	return run, nil
}

// failActiveProcessor sends the signal, and runs the observers from then on.
func (s *switchover) failActiveProcessor(ctx context.Context) (run Figures, err error) {
	s.activeSlot.Store(1 - s.activeSlot.Load())
	group, ctx := errgroup.WithContext(ctx)
	var endRecovery context.CancelFunc
	s.recovering, endRecovery = context.WithCancel(ctx)
	defer endRecovery()
	if s.ProfilePath != "" {
		group.Go(func() error { return s.saveProfile(ctx) })
	}
	s.signaled = make(chan struct{})
	s.getOutageChanges = sync.OnceValue(func() []workload.Change { return withdrawBestPaths(s.router.GetChurner(), s.Universe) })
	injected := make(chan struct{})
	observeMainFigures := func(ctx context.Context) (Figures, error) { return s.observeSwitchover(ctx, endRecovery, injected) }
	observers := append([]observer{observeMainFigures}, s.listObservers()...)
	observations := make([]Figures, len(observers))
	for index, observe := range observers {
		group.Go(func() (err error) {
			select {
			case <-s.signaled:
				observations[index], err = observe(ctx)
			case <-ctx.Done():
			}
			return err
		})
	}
	group.Go(func() error {
		defer close(injected)
		fault := runner.Fault{Kind: "kill", Target: routerName + "/" + runner.SelectActive}
		if s.Pause {
			fault.Kind = "pause"
		}
		fault.SendSignal = func(pid int, signal syscall.Signal) error {
			err := s.sendSignal(pid, signal)
			group.Go(func() error {
				s.getOutageChanges()
				return nil
			})
			return err
		}
		_, err := s.Inject(ctx, fault)
		return err
	})
	err = group.Wait()
	for _, observation := range observations {
		run.addAll(observation)
	}
	return run, err
}

// startBurst returns when the churn has run for burstLeadTime, the standby is
// ready, and every card and neighbor has the markers in their present state.
func (s *switchover) startBurst(ctx context.Context) error {
	if err := s.findActive(ctx); err != nil {
		return err
	}
	s.markers.armFinalMarkers()
	prepareSpeakers(s.router.Speakers)
	s.router.SetChurn(s.options.ChangesPerSecond)
	s.burstStart = s.sampleLoad()
	if err := wait.Sleep(ctx, burstLeadTime); err != nil {
		return err
	}
	if _, err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	s.markers.expectAtNeighbors(s.router.Speakers, false)
	if _, err := s.waitForNeighbors(ctx, func() {}); err != nil {
		return err
	}
	_, err := s.waitForCards(ctx, s.markers.listStates(), 1)
	return err
}

// sendSignal sends the signal between the marker changes of all neighbors.
func (s *switchover) sendSignal(pid int, signal syscall.Signal) error {
	s.markers.expectAtNeighbors(s.router.Speakers, true)
	s.initial = s.sampleLoad()
	s.markers.toggleInFlightMarkers()
	s.markers.toggle(beforeSignal)
	waitUntilWritten(s.router.Speakers)
	s.signalAt = time.Now()
	if err := syscall.Kill(pid, signal); err != nil {
		return err
	}
	if signal == syscall.SIGSTOP {
		// Until one of its threads has handled the signal, the process could still route the next markers.
		if err := runner.WaitUntilStopped(pid); err != nil {
			return err
		}
	}
	s.markers.toggle(afterSignal)
	close(s.signaled)
	return nil
}

func withdrawBestPaths(churner *emulator.Churner, universe *workload.Universe) []workload.Change {
	return churner.WithdrawBestPaths(1 + universe.Len()/withdrawalDivisor)
}

// observeSwitchover measures from the signal until the next standby is ready.
func (s *switchover) observeSwitchover(ctx context.Context, endRecovery func(), injected <-chan struct{}) (Figures, error) {
	recovery, err := s.observeRecovery(ctx)
	if err != nil {
		return nil, err
	}
	recovered := s.sampleLoad()
	endRecovery()
	standby, err := s.observeNextStandby(ctx, injected)
	if err != nil {
		return nil, err
	}
	final := s.sampleLoad()
	// A table that was right and then became wrong again had not recovered.
	repeated, err := s.observeRecovery(ctx)
	if err != nil {
		return nil, err
	}
	if repeated.earliest.After(recovery.latest) {
		s.Logf("a marker or a session regressed after the router seemed to have recovered at %s", recovery.latest.Sub(s.signalAt))
		recovery, recovered = repeated, s.sampleLoad()
		final = recovered
	}
	phases, err := s.measurePhases(ctx, recovered.speakers)
	if err != nil {
		return nil, err
	}
	timeline, err := s.readTimeline(ctx)
	traffic := sumSpeakerStatuses(recovered.speakers)
	run := Figures{
		{"recovery_seconds", recovery.latest.Sub(s.signalAt).Seconds()},
		{"recovery_uncertainty_ms", getMilliseconds(recovery.latest.Sub(recovery.earliest))},
		{"reconnected_session_count", float64(len(s.listReconnected(recovered.speakers)))},
		{"after_end_of_rib_seconds", max(recovery.latest.Sub(getLatest(traffic.tableSentAt, s.signalAt)), 0).Seconds()},
		{"cpu_seconds", s.getNetCPUSeconds(s.initial.cpu, recovered.cpu)},
		{"cpu_with_probes_seconds", recovered.cpu.getSecondsSince(s.initial.cpu)},
		{"crash_cpu_seconds", s.getNetCPUSeconds(s.initial.cpu, final.cpu)},
		{"crash_cpu_with_probes_seconds", final.cpu.getSecondsSince(s.initial.cpu)},
		{"emulator_cpu_seconds", recovered.emulatorCPUSeconds - s.initial.emulatorCPUSeconds},
		{"pss_bytes", float64(s.router.MeasureUsage().PSSBytes)},
	}
	run.addAll(standby)
	s.recovered, s.final = recovered, final
	run.addAll(traffic.getTrafficSince(sumSpeakerStatuses(s.initial.speakers)))
	run.addAll(phases)
	run.addAll(timeline)
	return run, err
}

// observeNextStandby times the failed processor until it is a ready standby. It resumes a stopped one.
func (s *switchover) observeNextStandby(ctx context.Context, injected <-chan struct{}) (Figures, error) {
	var resumedAt, earliestStart time.Time
	if <-injected; s.Pause {
		// An earlier return would make the takeover needless, and so raise the silence timeout for the next one.
		if err := wait.Sleep(ctx, time.Until(s.signalAt.Add(minPauseDuration))); err != nil {
			return nil, err
		}
		resumedAt = time.Now()
		if _, err := s.Inject(ctx, runner.Fault{Kind: "resume", Target: routerName}); err != nil {
			return nil, err
		}
	} else {
		earliestStart = s.signalAt
	}
	redundancy, err := s.waitUntilProtected(ctx)
	if err != nil {
		return nil, err
	}
	readyAt := time.Now()
	figures := Figures{{"redundancy_restored_seconds", readyAt.Sub(s.signalAt).Seconds()}}
	if !redundancy.NonstopRouting {
		return figures, nil
	}
	startedAt, err := s.getStandbyStart(ctx, earliestStart)
	return append(figures, Figure{"standby_ready_seconds", readyAt.Sub(getLatest(startedAt, resumedAt)).Seconds()}), err
}

// readTimeline returns the steps of the takeover as the router reports them. They only explain the other figures.
func (s *switchover) readTimeline(ctx context.Context) (figures Figures, err error) {
	redundancy, err := s.waitForRedundancy(ctx, "the router's timeline", func(redundancy api.Redundancy) error {
		if redundancy.Recovery == nil || redundancy.Recovery.InProgress {
			return errors.New("the successor has not finished its recovery")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, event := range redundancy.Recovery.Timeline {
		figures.add(event.Name+"_seconds", event.Time.Sub(s.signalAt).Seconds())
	}
	return figures, nil
}
