package backbonebench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/netns"
	"nsfr/internal/platform/wait"
)

const (
	carrierTarget     = 50 * time.Millisecond
	silentTarget      = 200 * time.Millisecond
	noAlternateTarget = time.Second

	// quietTime precedes a fault. It resets the throttles of IS-IS, and shows that no packet is lost without one.
	quietTime = 1500 * time.Millisecond
	// observationTime follows a fault. It outlasts the detection of a silent card, and the return of a killed one.
	observationTime = 4 * time.Second
)

// repairCase is one failure on the path of the traffic.
type repairCase struct {
	name   string
	target time.Duration
	// lacksProcessor stops both processors of the ingress first. failsCard lets the sessions of a card restart gracefully.
	lacksProcessor, failsCard bool
	inject                    func(*repairNetwork) error
}

func listRepairCases() []repairCase {
	cutCarrier := func(cut link) func(*repairNetwork) error {
		return func(n *repairNetwork) error { return n.setCarrier(cut, false) }
	}
	cutSilently := func(cut link) func(*repairNetwork) error {
		return func(n *repairNetwork) error { return n.setBridged(cut, false) }
	}
	signalCard := func(router int, signal syscall.Signal) func(*repairNetwork) error {
		return func(n *repairNetwork) error {
			return n.routers[router].SignalProcess(fabric.CardMember(firstLink.card), signal)
		}
	}
	return []repairCase{
		{name: "carrier-loss", target: carrierTarget, inject: cutCarrier(firstLink)},
		{name: "silent-cut", target: silentTarget, inject: cutSilently(firstLink)},
		{name: "carrier-loss-without-processor", target: carrierTarget, lacksProcessor: true, inject: cutCarrier(firstLink)},
		{name: "silent-cut-without-processor", target: silentTarget, lacksProcessor: true, inject: cutSilently(firstLink)},
		{name: "carrier-loss-without-alternate", target: noAlternateTarget, inject: cutCarrier(secondLink)},
		{name: "silent-cut-without-alternate", target: noAlternateTarget, inject: cutSilently(secondLink)},
		{name: "card-crash", target: carrierTarget, failsCard: true, inject: signalCard(ingress, syscall.SIGKILL)},
		{name: "card-crash-without-processor", target: carrierTarget, lacksProcessor: true, inject: signalCard(ingress, syscall.SIGKILL)},
		{name: "card-hang", target: silentTarget, failsCard: true, inject: signalCard(ingress, syscall.SIGSTOP)},
		{name: "far-card-crash", target: silentTarget, failsCard: true, inject: signalCard(core, syscall.SIGKILL)},
	}
}

// ListRepairCases returns the names that RunRepair accepts.
func ListRepairCases() (names []string) {
	for _, current := range listRepairCases() {
		names = append(names, current.name)
	}
	return names
}

// RunRepair measures the outage of the traffic to prefixCount BGP prefixes in each of the named cases.
func RunRepair(ctx context.Context, options Options, prefixCount int, names []string) (results []Result, err error) {
	known := ListRepairCases()
	if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(known, name) }); index >= 0 {
		return nil, fmt.Errorf("case %q is not one of %s", names[index], strings.Join(known, ", "))
	}
	err = runInNetwork(ctx, options, func(ctx context.Context, network *netns.Network, onExit func(error)) error {
		n := &repairNetwork{options: options, onExit: onExit}
		if err := n.build(network); err != nil {
			return err
		}
		if err := n.startNeighbor(prefixCount); err != nil {
			return err
		}
		defer n.speaker.Close()
		for _, name := range names {
			current := listRepairCases()[slices.Index(known, name)]
			result := Result{Name: name, TargetMilliseconds: toMilliseconds(current.target)}
			for range options.RoundCount {
				if err := n.measureRepair(ctx, current, &result); err != nil {
					return fmt.Errorf("case %s: %w", name, err)
				}
			}
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

func (n *repairNetwork) measureRepair(ctx context.Context, current repairCase, result *Result) error {
	if err := n.restart(ctx); err != nil {
		return err
	}
	observers := n.routers
	if current.lacksProcessor {
		observers = n.routers[core:]
	}
	flapCount, restartCount, err := countLosses(ctx, observers)
	if err != nil {
		return err
	}
	load, err := startTraffic(n.source, n.neighbor, n.destinations, n.options.Seed)
	if err != nil {
		return err
	}
	defer load.stop()
	for slot := 0; current.lacksProcessor && slot < fabric.ProcessorCount; slot++ {
		err = errors.Join(err, n.routers[ingress].SignalProcess(fabric.ProcessorMember(slot), syscall.SIGSTOP))
	}
	if err := errors.Join(err, wait.Sleep(ctx, quietTime)); err != nil {
		return err
	}
	faultTime := time.Now()
	if err := errors.Join(current.inject(n), wait.Sleep(ctx, observationTime)); err != nil {
		return err
	}
	outage := load.measure(faultTime)
	result.addMeasurement(n.options, outage.duration)
	finalFlapCount, finalRestartCount, err := countLosses(ctx, observers)
	require := func(holds bool, promise string) {
		if !holds && !slices.Contains(result.Violations, promise) {
			result.Violations = append(result.Violations, promise)
		}
	}
	require(outage.earlierLossCount == 0, "no packet is lost before the failure")
	require(outage.hasEnded, "the traffic returns")
	require(finalFlapCount == flapCount, "no iBGP session resets")
	require(finalRestartCount == restartCount || current.failsCard || current.lacksProcessor, "no iBGP connection closes for a link")
	return err
}
