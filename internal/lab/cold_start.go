package lab

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"nsfr/internal/topology"
	"nsfr/internal/wait"
)

// Dozens of full-table routers that start together on one machine starve each
// other's heartbeats and never converge (journal/fleet-cold-start.md). A cold
// start therefore takes a few routers at a time, in two passes. The first starts
// each router with its links and full feeds, which settles most best paths. The
// second connects the partial feeds, so that they receive the table only once.
const (
	// startingRoutesPerCPU bounds the routes that a pass transfers at one time.
	startingRoutesPerCPU = 8_000_000
	// launchTableCount is the cost of loading a router's RIB and FIBs, in table transfers.
	launchTableCount = 24
	// cpusPerLaunch applies where tables are small, and starting the processes is the main cost.
	cpusPerLaunch = 4
	// firstTransferTimeout lets the next router start if one does not finish.
	firstTransferTimeout = 30 * time.Second
	// A large transfer starts when idleFraction of the machine's CPU time is
	// unused for idleSamplePeriod, or after idleTimeout.
	idleFraction     = 0.2
	idleSamplePeriod = 250 * time.Millisecond
	idleTimeout      = 15 * time.Second
)

// isDeferred reports whether neighbor stays silent until the second pass.
func (l *Lab) isDeferred(neighbor *topology.Neighbor) bool {
	return len(l.Topology.Routers) > 1 && neighbor.Feed.Fraction > 0 && neighbor.Feed.Fraction < 1
}

// runColdStart is collective.
func (l *Lab) runColdStart(ctx context.Context) error {
	firstRouters, otherRouters := l.splitAtFirstTable()
	if err := l.runPass(ctx, firstRouters, false); err != nil {
		return err
	}
	if l.Topology.File.GetMachineCount() > 1 {
		if err := l.waitForRouters(ctx, firstRouters, 0, quiet, l.agree); err != nil {
			return err
		}
	}
	if err := l.runPass(ctx, otherRouters, false); err != nil {
		return err
	}
	if err := l.WaitForMachines(ctx, "routers started"); err != nil {
		return err
	}
	return l.runPass(ctx, l.Routers, true)
}

// splitAtFirstTable divides this machine's routers after the first router of the
// topology that has a full feed. On several machines its table spreads alone.
// Otherwise every reflector would send a table of its own to every other.
func (l *Lab) splitAtFirstTable() (first, others []*Router) {
	count := len(l.Routers)
	if index := slices.IndexFunc(l.Topology.Neighbors, func(n *topology.Neighbor) bool { return !l.isDeferred(n) }); index >= 0 {
		count = sort.Search(count, func(position int) bool { return l.Routers[position].Index > l.Topology.Neighbors[index].Router.Index })
	}
	return l.Routers[:count], l.Routers[count:]
}

func (l *Lab) runPass(ctx context.Context, routers []*Router, isSecond bool) error {
	description := "started"
	if isSecond {
		description = "connected to their partial feeds"
	}
	capacity := runtime.NumCPU() * startingRoutesPerCPU
	budget := semaphore.NewWeighted(int64(capacity))
	group, ctx := errgroup.WithContext(ctx)
	reportedAt := time.Now()
	for index, router := range routers {
		var neighbors []*topology.Neighbor
		for _, neighbor := range router.Neighbors {
			if l.isDeferred(neighbor) == isSecond {
				neighbors = append(neighbors, neighbor)
			}
		}
		routeCount, minimum := len(neighbors)*l.Universe.Len(), 0
		if !isSecond {
			routeCount, minimum = routeCount+launchTableCount*l.Universe.Len(), cpusPerLaunch*startingRoutesPerCPU
		}
		weight := int64(min(max(routeCount, minimum), capacity))
		if err := budget.Acquire(ctx, weight); err != nil {
			group.Go(func() error { return err })
			break
		}
		if index > 0 && routeCount >= startingRoutesPerCPU {
			waitForIdleCPU(ctx)
		}
		if time.Since(reportedAt) > progressInterval {
			l.Logf("%d of %d routers %s", slices.Index(l.Routers, router), len(l.Routers), description)
			reportedAt = time.Now()
		}
		group.Go(func() error {
			defer budget.Release(weight)
			if !isSecond {
				if err := router.start(ctx); err != nil {
					return err
				}
			}
			l.connectNeighbors(ctx, neighbors)
			return nil
		})
	}
	return group.Wait()
}

func waitForIdleCPU(ctx context.Context) {
	// After a timeout or an error the start continues, and may still succeed.
	_ = wait.Retry(ctx, idleTimeout, func(ctx context.Context) error {
		system, err := procfs.NewDefaultFS()
		if err != nil {
			return err
		}
		start := time.Now()
		before, beforeErr := system.Stat()
		sleepErr := wait.Sleep(ctx, idleSamplePeriod)
		after, afterErr := system.Stat()
		if after.CPUTotal.Idle-before.CPUTotal.Idle < idleFraction*time.Since(start).Seconds()*float64(len(after.CPU)) {
			err = errors.New("the CPUs are busy")
		}
		return errors.Join(beforeErr, sleepErr, afterErr, err)
	})
}

// connectNeighbors gives neighbors their configured behavior and waits for their
// table transfers. The wait for convergence reports those that fail.
func (l *Lab) connectNeighbors(ctx context.Context, neighbors []*topology.Neighbor) {
	for _, neighbor := range neighbors {
		l.GetSpeaker(neighbor).SetBehavior(neighbor.Behavior)
	}
	_ = wait.Retry(ctx, firstTransferTimeout, func(context.Context) error {
		for _, neighbor := range neighbors {
			router, port := l.routers[neighbor.Router.Index], Port{Name: neighbor.Port, Neighbor: neighbor}
			if !l.GetSpeaker(neighbor).GetStatus().Synchronized && router.expectsSession(port) {
				return errors.New("a table transfer is in progress")
			}
		}
		return nil
	})
}
