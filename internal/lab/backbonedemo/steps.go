package backbonedemo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// RepairLimit is the longest outage that a change of a link may cause.
const RepairLimit = 50 * time.Millisecond

// step is one fault. It kills the active processors of victims, or else changes the state of link.
type step struct {
	name    string
	victims []*router
	// killsStandby leaves no processor that could continue the sessions, so they restart gracefully.
	killsStandby bool
	link         *link
}

// StepResult holds the measurements from one fault until the network has converged again.
type StepResult struct {
	Name string
	TrafficResult
	// Recovery is the longest that a router reports for its takeover, or 0 without one.
	Recovery time.Duration
	// ClosedConnectionCount counts BGP connections, and ChangedAdjacencyCount links.
	ClosedConnectionCount, ChangedAdjacencyCount, ChangedLSPCount int
	// Violations names the promises that did not hold.
	Violations []string
}

// listSteps cuts the busiest link of the first edge router, since the flow hash may leave one without traffic.
func (n *Network) listSteps(initial *observation) []step {
	edge := n.routers[:1]
	busiest := slices.MaxFunc(n.links[:coreCount], func(a, b *link) int {
		return cmp.Compare(initial.packetCounts[a.getName()], initial.packetCounts[b.getName()])
	})
	return []step{
		{name: "Kill the active processor of " + edge[0].Name, victims: edge},
		{name: "Kill it in both cores", victims: n.routers[edgeCount:]},
		{name: "Kill it in all five routers", victims: n.routers},
		{name: "Kill both processors of " + edge[0].Name, victims: edge, killsStandby: true},
		{name: "Cut the link " + busiest.getName(), link: busiest},
		{name: "Restore that link", link: busiest},
	}
}

// RunSteps waits for the routers, and injects each fault under traffic. It calls onStep before each.
// Every packet from the first fault on counts in one step. After an error it returns the steps that have ended.
func (n *Network) RunSteps(ctx context.Context, onStep func(number, count int, name string)) (results []StepResult, err error) {
	if _, err := n.waitForConvergence(ctx); err != nil {
		return nil, err
	}
	load, err := startTraffic(ctx, n.hosts)
	if err != nil {
		return nil, err
	}
	defer load.stop()
	if _, err := load.waitForDelivery(ctx); err != nil {
		return nil, err
	}
	before, start, err := n.waitForStableState(ctx, load)
	if err != nil {
		return nil, err
	}
	steps := n.listSteps(before)
	for index, current := range steps {
		onStep(index+1, len(steps), current.name)
		if err := current.injectFault(before); err != nil {
			return results, err
		}
		after, end, err := n.waitForStableState(ctx, load)
		if err != nil {
			return results, fmt.Errorf("step %q: %w", current.name, err)
		}
		results = append(results, current.judge(before, after, load.measure(start, end)))
		before, start = after, end
	}
	return results, nil
}

// waitForStableState also returns the sequence number up to which load can be measured.
func (n *Network) waitForStableState(ctx context.Context, load *traffic) (state *observation, sequence int, err error) {
	if state, err = n.waitForConvergence(ctx); err == nil {
		sequence, err = load.waitForDelivery(ctx)
	}
	return state, sequence, err
}

func (s step) injectFault(before *observation) (err error) {
	if s.link != nil {
		s.link.isCut = !s.link.isCut
		return s.link.ends[0].Namespace.SetDeviceState(s.link.getName(), !s.link.isCut)
	}
	for _, victim := range s.victims {
		slots := []int{before.statuses[victim].Slot}
		if s.killsStandby {
			slots = append(slots, 1-slots[0])
		}
		err = errors.Join(err, victim.KillProcessors(slots...))
	}
	return err
}

func (s step) judge(before, after *observation, measured TrafficResult) StepResult {
	result := StepResult{
		Name: s.name, TrafficResult: measured, ClosedConnectionCount: countChanges(before.connections, after.connections),
		ChangedAdjacencyCount: countChanges(before.adjacencies, after.adjacencies), ChangedLSPCount: countChanges(before.lsps, after.lsps),
	}
	require := func(holds bool, promise string) {
		if !holds {
			result.Violations = append(result.Violations, promise)
		}
	}
	require(result.DuplicateCount == 0, "no packet is duplicated")
	require(result.ClosedConnectionCount == 0 || s.killsStandby, "no BGP connection closes")
	if s.link != nil {
		require(result.LongestOutage <= RepairLimit, fmt.Sprint("traffic is back within ", RepairLimit))
		require(result.ChangedAdjacencyCount == 1, "only the adjacency of that link changes")
		return result
	}
	require(result.LostCount == 0, "no packet is lost")
	require(result.ChangedAdjacencyCount+result.ChangedLSPCount == 0, "no adjacency or LSP changes")
	for _, victim := range s.victims {
		status := after.statuses[victim]
		require(status.Epoch.Compare(before.statuses[victim].Epoch) > 0, "a processor of "+victim.Name+" takes over")
		if count := len(status.Switchovers); count > 0 {
			result.Recovery = max(result.Recovery, time.Duration(status.Switchovers[count-1].DurationSeconds*float64(time.Second)))
		}
	}
	return result
}
