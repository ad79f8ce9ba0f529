package cli

import (
	"fmt"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/stallmonitor"
	"nsfr/internal/lab/topology"
)

func newLabCommand() *cobra.Command {
	return newCommandGroup("lab", "Run a network of routers, inject faults and check the promises",
		newLabGenerateCommand(),
		newLabUpCommand(),
		newLabStatusCommand(),
		newLabFaultCommand(),
		newLabSaveCommand(),
		newLabCheckCommand(),
		newLabDownCommand(),
		newLabRunCommand(),
		&cobra.Command{
			Use: runner.LauncherCommand, Hidden: true, Args: acceptArguments(0, 0),
			RunE: func(command *cobra.Command, _ []string) error { return launcher.Serve(command.Context()) },
		},
		&cobra.Command{
			Use: runner.MonitorCommand, Hidden: true,
			RunE: func(command *cobra.Command, _ []string) error {
				return stallmonitor.Serve(command.InOrStdin(), command.OutOrStdout())
			},
		},
		&cobra.Command{
			Use: runner.SaturateCommand + " THREADS_PER_CPU", Hidden: true, Args: acceptArguments(1, 1),
			RunE: func(command *cobra.Command, arguments []string) error {
				count, err := strconv.Atoi(arguments[0])
				if err == nil {
					runner.SaturateCPUs(command.Context(), count)
				}
				return err
			},
		},
	)
}

// placementFlags say where a lab runs.
type placementFlags struct {
	options runner.Options
	hosts   []string
}

func addPlacementFlags(command *cobra.Command) *placementFlags {
	placement, flags := &placementFlags{}, command.Flags()
	flags.StringVarP(&placement.options.Directory, "directory", "d", "", "directory for logs, record and report (default: a new one under "+runner.RunsDirectory+")")
	flags.StringSliceVar(&placement.hosts, "hosts", nil, "IPv4 address or name of each machine, for a lab of several")
	flags.IntVar(&placement.options.Machine, "machine", 0, "index of this machine in --hosts")
	flags.TextVar(&placement.options.Ports, "ports", &topology.DefaultPorts, "`range` of TCP and UDP ports for links between machines")
	return placement
}

func (p *placementFlags) getOptions(command *cobra.Command) (runner.Options, error) {
	options := p.options
	options.Progress = command.ErrOrStderr()
	for _, host := range p.hosts {
		addresses, err := net.DefaultResolver.LookupNetIP(command.Context(), "ip4", host)
		if err != nil {
			return options, fmt.Errorf("--hosts: %w", err)
		}
		options.Hosts = append(options.Hosts, addresses[0].Unmap())
	}
	return options, nil
}
