package processor

import (
	"context"
	"errors"

	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/exitnotify"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/heartbeat"
)

// startHeartbeatThread runs sender until stop is called. threadIDs holds the
// threads that tell the other processes whether this one runs.
func startHeartbeatThread(realTimeCPU int) (sender *heartbeat.Sender, threadIDs []int, stop func() error, err error) {
	loop, err := fastpath.NewLoop()
	if err != nil {
		return nil, nil, nil, err
	}
	sender = heartbeat.NewSender(redundancy.HeartbeatTimers, loop.Wake)
	ctx, cancel := context.WithCancel(context.Background())
	detached, result := make(chan int), make(chan error)
	go func() {
		result <- loop.RunDetached(ctx, sender, realTimeCPU, func(threadID int) { detached <- threadID })
	}()
	stop = func() error {
		cancel()
		return errors.Join(<-result, loop.Close())
	}
	return sender, append(exitnotify.GetThreadIDs(), <-detached), stop, nil
}
