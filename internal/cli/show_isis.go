package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

func newShowISISCommand() *cobra.Command {
	neighbors := &cobra.Command{Use: "neighbors", Short: "Show the IS-IS adjacencies, read from the line cards"}
	database := &cobra.Command{Use: "database", Short: "Show the link-state database"}
	isDetailed := database.Flags().Bool("detail", false, "also list the neighbors and prefixes of each LSP")
	routes := &cobra.Command{Use: "routes", Short: "Show the IS-IS routes, with their ports and loop-free alternates"}
	return newCommandGroup("isis", "Show IS-IS",
		newQueryCommand(neighbors, queryAdjacencies, printAdjacencies),
		newQueryCommand(database, func(ctx context.Context, call invocation) (api.ISISDatabase, error) {
			return call.client.GetISISDatabase(ctx)
		}, func(output *textOutput, database api.ISISDatabase) { printDatabase(output, database, *isDetailed) }),
		newQueryCommand(routes, func(ctx context.Context, call invocation) ([]api.ISISRoute, error) {
			return call.client.ListISISRoutes(ctx)
		}, printISISRoutes),
	)
}

func queryAdjacencies(ctx context.Context, call invocation) ([]api.ISISAdjacency, error) {
	cards, err := queryCards(ctx, call)
	adjacencies := []api.ISISAdjacency{}
	for _, card := range cards {
		adjacencies = append(adjacencies, card.ISISAdjacencies...)
	}
	slices.SortFunc(adjacencies, func(a, b api.ISISAdjacency) int { return cmp.Compare(a.Port, b.Port) })
	return adjacencies, err
}

func printAdjacencies(output *textOutput, adjacencies []api.ISISAdjacency) {
	output.printRow("Port", "Card", "System ID", "State", "Up/Down", "Hold", "Metric", "Times up", "Drops", "Reason")
	for _, current := range adjacencies {
		state := current.State + chooseText(current.AwaitsBFD, " (awaits BFD)", "") + chooseText(current.HeldDown, " (held down)", "")
		hold := chooseText(current.SystemID == "", absentValue, fmt.Sprintf("%.0fs", current.HoldSecondsLeft))
		output.printRow(current.Port, current.Card, cmp.Or(current.SystemID, absentValue), state, formatUptime(current.Since), hold,
			current.Metric, current.UpCount, formatDropCounts(current.DropCounts), cmp.Or(current.Reason, absentValue))
	}
	for _, current := range adjacencies {
		if current.LastDrop != "" && current.State != "Up" {
			output.printLine("%s: last discarded hello: %s", current.Port, current.LastDrop)
		}
	}
}

// formatHostname escapes what another router may have put into its name.
func formatHostname(hostname string) string {
	quoted := strconv.Quote(hostname)
	return cmp.Or(quoted[1:len(quoted)-1], absentValue)
}

func printDatabase(output *textOutput, database api.ISISDatabase, isDetailed bool) {
	output.printLine("System %s, overload: %s, discarded PDUs: %s",
		database.SystemID, cmp.Or(database.OverloadReason, "no"), formatDropCounts(database.DropCounts))
	output.printRow("LSP ID", "Hostname", "Sequence", "Checksum", "Lifetime", "Overload", "Neighbors", "Prefixes")
	for _, lsp := range database.LSPs {
		lifetime := chooseText(lsp.LifetimeSeconds == 0, "purged", fmt.Sprintf("%ds", lsp.LifetimeSeconds))
		output.printRow(lsp.ID, formatHostname(lsp.Hostname), fmt.Sprintf("0x%08x", lsp.Sequence), fmt.Sprintf("0x%04x", lsp.Checksum),
			lifetime, chooseText(lsp.Overload, "yes", "no"), len(lsp.Neighbors), len(lsp.Prefixes))
	}
	if !isDetailed {
		return
	}
	output.printLine("")
	output.printRow("LSP ID", "Reaches", "Hostname", "Metric")
	for _, lsp := range database.LSPs {
		for _, neighbor := range lsp.Neighbors {
			output.printRow(lsp.ID, neighbor.ID, formatHostname(neighbor.Hostname), neighbor.Metric)
		}
		for _, prefix := range lsp.Prefixes {
			output.printRow(lsp.ID, prefix.Prefix, absentValue, prefix.Metric)
		}
	}
}

func printISISRoutes(output *textOutput, routes []api.ISISRoute) {
	output.printRow("Prefix", "Metric", "Ports")
	for _, current := range routes {
		output.printRow(current.Prefix, current.Metric, formatPaths(current.Paths))
	}
}

func formatPaths(paths []api.ForwardingPath) string {
	texts := make([]string, len(paths))
	for index, path := range paths {
		texts[index] = path.Port + chooseText(path.Backup == "", "", " (backup "+path.Backup+")")
	}
	return strings.Join(texts, ", ")
}
