package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

func newUpgradeCardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "card SLOT",
		Short: "Replace the process of one card without loss, with the executable that a restart would get",
		Args:  acceptArguments(1, 1),
	}
	return newQueryCommand(command, func(_ context.Context, call invocation) (api.Process, error) {
		slot, err := strconv.Atoi(call.arguments[0])
		if err != nil || slot < 0 || slot >= fabric.MaximumCardCount {
			return api.Process{}, fmt.Errorf("the slot %q is not a number from 0 to %d", call.arguments[0], fabric.MaximumCardCount-1)
		}
		if !command.Flags().Changed("timeout") {
			call.client.SetReadTimeout(0) // The card bounds each step.
		}
		if redundancy, err := call.client.GetRedundancy(command.Context()); err != nil {
			return api.Process{}, err
		} else if slot >= len(redundancy.Cards) {
			return api.Process{}, fmt.Errorf("the router has no card %d", slot)
		}
		return call.client.HandOverCard(command.Context(), fabric.CardMember(slot))
	}, func(output *textOutput, process api.Process) {
		output.printLine("The card runs version %s, as process %d", process.Version, process.PID)
	})
}
