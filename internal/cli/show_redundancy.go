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
	output.printField("Fabric protocol", fmt.Sprint(status.FabricProtocol))
	output.printField("Restore", status.Restore)
	output.printField("Standby", chooseText(status.StandbySynchronized, "synchronized", "not synchronized"))
	output.printField("Switchover", chooseText(status.Ready, "ready", "not ready: "+status.Reason))
	output.printField("Nonstop routing", describeNonstopRouting(status))
	for _, session := range status.UnprotectedSessions {
		output.printField("  Unprotected", fmt.Sprintf("%s: %s", session.Neighbor, session.Reason))
	}
	if status.SilenceTimeoutSeconds > 0 {
		output.printField("Silence timeout", formatSeconds(status.SilenceTimeoutSeconds))
	}
	output.printField("Supervisor", chooseText(status.SupervisorLost, "not running", ""))
	output.printField("Checkpoint lag", fmt.Sprint(status.CheckpointLag, " updates"))

	output.printLine("")
	output.printRow("Card", "State", "FIB lag")
	for _, card := range status.Cards {
		output.printRow(card.Slot, chooseText(card.Synchronized, "synchronized", chooseText(card.Reachable, "reachable", "unreachable")), card.FIBLag)
	}
	if status.Recovery != nil {
		printRecovery(output, status)
	}
	if len(status.Switchovers) > 0 {
		printSwitchovers(output, status.Switchovers)
	}
}

func describeNonstopRouting(status api.Redundancy) string {
	switch {
	case status.Role != api.RoleActive:
		return ""
	case !status.NonstopRouting:
		return "disabled"
	case status.NonstopRoutingReady:
		return "every established session is protected"
	default:
		return "not ready"
	}
}

// printSwitchovers names the sessions that did not continue below the table.
func printSwitchovers(output *textOutput, switchovers []api.Switchover) {
	output.printLine("\nSwitchovers")
	output.printRow("  Time", "Epoch", "Active", "Cause", "Vacancy", "Duration", "Continued", "Restarted", "Reset")
	for _, switchover := range switchovers {
		output.printRow("  "+formatTimestamp(switchover.Time), switchover.Epoch, switchover.Epoch.Holder(), switchover.Cause,
			formatSeconds(switchover.VacancySeconds), formatSeconds(switchover.DurationSeconds),
			len(switchover.ContinuedSessions), len(switchover.RestartedSessions), len(switchover.ResetSessions))
	}
	for _, switchover := range switchovers {
		if switchover.Detail != "" {
			output.printLine("  Epoch %s cause: %s", switchover.Epoch, switchover.Detail)
		}
		if switchover.Needless {
			output.printLine("  Epoch %s was needless: the previous processor returned within 1s", switchover.Epoch)
		}
		for outcome, sessions := range switchover.ListOutcomes() {
			if outcome != "continued" && len(sessions) > 0 {
				output.printLine("  Epoch %s %s: %s", switchover.Epoch, outcome, formatAddresses(sessions))
			}
		}
	}
}

func formatSeconds(seconds float64) string {
	return chooseText(seconds == 0, absentValue, fmt.Sprintf("%.3fs", seconds))
}

func describeRecoveryMethod(status api.Redundancy) string {
	if count := len(status.Switchovers); count > 0 && len(status.Switchovers[count-1].ContinuedSessions) > 0 {
		return "with nonstop routing" + chooseText(len(status.Switchovers[count-1].RestartedSessions) > 0, " and graceful restart", "")
	}
	return chooseText(status.Recovery.Graceful, "with graceful restart", "without graceful restart: "+status.Recovery.Reason)
}

func printRecovery(output *textOutput, status api.Redundancy) {
	recovery := status.Recovery
	output.printLine("\nRecovery %s %.3fs, %s", chooseText(recovery.InProgress, "in progress for", "completed in"), recovery.GetDuration(time.Now()).Seconds(),
		describeRecoveryMethod(status))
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
	for _, pending := range recovery.Pending {
		output.printField("  End-of-RIB owed by", fmt.Sprintf("%s (%s)", pending.Neighbor, pending.Family))
	}
}
