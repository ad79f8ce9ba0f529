package processor

import (
	"context"
	"errors"

	"nsfr/internal/fastpath"
	"nsfr/internal/heartbeat"
	"nsfr/internal/redundancy"
	"nsfr/internal/scheduling"
)

// startHeartbeatThread lowers the priority of the whole process, except for a new
// thread that runs sender until stop is called.
func startHeartbeatThread() (sender *heartbeat.Sender, stop func() error, err error) {
	loop, err := fastpath.NewLoop()
	if err != nil {
		return nil, nil, err
	}
	sender = heartbeat.NewSender(redundancy.HeartbeatTimers, loop.Wake)
	ctx, cancel := context.WithCancel(context.Background())
	detached, result := make(chan int), make(chan error)
	go func() { result <- loop.RunDetached(ctx, sender, func(threadID int) { detached <- threadID }) }()
	stop = func() error {
		cancel()
		return errors.Join(<-result, loop.Close())
	}
	var exemptThreadIDs []int
	if fastpath.CanDetach {
		exemptThreadIDs = append(exemptThreadIDs, <-detached)
	}
	if err := scheduling.LowerProcessPriority(scheduling.BulkNice, exemptThreadIDs...); err != nil {
		return nil, nil, errors.Join(err, stop())
	}
	return sender, stop, nil
}
