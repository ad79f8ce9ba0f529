package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

func newLabGenerateCommand() *cobra.Command {
	var backbone topology.Backbone
	var isBackbone bool
	carrier := &backbone.Carrier
	command := &cobra.Command{
		Use:   "generate",
		Short: "Write the topology file of a carrier network",
		Example: "  nsfr lab generate --routers 400 --machines 16 --prefixes 1000000 > fleet.yaml\n" +
			"  nsfr lab generate --backbone --routers 20 --sites 4 > backbone.yaml",
		Args: acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			generate := carrier.Generate
			if isBackbone {
				generate = backbone.Generate
			} else if backbone.SiteCount != 0 || backbone.MetricSeed != 0 {
				return errors.New("--sites and --metric-seed need --backbone")
			}
			file, err := generate()
			if err != nil {
				return err
			}
			network, err := topology.Expand(file, topology.GetExamplePlacement(file))
			if err != nil {
				return err
			}
			prefixCount := network.Workload.IPv4Prefixes + network.Workload.IPv6Prefixes
			fmt.Fprintln(command.ErrOrStderr(), "machine 0:", runner.EstimateResources(network, 0, prefixCount))
			return printYAML(command, file)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&isBackbone, "backbone", false, "sites in a ring, with IS-IS and iBGP between loopbacks")
	flags.IntVar(&backbone.SiteCount, "sites", 0, "sites of a backbone (default: one for every 20 routers, and at least --machines)")
	flags.Uint64Var(&backbone.MetricSeed, "metric-seed", 0, "seed of a backbone's IS-IS metrics")
	flags.IntVar(&carrier.RouterCount, "routers", 12, "number of routers, a tenth of them core routers")
	flags.IntVar(&carrier.MachineCount, "machines", 1, "number of machines")
	flags.IntVar(&carrier.NeighborCount, "neighbors", topology.DefaultNeighborCount, "sessions of an edge router, its two uplinks included")
	flags.IntVar(&carrier.FullEdgeCount, "full-edges", 0, "number of edge routers whose neighbors all send the full table")
	flags.StringVar(&carrier.Policy, "policy", topology.FullPolicy, "full (every route to every neighbor) or carrier (peers and transits get only customer routes)")
	flags.IntVar(&carrier.CardCount, "cards", 0, "line cards of each router (default 8)")
	flags.DurationVar(&carrier.GracePeriod, "grace-period", 0, "grace period of every router (default 2m)")
	flags.Float64Var(&carrier.MachineLinkMbps, "machine-link-mbps", 0, "BGP bandwidth of each link between two machines (default unlimited)")
	flags.Float64Var(&carrier.RouterTotalMbps, "router-total-mbps", 0, "BGP bandwidth of all such links of one router (default unlimited)")
	flags.Float64Var(&carrier.CardInputMbps, "card-input-mbps", 0, "BGP input of each card from all such links (default unlimited)")
	flags.IntVar(&carrier.Workload.IPv4Prefixes, "prefixes", 10_000, "IPv4 prefixes in a full table")
	flags.IntVar(&carrier.Workload.IPv6Prefixes, "ipv6-prefixes", 0, "IPv6 prefixes in a full table")
	flags.Uint64Var(&carrier.Workload.Seed, "seed", 0, "seed of the tables")
	return command
}

func printYAML(command *cobra.Command, value any) error {
	text, err := yamlfile.Marshal(value)
	if err == nil {
		_, err = command.OutOrStdout().Write(text)
	}
	return err
}
