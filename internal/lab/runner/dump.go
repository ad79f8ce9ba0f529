package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const (
	// quietSettleTime passes between convergence and a dump, which the checker
	// then holds to every change that is older.
	quietSettleTime = time.Second
	dumpTimeout     = time.Minute
	// A dump waits for a timed fault that ends within healLookahead. A later one waits for the dump.
	healLookahead = quietSettleTime + 2*time.Second
)

// maxConcurrentDumpCount limits both the routers and the cards that dump at one time. It leaves
// most CPUs to forwarding, because a card encodes its dump at normal priority.
var (
	maxConcurrentDumpCount = max(1, runtime.NumCPU()/4)
	cardDumpSlots          = semaphore.NewWeighted(int64(maxConcurrentDumpCount))
)

// DumpTables is collective. It stops all churn, waits until the network is
// quiet, and records every card's FIB and the neighbors' tables. It dumps them
// after a timeout too, so that the checker can say what is wrong.
func (l *Lab) DumpTables(ctx context.Context) error {
	for _, router := range l.Routers {
		router.SetChurn(0)
	}
	err := l.waitForRouters(ctx, l.Routers, 0, recovered|quiet|noHealDue, l.agreeWithMachines)
	l.dumpMutex.Lock()
	defer l.dumpMutex.Unlock()
	if err := wait.Sleep(ctx, quietSettleTime); err != nil {
		return err
	}
	var dumps errgroup.Group
	dumps.SetLimit(maxConcurrentDumpCount)
	for _, router := range l.Routers {
		dumps.Go(func() error { return router.DumpTables(ctx, quietSettleTime) })
	}
	if err = errors.Join(err, dumps.Wait()); err != nil {
		return err
	}
	l.Logf("converged; tables dumped")
	return l.WaitForMachines(ctx, "dump")
}

// DumpTables records the router's FIBs and its neighbors' tables as they are
// now. The checker allows changes settleTime to take effect, or the 5 s of P3
// if that is 0. Only a dump with a settleTime includes the Adj-RIBs-In.
func (r *Router) DumpTables(ctx context.Context, settleTime time.Duration) error {
	r.recordStatus(ctx)
	r.recordCardStatuses(ctx)
	r.recordSpeakerLogs()
	dump := r.lab.Recorder.BeginDump(r.Router, settleTime)
	defer dump.Finish()
	var group errgroup.Group
	group.Go(func() error { return r.dumpCards(ctx, dump) })
	// A fleet that is too large for whole tables has the paths of its failed routers read.
	isSelected := r.lab.Recorder.GetSampling().Stride == 1 || r.lab.Recorder.GetRouterState(r.Name).FailedAt != 0
	if settleTime > 0 && isSelected && !r.IsOutOfService() {
		group.Go(func() error { return r.dumpAdjRIBsIn(ctx, dump) })
	}
	for _, neighbor := range dump.SelectNeighbors() {
		dump.AddNeighbor(neighbor, r.lab.GetSpeaker(neighbor))
	}
	return group.Wait()
}

func (r *Router) dumpAdjRIBsIn(ctx context.Context, dump *record.DumpBuilder) error {
	ctx, cancel := context.WithTimeout(ctx, dumpTimeout)
	defer cancel()
	summary, err := r.Client.GetBGPSummary(ctx)
	if err != nil {
		return fmt.Errorf("dump the paths of %s: %w", r.Name, err)
	}
	return dump.AddAdjRIBsIn(summary.Neighbors, func(neighbor netip.Addr) (io.ReadCloser, error) {
		return r.Client.OpenMRTDump(ctx, api.RouteFilter{Neighbor: neighbor})
	})
}

// dumpCards omits a card that a fault keeps from answering.
func (r *Router) dumpCards(ctx context.Context, dump *record.DumpBuilder) error {
	var group errgroup.Group
	for slot := range r.Config.Chassis.CardCount {
		group.Go(func() error {
			timeout, isDisabled := dumpTimeout, r.isCardDisabled(slot)
			if isDisabled {
				timeout = cardStatusTimeout
			}
			switch snapshot, err := r.readFIB(ctx, slot, timeout); {
			case err == nil:
				return dump.AddCard(slot, snapshot)
			case isDisabled:
				return nil
			default:
				return fmt.Errorf("dump the FIB of %s/card-%d: %w", r.Name, slot, err)
			}
		})
	}
	return group.Wait()
}

func (r *Router) readFIB(ctx context.Context, slot int, timeout time.Duration) (fib.Snapshot, error) {
	if err := cardDumpSlots.Acquire(ctx, 1); err != nil {
		return fib.Snapshot{}, err
	}
	defer cardDumpSlots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reader, err := r.Client.OpenFIBDump(ctx, slot)
	if err != nil {
		return fib.Snapshot{}, err
	}
	defer reader.Close()
	return fib.ReadSnapshot(reader)
}
