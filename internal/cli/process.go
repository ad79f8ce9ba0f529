package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/exitnotify"
	"nsfr/internal/platform/signals"
	"nsfr/internal/processor"
	"nsfr/internal/supervisor"
)

func newProcessorCommand() *cobra.Command {
	return newProcessCommand("processor", "Run one route processor", fabric.ProcessorMember, func(ctx context.Context, settings processSettings) error {
		if settings.slot < 0 || settings.slot >= fabric.ProcessorCount {
			return fmt.Errorf("--slot %d is neither 0 nor 1", settings.slot)
		}
		shutdown, stop := signals.NotifyContext(context.WithoutCancel(ctx), supervisor.ShutdownSignal)
		defer stop()
		return processor.Run(ctx, processor.Options{
			Shutdown:        shutdown.Done(),
			CrashRecord:     supervisor.OpenCrashRecord(),
			FollowsKill:     supervisor.FollowsExternalKill(),
			CheckSupervisor: settings.supervisorLink.Check,
			Slot:            settings.slot,
			StateDirectory:  settings.stateDirectory,
			Chassis:         settings.Chassis,
			ConfigHistory:   settings.configHistory,
			StartupConfig:   settings.StartupConfig,
			Credentials:     settings.Credentials,
			Logger:          settings.logger,
		})
	})
}

// processSettings are what its state directory tells a process.
type processSettings struct {
	supervisor.StartupFiles
	slot           int
	stateDirectory string
	configHistory  redundancy.ConfigHistory
	logger         *slog.Logger
	supervisorLink *supervisor.Link
	// predecessor is nil, or the channel of the card's process that holds the directory until it has handed over.
	predecessor *os.File
}

// replacePredecessor takes the lock of the directory, which the predecessor releases at its exit, and keeps it.
func (s processSettings) replacePredecessor() {
	const maximumRetryDelay = time.Second
	supervisor.Connect(s.Chassis, fabric.CardMember(s.slot))
	for delay := time.Millisecond; ; delay = min(delay+delay/4, maximumRetryDelay) {
		if _, err := supervisor.LockDirectory(s.stateDirectory); err == nil {
			return
		}
		time.Sleep(delay)
	}
}

func (s processSettings) startExitNotifier() {
	if err := exitnotify.Start(); err != nil {
		s.logger.Warn("a crash of this process will be noticed only after its memory and its sockets are freed", "error", err)
	}
}

const linecardCommandName = "linecard"

func newLinecardCommand() *cobra.Command {
	return newProcessCommand(linecardCommandName, "Run one line card", fabric.CardMember, func(ctx context.Context, settings processSettings) error {
		if settings.slot < 0 || settings.slot >= settings.Chassis.CardCount {
			return fmt.Errorf("--slot %d is not from 0 to %d", settings.slot, settings.Chassis.CardCount-1)
		}
		shutdown, stop := signals.NotifyContext(context.WithoutCancel(ctx), supervisor.ShutdownSignal)
		defer stop()
		return linecard.Run(ctx, linecard.Options{
			Shutdown:       shutdown.Done(),
			Slot:           settings.slot,
			StateDirectory: settings.stateDirectory,
			ConfigHistory:  settings.configHistory,
			Chassis:        settings.Chassis,
			Credentials:    settings.Credentials,
			Logger:         settings.logger,
			OnEthernet:     sync.OnceFunc(settings.startExitNotifier),
			Predecessor:    settings.predecessor,
			OnSuccession:   func() { go settings.replacePredecessor() },
			StartSuccessor: func(channel *os.File) (*os.Process, error) {
				return supervisor.StartSuccessor(settings.Chassis, fabric.CardMember(settings.slot), channel)
			},
		})
	})
}

func newProcessCommand(name, description string, getMember func(slot int) fabric.Member, run func(context.Context, processSettings) error) *cobra.Command {
	var settings processSettings
	command := &cobra.Command{
		Use:   name + " --state-directory DIRECTORY --slot N",
		Short: description + " (`nsfr router` starts it)",
		Args:  acceptArguments(0, 0),
	}
	command.Flags().StringVar(&settings.stateDirectory, "state-directory", "", "`DIRECTORY` of this process, prepared by nsfr router")
	command.Flags().IntVar(&settings.slot, "slot", 0, "slot number `N`")
	command.MarkFlagsOneRequired("state-directory")
	command.MarkFlagsOneRequired("slot")
	level := addLogLevelFlag(command)
	runProcess := func() (err error) {
		if settings.StartupFiles, err = supervisor.ReceiveStartupFiles(settings.stateDirectory); err != nil {
			return err
		}
		if settings.configHistory, err = supervisor.GetConfigHistory(); err != nil {
			return err
		}
		// The kernel names a process after its path, which is a descriptor's number for a release that the supervisor has kept.
		_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // Only tools such as ps use the name.
		member := getMember(settings.slot)
		var finishLogging func(error)
		settings.logger, finishLogging = startLogging(supervisor.NewLogWriter(settings.stateDirectory, os.Stderr), member.String(), *level)
		defer func() { finishLogging(err) }()
		if member.IsProcessor() {
			settings.startExitNotifier()
		}
		if settings.predecessor = supervisor.OpenHandoverChannel(); settings.predecessor == nil {
			unlock, err := supervisor.LockDirectory(settings.stateDirectory)
			if err != nil {
				return err
			}
			defer unlock()
			settings.supervisorLink = supervisor.Connect(settings.Chassis, member)
		}
		settings.logger.Info("process starting", "pid", os.Getpid(), "version", buildinfo.GetVersion())
		err = run(command.Context(), settings)
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	command.RunE = func(*cobra.Command, []string) error {
		_ = crashreport.Start() // The log gets the trace anyway.
		err := runProcess()
		crashreport.RecordExit(err)
		return err
	}
	return command
}

// notifyTermination returns a context that ends on SIGINT or SIGTERM. arguments are those of the program.
func notifyTermination(arguments []string) (context.Context, context.CancelFunc) {
	if len(arguments) > 1 && slices.Contains([]string{"router", "processor", linecardCommandName}, arguments[1]) {
		return signals.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	}
	return signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
}
