package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

type clearResult struct {
	Mode      api.ClearMode `json:"mode"`
	Neighbors []netip.Addr  `json:"neighbors"`
}

var clearModes = []string{string(api.ClearSoft), string(api.ClearGraceful), string(api.ClearHard)}

func newClearCommand() *cobra.Command {
	return newCommandGroup("clear", "Reset sessions", newClientCommand(&cobra.Command{
		Use:   "bgp ADDRESS|all soft|graceful|hard",
		Short: "Refresh or reset BGP sessions",
		Long: `Refresh or reset BGP sessions.

  soft      Request the neighbor's routes again and resend ours. The session stays up.
  graceful  Replace the TCP connection while both sides retain their routes.
  hard      Reset the session and delete its routes on both sides.`,
		Example:           "  nsfr clear bgp 192.0.2.2 soft",
		Args:              acceptArguments(2, 2),
		ValidArgsFunction: cobra.FixedCompletions(clearModes, cobra.ShellCompDirectiveNoFileComp),
	}, clearNeighbors))
}

func clearNeighbors(ctx context.Context, call invocation) error {
	mode := strings.ToLower(call.arguments[1])
	if !slices.Contains(clearModes, mode) {
		return fmt.Errorf("mode %q is not soft, graceful or hard", call.arguments[1])
	}
	addresses, err := selectNeighbors(ctx, call.client, call.arguments[0])
	if err != nil {
		return err
	}
	result := clearResult{Mode: api.ClearMode(mode), Neighbors: []netip.Addr{}}
	var failures []error
	for _, address := range addresses {
		if err := call.client.ClearNeighbor(ctx, address, result.Mode); err != nil {
			failures = append(failures, fmt.Errorf("clear %s: %w", address, err))
		} else {
			result.Neighbors = append(result.Neighbors, address)
		}
	}
	err = printResult(call.command, result, func(output *textOutput, result clearResult) {
		for _, address := range result.Neighbors {
			output.printLine("Cleared %s (%s)", address, result.Mode)
		}
	})
	return errors.Join(append(failures, err)...)
}

func selectNeighbors(ctx context.Context, client *api.Client, argument string) ([]netip.Addr, error) {
	if !strings.EqualFold(argument, "all") {
		address, err := api.ParseNeighborAddress(argument)
		return []netip.Addr{address}, err
	}
	summary, err := client.GetBGPSummary(ctx)
	var addresses []netip.Addr
	for _, neighbor := range summary.Neighbors {
		addresses = append(addresses, neighbor.Address)
	}
	return addresses, err
}
