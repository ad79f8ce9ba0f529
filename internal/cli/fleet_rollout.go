package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api/fleet"
)

// rolloutFlags are those of every command that reads or writes the record of a rollout.
type rolloutFlags struct {
	*inventoryFlags
	recordPath string
}

func addRolloutFlags(command *cobra.Command) *rolloutFlags {
	f := &rolloutFlags{inventoryFlags: addInventoryFlags(command)}
	command.Flags().StringVar(&f.recordPath, "record", "", "`FILE` that records the progress (default INVENTORY.rollout.json)")
	return f
}

func (f *rolloutFlags) getRecordPath() (string, error) {
	if f.recordPath != "" {
		return f.recordPath, nil
	}
	path, err := f.getPath()
	return path + ".rollout.json", err
}

var defaultRolloutOptions = fleet.Options{
	CanaryCount: 1, BatchSize: 10, Wait: 10 * time.Second, RecoveryTimeout: 2 * time.Minute, MaxRouteLoss: 10,
}

// addPaceFlags returns the function that applies the flags which the user has passed.
func addPaceFlags(command *cobra.Command) func(*fleet.Options) error {
	passed, flags := defaultRolloutOptions, command.Flags()
	flags.IntVar(&passed.CanaryCount, "canary", passed.CanaryCount, "change the first `N` routers one at a time")
	flags.IntVar(&passed.BatchSize, "batch", passed.BatchSize, "change the others `N` at a time")
	flags.DurationVar(&passed.Wait, "wait", passed.Wait, "time from a router's change until it is judged")
	flags.DurationVar(&passed.RecoveryTimeout, "recovery-timeout", passed.RecoveryTimeout,
		"further time for the sessions that a change resets")
	flags.Float64Var(&passed.MaxRouteLoss, "max-route-loss", passed.MaxRouteLoss, "`PERCENT` of its routes that a router may lose")
	return func(options *fleet.Options) error {
		for name, apply := range map[string]func(){
			"canary":           func() { options.CanaryCount = passed.CanaryCount },
			"batch":            func() { options.BatchSize = passed.BatchSize },
			"wait":             func() { options.Wait = passed.Wait },
			"recovery-timeout": func() { options.RecoveryTimeout = passed.RecoveryTimeout },
			"max-route-loss":   func() { options.MaxRouteLoss = passed.MaxRouteLoss },
		} {
			if flags.Changed(name) {
				apply()
			}
		}
		switch isPercentage := options.MaxRouteLoss >= 0 && options.MaxRouteLoss <= 100; {
		case options.CanaryCount < 0 || options.Wait < 0 || options.RecoveryTimeout < 0:
			return errors.New("--canary, --wait and --recovery-timeout cannot be negative")
		case options.BatchSize < 1:
			return fmt.Errorf("--batch %d is not positive", options.BatchSize)
		case !isPercentage:
			return fmt.Errorf("--max-route-loss %g is not from 0 to 100", options.MaxRouteLoss)
		}
		return nil
	}
}

// openRollout locks the record, which is nil if there is none, and calls use.
func (f *rolloutFlags) openRollout(command *cobra.Command, use func(rollout *fleet.Rollout, allRouters []fleet.Router) error) error {
	all, selected, err := f.loadRouters(command)
	if err != nil {
		return err
	}
	path, _ := f.getRecordPath() // loadRouters has had the same error.
	unlock, err := fleet.LockRecord(path)
	if err != nil {
		return err
	}
	defer unlock()
	record, err := fleet.LoadRecord(path)
	if err != nil {
		return err
	}
	return use(&fleet.Rollout{Record: record, Path: path, Routers: selected, Report: newProgressReporter(command)}, all)
}

// runRollout calls run, and prints the result also if that fails.
func runRollout(command *cobra.Command, rollout *fleet.Rollout, run func(context.Context) error) error {
	record := rollout.Record
	if commit := record.Commit; commit != nil {
		commit.ReadText = readConfigText
		if limit := record.Options.Wait + time.Minute; commit.ConfirmTimeout < limit && !record.IsReversed {
			return fmt.Errorf("--confirmed %s could expire before a router is judged: it needs at least %s", commit.ConfirmTimeout, limit)
		}
	}
	err := run(command.Context())
	if err != nil && record.IsPartial() && !record.IsReversed {
		err = fmt.Errorf("%w\n`nsfr fleet resume` continues, and `nsfr fleet rollback` undoes the rollout", err)
	}
	return cmp.Or(printResult(command, record, printPhaseCounts), err)
}

func printPhaseCounts(output *textOutput, record *fleet.Record) {
	var texts []string
	counts := record.CountPhases()
	phases := []fleet.Phase{fleet.PhaseChanged, fleet.PhaseUnchanged, fleet.PhaseChanging, fleet.PhaseRolledBack, fleet.PhasePending}
	for _, phase := range phases {
		if counts[phase] > 0 {
			texts = append(texts, fmt.Sprint(counts[phase], " ", phase))
		}
	}
	output.printLine("Routers: %s", strings.Join(texts, ", "))
}

