package cli

import (
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"nsfr/internal/probe"
	"nsfr/internal/scheduling"
)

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
			_ = scheduling.SetProcessTimeSlice(scheduling.ShortTimeSlice) // Without it, stalls are only more frequent.
			return probe.Serve(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
