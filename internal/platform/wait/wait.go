// Package wait provides deadlines, and delays and retry loops that end with their context.
package wait

import (
	"context"
	"fmt"
	"time"
)

const retryInterval = 20 * time.Millisecond

// Sleep waits for duration. If ctx ends first, it returns the cause.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// Retry repeats attempt until it succeeds, and returns the last error after
// timeout. The timeout interrupts no attempt, so a timeout of 0 allows exactly one.
func Retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := attempt(ctx)
		if err == nil || !time.Now().Before(deadline) {
			return err
		}
		if err := Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// Poll repeats check every interval until it succeeds. If ctx ends first, the
// error includes the last one of check that the end of ctx did not cause.
func Poll(ctx context.Context, interval time.Duration, check func() error) error {
	var lastErr error
	for err := check(); err != nil; err = check() {
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := Sleep(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
	return nil
}
