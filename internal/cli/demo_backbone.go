package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/lab/backbonedemo"
	"nsfr/internal/lab/netns"
)

const backboneExplanation = `BGP counts the connections that closed, Adj. the IS-IS adjacencies that changed, and LSPs the
LSPs that changed. A takeover must lose no packet and change none of these, except that BGP restarts
gracefully when both processors die. A link may cost %s of traffic, but no BGP connection.`

const backboneInstructions = `
The network keeps running until Ctrl-C. In another terminal, as the same user:
  cd '%[1]s'
  ./%[2]s host1 ping 10.3.0.10
  ./%[2]s host1 traceroute -n 2001:db8:3::10
  ./%[2]s edge1 nsfr show isis routes
  ./%[2]s core1 nsfr show bgp summary
  ./%[2]s edge1 nsfr switchover
  ./%[2]s edge1 ip link set edge1-core1 down
`

// startBackboneDemo runs the demo in a child process, because a process with several threads cannot enter a user namespace.
func startBackboneDemo(command *cobra.Command, keepsRunning bool) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if os.Getenv(isolatedVariable) != "" {
		return runBackboneDemo(command, executable, keepsRunning)
	}
	child := newIsolatedCommand(command, executable)
	child.SysProcAttr.Pdeathsig = syscall.SIGTERM // The child removes the network.
	if err := child.Start(); err != nil {
		return fmt.Errorf("create a user namespace: %w\n%s", err, netns.NamespaceAdvice)
	}
	err = child.Wait()
	if child.ProcessState != nil && child.ProcessState.Success() {
		return nil // err may report the Ctrl-C that ends --keep-running.
	}
	return fmt.Errorf("the demo did not succeed: %w", err)
}

func runBackboneDemo(command *cobra.Command, executable string, keepsRunning bool) (err error) {
	// A closed terminal or pipe must not prevent the removal of the network.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	signalContext, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	defer stop()
	ctx, cancel := context.WithCancelCause(signalContext)
	defer cancel(nil)
	network, err := backbonedemo.Start(executable, cancel)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	command.PrintErrf("%s\n\nThe hosts exchange %d UDP flows over IPv4 and IPv6, each with a packet every %s.\n",
		backbonedemo.Diagram, backbonedemo.FlowCount, backbonedemo.PacketInterval)
	results, err := network.RunSteps(ctx, func(number, count int, name string) {
		command.PrintErrf("Step %d of %d: %s\n", number, count, name)
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if len(results) > 0 {
		err = errors.Join(err, printResult(command, results, printBackboneResults))
	}
	for _, result := range results {
		for _, promise := range result.Violations {
			err = errors.Join(err, fmt.Errorf("step %q violated the promise that %s", result.Name, promise))
		}
	}
	if keepsRunning {
		fmt.Fprintf(command.OutOrStdout(), backboneInstructions, network.Directory, backbonedemo.EnterScriptName)
		<-signalContext.Done()
	}
	return err
}

func printBackboneResults(output *textOutput, results []backbonedemo.StepResult) {
	formatDuration := func(duration time.Duration) string {
		return chooseText(duration == 0, absentValue, fmt.Sprintf("%.0f ms", 1000*duration.Seconds()))
	}
	output.printLine("")
	output.printRow("Step", "Sent", "Lost", "Outage", "Max delay", "Recovery", "BGP", "Adj.", "LSPs", "Promises")
	for _, result := range results {
		output.printRow(result.Name, result.SentCount, result.LostCount, formatDuration(result.LongestOutage),
			formatDuration(result.LongestDelay), formatDuration(result.Recovery), result.ClosedConnectionCount,
			result.ChangedAdjacencyCount, result.ChangedLSPCount, chooseText(len(result.Violations) == 0, "held", "VIOLATED"))
	}
	output.printLine("\n"+backboneExplanation, backbonedemo.RepairLimit)
}
