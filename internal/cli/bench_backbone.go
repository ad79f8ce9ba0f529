package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/backbonebench"
)

type backboneBenchmarkFunction func(context.Context, backbonebench.Options) ([]backbonebench.Result, error)

func newBenchRepairCommand() *cobra.Command {
	var prefixCount int
	var names []string
	command := newBackboneBenchmarkCommand("repair", "Measure how soon traffic is back after a backbone link or a card fails", 1,
		func(ctx context.Context, options backbonebench.Options) ([]backbonebench.Result, error) {
			if prefixCount < 1 {
				return nil, fmt.Errorf("--prefixes is %d, expected at least 1", prefixCount)
			}
			return backbonebench.RunRepair(ctx, options, prefixCount, names)
		})
	command.Flags().IntVar(&prefixCount, "prefixes", 1_000_000, "BGP prefixes behind the failure")
	command.Flags().StringSliceVar(&names, "cases", backbonebench.ListRepairCases(), "failures to measure")
	return command
}

func newBenchISISCommand() *cobra.Command {
	var routerCount int
	command := newBackboneBenchmarkCommand("isis", "Measure how soon a router's cards follow the changes of a large IS-IS area", 5,
		func(ctx context.Context, options backbonebench.Options) ([]backbonebench.Result, error) {
			return backbonebench.RunConvergence(ctx, options, routerCount)
		})
	command.Flags().IntVar(&routerCount, "routers", 1000, "routers in the area, of which one is real")
	return command
}

func newBackboneBenchmarkCommand(name, summary string, roundCount int, run backboneBenchmarkFunction) *cobra.Command {
	var options backbonebench.Options
	command := &cobra.Command{Use: name, Short: summary, Args: acceptArguments(0, 0)}
	command.Flags().IntVar(&options.RoundCount, "rounds", roundCount, "measurements of each case")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the prefixes, the metrics and the traffic")
	command.Flags().DurationVar(&options.Timeout, "timeout", 2*time.Minute, "time limit of each wait for the routers")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		if os.Getenv(isolatedVariable) == "" {
			return runIsolated(command, options.Executable)
		}
		options.OnMeasurement = func(name string, duration time.Duration) {
			command.PrintErrf("%s: %.1f ms\n", name, 1000*duration.Seconds())
		}
		results, err := run(command.Context(), options)
		if len(results) > 0 {
			err = errors.Join(err, printResult(command, results, printBackboneBenchmarkResults))
		}
		for _, result := range results {
			for _, promise := range result.Violations {
				err = errors.Join(err, fmt.Errorf("case %s violated the promise that %s", result.Name, promise))
			}
		}
		return err
	}
	return command
}

func printBackboneBenchmarkResults(output *textOutput, results []backbonebench.Result) {
	output.printRow("Case", "Median", "Worst", "Target")
	for _, result := range results {
		sorted, target := slices.Sorted(slices.Values(result.Milliseconds)), absentValue
		worst := sorted[len(sorted)-1]
		if limit := result.TargetMilliseconds; limit > 0 {
			target = fmt.Sprintf("%.0f ms%s", limit, chooseText(worst > limit, ", missed", ""))
		}
		output.printRow(result.Name, fmt.Sprintf("%.1f ms", sorted[len(sorted)/2]), fmt.Sprintf("%.1f ms", worst), target)
	}
}
