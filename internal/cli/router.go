package cli

import (
	"context"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"nsfr/internal/config"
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
		options := supervisor.Options{Logger: newLogger(os.Stderr, "supervisor", *level), ExtraArguments: []string{"--log-level", level.String()}}
		if logToStderr {
			options.SharedLog = os.Stderr
		}
		return runRouter(command.Context(), configPath, options)
	}
	return command
}

func runRouter(ctx context.Context, configPath string, options supervisor.Options) (err error) {
	if err := loadStartupConfig(configPath, &options); err != nil {
		if !loadExistingRouter(configPath, &options) {
			return err
		}
		options.Logger.Warn("the config file is invalid: the router runs its committed config", "error", err)
	}
	if options.StateDirectory, err = filepath.Abs(options.StateDirectory); err != nil {
		return err
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	runtime.GOMAXPROCS(1) // The supervisor only waits, and each further CPU costs memory.
	return supervisor.Run(ctx, options)
}

func loadStartupConfig(configPath string, options *supervisor.Options) error {
	router, text, err := config.Load(configPath)
	if err != nil {
		return err
	}
	options.StateDirectory, options.Chassis, options.StartupConfig = router.Chassis.GetStateDirectory(configPath), router.Chassis, text
	_, err = config.RestoreSecrets(configPath, text, new(config.Router))
	return err
}

// loadExistingRouter reports whether the router has started before. It then does
// not need the config file, so a mistake there must not keep it down after a reboot.
func loadExistingRouter(configPath string, options *supervisor.Options) bool {
	directory, err := config.LoadStateDirectory(configPath)
	if err != nil {
		if directory = os.Getenv(stateDirectoryVariable); directory == "" {
			return false
		}
	}
	provisions, err := supervisor.LoadProvisions(directory)
	options.StateDirectory, options.Chassis, options.StartupConfig = directory, provisions.Chassis, provisions.StartupConfig
	return err == nil
}
