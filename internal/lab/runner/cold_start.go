package runner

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

	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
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
	launchTableCount = 16
	// cpusPerLaunch applies where tables are small, and starting the processes is the main cost.
	// Half of it applies where each launch also waits for idle CPU time.
	cpusPerLaunch = 4
	// firstTransferTimeout lets the next router start if one does not finish.
	firstTransferTimeout = 30 * time.Second
	// A large transfer starts when idleFraction of the machine's CPU time is
	// unused for idleSamplePeriod, or after idleTimeout.
	idleFraction     = 0.2
	idleSamplePeriod = 250 * time.Millisecond
	idleTimeout      = 15 * time.Second
)

// startPass is one pass of a cold start.
type startPass struct {
	description string
	// countTables returns the cost for a router, in table transfers. minRouteCount is the least cost in routes.
	countTables   func(*Router) int
	minRouteCount int
	run           func(*Router, context.Context) error
}

var launchPass = startPass{
	description:   "started",
	countTables:   func(router *Router) int { return launchTableCount + len(router.listNeighbors(false)) },
	minRouteCount: cpusPerLaunch * startingRoutesPerCPU,
	run:           (*Router).launch,
}

var partialFeedPass = startPass{
	description: "connected to their partial feeds",
	countTables: func(router *Router) int { return len(router.listNeighbors(true)) },
	run: func(router *Router, ctx context.Context) error {
		router.connectNeighbors(ctx, router.listNeighbors(true))
		return nil
	},
}

// isDeferred reports whether neighbor stays silent while its router is launched.
func (l *Lab) isDeferred(neighbor *topology.Neighbor) bool {
	return l.startsEmpty || len(l.Topology.Routers) > 1 && isPartialFeed(neighbor)
}

func isPartialFeed(neighbor *topology.Neighbor) bool {
	return neighbor.Feed.Fraction > 0 && neighbor.Feed.Fraction < 1
}

func (r *Router) listNeighbors(areDeferred bool) []*topology.Neighbor {
	return slices.DeleteFunc(slices.Clone(r.Neighbors), func(neighbor *topology.Neighbor) bool { return r.lab.isDeferred(neighbor) != areDeferred })
}

// runColdStart is collective.
func (l *Lab) runColdStart(ctx context.Context) error {
	if l.startsEmpty {
		return l.startEmpty(ctx)
	}
	firstRouters, otherRouters := l.splitAtFirstTable()
	if err := l.runPass(ctx, firstRouters, launchPass); err != nil {
		return err
	}
	if l.Topology.File.GetMachineCount() > 1 {
		if err := l.waitForRouters(ctx, firstRouters, 0, quiet, l.agreeWithMachines); err != nil {
			return err
		}
		l.Logf("the first table has spread")
	}
	if err := l.runPass(ctx, otherRouters, launchPass); err != nil {
		return err
	}
	if err := l.WaitForMachines(ctx, "routers started"); err != nil {
		return err
	}
	return l.runPass(ctx, l.Routers, partialFeedPass)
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

func (l *Lab) runPass(ctx context.Context, routers []*Router, pass startPass) error {
	capacity := runtime.NumCPU() * startingRoutesPerCPU
	budget := semaphore.NewWeighted(int64(capacity))
	group, ctx := errgroup.WithContext(ctx)
	reportedAt := time.Now()
	for index, router := range routers {
		routeCount := pass.countTables(router) * l.Universe.Len()
		isLarge, minRouteCount := routeCount >= startingRoutesPerCPU, pass.minRouteCount
		if isLarge {
			minRouteCount /= 2
		}
		weight := int64(min(max(routeCount, minRouteCount), capacity))
		if err := budget.Acquire(ctx, weight); err != nil {
			group.Go(func() error { return err })
			break
		}
		if index > 0 && isLarge {
			waitForIdleCPU(ctx)
		}
		if time.Since(reportedAt) > progressInterval {
			l.Logf("%d of %d routers %s", slices.Index(l.Routers, router), len(l.Routers), pass.description)
			reportedAt = time.Now()
		}
		group.Go(func() error {
			defer budget.Release(weight)
			return pass.run(router, ctx)
		})
	}
	return group.Wait()
}

func waitForIdleCPU(ctx context.Context) {
	// After a timeout or an error the start continues, and may still succeed.
	_ = wait.Retry(ctx, idleTimeout, func(ctx context.Context) error {
		fraction, err := measureIdleFraction(ctx)
		if fraction < idleFraction {
			return errors.New("the CPUs are busy")
		}
		return err
	})
}

func measureIdleFraction(ctx context.Context) (float64, error) {
	start := time.Now()
	before, beforeErr := readMeanIdleSeconds()
	sleepErr := wait.Sleep(ctx, idleSamplePeriod)
	after, afterErr := readMeanIdleSeconds()
	return (after - before) / time.Since(start).Seconds(), errors.Join(beforeErr, sleepErr, afterErr)
}

// readMeanIdleSeconds returns the mean idle time of the CPUs that the caller may use.
func readMeanIdleSeconds() (seconds float64, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	cpus, affinityErr := scheduling.GetAffinity()
	statistics, err := system.Stat()
	for _, cpu := range cpus {
		seconds += statistics.CPU[int64(cpu)].Idle / float64(len(cpus))
	}
	return seconds, errors.Join(affinityErr, err)
}

func (r *Router) launch(ctx context.Context) error {
	if err := r.start(ctx); err != nil {
		return err
	}
	r.connectNeighbors(ctx, r.listNeighbors(false))
	return nil
}

// connectNeighbors gives neighbors their configured behavior and waits for their
// table transfers. The wait for convergence reports those that fail.
func (r *Router) connectNeighbors(ctx context.Context, neighbors []*topology.Neighbor) {
	for _, neighbor := range neighbors {
		r.lab.GetSpeaker(neighbor).SetBehavior(neighbor.Behavior)
	}
	_ = wait.Retry(ctx, firstTransferTimeout, func(context.Context) error {
		for _, neighbor := range neighbors {
			if !r.lab.GetSpeaker(neighbor).GetStatus().Synchronized && r.expectsSession(Port{Name: neighbor.Port, Neighbor: neighbor}) {
				return errors.New("a table transfer is in progress")
			}
		}
		return nil
	})
}
