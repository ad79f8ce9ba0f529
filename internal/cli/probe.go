package cli

import (
	"os"
	"os/signal"
	"runtime"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/probe"
	"nsfr/internal/platform/scheduling"
)

// cpusPerProbeThread bounds the share of the CPUs that the probe process can take at its elevated priority.
const cpusPerProbeThread = 4

// newProbeCommand returns the hidden command by which a lab starts its probe process.
func newProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    probe.CommandName,
		Short:  "Run BFD and probes for the emulated neighbors of a lab",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// After Ctrl-C the lab collects the results and then closes the input.
			signal.Ignore(os.Interrupt)
			runtime.GOMAXPROCS(max(1, runtime.NumCPU()/cpusPerProbeThread))
			_ = scheduling.ElevateProcess() // Without it, stalls are only more frequent.
			return probe.Serve(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
