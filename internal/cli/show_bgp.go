package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/wire/bgp"
)

func newShowSummaryCommand() *cobra.Command {
	command := &cobra.Command{Use: "summary", Short: "Show one line for each session"}
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.BGPSummary, error) {
		return call.client.GetBGPSummary(ctx)
	}, printBGPSummary)
}

func printBGPSummary(output *textOutput, summary api.BGPSummary) {
	output.printLine("%s, local AS %d, router ID %s", strings.TrimSpace("Router "+summary.Name), summary.AS, summary.RouterID)
	for _, table := range summary.Tables {
		output.printLine("%s unicast: %d prefixes, %d paths from BGP and static routes", table.Family, table.PrefixCount, table.PathCount)
	}
	for _, target := range summary.Drains {
		output.printLine("Drained: %s", target.Name)
	}
	output.printLine("")
	output.printRow("Neighbor", "AS", "State", "Up/Down", "Flaps", "Received", "Accepted", "Advertised", "Stale", "Description")
	upCount := 0
	var unprotected []netip.Addr
	for _, neighbor := range summary.Neighbors {
		var total api.NeighborFamily
		for _, family := range neighbor.Families {
			total.ReceivedCount += family.ReceivedCount
			total.AcceptedCount += family.AcceptedCount
			total.AdvertisedCount += family.AdvertisedCount
			total.StaleCount += family.StaleCount
		}
		if neighbor.IsUp() {
			if upCount++; !neighbor.Protected {
				unprotected = append(unprotected, neighbor.Address)
			}
		}
		output.printRow(neighbor.Address, neighbor.AS, neighbor.State, formatUptime(neighbor.Since), neighbor.FlapCount,
			total.ReceivedCount, total.AcceptedCount, total.AdvertisedCount, total.StaleCount, cmp.Or(neighbor.Description, absentValue))
	}
	output.printLine("\n%d of %d sessions up", upCount, len(summary.Neighbors))
	output.printLine("%d protected by nonstop routing", upCount-len(unprotected))
	if len(unprotected) > 0 && len(unprotected) < upCount {
		output.printLine("Unprotected: %s", formatAddresses(unprotected))
	}
	for _, neighbor := range summary.Neighbors {
		if neighbor.PolicyWarning != "" {
			output.printLine("%s: %s", neighbor.Address, neighbor.PolicyWarning)
		}
		for _, warning := range listLimitWarnings(neighbor) {
			output.printLine("%s: %s", neighbor.Address, warning)
		}
		for _, cause := range []string{neighbor.StateReason, neighbor.LastError} {
			if !neighbor.IsUp() && cause != "" {
				output.printLine("%s: %s", neighbor.Address, cause)
			}
			if cause == api.ReasonDisabled { // The last error would repeat it.
				break
			}
		}
	}
}

func newShowNeighborCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "neighbor [ADDRESS]",
		Aliases: []string{"neighbors"},
		Short:   "Show the details and the restart state of one session, or of all",
		Args:    acceptArguments(0, 1),
	}
	return newClientCommand(command, func(ctx context.Context, call invocation) error {
		if len(call.arguments) == 0 {
			return showAllNeighbors(ctx, call)
		}
		address, err := api.ParseNeighborAddress(call.arguments[0])
		if err != nil {
			return err
		}
		neighbor, err := call.client.GetNeighbor(ctx, address)
		if err != nil {
			return err
		}
		return printResult(call.command, neighbor, printNeighbor)
	})
}

func showAllNeighbors(ctx context.Context, call invocation) error {
	summary, err := call.client.GetBGPSummary(ctx)
	if err != nil {
		return err
	}
	return printResult(call.command, summary.Neighbors, func(output *textOutput, neighbors []api.Neighbor) {
		for _, neighbor := range neighbors {
			printNeighbor(output, neighbor)
			output.printLine("")
		}
	})
}

