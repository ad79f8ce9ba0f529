package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api/fleet"
)

const (
	inventoryVariable = "NSFR_INVENTORY"
	// defaultStatusTimeout outlasts the second in which a router looks for its active processor.
	defaultStatusTimeout = 1600 * time.Millisecond
)

func newFleetCommand() *cobra.Command {
	return newCommandGroup("fleet", "Inspect and change the routers of an inventory",
		newFleetStatusCommand(),
		newFleetCommitCommand(),
		newFleetUpgradeCommand(),
		newFleetResumeCommand(),
		newFleetRollbackCommand(),
		newFleetProgressCommand(),
	)
}

// inventoryFlags select the routers of a fleet command.
type inventoryFlags struct {
	path, tokenFile    string
	included, excluded []string
}

func addInventoryFlags(command *cobra.Command) *inventoryFlags {
	var f inventoryFlags
	flags := command.Flags()
	flags.StringVarP(&f.path, "inventory", "i", "", "inventory `FILE` (default $"+inventoryVariable+")")
	flags.StringVar(&f.tokenFile, "token-file", "", "`FILE` with the token for all routers, instead of the inventory's")
	flags.StringSliceVar(&f.included, "routers", nil, "only the routers whose names match these `PATTERNS`, such as 'edge-*,core-1'")
	flags.StringSliceVar(&f.excluded, "exclude", nil, "not the routers whose names match these `PATTERNS`")
	addJSONFlag(command)
	if command.Args == nil {
		command.Args = acceptArguments(0, 0)
	}
	return &f
}

func (f *inventoryFlags) getPath() (string, error) {
	path := cmp.Or(f.path, os.Getenv(inventoryVariable))
	if path == "" {
		return "", fmt.Errorf("no inventory is selected: pass --inventory FILE, or set %s", inventoryVariable)
	}
	return path, nil
}

// loadRouters returns all routers of the inventory, and the selected ones.
func (f *inventoryFlags) loadRouters(command *cobra.Command) (all, selected []fleet.Router, err error) {
	if command.Flags().Changed("routers") && len(f.included) == 0 {
		return nil, nil, errors.New("--routers is empty")
	}
	path, err := f.getPath()
	if err == nil {
		all, err = fleet.LoadInventory(path, f.tokenFile, os.Getenv(tokenFileVariable))
	}
	if err == nil {
		selected, err = fleet.Select(all, f.included, f.excluded)
	}
	return all, selected, err
}

func newFleetStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show which routers are protected, unprotected or unreachable",
		Long:  "Show which routers are protected, unprotected or unreachable. It fails unless all are protected.",
	}
	inventory := addInventoryFlags(command)
	timeout := command.Flags().Duration("timeout", defaultStatusTimeout, "time after which a router counts as unreachable")
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, routers, err := inventory.loadRouters(command)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		statuses := fleet.ListStatus(ctx, routers)
		if err := cmp.Or(command.Context().Err(), printResult(command, statuses, printFleetStatus)); err != nil {
			return err
		}
		if count := len(statuses) - len(listRouterNames(statuses, fleet.StateProtected)); count > 0 {
			return fmt.Errorf("%d of %d routers are not protected", count, len(statuses))
		}
		return nil
	}
	return command
}

func listRouterNames(statuses []fleet.Status, state fleet.State) (names []string) {
	for _, status := range statuses {
		if status.State == state {
			names = append(names, status.Name)
		}
	}
	return names
}

// printFleetStatus puts the worst routers last, where a long list leaves them on the screen.
func printFleetStatus(output *textOutput, statuses []fleet.Status) {
	states := []fleet.State{fleet.StateProtected, fleet.StateUnprotected, fleet.StateNoProcessor, fleet.StateUnreachable}
	slices.SortStableFunc(statuses, func(a, b fleet.Status) int { return slices.Index(states, a.State) - slices.Index(states, b.State) })
	output.printRow("Router", "State", "Version", "Revision", "Sessions up", "Prefixes", "Reason")
	for _, status := range statuses {
		details := slices.Repeat([]any{absentValue}, 4)
		if health := status.Health; health != nil {
			upCount := 0
			for _, session := range health.Sessions {
				if session.IsUp {
					upCount++
				}
			}
			details = []any{health.Version, health.Revision, fmt.Sprintf("%d/%d", upCount, len(health.Sessions)), health.PrefixCount}
		}
		reason := cmp.Or(strings.Join(strings.Fields(status.Reason), " "), absentValue)
		output.printRow(slices.Concat([]any{status.Name, status.State}, details, []any{reason})...)
	}
	output.printLine("\n%d of %d routers are protected", len(listRouterNames(statuses, fleet.StateProtected)), len(statuses))
	for _, state := range states[1:] {
		if names := listRouterNames(statuses, state); len(names) > 0 {
			output.printLine("%s (%d): %s", state, len(names), strings.Join(names, " "))
		}
	}
}