// newRolloutCommand completes a command that starts a rollout. setChange adds the change to its record.
func newRolloutCommand(command *cobra.Command, setChange func(record *fleet.Record, arguments []string) error) *cobra.Command {
	flags, applyPaceFlags := addRolloutFlags(command), addPaceFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only check each router, and print what would change")
	discardsPrevious := command.Flags().Bool("discard-previous", false, "start although the previous rollout is unfinished")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.openRollout(command, func(rollout *fleet.Rollout, _ []fleet.Router) error {
			if previous := rollout.Record; previous != nil && previous.IsPartial() && !*discardsPrevious && !*isDryRun {
				return fmt.Errorf("the rollout of %s is unfinished: run `nsfr fleet resume` or `rollback`, or pass --discard-previous",
					formatTimestamp(previous.StartedAt))
			}
			rollout.Record = fleet.NewRecord(rollout.Routers, defaultRolloutOptions)
			if err := cmp.Or(applyPaceFlags(&rollout.Record.Options), setChange(rollout.Record, arguments)); err != nil {
				return err
			}
			if *isDryRun {
				return runRollout(command, rollout, rollout.Preview)
			}
			return runRollout(command, rollout, rollout.Run)
		})
	}
	return command
}

func newFleetCommitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "commit --merge FILE | [--merge] DIRECTORY",
		Short: "Commit a change to each router, and stop at the first one that gets worse",
		Long: "Commit a change to each router, and stop at the first one that gets worse.\n" +
			"A DIRECTORY has a file NAME.yaml for each router.",
		Example: "  nsfr fleet commit --merge change.yaml --inventory routers.yaml --canary 5",
		Args:    acceptArguments(1, 1),
	}
	isMerge := addMergeFlag(command)
	comment := command.Flags().StringP("comment", "m", "fleet commit", "`TEXT` for the history")
	confirmTimeout := command.Flags().Duration("confirmed", 10*time.Minute, "a router that is not confirmed within `DURATION` rolls back")
	return newRolloutCommand(command, func(record *fleet.Record, arguments []string) (err error) {
		if record.Commit, err = fleet.NewCommit(arguments[0], *isMerge); err == nil {
			record.Commit.Comment, record.Commit.ConfirmTimeout = *comment, *confirmTimeout
		}
		return err
	})
}

// continueRollout is openRollout for an existing record, all of whose routers must be in the inventory.
func (f *rolloutFlags) continueRollout(command *cobra.Command, use func(*fleet.Rollout) error) error {
	return f.openRollout(command, func(rollout *fleet.Rollout, allRouters []fleet.Router) error {
		if rollout.Record == nil {
			return fmt.Errorf("no rollout is recorded in %s", rollout.Path)
		}
		for _, progress := range rollout.Record.Routers {
			isListed := slices.ContainsFunc(allRouters, func(router fleet.Router) bool { return router.Name == progress.Name })
			if !isListed && len(f.included) == 0 {
				return fmt.Errorf("the inventory lacks the router %s of the rollout: --routers selects the others", progress.Name)
			}
		}
		return use(rollout)
	})
}

func newFleetResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume", Short: "Continue the last rollout, with its own settings unless flags replace them"}
	flags, applyPaceFlags := addRolloutFlags(command), addPaceFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.continueRollout(command, func(rollout *fleet.Rollout) error {
			if err := applyPaceFlags(&rollout.Record.Options); err != nil {
				return err
			}
			return runRollout(command, rollout, rollout.Run)
		})
	}
	return command
}

func newFleetRollbackCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollback", Short: "Undo the last rollout on each router that has it"}
	flags := addRolloutFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.continueRollout(command, func(rollout *fleet.Rollout) error {
			rollout.Record.IsReversed = true
			return runRollout(command, rollout, rollout.RollBack)
		})
	}
	return command
}

func newFleetProgressCommand() *cobra.Command {
	command := &cobra.Command{Use: "progress", Short: "Show how far the last rollout has got with each router"}
	flags := addRolloutFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := flags.getRecordPath()
		if err != nil {
			return err
		}
		record, err := fleet.LoadRecord(path)
		if record == nil {
			return cmp.Or(err, fmt.Errorf("no rollout is recorded in %s", path))
		}
		return printResult(command, record, func(output *textOutput, record *fleet.Record) {
			output.printLine("Started at %s%s\n", formatTimestamp(record.StartedAt), chooseText(record.IsReversed, ", and rolled back", ""))
			output.printRow("Router", "Phase", "Problem")
			for _, progress := range record.Routers {
				output.printRow(progress.Name, progress.Phase, cmp.Or(strings.Join(strings.Fields(progress.Problem), " "), absentValue))
			}
			output.printLine("")
			printPhaseCounts(output, record)
		})
	}
	return command
}
