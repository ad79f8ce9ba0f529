package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/control"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/scenario"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

func newLabUpCommand() *cobra.Command {
	command := &cobra.Command{Use: "up TOPOLOGY", Short: "Start a lab and wait until it has converged", Args: acceptArguments(1, 1)}
	placement, probes := addPlacementFlags(command), scenario.DefaultProbes
	isForeground := command.Flags().Bool("foreground", false, "keep running, and end the lab on Ctrl-C")
	command.Flags().IntVar(&probes.FlowCount, "flows", probes.FlowCount, "number of probe flows")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, fileErr := topology.Load(arguments[0])
		options, optionsErr := placement.getOptions(command)
		if err := errors.Join(fileErr, optionsErr); err != nil {
			return err
		}
		if !*isForeground {
			return startLabInBackground(command, cmp.Or(file.Name, "lab"), options.Directory)
		}
		running, err := runner.Start(command.Context(), file, options)
		if err != nil {
			return err
		}
		if err := running.StartProbes(command.Context(), probes); err != nil {
			return errors.Join(err, running.Close(err))
		}
		running.Logf("the lab is up; next: nsfr lab status, fault, check or down")
		return control.Serve(command.Context(), running)
	}
	return command
}

// startLabInBackground repeats this process's command line with --foreground.
func startLabInBackground(command *cobra.Command, name, directory string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if directory, err = runner.CreateRunDirectory(directory, name); err != nil {
		return err
	}
	server := exec.Command(binary, append(os.Args[1:], "--foreground", "--directory", directory)...)
	return control.Client{Directory: directory}.StartInBackground(command.Context(), server, command.ErrOrStderr())
}

// newRunningLabCommand completes a command that addresses a running lab.
func newRunningLabCommand(command *cobra.Command, run func(*cobra.Command, control.Client, []string) error) *cobra.Command {
	directory := command.Flags().StringP("directory", "d", "", "the lab's directory (default: that of the only running lab)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := control.Find(*directory)
		if err != nil {
			return err
		}
		return run(command, client, arguments)
	}
	return command
}

func newLabSaveCommand() *cobra.Command {
	command := &cobra.Command{Use: "save", Short: "Dump the tables of a running lab and save its record", Args: acceptArguments(0, 0)}
	return newRunningLabCommand(command, func(command *cobra.Command, client control.Client, _ []string) error {
		return client.SaveRecord(command.Context())
	})
}

func newLabDownCommand() *cobra.Command {
	command := &cobra.Command{Use: "down", Short: "Save the record of a lab and end its processes", Args: acceptArguments(0, 0)}
	return newRunningLabCommand(command, func(command *cobra.Command, client control.Client, _ []string) error {
		if err := errors.Join(client.SaveRecord(command.Context()), client.Stop(command.Context())); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "The lab is down. Judge its record with: nsfr lab check %s\n", client.Directory)
		return err
	})
}

func newLabStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the routers of a running lab", Args: acceptArguments(0, 0)}
	addJSONFlag(command)
	return newRunningLabCommand(command, func(command *cobra.Command, client control.Client, _ []string) error {
		summaries, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, summaries, func(output *textOutput, summaries []runner.Summary) {
			output.printRow("Router", "State", "Epoch", "Sessions", "Prefixes", "Memory", "CPU time", "Faults")
			for _, row := range summaries {
				output.printRow(row.Router, row.State, row.Epoch, fmt.Sprintf("%d/%d", row.EstablishedCount, row.SessionCount), row.PrefixCount,
					fmt.Sprintf("%d MiB", row.Usage.PSSBytes>>20), fmt.Sprintf("%.1f s", row.Usage.CPUSeconds),
					cmp.Or(strings.Join(row.Faults, ", "), absentValue))
			}
			output.printLine("\nInspect a router with: nsfr show redundancy --config %s/%s/ROUTER/router.yaml", client.Directory, runner.RoutersName)
		})
	})
}

func newLabFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "fault KIND TARGET [VALUE]",
		Short:   "Inject a fault into a running lab",
		Long:    describeFaultKinds(),
		Example: "  nsfr lab fault kill edge-0/active\n  nsfr lab fault pause 'role=core/card-3' --for 5s",
		Args:    acceptArguments(2, 3),
	}
	var fault runner.Fault
	flags := command.Flags()
	flags.DurationVar(&fault.Duration, "for", 0, "heal the fault after this time")
	flags.StringVar(&fault.Peer, "peer", "", "processes at the other side of a fabric cut")
	flags.BoolVar(&fault.OneWay, "one-way", false, "cut only what the target sends")
	flags.DurationVar(&fault.Every, "every", 0, "period of a flapping link (default 1s)")
	flags.StringVar(&fault.File, "file", "", "the file to damage: vote, switchovers, snapshot, config or obsolete-config")
	for name, value := range map[string]any{"behavior": &fault.Behavior, "config": &fault.Config} {
		flags.Func(name, "the fault's "+name+", in `YAML`", func(text string) error {
			_, err := yamlfile.Decode("--"+name, []byte(text), value)
			return err
		})
	}
	return newRunningLabCommand(command, func(command *cobra.Command, client control.Client, arguments []string) error {
		fault.Kind, fault.Target, fault.Value = arguments[0], runner.Target(arguments[1]), strings.Join(arguments[2:], "")
		if err := client.Inject(command.Context(), fault); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Done: %s\n", strings.Join(arguments, " "))
		return err
	})
}

func describeFaultKinds() string {
	var text strings.Builder
	text.WriteString("Inject a fault into a running lab. The kinds are:\n")
	for _, kind := range runner.GetFaultKinds() {
		fmt.Fprintf(&text, "\n  %s %s %s\n      %s", kind.Name, kind.Target, kind.ValueName+strings.Join(kind.Values, "|"), kind.Summary)
	}
	return text.String()
}
