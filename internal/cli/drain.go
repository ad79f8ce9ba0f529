package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
)

const (
	drainTargetUsage = "neighbor ADDRESS|port NAME|card SLOT|router"
	// drainSampleTime separates the two readings of the counters from which a rate is computed.
	drainSampleTime = time.Second
)

// parseDrainTarget takes the arguments of drainTargetUsage.
func parseDrainTarget(arguments []string) (config.Drain, error) {
	switch kind := strings.ToLower(arguments[0]); {
	case kind == "router" && len(arguments) == 1:
		return config.Drain{Router: true}, nil
	case len(arguments) != 2:
	case kind == "port" || kind == "interface":
		return config.Drain{Ports: arguments[1:]}, nil
	case kind == "neighbor":
		address, err := api.ParseNeighborAddress(arguments[1])
		return config.Drain{Neighbors: []netip.Addr{address}}, err
	case kind == "card":
		slot, err := strconv.Atoi(arguments[1])
		if err != nil {
			return config.Drain{}, fmt.Errorf("slot %q is not a number", arguments[1])
		}
		return config.Drain{Cards: []int{slot}}, nil
	}
	return config.Drain{}, fmt.Errorf("%q is not one of %s", strings.Join(arguments, " "), drainTargetUsage)
}

// drainResult is the output of drain and undrain.
type drainResult struct {
	Target    string `json:"target"`
	IsDrained bool   `json:"drained"`
	Revision  uint64 `json:"revision"`
	Unchanged bool   `json:"unchanged,omitempty"`
	// Remaining is the last sample of --wait.
	Remaining *drainTraffic `json:"remaining,omitempty"`
}

// commitDrain commits the drain of the command's target or, without isDrained, its end.
func commitDrain(ctx context.Context, call invocation, isDrained bool, comment string) (drainResult, error) {
	target, err := parseDrainTarget(call.arguments)
	if err != nil {
		return drainResult{}, err
	}
	name := api.ListDrainedTargets(target, nil)[0].Name
	request := api.CommitRequest{RequestID: rand.Text(), Comment: strings.TrimSuffix(call.command.Name()+" "+name+": "+comment, ": ")}
	if isDrained {
		request.Drain = &target
	} else {
		request.Undrain = &target
	}
	result, err := commitWithRetries(ctx, call.client, request)
	return drainResult{Target: name, IsDrained: isDrained, Revision: result.Revision.Revision, Unchanged: result.Unchanged}, err
}

func newDrainingCommand(name, description string) (command *cobra.Command, comment *string) {
	command = &cobra.Command{
		Use: name + " " + drainTargetUsage, Short: description, Args: acceptArguments(1, 2),
		ValidArgsFunction: cobra.FixedCompletions([]string{"neighbor", "port", "card", "router"}, cobra.ShellCompDirectiveNoFileComp),
	}
	return command, command.Flags().StringP("comment", "m", "", "`TEXT` for the config history")
}

func newDrainCommand() *cobra.Command {
	command, comment := newDrainingCommand("drain", "Move traffic off a neighbor, a port, a card or the router")
	command.Example = "  nsfr drain card 1 --wait -m TICKET-123"
	isWaiting := command.Flags().Bool("wait", false, "return only when the traffic has left")
	maxRate := command.Flags().Float64("max-packets-per-second", 0, "`RATE` at which --wait counts the traffic as gone")
	waitTimeout := command.Flags().Duration("wait-timeout", 5*time.Minute, "time limit of --wait")
	return newQueryCommand(command, func(ctx context.Context, call invocation) (drainResult, error) {
		result, err := commitDrain(ctx, call, true, *comment)
		if err == nil && *isWaiting {
			result.Remaining, err = waitForDrain(call, result.Target, *maxRate, *waitTimeout)
		}
		return result, err
	}, printDrainResult)
}

func newUndrainCommand() *cobra.Command {
	command, comment := newDrainingCommand("undrain", "End a drain")
	return newQueryCommand(command, func(ctx context.Context, call invocation) (drainResult, error) {
		return commitDrain(ctx, call, false, *comment)
	}, printDrainResult)
}

func printDrainResult(output *textOutput, result drainResult) {
	if result.Unchanged {
		output.printLine("No change: %s %s", result.Target, chooseText(result.IsDrained, "is already drained", "has no drain of its own"))
	} else {
		output.printLine("%s %s in revision %d", chooseText(result.IsDrained, "Drained", "Undrained"), result.Target, result.Revision)
	}
	if result.Remaining != nil {
		output.printLine("Its traffic is %s", result.Remaining.format())
	}
}

// waitForDrain continues through a takeover, and fails if someone ends the drain.
func waitForDrain(call invocation, name string, maxRate float64, timeout time.Duration) (*drainTraffic, error) {
	ctx, cancel := context.WithTimeout(call.command.Context(), timeout)
	defer cancel()
	obstacle := errors.New("the traffic has not been measured")
	for ctx.Err() == nil {
		all, err := measureDrains(ctx, call)
		index := slices.IndexFunc(all, func(traffic drainTraffic) bool { return traffic.Name == name })
		switch {
		case ctx.Err() != nil:
		case err != nil:
			obstacle = err
			_ = wait.Sleep(ctx, requestRetryInterval) // The loop ends with ctx.
		case index < 0:
			return nil, fmt.Errorf("%s is no longer drained", name)
		case all[index].isQuiet(maxRate):
			return &all[index], nil
		default:
			obstacle = fmt.Errorf("its traffic is %s", all[index].format())
		}
	}
	return nil, fmt.Errorf("%s stays drained, but after %s: %w", name, timeout, obstacle)
}

