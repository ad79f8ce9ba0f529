package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/bench"
	"nsfr/internal/lab/workload"
)

type benchmarkFunction func(context.Context, bench.Options) (*bench.Result, error)

func newBenchCommand() *cobra.Command {
	return newCommandGroup("bench", "Measure one router under load, and check every promise",
		newBenchSwitchoverCommand(),
		newBenchChurnCommand(),
		newBenchUpgradeCommand(),
		newBenchForwardingCommand(),
		newBenchRepairCommand(),
		newBenchISISCommand(),
		newBenchmarkCommand("resend", "Measure the router as the helper of a restarting neighbor", bench.RunResend),
		newBenchmarkCommand("expiry", "Measure the sweep of a full table when a neighbor's grace period ends", bench.RunExpiry),
		newBenchmarkCommand("reroute", "Measure rerouting when the link with most best paths fails", bench.RunReroute),
		newBenchmarkCommand("policy-change", "Measure an import and an export policy change on a full table", bench.RunPolicyChange),
		newBenchmarkCommand("emulators", "Measure the emulated neighbors without a router", bench.RunEmulators),
	)
}

func addChurnFlag(command *cobra.Command, changesPerSecond *int) {
	command.Flags().IntVar(changesPerSecond, "churn", 20_000, "route changes per second, from all neighbors together")
}

func addRPKIFlag(command *cobra.Command, recordCount *int) {
	command.Flags().IntVar(recordCount, "rpki-records", 0, "number of RPKI records with which the router validates every route")
}

func newBenchSwitchoverCommand() *cobra.Command {
	var failures bench.SwitchoverOptions
	var changesPerSecond, rpkiRecordCount int
	var signal, daemon, daemonBinary string
	var deployment deploymentFlags
	var command *cobra.Command
	command = newBenchmarkCommand("switchover", "Kill the active processor during a burst and measure the recovery",
		func(ctx context.Context, options bench.Options) (*bench.Result, error) {
			name := strings.TrimPrefix(strings.ToLower(signal), "sig")
			if name != "kill" && name != "stop" {
				return nil, fmt.Errorf("--signal %q is neither kill nor stop", signal)
			}
			options.ChangesPerSecond, options.RPKIRecordCount, failures.Pause = changesPerSecond, rpkiRecordCount, name == "stop"
			if daemon = strings.ToLower(daemon); daemon != bench.OwnDaemon {
				return bench.RunDaemonRestart(ctx, options, failures, daemon, daemonBinary)
			}
			options.Binary = daemonBinary
			if deployment.isDeployed {
				return deployment.run(command, options, failures)
			}
			return bench.RunSwitchover(ctx, options, failures)
		})
	addChurnFlag(command, &changesPerSecond)
	flags := command.Flags()
	flags.IntVar(&failures.KillCount, "kills", 1, "number of failures; the worst is reported")
	flags.StringVar(&signal, "signal", "kill", "signal for the active processor: kill or stop")
	flags.BoolVar(&failures.SlowNeighbors, "slow-neighbors", false, "limit each neighbor to between 30,000 and 130,000 routes/s")
	flags.BoolVar(&failures.Manage, "manage", false, "time show requests and a config commit during each recovery")
	flags.StringVar(&failures.ProfilePath, "cpu-profile", "", "`file` for a CPU profile of the last takeover")
	flags.StringVar(&daemon, "daemon", bench.OwnDaemon, "daemon to measure: nsfr, bird, frr or gobgp")
	flags.StringVar(&daemonBinary, "daemon-binary", "", "executable `file` of the daemon (default: this one, or Debian's)")
	addRPKIFlag(command, &rpkiRecordCount)
	deployment.addTo(command)
	for _, name := range []string{"manage", "daemon", "deployed"} {
		command.MarkFlagsMutuallyExclusive("rpki-records", name)
	}
	return command
}

