package linecard

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/heartbeat"
	"nsfr/internal/platform/monotonic"
)

// fastPath is the part of a card that must never be late. It is the handler of its loop.
type fastPath struct {
	loop   *fastpath.Loop
	plane  *dataplane.Plane
	engine *bfd.Engine
	links  *linkWatcher
	// heartbeats has a thread of its own. It shares sockets and /proc with the
	// slow path, and so can wait for a lock in the kernel that a starved thread holds.
	heartbeats    *heartbeat.Sender
	heartbeatLoop *fastpath.Loop
	// cutCards belongs to the control loop.
	cutCards fabric.MemberSet
	// changed is set when engine or the plane's probes have changes to report.
	changed *fastpath.Signal
	// stopped is closed when the loop has ended.
	stopped chan struct{}
	// A BFD cycle is due from nextBFDCycle on, or once requested.
	nextBFDCycle        monotonic.Time
	isBFDCycleRequested atomic.Bool
}

func openFastPath(options dataplane.Options) (_ *fastPath, err error) {
	f := &fastPath{links: newLinkWatcher(), stopped: make(chan struct{})}
	if f.loop, err = fastpath.NewLoop(); err != nil {
		return nil, err
	}
	if f.heartbeatLoop, err = fastpath.NewLoop(); err != nil {
		return nil, errors.Join(err, f.loop.Close())
	}
	if f.changed, err = fastpath.NewSignal(); err != nil {
		return nil, errors.Join(err, f.heartbeatLoop.Close(), f.loop.Close())
	}
	options.Loop = f.loop
	if f.plane, err = dataplane.Open(options); err != nil {
		return nil, errors.Join(err, f.changed.Close(), f.heartbeatLoop.Close(), f.loop.Close())
	}
	f.engine = bfd.NewEngine(f.requestBFDCycle)
	f.heartbeats = heartbeat.NewSender(redundancy.HeartbeatTimers, f.heartbeatLoop.Wake)
	return f, nil
}

// startFastPath runs the loops and the sources of their events in group until ctx is done.
// onStart gets the IDs of the loops' threads.
func (c *card) startFastPath(ctx context.Context, group *errgroup.Group, realTimeCPU int, onStart func(threadID, heartbeatThreadID int)) {
	heartbeatThreadID := make(chan int, 1)
	group.Go(func() error {
		defer close(c.stopped)
		return c.loop.RunDetached(ctx, c.fastPath, realTimeCPU, func(threadID int) { onStart(threadID, <-heartbeatThreadID) })
	})
	group.Go(func() error {
		return c.heartbeatLoop.RunDetached(ctx, c.heartbeats, realTimeCPU, func(threadID int) { heartbeatThreadID <- threadID })
	})
	group.Go(func() error { return c.links.run(ctx, c.logger, c.wakeup.Notify) })
	group.Go(func() error {
		c.changed.Serve(ctx, c.wakeup.Notify)
		return nil
	})
}

func (f *fastPath) close() error {
	f.engine.Close()
	return errors.Join(f.plane.Close(), f.changed.Close(), f.heartbeatLoop.Close(), f.loop.Close())
}

// ReadInput implements fastpath.Handler.
func (f *fastPath) ReadInput(descriptors []int) (packetCount int, hasBacklog bool) {
	return f.plane.Forward(descriptors)
}

// RunTimers implements fastpath.Handler.
func (f *fastPath) RunTimers() monotonic.Time {
	var hasBFDChanged bool
	now := monotonic.Now()
	if f.isBFDCycleRequested.Swap(false) || now >= f.nextBFDCycle {
		f.nextBFDCycle, hasBFDChanged = f.engine.RunCycle()
	}
	nextProbes, needsSlowPath := f.plane.RunProbes(now)
	if hasBFDChanged || needsSlowPath {
		f.changed.Notify()
	}
	return monotonic.GetEarlierDeadline(f.nextBFDCycle, nextProbes)
}

func (f *fastPath) requestBFDCycle() {
	f.isBFDCycleRequested.Store(true)
	f.loop.Wake()
}
