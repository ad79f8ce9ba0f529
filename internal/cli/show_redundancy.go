package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

func newShowRedundancyCommand() *cobra.Command {
	command := &cobra.Command{Use: "redundancy", Short: "Show roles, readiness, recovery progress and past switchovers"}
	return newQueryCommand(command, queryRedundancy, printRedundancy)
}

// queryRedundancy falls back on any processor, since its view explains why none is active.
func queryRedundancy(ctx context.Context, call invocation) (api.Redundancy, error) {
	status, err := call.client.GetRedundancy(ctx)
	if errors.Is(err, api.ErrNotActive) {
		if views, _ := queryProcesses(ctx, call, fabric.ProcessorCount, call.client.GetProcessorRedundancy); len(views) > 0 {
			return views[0], nil
		}
	}
	return status, err
}

func printRedundancy(output *textOutput, status api.Redundancy) {
	for slot := range fabric.ProcessorCount {
		output.printField(fmt.Sprint("Processor ", slot), chooseText(slot == status.Slot, string(status.Role), string(status.PeerRole)))
	}
	output.printField("Epoch", status.Epoch.String())
	output.printField("Config revision", fmt.Sprint(status.ConfigRevision))
	output.printField("Standby", chooseText(status.StandbySynchronized, "synchronized", "not synchronized"))
	output.printField("Switchover", chooseText(status.Ready, "ready", "not ready: "+status.Reason))
	output.printField("Checkpoint lag", fmt.Sprint(status.CheckpointLag, " updates"))

	output.printLine("")
	output.printRow("Card", "State", "FIB lag")
	for _, card := range status.Cards {
		output.printRow(card.Slot, chooseText(card.Synchronized, "synchronized", chooseText(card.Reachable, "reachable", "unreachable")), card.FIBLag)
	}
	if status.Recovery != nil {
		printRecovery(output, status.Recovery)
	}
	if len(status.Switchovers) > 0 {
		output.printLine("\nSwitchovers")
		output.printRow("  Time", "Epoch", "Active", "Cause")
		for _, switchover := range status.Switchovers {
			output.printRow("  "+formatTimestamp(switchover.Time), switchover.Epoch, switchover.Epoch.Holder(), switchover.Cause)
		}
	}
}

func printRecovery(output *textOutput, recovery *api.Recovery) {
	output.printLine("\nRecovery %s %.3fs, %s", chooseText(recovery.InProgress, "in progress for", "completed in"), recovery.GetDuration(time.Now()).Seconds(),
		chooseText(recovery.Graceful, "with graceful restart", "without graceful restart: "+recovery.Reason))
	for _, event := range recovery.Timeline {
		output.printLine("  %+8.3fs  %s", event.Time.Sub(recovery.StartedAt).Seconds(), event.Name)
	}
	if !recovery.InProgress {
		return
	}
	output.printField("  Unresolved prefixes", fmt.Sprint(recovery.UnresolvedCount))
	if !recovery.Deadline.IsZero() {
		output.printField("  Grace period left", formatTimeLeft(recovery.Deadline))
	}
	for _, owed := range recovery.Owed {
		output.printField("  End-of-RIB owed by", fmt.Sprintf("%s (%s)", owed.Neighbor, owed.Family))
	}
}