func newBenchChurnCommand() *cobra.Command {
	var duration time.Duration
	var changesPerSecond, rpkiRecordCount int
	command := newBenchmarkCommand("churn", "Measure the latency from an UPDATE to all FIBs, and memory, under sustained churn",
		func(ctx context.Context, options bench.Options) (*bench.Result, error) {
			options.ChangesPerSecond, options.RPKIRecordCount = changesPerSecond, rpkiRecordCount
			return bench.RunChurn(ctx, options, duration)
		})
	addRPKIFlag(command, &rpkiRecordCount)
	addChurnFlag(command, &changesPerSecond)
	command.Flags().DurationVar(&duration, "duration", 20*time.Second, "duration of the churn")
	return command
}

// newBenchmarkCommand returns a command with the flags that all benchmarks share.
func newBenchmarkCommand(name, summary string, run benchmarkFunction) *cobra.Command {
	var options bench.Options
	command := &cobra.Command{Use: name, Short: summary, Args: acceptArguments(0, 0)}
	flags := command.Flags()
	flags.TextVar(&options.BMPStation, "bmp-station", options.BMPStation, "`endpoint` of a running BMP station, which gets both views")
	flags.IntVar(&options.NeighborCount, "neighbors", 60, "number of eBGP neighbors")
	flags.IntVar(&options.PartialFeedCount, "partial-feeds", 0, "number of neighbors that announce only 2% of the table; a typical edge has 56")
	flags.IntVar(&options.NoGracefulRestartCount, "no-graceful-restart-neighbors", 0, "number of neighbors that lack graceful restart")
	nonstopRouting := flags.Bool("nonstop-routing", true, "run the router with nonstop routing; false leaves graceful restart alone")
	flags.IntVar(&options.Workload.IPv4Prefixes, "prefixes", 1_000_000, "IPv4 prefixes in a full feed; with a file, an upper limit")
	flags.IntVar(&options.Workload.IPv6Prefixes, "ipv6-prefixes", 0, "IPv6 prefixes in a full feed; with a file, an upper limit")
	flags.StringVar(&options.Workload.PrefixFile, "prefix-file", "", "plain, gzip or bzip2 text `file` with one prefix on each line")
	flags.StringVar(&options.Workload.RIBFile, "rib-file", "", "MRT RIB dump `file` whose peers' tables are the feeds")
	flags.StringVar(&options.Workload.UpdateFile, "update-file", "", "MRT update dump `file` that is repeated as the churn")
	flags.BoolVar(&options.Workload.StationaryChurn, "stationary-churn", false, "return changed routes to their first attributes, as real feeds do")
	flags.IntVar(&options.Workload.ExtraCommunities, "extra-communities", 0, "communities added to every route")
	flags.Uint64Var(&options.Workload.Seed, "seed", 1, "seed of the prefixes, feeds, churn and probes")
	flags.TextVar(&options.Style, "feed-style", workload.Mixed, "order and packing: mixed, packed, address-ordered or unpacked")
	flags.StringVar(&options.Policy, "policy", bench.RealisticPolicy, "policies: realistic, per-neighbor, carrier or none")
	flags.IntVar(&options.FlowCount, "flows", bench.GetDefaultFlowCount(), "continuous probe flows, at 5 ms intervals")
	flags.IntVar(&options.RouterCoreCount, "router-cores", 8, "CPUs for the router; the emulators get the others, or share them if there are none")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Minute, "time limit of the cold start and of each measured step")
	flags.StringVar(&options.Directory, "directory", "", "`directory` that keeps the logs, the record and the HTML report")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Progress, options.DisableNonstopRouting = command.ErrOrStderr(), !*nonstopRouting
		result, err := run(command.Context(), options)
		if err != nil {
			return err
		}
		if isJSONRequested(command) {
			err = printResult(command, result, nil)
		} else {
			err = result.WriteText(command.OutOrStdout())
		}
		if err == nil && result.HasViolation() {
			err = errors.New("a promise was violated")
		}
		return err
	}
	return command
}
