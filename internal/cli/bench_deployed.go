package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/bench"
	"nsfr/internal/lab/netns"
)

// ipv6Divisor gives the deployed router's IPv6 table about its real share of the IPv4 table.
const ipv6Divisor = 5

// deploymentFlags are the flags of "bench switchover" for the deployed router.
type deploymentFlags struct {
	isDeployed       bool
	randomFaultCount int
}

// addTo also makes the command repeat itself in namespaces of its own if it has --deployed.
func (d *deploymentFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&d.isDeployed, "deployed", false, "measure an edge router with Ethernet, both families, IS-IS and two reflectors")
	flags.IntVar(&d.randomFaultCount, "random-faults", 0, "with --deployed: `number` of faults among link, session and config changes")
	for _, name := range []string{"slow-neighbors", "manage", "cpu-profile", "daemon"} {
		command.MarkFlagsMutuallyExclusive("deployed", name)
	}
	for _, name := range []string{"kills", "signal"} {
		command.MarkFlagsMutuallyExclusive("random-faults", name)
	}
	runBenchmark := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case d.randomFaultCount < 0:
			return fmt.Errorf("--random-faults %d is negative", d.randomFaultCount)
		case d.randomFaultCount > 0 && !d.isDeployed:
			return errors.New("--random-faults needs --deployed")
		case d.isDeployed && os.Getenv(isolatedVariable) == "":
			return runDeployedChild(command)
		}
		return runBenchmark(command, arguments)
	}
}

func runDeployedChild(command *cobra.Command) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := newIsolatedCommand(command, executable)
	if os.Geteuid() == 0 {
		// In a user namespace the routers could not get their real-time priority.
		child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	}
	child.SysProcAttr.Pdeathsig = syscall.SIGTERM // The child stops the routers.
	err = child.Run()
	if _, hasRun := errors.AsType[*exec.ExitError](err); hasRun {
		return fmt.Errorf("the benchmark did not succeed: %w", err)
	} else if err != nil {
		return fmt.Errorf("create the namespaces: %w\n%s", err, netns.NamespaceAdvice)
	}
	return nil
}

// run gives the router both families and both kinds of neighbor, unless flags say otherwise.
func (d *deploymentFlags) run(command *cobra.Command, options bench.Options, failures bench.SwitchoverOptions) (*bench.Result, error) {
	if !command.Flags().Changed("ipv6-prefixes") {
		options.Workload.IPv6Prefixes = options.Workload.IPv4Prefixes / ipv6Divisor
	}
	if !command.Flags().Changed("no-graceful-restart-neighbors") && !options.DisableNonstopRouting {
		options.NoGracefulRestartCount = options.NeighborCount / 2
	}
	return bench.RunDeployed(command.Context(), options, failures, d.randomFaultCount)
}
