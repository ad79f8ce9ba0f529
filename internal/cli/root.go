// Package cli is the command line of nsfr, with one file for each command group.
//
// A command parses its arguments, calls one package and formats the result.
// Results go to standard output, and progress and errors to standard error. The
// context of a command ends on SIGINT or SIGTERM.
package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/platform/buildinfo"
)

// Execute runs the command that os.Args names, and returns the exit status.
func Execute() int {
	ctx, stop := notifyTermination(os.Args)
	defer stop()
	cobra.EnablePrefixMatching = true // As on other routers: "nsfr sh bgp sum".
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "nsfr:", strings.ReplaceAll(err.Error(), "\n", "\n      "))
		return 1
	}
	return 0
}

// NewRootCommand returns the tree of all commands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "nsfr",
		Short:         "A BGP router that keeps forwarding when its route processor fails",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(addUsageHint)
	addSection(root, "Run a router:",
		newRouterCommand(),
		newCredentialsCommand(),
		newProcessorCommand(),
		newLinecardCommand(),
	)
	addSection(root, "Operate a router:",
		newShowCommand(),
		newConfigCommand(),
		newSwitchoverCommand(),
		newClearCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newMRTCommand(),
		newUpgradeCommand(),
		newTokenCommand(),
		newSupportBundleCommand(),
	)
	addSection(root, "Operate a fleet:", newFleetCommand())
	addSection(root, "Test and measure:",
		newDemoCommand(),
		newLabCommand(),
		newBenchCommand(),
	)
	root.AddCommand(newVersionCommand(), newProbeCommand())
	return root
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// equivalentCommands maps subcommands of other routers to the commands that replace them. Cobra's
// SuggestFor can name only a sibling.
var equivalentCommands = map[string]string{
	"nsfr show config":         "nsfr config show",
	"nsfr show configuration":  "nsfr config show",
	"nsfr show running-config": "nsfr config show",
	"nsfr show interface":      "nsfr show ports",
	"nsfr show interfaces":     "nsfr show ports",
	"nsfr show version":        "nsfr show processes",
}

// newCommandGroup returns a command that only holds subcommands. Unlike cobra's
// default, it fails for an unknown subcommand.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: description,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			err := fmt.Errorf("unknown or ambiguous command %q", arguments[0])
			if equivalent, exists := equivalentCommands[command.CommandPath()+" "+arguments[0]]; exists {
				return fmt.Errorf("%w: use `%s`", err, equivalent)
			}
			return addUsageHint(command, err)
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func addUsageHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
}

// acceptArguments is cobra.RangeArgs with an error that shows the usage.
func acceptArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minimum {
			return fmt.Errorf("an argument is missing (usage: %s)", command.UseLine())
		} else if len(arguments) > maximum {
			return fmt.Errorf("unexpected argument %q (usage: %s)", arguments[maximum], command.UseLine())
		}
		return nil
	}
}
