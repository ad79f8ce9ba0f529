package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunningTimeoutExpiresOnTimeInARunningProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 1250 * time.Millisecond
		startTime := time.Now()
		ctx, cancel := WithRunningTimeout(t.Context(), timeout)
		defer cancel()
		if <-ctx.Done(); time.Since(startTime) != timeout || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("the context ended after %s with %v, expected %s", time.Since(startTime), context.Cause(ctx), timeout)
		}
	})
}

func TestRunningTimerOutlastsAPauseOfItsProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timer := AfterRunning(time.Second, func() {})
		if timer.advance(time.Now().Add(time.Minute)) || !timer.Stop() {
			t.Error("one tick that is a minute late has expired a timer of 1 s")
		}
	})
}

func TestRunningTimeoutLeavesOutTheStarvedTimeOfAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, starvedTime = time.Second, 7 * time.Second
		startTime := time.Now()
		clock := StarvationClock(func() time.Duration { return time.Hour + min(time.Since(startTime), starvedTime) })
		ctx, cancel := clock.WithRunningTimeout(t.Context(), timeout)
		defer cancel()
		if <-ctx.Done(); time.Since(startTime) != timeout+starvedTime {
			t.Errorf("the context ended after %s, expected %s", time.Since(startTime), timeout+starvedTime)
		}
	})
}
