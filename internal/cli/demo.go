package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/scenario"
	"nsfr/internal/platform/scheduling"
)

// demoMaximumCPUCount is enough for the largest demo. On more virtual CPUs, most
// wakeups interrupt an idle one, which delays probes (journal/real-time-placement.md).
const demoMaximumCPUCount = 16

// demoRows lists the measurements that the demo compares.
var demoRows = []struct {
	label, measurement, format string
	scale                      float64
}{
	{"Longest pause in traffic", checker.MaxProbeGap, "%.0f ms", 1},
	{"Test packets lost", checker.LostProbeCount, "%.0f", 1},
	{"Routes that neighbors lost", checker.WithdrawnRouteCount, "%.0f", 1},
	{"Neighbors that had to reconnect", checker.ReconnectedSessionCount, "%.0f", 1},
	{"Time until routing was restored", checker.RecoveryTime, "%.0f ms", 1000},
}

const demoExplanation = `Without protection, neighbors drop the router's routes until it has sent them again.
With graceful restart, they keep the routes, reconnect and resend their whole tables.
With nonstop routing, the standby processor continues each connection.`

func newDemoCommand() *cobra.Command {
	var isBackbone, keepsRunning bool
	demo := &cobra.Command{
		Use:   "demo",
		Short: "Crash a processor with no protection, with graceful restart and with nonstop routing",
		Args:  acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if isBackbone {
				return startBackboneDemo(command, keepsRunning)
			}
			if keepsRunning {
				return addUsageHint(command, errors.New("--keep-running needs --backbone"))
			}
			outcomes := make([]scenario.Outcome, len(scenario.DemoModes))
			for index := range outcomes {
				var err error
				if outcomes[index], err = runDemo(command, index); err != nil {
					return err
				}
			}
			return printResult(command, outcomes, printDemoComparison)
		},
	}
	flags := demo.Flags()
	flags.BoolVar(&isBackbone, "backbone", false, "instead kill processors and cut a link in a backbone between Linux hosts, without root")
	flags.BoolVar(&keepsRunning, "keep-running", false, "leave the backbone running until Ctrl-C, and print commands to try")
	return demo
}

// runDemo prints the verdicts only if they are not the expected ones.
func runDemo(command *cobra.Command, modeIndex int) (outcome scenario.Outcome, err error) {
	mode := scenario.DemoModes[modeIndex]
	demo, demoErr := scenario.NewDemo(runtime.NumCPU(), mode)
	cpus, affinityErr := scheduling.GetAffinity()
	if err := errors.Join(demoErr, affinityErr); err != nil {
		return outcome, err
	}
	if modeIndex == 0 {
		command.PrintErrf("%d routers exchange %d routes. One router's processor crashes while routes change.\n",
			len(demo.Topology.Routers), demo.Topology.Workload.IPv4Prefixes)
	}
	command.PrintErrf("Run %d of %d: %s\n", modeIndex+1, len(scenario.DemoModes), mode.Name)
	cpus = cpus[:min(len(cpus), demoMaximumCPUCount)]
	outcome, err = demo.Run(command.Context(), runner.Options{RouterCPUs: cpus, EmulatorCPUs: cpus})
	if err != nil && command.Context().Err() != nil {
		return outcome, errors.New("the demo was interrupted")
	}
	if err != nil && outcome.Result != nil {
		err = errors.Join(err, printVerdicts(command, outcome.Result, outcome.Directory))
	}
	return outcome, err
}

func printDemoComparison(output *textOutput, outcomes []scenario.Outcome) {
	printRow := func(label string, formatCell func(modeIndex int) string) {
		cells := []any{label}
		for index := range outcomes {
			cells = append(cells, formatCell(index))
		}
		output.printRow(cells...)
	}
	output.printLine("")
	printRow("", func(index int) string { return scenario.DemoModes[index].Name })
	for _, row := range demoRows {
		printRow(row.label, func(index int) string {
			value, exists := outcomes[index].Result.Measurements[row.measurement]
			return chooseText(exists, fmt.Sprintf(row.format, value*row.scale), absentValue)
		})
	}
	printRow("Every promise held", func(index int) string { return chooseText(outcomes[index].Result.HasViolation(), "no", "yes") })
	output.printLine("\n%s\n\nThe reports have the timelines and every violation:", demoExplanation)
	for _, outcome := range outcomes {
		output.printLine("  %s", filepath.Join(runner.RunsDirectory, filepath.Base(outcome.Directory), runner.ReportName))
	}
}
