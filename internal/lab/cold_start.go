package lab

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// startingRoutesPerCPU bounds the routes that starting routers export at one
	// time. Without a bound, dozens of full-table routers on one machine starve
	// each other's heartbeats and never converge (journal/fleet-cold-start.md).
	startingRoutesPerCPU = 16_000_000
	// startingRoutersPerCPU applies where tables are small.
	startingRoutersPerCPU = 2
	// firstTransferTimeout lets the next router start if one does not finish.
	firstTransferTimeout = 30 * time.Second
)

// launchRouters starts this machine's routers in topology order, as many at a
// time as its CPUs can load.
func (l *Lab) launchRouters(ctx context.Context) error {
	capacity := int64(runtime.NumCPU() * startingRoutesPerCPU)
	budget := semaphore.NewWeighted(capacity)
	group, ctx := errgroup.WithContext(ctx)
	transferCtx, stopWaiting := context.WithCancel(ctx)
	reportedAt := time.Now()
	for index, router := range l.Routers {
		routeCount := len(router.Config.Neighbors) * l.Universe.Len()
		weight := min(int64(max(routeCount, startingRoutesPerCPU/startingRoutersPerCPU)), capacity)
		if err := budget.Acquire(ctx, weight); err != nil {
			group.Go(func() error { return err })
			break
		}
		if time.Since(reportedAt) > progressInterval {
			l.Logf("%d of %d routers started", index, len(l.Routers))
			reportedAt = time.Now()
		}
		group.Go(func() error {
			defer budget.Release(weight)
			if err := router.start(ctx); err != nil {
				return err
			}
			_ = RetryUntil(transferCtx, firstTransferTimeout, router.checkFirstTransfer) // The wait for convergence reports a failure.
			return nil
		})
	}
	stopWaiting()
	return group.Wait()
}

// checkFirstTransfer succeeds once every neighbor has exchanged End-of-RIB.
func (r *Router) checkFirstTransfer(context.Context) error {
	for _, speaker := range r.Speakers {
		if !speaker.GetStatus().Synchronized {
			return errors.New("a table transfer is in progress")
		}
	}
	return nil
}
