package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

const requestRetryInterval = 50 * time.Millisecond

func newSwitchoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "switchover",
		Short: "Make the standby processor active",
		Long:  "Make the standby processor active. The router refuses, with the reason, while the standby\nis not ready or a session would be reset.",
	}
	waitsUntilReady := command.Flags().Bool("wait", false, "also wait until recovery has ended and the new standby is ready")
	isForced := command.Flags().Bool("force", false, "switch over even if sessions would be reset")
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.Redundancy, error) {
		switchOver := call.client.Switchover
		if *isForced {
			switchOver = call.client.ForceSwitchover
		}
		previous, err := call.client.FindActive(ctx)
		if err == nil {
			err = switchOver(ctx)
		}
		if err != nil {
			return api.Redundancy{}, err
		}
		return waitForTakeover(ctx, call.client, previous.Epoch, *waitsUntilReady)
	}, func(output *textOutput, status api.Redundancy) {
		output.printLine("%s is active in epoch %s", fabric.ProcessorMember(status.Slot), status.Epoch)
		if *waitsUntilReady {
			printRecovery(output, status)
		}
	})
}

func waitForTakeover(ctx context.Context, client *api.Client, previous fabric.Epoch, waitsUntilReady bool) (api.Redundancy, error) {
	state := "no new epoch has started"
	for ; ctx.Err() == nil; time.Sleep(requestRetryInterval) {
		status, err := client.GetRedundancy(ctx)
		switch {
		case err != nil || status.Role != api.RoleActive || status.Epoch.Compare(previous) <= 0:
		case waitsUntilReady && (status.Recovery == nil || status.Recovery.InProgress):
			state = "recovery is still in progress"
		case waitsUntilReady && !status.Ready && !status.HasUnprotectableSession():
			state = status.Reason
		default:
			return status, nil
		}
	}
	return api.Redundancy{}, fmt.Errorf("the switchover was accepted, but %s: %w", state, ctx.Err())
}