func listLimitWarnings(neighbor api.Neighbor) (warnings []string) {
	for _, family := range neighbor.Families {
		if family.NearPrefixLimit {
			warnings = append(warnings, fmt.Sprintf("has sent %d of at most %d %s prefixes", family.ReceivedCount, family.MaximumPrefixes,
				family.Family))
		}
	}
	return warnings
}

func printNeighbor(output *textOutput, neighbor api.Neighbor) {
	output.printLine("Neighbor %s, AS %d, on port %s", neighbor.Address, neighbor.AS, neighbor.Port)
	output.printField("  Description", neighbor.Description)
	output.printField("  Card", fmt.Sprint(neighbor.Card))
	output.printField("  State", neighbor.State)
	output.printField("  Reason", neighbor.StateReason)
	output.printField("  Protected", chooseText(neighbor.Protected, "yes", "no"))
	output.printField("  Up/Down", formatUptime(neighbor.Since))
	output.printField("  Router ID", formatAddress(neighbor.RouterID, ""))
	output.printField("  Hold time", fmt.Sprintf("%ds", neighbor.HoldTimeSeconds))
	output.printField("  Capabilities", strings.Join(neighbor.Capabilities, ", "))
	output.printField("  Import policy", cmp.Or(neighbor.ImportPolicy, "none"))
	output.printField("  Export policy", cmp.Or(neighbor.ExportPolicy, "none"))
	output.printField("  Warning", neighbor.PolicyWarning)
	output.printField("  Warning", strings.Join(listLimitWarnings(neighbor), "; "))
	output.printField("  Local AS", chooseText(neighbor.LocalAS == 0, "", fmt.Sprint(neighbor.LocalAS)))
	if neighbor.Role != bgp.NoRole || neighbor.NeighborRole != bgp.NoRole {
		output.printField("  Roles", fmt.Sprintf("local %s, neighbor %s", neighbor.Role, neighbor.NeighborRole))
	}
	var limits []string
	for _, family := range neighbor.Families {
		limits = append(limits, fmt.Sprintf("%d %s", family.MaximumPrefixes, family.Family))
	}
	output.printField("  Maximum prefixes", strings.Join(limits, ", "))
	output.printField("  Attribute bytes", fmt.Sprintf("%d of at most %d", neighbor.AttributeBytes, neighbor.MaximumAttributeBytes))
	output.printField("  Messages", fmt.Sprintf("%d received, %d sent", neighbor.Received.MessageCount, neighbor.Sent.MessageCount))
	output.printField("  UPDATEs", fmt.Sprintf("%d received, %d sent", neighbor.Received.UpdateCount, neighbor.Sent.UpdateCount))
	if neighbor.MalformedUpdateCount > 0 {
		output.printField("  Malformed UPDATEs", fmt.Sprintf("%d, last: %s", neighbor.MalformedUpdateCount, neighbor.LastMalformedCause))
	}
	output.printField("  Flaps", fmt.Sprint(neighbor.FlapCount))
	output.printField("  Graceful restarts", fmt.Sprint(neighbor.RestartCount))
	output.printField("  Last refused restart", neighbor.RestartRefusal)
	output.printField("  Last error", neighbor.LastError)
	output.printLine("")
	output.printRow("  Family", "Received", "Accepted", "Advertised", "End-of-RIB in", "End-of-RIB out", "Stale", "Time left")
	for _, family := range neighbor.Families {
		missingText := chooseText(family.NotNegotiated, "not negotiated", "pending")
		output.printRow("  "+family.Family.String(), family.ReceivedCount, family.AcceptedCount, family.AdvertisedCount,
			chooseText(family.EndOfRIBReceived, "received", missingText), chooseText(family.EndOfRIBSent, "sent", missingText),
			family.StaleCount, chooseText(family.StaleDeadline.IsZero(), absentValue, fmt.Sprintf("%.0fs", family.StaleSecondsLeft)))
	}
}
