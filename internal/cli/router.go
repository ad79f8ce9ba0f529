package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/config"
	"nsfr/internal/platform/release"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/supervisor"
)

func newRouterCommand() *cobra.Command {
	var configPath, machineName string
	var logToStderr bool
	command := &cobra.Command{
		Use:   "router --config FILE",
		Short: "Run a router: two route processors and its line cards",
		Long: "Run a router in the foreground, and respawn any of its processes that exits.\n" +
			"The config file seeds the first revision.\n" +
			"Check later edits with `nsfr config diff`, and apply them with `nsfr config commit`.",
		Example: "  nsfr router --config examples/router.yaml",
		Args:    acceptArguments(0, 0),
	}
	command.Flags().StringVarP(&configPath, "config", "c", getDefaultConfigPath(), "config `FILE`")
	command.Flags().BoolVar(&logToStderr, "log-to-stderr", false, "send the logs of all processes to standard error, not to their log files")
	command.Flags().StringVar(&machineName, "machine", "",
		"`NAME` of this machine in chassis.machines (default: the one whose address it has)")
	level := addLogLevelFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := supervisor.Options{ExtraArguments: []string{"--log-level", level.String()}}
		options.MachineName, options.CredentialsPath = machineName, getCredentialsPath(configPath)
		if logToStderr {
			options.SharedLog = os.Stderr
		}
		err := runRouter(command.Context(), configPath, options, *level)
		if pathError, ok := errors.AsType[*fs.PathError](err); ok && pathError.Path == configPath && !command.Flags().Changed("config") {
			return fmt.Errorf("%w\npass --config FILE, or set %s", err, configVariable)
		}
		return err
	}
	return command
}

func runRouter(ctx context.Context, configPath string, options supervisor.Options, level slog.Level) (err error) {
	runtime.GOMAXPROCS(1) // The supervisor only waits, and each further CPU costs memory.
	name, configError := loadStartupConfig(configPath, &options)
	if directory, isUpgraded := release.FindRouterDirectory(); isUpgraded {
		options.StateDirectory = directory
	} else if options.StateDirectory, err = findStateDirectory(configPath); err != nil {
		return cmp.Or(configError, err)
	}
	// The config file may be invalid by the time that an upgrade replaces this supervisor, also with an earlier release.
	if err := os.Setenv(stateDirectoryVariable, options.StateDirectory); err != nil {
		return err
	}
	if options.Executable, err = release.PublishInstalledPath(); err != nil {
		return err
	}
	if err := os.Setenv(routerNameVariable, name); err != nil {
		return err
	}
	var finishLogging func(error)
	options.Logger, finishLogging = startLogging(os.Stderr, "supervisor", level)
	defer func() { finishLogging(err) }()
	options.ConfigError = configError
	options.ReloadConfig = func(reloaded *supervisor.Options) { _, reloaded.ConfigError = loadStartupConfig(configPath, reloaded) }
	if err := scheduling.RaiseRouterPriority(); errors.Is(err, fs.ErrPermission) {
		options.Logger.Info("the router runs at an ordinary priority, so other processes on its CPUs can delay routing",
			"reason", "a higher one needs CAP_SYS_NICE or `ulimit -e 31`")
	} else if err != nil {
		options.Logger.Info("other processes on the router's CPUs can delay routing", "reason", err)
	}
	// The concurrent starts of the processes leave a thread each, and a fleet is bounded by kernel.pid_max.
	const startDuration, idleThreadCount = 2 * time.Second, 16
	time.AfterFunc(startDuration, func() { scheduling.EndIdleThreads(idleThreadCount) })
	return supervisor.Run(ctx, options)
}

// loadStartupConfig checks the file as a commit would, since it becomes revision 1.
func loadStartupConfig(configPath string, options *supervisor.Options) (routerName string, err error) {
	router, text, err := config.Load(configPath)
	if err != nil {
		return "", err
	}
	options.Chassis, options.StartupConfig = router.Chassis, text
	_, err = config.RestoreSecrets(configPath, text, new(config.Router))
	return router.Name, err
}

// findStateDirectory returns the directory that the config file names. If the file
// is unreadable or names none, the environment variable applies, unless only the
// default directory holds a router. It also applies if the file names the default
// directory and its router has run in the other one, as release 0.4.0 arranged.
func findStateDirectory(configPath string) (string, error) {
	directory, isNamed, err := config.LoadStateDirectory(configPath)
	variable := os.Getenv(stateDirectoryVariable)
	if path, _ := filepath.Abs(configPath); variable == "" && path == systemConfigPath {
		// An operator's shell lacks the environment of the systemd unit.
		if _, err := os.Stat(filepath.Join(systemStateDirectory, config.ChassisFileName)); !errors.Is(err, fs.ErrNotExist) {
			variable = systemStateDirectory
		}
	}
	switch {
	case variable == "":
	case err != nil, !isNamed && (supervisor.HasRouter(variable) || !supervisor.HasRouter(directory)):
		directory, err = variable, nil
	case directory == config.GetDefaultStateDirectory(configPath) && !supervisor.HasRouter(directory) && holdsRouterOf(variable, configPath):
		directory = variable
	}
	if err != nil {
		return "", err
	}
	return filepath.Abs(directory)
}

// holdsRouterOf reports whether stateDirectory holds a router that the config file may describe.
func holdsRouterOf(stateDirectory, configPath string) bool {
	chassis, err := config.LoadChassis(stateDirectory)
	if err != nil {
		return supervisor.HasRouter(stateDirectory)
	}
	router, _, err := config.Load(configPath)
	return err != nil || router.Chassis.Fabric == chassis.Fabric
}
