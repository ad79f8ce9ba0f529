package processor

import (
	"context"
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/exitnotify"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/heartbeat"
	"nsfr/internal/platform/scheduling"
)

// maxResponderCount is the number of CPUs that must stall together before a processor seems silent.
const maxResponderCount = 3

// heartbeatThreads tell the other processes whether this one runs.
type heartbeatThreads struct {
	sender    *heartbeat.Sender
	responder liveness.Responder
	ids       []int
}

// startHeartbeatThreads runs the threads of processor self until stop is called.
func startHeartbeatThreads(self fabric.Member) (threads heartbeatThreads, stop func() error, err error) {
	var loops []*fastpath.Loop
	closeLoops := func() (err error) {
		for _, loop := range loops {
			err = errors.Join(err, loop.Close())
		}
		return err
	}
	for range 1 + min(maxResponderCount, runtime.NumCPU()) {
		loop, err := fastpath.NewLoop()
		if err != nil {
			return threads, nil, errors.Join(err, closeLoops())
		}
		loops = append(loops, loop)
	}
	responder, responderThreads := liveness.NewThreadResponder(loops[1:])
	threads = heartbeatThreads{heartbeat.NewSender(redundancy.HeartbeatTimers, loops[0].Wake), responder, exitnotify.GetThreadIDs()}

	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	ids := make(chan int)
	group.Go(func() error {
		return loops[0].RunDetached(ctx, threads.sender, scheduling.SelectCPU(int(self)), func(id int) { ids <- id })
	})
	for index, thread := range responderThreads {
		group.Go(func() error {
			return loops[1+index].RunDetached(ctx, thread, scheduling.SelectCPU(int(self)+index), func(id int) {
				thread.SetID(id)
				ids <- id
			})
		})
	}
	for range loops {
		threads.ids = append(threads.ids, <-ids)
	}
	stop = func() error {
		cancel()
		err := group.Wait()
		responder.Close()
		return errors.Join(err, closeLoops())
	}
	return threads, stop, nil
}
