package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const (
	// quietSettleTime passes between convergence and a dump, which the checker
	// then holds to every change that is older.
	quietSettleTime = time.Second
	dumpTimeout     = time.Minute
)

// cardDumpSlots leaves most CPUs to forwarding, because a card encodes its dump
// at normal priority.
var cardDumpSlots = semaphore.NewWeighted(int64(max(1, runtime.NumCPU()/4)))

// DumpTables is collective. It stops all churn, waits until the network is
// quiet, and records every card's FIB and the neighbors' tables. It dumps them
// after a timeout too, so that the checker can say what is wrong.
func (l *Lab) DumpTables(ctx context.Context) error {
	for _, router := range l.Routers {
		router.SetChurn(0)
	}
	err := l.WaitUntilQuiet(ctx, 0)
	if err := wait.Sleep(ctx, quietSettleTime); err != nil {
		return err
	}
	for _, router := range l.Routers {
		err = errors.Join(err, router.DumpTables(ctx, quietSettleTime))
	}
	if err != nil {
		return err
	}
	l.Logf("converged; tables dumped")
	return l.WaitForMachines(ctx, "dump")
}

// DumpTables records the router's FIBs and its neighbors' tables as they are
// now. The checker allows changes settleTime to take effect, or the 5 s of P3
// if that is 0.
func (r *Router) DumpTables(ctx context.Context, settleTime time.Duration) error {
	r.recordStatus(ctx)
	r.recordCardStatuses(ctx)
	r.recordSpeakerLogs()
	dump := r.lab.Recorder.BeginDump(r.Router, settleTime)
	var group errgroup.Group
	for slot := range r.Config.Chassis.CardCount {
		group.Go(func() error { return r.dumpCard(ctx, dump, slot) })
	}
	for _, neighbor := range dump.SelectNeighbors() {
		dump.AddNeighbor(neighbor, r.lab.GetSpeaker(neighbor))
	}
	err := group.Wait()
	dump.Finish()
	return err
}

// dumpCard omits a card that a fault keeps from answering.
func (r *Router) dumpCard(ctx context.Context, dump *record.DumpBuilder, slot int) error {
	if err := cardDumpSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer cardDumpSlots.Release(1)
	timeout, isDisabled := dumpTimeout, r.isCardDisabled(slot)
	if isDisabled {
		timeout = cardStatusTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	snapshot, err := r.readFIB(ctx, slot)
	switch {
	case err == nil:
		return dump.AddCard(slot, snapshot)
	case isDisabled:
		return nil
	default:
		return fmt.Errorf("dump the FIB of %s/card-%d: %w", r.Name, slot, err)
	}
}

func (r *Router) readFIB(ctx context.Context, slot int) (fib.Snapshot, error) {
	reader, err := r.Client.OpenFIBDump(ctx, slot)
	if err != nil {
		return fib.Snapshot{}, err
	}
	defer reader.Close()
	return fib.ReadSnapshot(reader)
}
