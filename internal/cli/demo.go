package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/scenario"
	"nsfr/internal/platform/scheduling"
)

// demoMaximumCPUCount is enough for the largest demo. On more virtual CPUs, most
// wakeups interrupt an idle one, which delays probes (journal/real-time-placement.md).
const demoMaximumCPUCount = 16

var stepDescriptions = map[string]string{
	api.EventEpochWon:            "the standby wins a new epoch",
	api.EventFIBReadBack:         "the FIBs are read back from the cards",
	api.EventSessionsEstablished: "all sessions are reconnected",
	api.EventEndOfRIBReceived:    "all neighbors have resent their tables",
	api.EventFIBConverged:        "every card holds the converged table",
	api.EventEndOfRIBSent:        "End-of-RIB is sent to all neighbors",
}

// demoComparison lists the label and name of each measurement that the demo compares.
var demoComparison = [][2]string{
	{"Longest probe gap (ms)", "max_probe_gap_ms"},
	{"Lost probes", "lost_probe_count"},
	{"Routes withdrawn by neighbors", "withdrawn_route_count"},
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Kill a processor in a small fleet, with and without graceful restart",
		Args:  acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			graceful, err := runDemo(command, "1. A processor crash with graceful restart", true)
			if err != nil {
				return err
			}
			plain, err := runDemo(command, "\n2. The same crash without it; violations are expected", false)
			if err != nil {
				return err
			}
			return printResult(command, [2]*checker.Result{graceful, plain}, printDemoComparison)
		},
	}
}

func runDemo(command *cobra.Command, title string, gracefulRestart bool) (*checker.Result, error) {
	fmt.Fprintf(command.OutOrStdout(), "%s\n\n", title)
	demo, err := scenario.NewDemo(runtime.NumCPU(), gracefulRestart)
	if err != nil {
		return nil, err
	}
	cpus, err := scheduling.GetAffinity()
	if err != nil {
		return nil, err
	}
	cpus = cpus[:min(len(cpus), demoMaximumCPUCount)]
	outcome, err := demo.Run(command.Context(), runner.Options{Progress: command.ErrOrStderr(), RouterCPUs: cpus, EmulatorCPUs: cpus})
	if outcome.Result != nil {
		if err == nil {
			outcome.Result.Diagnosis = nil // The violations are the expected ones.
		}
		err = errors.Join(err, printResult(command, outcome.Result.Takeovers, printTimelines), printVerdicts(command, outcome.Result, outcome.Directory))
	}
	return outcome.Result, err
}

func printTimelines(output *textOutput, takeovers []checker.Takeover) {
	for _, takeover := range takeovers {
		output.printLine("\nTakeover on %s:", takeover.Router)
		steps := append([]record.RecoveryStep{{Name: takeover.Description, Time: takeover.Start}}, takeover.Steps...)
		slices.SortStableFunc(steps, func(a, b record.RecoveryStep) int { return cmp.Compare(a.Time, b.Time) })
		for _, step := range steps {
			description := cmp.Or(stepDescriptions[step.Name], strings.ReplaceAll(step.Name, "_", " "))
			output.printLine("%9.1f ms  %s", step.Time.Sub(takeover.Start).Seconds()*1000, description)
		}
		output.printLine("")
	}
}

func printDemoComparison(output *textOutput, results [2]*checker.Result) {
	output.printLine("")
	output.printRow("Graceful restart", "on", "off")
	for _, row := range demoComparison {
		label, name := row[0], row[1]
		output.printRow(label, fmt.Sprintf("%.0f", results[0].Measurements[name]), fmt.Sprintf("%.0f", results[1].Measurements[name]))
	}
}
