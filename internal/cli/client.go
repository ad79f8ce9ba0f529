package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

const (
	systemConfigPath       = "/etc/nsfr/router.yaml"
	systemStateDirectory   = "/var/lib/nsfr"
	configVariable         = "NSFR_CONFIG"
	stateDirectoryVariable = "NSFR_STATE_DIRECTORY"
	defaultRequestTimeout  = 30 * time.Second
)

func getDefaultConfigPath() string {
	return cmp.Or(os.Getenv(configVariable), systemConfigPath)
}

// invocation is one run of a command that calls a router's API.
type invocation struct {
	command   *cobra.Command
	arguments []string
	client    *api.Client
}

// newClientCommand completes command with the flags that select a router. run
// gets a context that ends after --timeout; a dump uses the command's own, and
// --timeout then bounds each read.
func newClientCommand(command *cobra.Command, run func(context.Context, invocation) error) *cobra.Command {
	flags := command.Flags()
	configPath := flags.StringP("config", "c", "", "config `FILE` of the router (default $"+configVariable+", then "+systemConfigPath+")")
	stateDirectory := flags.String("state-directory", "", "state `DIRECTORY` of the router, instead of --config (default $"+stateDirectoryVariable+")")
	timeout := flags.Duration("timeout", defaultRequestTimeout, "time limit of the request, or of each wait for data in a table dump")
	command.MarkFlagsMutuallyExclusive("config", "state-directory")
	remote := addRemoteFlags(command)
	addJSONFlag(command)
	if command.Args == nil {
		command.Args = acceptArguments(0, 0)
	}
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		var client *api.Client
		if isRemoteRequested(command) {
			client, err = remote.connect(ctx)
		} else {
			client, err = openClient(*configPath, *stateDirectory)
		}
		if err != nil {
			return err
		}
		defer client.Close()
		client.SetReadTimeout(*timeout)
		err = run(ctx, invocation{command, arguments, client})
		if errors.Is(err, api.ErrNotActive) && !isRemoteRequested(command) && isRouterStopped(ctx, client) {
			return errors.New("the router is not running: `nsfr router --config FILE` starts it")
		}
		return err
	}
	return command
}

// isRouterStopped reports whether every process refuses connections. After a crash of both processors, the cards still accept them.
func isRouterStopped(ctx context.Context, client *api.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	for index := range fabric.ProcessorCount + client.CardCount() {
		if _, err := client.GetProcess(ctx, fabric.Member(index)); !errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
}

func openClient(configPath, stateDirectory string) (*api.Client, error) {
	if configPath == "" {
		stateDirectory = cmp.Or(stateDirectory, os.Getenv(stateDirectoryVariable))
	}
	if stateDirectory != "" {
		return api.OpenClient(stateDirectory)
	}
	stateDirectory, err := findStateDirectory(cmp.Or(configPath, getDefaultConfigPath()))
	if errors.Is(err, fs.ErrNotExist) && configPath == "" {
		return nil, fmt.Errorf("no router is selected: pass --config FILE or --state-directory DIRECTORY, or set %s (%w)", configVariable, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w\n--state-directory selects the router without its config file", err)
	}
	return api.OpenClient(stateDirectory)
}

// newQueryCommand returns a client command that prints the result of query.
func newQueryCommand[Result any](command *cobra.Command, query func(context.Context, invocation) (Result, error), printText func(*textOutput, Result)) *cobra.Command {
	return newClientCommand(command, func(ctx context.Context, call invocation) error {
		result, err := query(ctx, call)
		if err != nil {
			return err
		}
		return printResult(call.command, result, printText)
	})
}
