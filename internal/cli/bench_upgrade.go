package cli

import (
	"context"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/bench"
)

func newBenchUpgradeCommand() *cobra.Command {
	var changesPerSecond, upgradeCount int
	var path string
	command := newBenchmarkCommand("upgrade", "Replace every process of the router during a burst, and go back",
		func(ctx context.Context, options bench.Options) (*bench.Result, error) {
			options.ChangesPerSecond = changesPerSecond
			return bench.RunUpgrade(ctx, options, path, upgradeCount)
		})
	addChurnFlag(command, &changesPerSecond)
	command.Flags().IntVar(&upgradeCount, "upgrades", 2, "number of upgrades, of which every second one goes back; the worst is reported")
	command.Flags().StringVar(&path, "executable", "", "`file` to upgrade to (default: a copy of this one)")
	return command
}
