package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/control"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/scenario"
)

func newLabRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run SCENARIO...", Short: "Run scenario files and judge each run", Args: cobra.MinimumNArgs(1)}
	placement, flags := addPlacementFlags(command), command.Flags()
	seed := flags.Uint64("seed", 0, "replace the seed of each scenario")
	hasNonstopRouting := flags.Bool("nonstop-routing", true, "select the recovery mode, and skip the scenarios that require the other")
	policy := flags.String("policy", "", "replace the policy of each generated fleet: full or carrier")
	isDryRun := flags.Bool("dry-run", false, "only check the files, and print them in full")
	isQuiet := flags.BoolP("quiet", "q", false, "print no progress")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		options, err := placement.getOptions(command)
		if err != nil {
			return err
		}
		overrides := scenario.Overrides{Policy: *policy}
		if flags.Changed("seed") {
			overrides.Seed = seed
		}
		if flags.Changed("nonstop-routing") {
			overrides.NonstopRouting = hasNonstopRouting
		}
		scenarios, err := loadScenarios(command, paths, overrides)
		switch {
		case err != nil:
			return err
		case *isDryRun:
			return printYAML(command, scenarios)
		case *isQuiet:
			options.Progress = nil
		}
		return runScenarios(command, scenarios, options)
	}
	return command
}

// loadScenarios omits those that require another recovery mode than overrides.
func loadScenarios(command *cobra.Command, paths []string, overrides scenario.Overrides) (scenarios []*scenario.Scenario, err error) {
	for _, path := range paths {
		loaded, err := overrides.Load(path)
		if err != nil {
			return nil, err
		}
		if required := loaded.Topology.HasNonstopRouting(); overrides.NonstopRouting != nil && *overrides.NonstopRouting != required {
			command.PrintErrf("SKIP %s: it requires nonstop_routing: %t\n", loaded.Name, required)
			continue
		}
		scenarios = append(scenarios, loaded)
	}
	return scenarios, nil
}

// runScenarios continues after a failure. Several scenarios share a given
// directory through one subdirectory each.
func runScenarios(command *cobra.Command, scenarios []*scenario.Scenario, common runner.Options) error {
	var failedNames []string
	for _, current := range scenarios {
		options, start := common, time.Now()
		if options.Directory != "" && len(scenarios) > 1 {
			options.Directory = filepath.Join(options.Directory, current.Name)
		}
		outcome, err := current.Run(command.Context(), options)
		if command.Context().Err() != nil {
			return context.Cause(command.Context())
		}
		if outcome.Result != nil {
			err = errors.Join(err, printVerdicts(command, outcome.Result, outcome.Directory))
		}
		switch {
		case err != nil:
			failedNames = append(failedNames, current.Name)
			command.PrintErrf("FAIL %s: %v\n", current.Name, err)
		case outcome.Result == nil:
			command.PrintErrf("DONE %s: judge the records of all machines with \"nsfr lab check\"\n", current.Name)
		default:
			command.PrintErrf("PASS %s (%.1f s)\n", current.Name, time.Since(start).Seconds())
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("%d of %d scenarios failed: %s", len(failedNames), len(scenarios), strings.Join(failedNames, ", "))
	}
	return nil
}

func newLabCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check [DIRECTORY...]", Short: "Judge the record of a running or finished lab, merged over its machines"}
	scenarioPath := command.Flags().String("scenario", "", "also apply the expectations of this scenario file")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, directories []string) (err error) {
		expected := &scenario.Scenario{}
		if *scenarioPath != "" {
			if expected, err = scenario.Load(*scenarioPath); err != nil {
				return err
			}
		}
		if len(directories) == 0 {
			client, err := control.Find("")
			if err != nil {
				return fmt.Errorf("name the directory of a finished lab; %w", err)
			}
			directories = []string{client.Directory}
		}
		saved, err := loadRecords(command, directories)
		if err != nil {
			return err
		}
		result, err := runner.CheckRecord(saved, filepath.Join(directories[0], runner.ReportName))
		if err != nil {
			return err
		}
		return errors.Join(printVerdicts(command, result, directories[0]), saved.Failure, expected.Expect.Check(result, saved.Topology.File.HasNonstopRouting()))
	}
	return command
}

func loadRecords(command *cobra.Command, directories []string) (*record.Record, error) {
	for _, directory := range directories {
		if client := (control.Client{Directory: directory}); client.IsRunning() {
			if err := client.SaveRecord(command.Context()); err != nil {
				return nil, err
			}
		}
	}
	signal.Reset(os.Interrupt, syscall.SIGTERM) // The rest is a long computation with nothing to clean up.
	saved, err := record.Load(directories...)
	if err != nil {
		return nil, err
	}
	if count := saved.Topology.File.GetMachineCount(); count > 1 {
		command.PrintErrf("merged the records of %d of %d machines; their clocks agree within %v\n", len(saved.Machines), count, saved.ClockUncertainty)
	}
	return saved, nil
}

func printVerdicts(command *cobra.Command, result *checker.Result, directory string) error {
	return printResult(command, result, func(output *textOutput, result *checker.Result) {
		_ = result.WriteText(output.writer) // printResult reports a failed write.
		output.printLine("Report: %s", filepath.Join(directory, runner.ReportName))
	})
}
