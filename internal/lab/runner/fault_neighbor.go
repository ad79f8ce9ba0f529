package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

func init() {
	registerFaults(
		FaultKind{Name: "behavior", Target: NeighborTarget, inject: setBehaviors,
			Summary: "replace the emulated neighbor's behavior until healed"},
		FaultKind{Name: "restart-neighbor", Target: NeighborTarget, inject: restartNeighbors,
			Summary: "restart the emulated neighbor gracefully; it is unreachable for the duration"},
		FaultKind{Name: "reset-neighbor", Target: NeighborTarget, inject: resetNeighbors,
			Summary: "make the emulated neighbor send a Cease", Values: []string{"graceful", "hard"}},
		FaultKind{Name: "refresh", Target: NeighborTarget, inject: requestRefreshes,
			Summary: "make the emulated neighbor send a ROUTE-REFRESH"},
		FaultKind{Name: "clear", Target: PortTarget, inject: clearSessions,
			Summary: "make the router reset the session, as \"nsfr clear bgp\" does", Values: []string{"soft", "graceful", "hard"}},
		FaultKind{Name: "burst", ValueName: "RATE", Target: RouterTarget, inject: startBurst, validate: validateCount,
			Summary: "make the router's neighbors send RATE changes a second, and none when healed"},
		FaultKind{Name: "withdraw", ValueName: "COUNT", Target: RouterTarget, inject: withdrawRoutes, validate: validateCount,
			Summary: "make the router's neighbors withdraw COUNT best paths, and restore those of the previous withdraw"},
	)
}

func setBehaviors(_ context.Context, i *injection) error {
	return i.forEachSpeaker(func(neighbor *topology.Neighbor, speaker *emulator.Speaker) {
		previous := speaker.GetBehavior()
		i.router.SetBehavior(neighbor, i.Behavior)
		i.addRepair(func() error {
			i.router.SetBehavior(neighbor, previous)
			return nil
		})
	})
}

// SetBehavior replaces and records the behavior of one of the router's
// neighbors. It keeps LinkCut, which belongs to the fault cut-link.
func (r *Router) SetBehavior(neighbor *topology.Neighbor, behavior workload.Behavior) {
	text, _ := json.Marshal(behavior) // A Behavior has only numbers and flags.
	r.lab.recordFault(r, record.Fault{
		Kind: record.BehaviorChange, Port: neighbor.Port, Behavior: behavior, Start: record.Now(),
		Description: fmt.Sprintf("behavior of %s is %s", neighbor.Port, text),
	})()
	speaker := r.lab.GetSpeaker(neighbor)
	behavior.LinkCut = speaker.GetBehavior().LinkCut
	speaker.SetBehavior(behavior)
}

func restartNeighbors(_ context.Context, i *injection) error {
	return i.forEachSpeaker(func(neighbor *topology.Neighbor, speaker *emulator.Speaker) {
		i.recordSessionFault(neighbor.Port, fmt.Sprintf("neighbor %s restarts for %v", neighbor.Port, i.Duration), i.Duration)
		speaker.Restart(i.Duration)
	})
}

func resetNeighbors(_ context.Context, i *injection) error {
	return i.forEachSpeaker(func(neighbor *topology.Neighbor, speaker *emulator.Speaker) {
		i.recordSessionFault(neighbor.Port, fmt.Sprintf("%s reset by neighbor %s", i.Value, neighbor.Port), 0)
		speaker.Reset(i.Value == "hard")
	})
}

func requestRefreshes(_ context.Context, i *injection) (err error) {
	selectionErr := i.forEachSpeaker(func(neighbor *topology.Neighbor, speaker *emulator.Speaker) {
		i.recordInstantEffect(record.Fault{Kind: record.Redundant, Description: "route refresh by neighbor " + neighbor.Port})
		if !speaker.RequestRefresh() {
			err = fmt.Errorf("neighbor %s has no session", neighbor.Name)
		}
	})
	return errors.Join(selectionErr, err)
}

func clearSessions(ctx context.Context, i *injection) error {
	ports, err := i.Target.SelectSessions(i.router.Router)
	for _, port := range ports {
		mode, description := api.ClearMode(i.Value), fmt.Sprintf("%s clear of session %s", i.Value, port.Name)
		if mode == api.ClearSoft {
			i.recordInstantEffect(record.Fault{Kind: record.Redundant, Description: description, Port: port.Name, ResendsTable: true})
		} else {
			i.recordSessionFault(port.Name, description, 0)
		}
		// The router refuses while a concurrent fault has the session restarting.
		err := wait.Retry(ctx, processTimeout, func(ctx context.Context) error {
			return i.router.Client.ClearNeighbor(ctx, i.router.GetPeerAddress(port), mode)
		})
		if err != nil {
			return err
		}
	}
	return err
}

func startBurst(_ context.Context, i *injection) error {
	rate, err := i.getCount()
	i.lab.Logf("%s: burst of %d changes/s", i.router.Name, rate)
	i.router.SetChurn(rate)
	i.addRepair(func() error {
		i.router.SetChurn(0)
		return nil
	})
	return err
}

func withdrawRoutes(_ context.Context, i *injection) error {
	count, err := i.getCount()
	if err == nil {
		i.lab.Logf("%s: neighbors withdraw %d best paths", i.router.Name, count)
		i.router.GetChurner().WithdrawBestPaths(count)
	}
	return err
}

func (i *injection) recordSessionFault(port, description string, downtime time.Duration) {
	i.recordInstantEffect(record.Fault{Kind: record.NeighborFault, Port: port, Description: description, Downtime: &downtime})
}

func (i *injection) forEachSpeaker(apply func(*topology.Neighbor, *emulator.Speaker)) error {
	neighbors, err := i.Target.SelectNeighbors(i.router.Router)
	for _, neighbor := range neighbors {
		apply(neighbor, i.lab.GetSpeaker(neighbor))
	}
	return err
}
