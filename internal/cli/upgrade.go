package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api/fleet"
	"nsfr/internal/api/upgrade"
)

func newUpgradeCommand() *cobra.Command {
	command := newExecutableCommand(&cobra.Command{
		Use:   "upgrade FILE",
		Short: "Replace every process of the router with another executable, without loss",
		Long: "Replace the standby, switch over, and replace the other processor, each card and the supervisor.\n" +
			"The same command with the earlier executable goes back. After an interruption, repeat the command.",
		Example: "  nsfr upgrade check ./nsfr\n  nsfr upgrade ./nsfr",
	}, runUpgrade, "Upgraded the router from %s to %s")
	check := &cobra.Command{Use: "check FILE", Short: "Check that the router could be upgraded to an executable now"}
	command.AddCommand(newExecutableCommand(check, nil, "The router can be upgraded from %s to %s"))
	command.AddCommand(newUpgradeCardCommand())
	return command
}

// newExecutableCommand returns a command that checks its argument, and then calls act unless that is nil.
func newExecutableCommand(
	command *cobra.Command, act func(invocation, upgrade.Executable, upgrade.Plan) error, successFormat string,
) *cobra.Command {
	command.Args, command.ValidArgsFunction = acceptArguments(1, 1), cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	return newQueryCommand(command, func(_ context.Context, call invocation) (upgrade.Plan, error) {
		executable, err := upgrade.Open(call.arguments[0])
		if err != nil {
			return upgrade.Plan{}, err
		}
		if !command.Flags().Changed("timeout") {
			call.client.SetReadTimeout(0) // The upload may take longer.
		}
		plan, err := upgrade.Check(command.Context(), call.client, executable)
		if err == nil && plan.IsNeeded && act != nil {
			err = act(call, executable, plan)
		}
		return plan, err
	}, func(output *textOutput, plan upgrade.Plan) {
		if plan.IsNeeded {
			output.printLine(successFormat, plan.From, plan.To)
		} else {
			output.printLine("The router already runs this executable, version %s", plan.From)
		}
	})
}

// runUpgrade returns the router to its previous executable after a failure.
func runUpgrade(call invocation, executable upgrade.Executable, plan upgrade.Plan) error {
	ctx, report := call.command.Context(), newProgressReporter(call.command)
	err := upgrade.Run(ctx, call.client, executable.Digest, plan.Origin, report)
	switch {
	case err == nil || errors.Is(err, upgrade.ErrSuperseded):
		return err
	case ctx.Err() != nil || plan.Origin == executable.Digest:
		return fmt.Errorf("the upgrade is incomplete, and continues when the command is repeated: %w", err)
	}
	report("returning to the previous executable")
	if undoError := upgrade.Run(ctx, call.client, plan.Origin, plan.Origin, report); undoError != nil {
		return fmt.Errorf("the upgrade has failed: %w\nso has the return to the previous executable: %w", err, undoError)
	}
	return fmt.Errorf("the upgrade has failed, and the router runs its previous executable: %w", err)
}

func newProgressReporter(command *cobra.Command) func(line string) {
	return func(line string) { fmt.Fprintln(command.ErrOrStderr(), time.Now().Format(time.TimeOnly), line) }
}

func newFleetUpgradeCommand() *cobra.Command {
	return newRolloutCommand(&cobra.Command{
		Use:     "upgrade FILE",
		Short:   "Upgrade each router to an executable, and stop at the first one that gets worse",
		Example: "  nsfr fleet upgrade ./nsfr --inventory routers.yaml --canary 5",
		Args:    acceptArguments(1, 1),
	}, func(record *fleet.Record, arguments []string) error {
		path, err := filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		executable, err := upgrade.Open(path)
		record.Upgrade = &fleet.Upgrade{Executable: executable}
		return err
	})
}
