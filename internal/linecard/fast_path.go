package linecard

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/heartbeat"
	"nsfr/internal/platform/monotonic"
)

// fastPath is the part of a card that must never be late. It is the handler of its loop.
type fastPath struct {
	loop       *fastpath.Loop
	plane      *dataplane.Plane
	engine     *bfd.Engine
	heartbeats *heartbeat.Sender
	// bfdChanged is set when engine has changes to report.
	bfdChanged *fastpath.Signal
	// A BFD cycle is due from nextBFDCycle on, or once requested.
	nextBFDCycle        monotonic.Time
	isBFDCycleRequested atomic.Bool
}

func openFastPath(options dataplane.Options) (_ *fastPath, err error) {
	f := &fastPath{}
	if f.loop, err = fastpath.NewLoop(); err != nil {
		return nil, err
	}
	if f.bfdChanged, err = fastpath.NewSignal(); err != nil {
		return nil, errors.Join(err, f.loop.Close())
	}
	options.Loop = f.loop
	if f.plane, err = dataplane.Open(options); err != nil {
		return nil, errors.Join(err, f.bfdChanged.Close(), f.loop.Close())
	}
	f.engine = bfd.NewDrivenEngine(f.requestBFDCycle)
	f.heartbeats = heartbeat.NewSender(redundancy.HeartbeatTimers, f.loop.Wake)
	return f, nil
}

// startFastPath runs the loop in group until ctx is done. onDetach gets the ID of its thread.
func (f *fastPath) startFastPath(ctx context.Context, group *errgroup.Group, realTimeCPU int, onDetach func(threadID int)) {
	group.Go(func() error { return f.loop.RunDetached(ctx, f, realTimeCPU, onDetach) })
	group.Go(func() error {
		f.bfdChanged.Serve(ctx, f.engine.ReportChanges)
		return nil
	})
}

func (f *fastPath) close() error {
	f.engine.Close()
	return errors.Join(f.plane.Close(), f.bfdChanged.Close(), f.loop.Close())
}

// ReadInput implements fastpath.Handler.
func (f *fastPath) ReadInput(descriptors []int) (packetCount int, hasBacklog bool) {
	return f.plane.Forward(descriptors)
}

// RunTimers implements fastpath.Handler.
func (f *fastPath) RunTimers() monotonic.Time {
	if f.isBFDCycleRequested.Swap(false) || monotonic.Now() >= f.nextBFDCycle {
		var hasChanges bool
		if f.nextBFDCycle, hasChanges = f.engine.RunCycle(); hasChanges {
			f.bfdChanged.Notify()
		}
	}
	return monotonic.GetEarlierDeadline(f.nextBFDCycle, f.heartbeats.RunTimers())
}

func (f *fastPath) requestBFDCycle() {
	f.isBFDCycleRequested.Store(true)
	f.loop.Wake()
}
