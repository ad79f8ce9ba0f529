package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/supervisor"
)

func init() {
	registerFaults(
		FaultKind{Name: "kill", Target: ProcessTarget, inject: killProcesses,
			Summary: "send SIGKILL; the process is respawned at once, or after the duration"},
		FaultKind{Name: "stop", Target: ProcessTarget, inject: stopProcessesWith(syscall.SIGKILL),
			Summary: "send SIGKILL and keep the process dead until healed"},
		FaultKind{Name: "terminate", Target: ProcessTarget, inject: stopProcessesWith(syscall.SIGTERM),
			Summary: "send SIGTERM to a processor or card and keep it dead until healed"},
		FaultKind{Name: "pause", Target: ProcessTarget, inject: pauseProcesses,
			Summary: "send SIGSTOP, and SIGCONT when healed"},
		FaultKind{Name: "resume", Target: RouterTarget, Summary: "heal the router's pauses",
			inject: func(_ context.Context, i *injection) error { return i.router.healFaults("pause") }},
		FaultKind{Name: "switchover", ValueName: "[force]", Target: RouterTarget, inject: switchOver,
			Summary:  "request a planned switchover",
			validate: func(fault Fault, _ *topology.Router) error { return fault.validateOption("force") }},
		FaultKind{Name: "saturate-cpu", ValueName: "[COUNT]", Target: RouterTarget, inject: saturateCPUs, validate: validateCount,
			Summary: "run COUNT (default 1) busy threads at normal priority for each CPU of the routers until healed"},
	)
}

func killProcesses(ctx context.Context, i *injection) error {
	i.respawnsAtOnce = i.Duration == 0
	return i.restartProcesses(ctx, nil)
}

// restartProcesses kills the selected processes and calls whileDead, unless it
// is nil, for each. They restart at once unless the fault has a duration.
func (i *injection) restartProcesses(ctx context.Context, whileDead func(Process) error) error {
	processes, err := i.disableProcesses(ctx, syscall.SIGKILL)
	for _, process := range processes {
		if whileDead != nil && err == nil {
			err = whileDead(process)
		}
	}
	if err != nil || i.Duration > 0 {
		return err
	}
	return i.heal()
}

func stopProcessesWith(signal syscall.Signal) func(context.Context, *injection) error {
	return func(ctx context.Context, i *injection) error {
		_, err := i.disableProcesses(ctx, signal)
		return err
	}
}

func pauseProcesses(ctx context.Context, i *injection) error {
	_, err := i.disableProcesses(ctx, syscall.SIGSTOP)
	return err
}

// disableProcesses sends SIGKILL, SIGTERM or SIGSTOP to the selected processes,
// which stay dead or paused until the fault heals.
func (i *injection) disableProcesses(ctx context.Context, signal syscall.Signal) ([]Process, error) {
	router := i.router
	processes, err := i.Target.SelectProcesses(ctx, router)
	if err != nil {
		return nil, err
	}
	if signal == syscall.SIGTERM && slices.Contains(processes, Supervisor) {
		return nil, fmt.Errorf("target %q includes the supervisor, which would stop the whole router on SIGTERM", i.Target)
	}
	pids := make([]int, len(processes))
	for index, process := range processes {
		if pids[index], err = router.waitForProcess(ctx, process); err != nil {
			return nil, err
		}
	}
	if len(processes) > fabric.ProcessorCount+router.Config.Chassis.CardCount {
		i.recordLastingEffect(record.Fault{Kind: record.RouterOutage, Description: i.Kind + " all processes"})
	}
	disable := func() error {
		for index, process := range processes {
			if err := i.disableProcess(process, pids[index], signal); err != nil {
				return err
			}
		}
		return nil
	}
	if len(processes) == 1 && processes[0] == router.getLastActive() && i.lab.Topology.Workload.Markers {
		err = i.observeTakeover(func() error {
			if err := disable(); err != nil || signal != syscall.SIGSTOP {
				return err
			}
			// Until one of its threads has handled the signal, the process could still route the next markers.
			return WaitUntilStopped(pids[0])
		})
	} else {
		err = disable()
	}
	if err != nil {
		return nil, err
	}
	if signal != syscall.SIGSTOP {
		for index, process := range processes {
			err = errors.Join(err, router.waitForExit(ctx, process, pids[index]))
		}
	}
	return processes, err
}