// drainTraffic is what the ports of a drained target still forward.
type drainTraffic struct {
	api.DrainedTarget
	ReceivedPacketsPerSecond float64 `json:"received_packets_per_second"`
	SentPacketsPerSecond     float64 `json:"sent_packets_per_second"`
	ReceivedBitsPerSecond    float64 `json:"received_bits_per_second"`
	SentBitsPerSecond        float64 `json:"sent_bits_per_second"`
	// IsIncomplete is set if a port's card has not answered, or has restarted during the sample.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// Dependency, unless empty, says why the rates are those of all IS-IS links, or why Ports does not show what a stop would lose.
	Dependency string `json:"dependency,omitempty"`
	// IsAnchor is set for a card whose stop would end a loopback session without graceful restart.
	IsAnchor bool `json:"anchor,omitempty"`
}

func (t *drainTraffic) isQuiet(maxRate float64) bool {
	return !t.IsIncomplete && t.ReceivedPacketsPerSecond+t.SentPacketsPerSecond <= maxRate && !t.IsEvaluating && !t.IsAnchor
}

func (t *drainTraffic) format() string {
	return fmt.Sprintf("%.0f packets/s in and %.0f out%s", t.ReceivedPacketsPerSecond, t.SentPacketsPerSecond, t.formatCaveat())
}

func (t *drainTraffic) formatCaveat() string {
	return chooseText(t.IsIncomplete, " (a card does not answer)", "") + chooseText(t.IsEvaluating, " (routes are still moving)", "") +
		chooseText(t.Dependency != "", " ("+t.Dependency+")", "")
}

func readPortCounters(ctx context.Context, call invocation) (map[string]api.PortStatus, error) {
	cards, err := queryCards(ctx, call)
	ports := map[string]api.PortStatus{}
	for _, card := range cards {
		for _, port := range card.Ports {
			ports[port.Name] = port
		}
	}
	return ports, err
}

// measureDrains takes drainSampleTime, unless nothing is drained.
func measureDrains(ctx context.Context, call invocation) ([]drainTraffic, error) {
	all := []drainTraffic{}
	summary, err := call.client.GetBGPSummary(ctx)
	if err != nil || len(summary.Drains) == 0 {
		return all, err
	}
	before, err := readPortCounters(ctx, call)
	start := time.Now()
	if err := cmp.Or(err, wait.Sleep(ctx, drainSampleTime)); err != nil {
		return nil, err
	}
	seconds := time.Since(start).Seconds()
	after, err := readPortCounters(ctx, call)
	for _, target := range summary.Drains {
		traffic := drainTraffic{DrainedTarget: target}
		if err := traffic.findDependency(ctx, call.client, &summary); err != nil {
			return nil, err
		}
		for _, name := range traffic.Ports {
			traffic.addPort(before[name], after[name], seconds)
		}
		all = append(all, traffic)
	}
	return all, err
}

func (t *drainTraffic) addPort(before, after api.PortStatus, seconds float64) {
	if before.Name == "" || after.Name == "" || after.ReceivedBytes < before.ReceivedBytes || after.SentBytes < before.SentBytes {
		t.IsIncomplete = true
		return
	}
	t.ReceivedPacketsPerSecond += float64(after.ReceivedPacketCount-before.ReceivedPacketCount) / seconds
	t.SentPacketsPerSecond += float64(after.SentPacketCount-before.SentPacketCount) / seconds
	t.ReceivedBitsPerSecond += float64(after.ReceivedBytes-before.ReceivedBytes) * 8 / seconds
	t.SentBitsPerSecond += float64(after.SentBytes-before.SentBytes) * 8 / seconds
}

func newShowDrainCommand() *cobra.Command {
	command := &cobra.Command{Use: "drain", Short: "Show what is drained, and the traffic that it still carries"}
	return newQueryCommand(command, measureDrains, func(output *textOutput, all []drainTraffic) {
		if len(all) == 0 {
			output.printLine("Nothing is drained")
			return
		}
		output.printRow("Drained", "Ports", "In packets/s", "In Mbit/s", "Out packets/s", "Out Mbit/s")
		for _, traffic := range all {
			output.printRow(traffic.Name+traffic.formatCaveat(), len(traffic.Ports),
				fmt.Sprintf("%.0f", traffic.ReceivedPacketsPerSecond), fmt.Sprintf("%.3f", traffic.ReceivedBitsPerSecond/1e6),
				fmt.Sprintf("%.0f", traffic.SentPacketsPerSecond), fmt.Sprintf("%.3f", traffic.SentBitsPerSecond/1e6))
		}
	})
}
