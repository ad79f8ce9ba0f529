package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nsfr/internal/buildinfo"
	"nsfr/internal/config"
	"nsfr/internal/fabric"
	"nsfr/internal/linecard"
	"nsfr/internal/supervisor"
)

func newRouterCommand() *cobra.Command {
	var configPath string
	var logToStderr bool
	command := &cobra.Command{
		Use:   "router --config FILE",
		Short: "Run a router: two route processors and its line cards",
		Long: "Run a router in the foreground, and respawn any of its processes that exits.\n" +
			"The config file seeds the first revision. Apply later edits with `nsfr config commit`.",
		Example: "  nsfr router --config examples/router.yaml",
		Args:    acceptArguments(0, 0),
	}
	command.Flags().StringVarP(&configPath, "config", "c", getDefaultConfigPath(), "config `FILE`")
	command.Flags().BoolVar(&logToStderr, "log-to-stderr", false, "send the logs of all processes to standard error, not to their log files")
	level := addLogLevelFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := supervisor.Options{Logger: newLogger("supervisor", *level), ExtraArguments: []string{"--log-level", level.String()}}
		if logToStderr {
			options.SharedLog = os.Stderr
		}
		return runRouter(command.Context(), configPath, options)
	}
	return command
}

func runRouter(ctx context.Context, configPath string, options supervisor.Options) error {
	router, text, err := config.Load(configPath)
	if err != nil {
		return err
	}
	if _, err := config.RestoreSecrets(configPath, text, new(config.Router)); err != nil {
		return err
	}
	options.Chassis, options.StartupConfig = router.Chassis, text
	if options.StateDirectory, err = filepath.Abs(router.Chassis.GetStateDirectory(configPath)); err != nil {
		return err
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	runtime.GOMAXPROCS(1) // The supervisor only waits, and each further CPU costs memory.
	return supervisor.Run(ctx, options)
}

// processSettings are what a provisioned state directory tells a process.
type processSettings struct {
	supervisor.Provisions
	slot           int
	stateDirectory string
	logger         *slog.Logger
}

const linecardCommandName = "linecard"

func newLinecardCommand() *cobra.Command {
	return newProcessCommand(linecardCommandName, "Run one line card", fabric.CardMember, func(ctx context.Context, settings processSettings) error {
		if settings.slot < 0 || settings.slot >= settings.Chassis.CardCount {
			return fmt.Errorf("--slot %d is not from 0 to %d", settings.slot, settings.Chassis.CardCount-1)
		}
		return linecard.Run(ctx, linecard.Options{
			Slot:           settings.slot,
			StateDirectory: settings.stateDirectory,
			Chassis:        settings.Chassis,
			Credentials:    settings.Credentials,
			Logger:         settings.logger,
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
	command.Flags().StringVar(&settings.stateDirectory, "state-directory", "", "`DIRECTORY` of this process, provisioned by nsfr router")
	command.Flags().IntVar(&settings.slot, "slot", 0, "slot number `N`")
	command.MarkFlagsOneRequired("state-directory")
	command.MarkFlagsOneRequired("slot")
	level := addLogLevelFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if settings.Provisions, err = supervisor.LoadProvisions(settings.stateDirectory); err != nil {
			return err
		}
		unlock, err := supervisor.LockDirectory(settings.stateDirectory)
		if err != nil {
			return err
		}
		defer unlock()
		settings.logger = newLogger(getMember(settings.slot).String(), *level)
		settings.logger.Info("process starting", "pid", os.Getpid(), "version", buildinfo.GetVersion())
		err = run(command.Context(), settings)
		if errors.Is(err, context.Canceled) && command.Context().Err() != nil {
			return nil
		}
		return err
	}
	return command
}

func addLogLevelFlag(command *cobra.Command) *slog.Level {
	level := new(slog.Level)
	command.Flags().TextVar(level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return level
}

// newLogger writes to standard error: text on a terminal, and otherwise JSON lines.
func newLogger(processName string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewJSONHandler(os.Stderr, options)
	if _, err := unix.IoctlGetTermios(unix.Stderr, unix.TCGETS); err == nil {
		handler = slog.NewTextHandler(os.Stderr, options)
	}
	return slog.New(handler).With("process", processName)
}
