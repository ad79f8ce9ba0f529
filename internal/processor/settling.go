package processor

import (
	"context"
	"time"

	"nsfr/internal/platform/wait"
)

const (
	// maxSettlingTime bounds how long optional work waits for a new standby, which may never come.
	maxSettlingTime      = 3 * time.Second
	settlingPollInterval = 100 * time.Millisecond
)

// watchSettling closes a.settled once the recovery has ended and a switchover is ready again. The transfers from RPKI
// caches and to BMP stations wait for that, because they would prolong the time without protection (journal/daily-jobs.md).
func (a *active) watchSettling() {
	select {
	case <-a.takeover.converged:
	case <-a.ctx.Done():
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, maxSettlingTime)
	defer cancel()
	_ = wait.Poll(ctx, settlingPollInterval, func() error { return a.node.GetStatus().SwitchoverError }) // The timeout settles it too.
	close(a.settled)
}