func (i *injection) disableProcess(process Process, pid int, signal syscall.Signal) error {
	router := i.router
	repair := func() error { return supervisor.Release(router.StateDirectory, process.GetMember()) }
	switch {
	case signal == syscall.SIGSTOP:
		repair = func() error { return router.signalIfRunning(process, syscall.SIGCONT) }
	case process == Supervisor:
		repair = router.startSupervisor
	case !i.respawnsAtOnce:
		if err := supervisor.Hold(router.StateDirectory, process.GetMember()); err != nil {
			return err
		}
	}
	description := unix.SignalName(signal) + " " + router.describeProcess(process)
	if i.Value != "" {
		description += fmt.Sprintf(", %s %s", i.Kind, i.Value)
	}
	i.recordProcessLoss(process, record.Fault{Description: description, NonstopRoutingReady: router.wasNonstopRoutingReady()})
	i.addRepair(repair)
	if i.SendSignal != nil {
		return i.SendSignal(pid, signal)
	}
	return syscall.Kill(pid, signal)
}

// recordProcessLoss classifies and records the loss of process, until the fault heals.
func (i *injection) recordProcessLoss(process Process, effect record.Fault) {
	effect.Kind = record.Redundant
	if process.IsCard() {
		effect.Kind, effect.Card = record.CardOutage, process.GetMember().Slot()
	}
	if !process.IsProcessor() {
		i.recordLastingEffect(effect)
		return
	}
	router := i.router
	router.mutex.Lock()
	defer router.mutex.Unlock()
	router.processorLossCounts[process]++
	redundancy := router.lastRedundancy.Load()
	isActive := process == Process(redundancy.Slot)
	isSuccessor := !isActive && redundancy == router.outdatedRedundancy // It has not answered yet.
	isOutage := router.processorLossCounts[1-process] > 0 || isSuccessor || isActive && redundancy.PeerRole != api.RoleStandby
	if isOutage {
		effect.Kind = record.ControlOutage
	} else if isActive {
		effect.Kind = record.Takeover
		i.lab.Recorder.AddMeasurement("checkpoint_lag", router.Name, float64(redundancy.CheckpointLag))
	} else {
		effect.Kind = record.StandbyOutage
	}
	recordEnd, startTime := i.recordEffect(effect), time.Now()
	if isOutage {
		router.controlOutageEnds = append(router.controlOutageEnds, recordEnd)
	}
	hasBeats := redundancy.SilenceTimeoutSeconds > 0 && redundancy.SilenceTimeoutSeconds < consensus.HeartbeatTimeout.Seconds()
	i.effectEnds = append(i.effectEnds, func() {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		router.processorLossCounts[process]--
		isShortPause := i.Kind == "pause" && !hasBeats && time.Since(startTime) < consensus.HeartbeatTimeout-consensus.HeartbeatInterval
		if last := router.lastRedundancy.Load(); process == Process(last.Slot) && !isShortPause {
			router.outdatedRedundancy = last
		}
		// The return of either processor ends an outage of both.
		for _, recordEnd := range append(router.controlOutageEnds, recordEnd) {
			recordEnd()
		}
		router.controlOutageEnds = nil
	})
}

func switchOver(ctx context.Context, i *injection) error {
	request := i.router.Client.Switchover
	if i.Value != "" {
		request = i.router.Client.ForceSwitchover
	}
	// If no processor is active, the request reports that.
	wasReady := i.router.findActive(ctx) == nil && i.router.wasNonstopRoutingReady()
	return i.observeTakeover(func() error {
		effect := record.Fault{Kind: record.Takeover, Description: "planned switchover", Start: record.Now(), NonstopRoutingReady: wasReady}
		err := request(ctx)
		if err == nil || errors.Is(err, api.ErrOutcomeUnknown) {
			i.recordInstantEffect(effect)
		}
		return err
	})
}

func validateCount(fault Fault, _ *topology.Router) error {
	_, err := fault.getCount()
	return err
}

// getCount returns Value as a positive number, or 1 if it is empty.
func (f Fault) getCount() (int, error) {
	count, err := strconv.Atoi(cmp.Or(f.Value, "1"))
	if err != nil || count < 1 {
		return 0, fmt.Errorf("value %q of fault %s is not a positive integer", f.Value, f.Kind)
	}
	return count, nil
}

func saturateCPUs(_ context.Context, i *injection) error {
	i.recordLastingEffect(record.Fault{Kind: record.Redundant, Description: "CPUs saturated", StarvesCPU: true})
	pid, err := i.lab.launcher.StartProcess(launcher.Process{
		Arguments: []string{i.lab.getBinaryPath(), "lab", SaturateCommand, cmp.Or(i.Value, "1")},
		LogPath:   filepath.Join(i.router.Directory, logName),
		CPUs:      i.lab.options.RouterCPUs,
	})
	if err == nil {
		i.addRepair(func() error { return syscall.Kill(pid, syscall.SIGKILL) })
	}
	return err
}
