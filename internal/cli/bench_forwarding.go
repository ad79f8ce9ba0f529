package cli

import (
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/forwardbench"
)

func newBenchForwardingCommand() *cobra.Command {
	var options forwardbench.Options
	command := &cobra.Command{
		Use:   "forwarding",
		Short: "Measure the packet rate of one line card against a bare batched relay",
		Args:  acceptArguments(0, 0),
		RunE:  func(command *cobra.Command, _ []string) error { return runForwardingBenchmark(command, options) },
	}
	flags := command.Flags()
	flags.IntVar(&options.Workload.IPv4Prefixes, "prefixes", 1_000_000, "IPv4 prefixes in the FIB")
	flags.IntVar(&options.Workload.IPv6Prefixes, "ipv6-prefixes", 0, "IPv6 prefixes in the FIB")
	flags.StringVar(&options.Workload.PrefixFile, "prefix-file", "", "take the prefixes from this `file` instead of generating them")
	flags.Uint64Var(&options.Workload.Seed, "seed", 1, "seed of the prefixes and the traffic")
	flags.BoolVar(&options.IsEthernet, "ethernet", false, "use Ethernet interfaces in a new network namespace, and measure the kernel too")
	flags.IntVar(&options.CoreCount, "cores", 1, "cores of the card and the relay")
	flags.DurationVar(&options.Duration, "duration", time.Second, "length of one measurement")
	flags.IntVar(&options.RoundCount, "rounds", 5, "measurements of each case")
	addJSONFlag(command)
	command.AddCommand(&cobra.Command{
		Use:    "target",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return forwardbench.RunTarget(command.Context(), command.InOrStdin())
		},
	})
	return command
}

func runForwardingBenchmark(command *cobra.Command, options forwardbench.Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if options.IsEthernet && os.Getenv(isolatedVariable) == "" {
		return runIsolated(command, executable)
	}
	options.TargetCommand = []string{executable, "bench", "forwarding", "target"}
	options.OnMeasurement = func(round int, name string, packetsPerSecond float64) {
		command.PrintErrf("round %d of %d, %s: %.0f packets/s\n", round, options.RoundCount, name, packetsPerSecond)
	}
	results, err := forwardbench.Run(command.Context(), options)
	if err != nil {
		return err
	}
	if err := printResult(command, results, printForwardingResults); err != nil {
		return err
	}
	for _, result := range results {
		if result.LostCount+result.WrongCount > 0 {
			return fmt.Errorf("case %q lost %d packets and forwarded %d wrongly", result.Name, result.LostCount, result.WrongCount)
		}
	}
	return nil
}

// isolatedVariable is set in the process of newIsolatedCommand.
const isolatedVariable = "NSFR_BENCH_IS_ISOLATED"

// newIsolatedCommand returns a command that repeats the command line in namespaces of its own.
func newIsolatedCommand(command *cobra.Command, executable string) *exec.Cmd {
	child := exec.CommandContext(command.Context(), executable, os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), isolatedVariable+"=1"), command.OutOrStdout(), command.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	forwardbench.IsolateCommand(child)
	return child
}

func runIsolated(command *cobra.Command, executable string) error {
	if err := newIsolatedCommand(command, executable).Run(); err != nil {
		return fmt.Errorf("run the benchmark in new user and network namespaces: %w", err)
	}
	return nil
}

func printForwardingResults(output *textOutput, results []forwardbench.Result) {
	output.printRow("Case", "Median packets/s", "Worst", "Of the relay", "Changes/s", "Lost", "Wrong")
	for _, result := range results {
		output.printRow(result.Name, int(result.GetMedian()), int(result.PacketsPerSecond[0]),
			fmt.Sprintf("%.0f%%", 100*result.RelayRatio), int(result.ChangesPerSecond), result.LostCount, result.WrongCount)
	}
}
