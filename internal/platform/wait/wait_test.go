package wait

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

var errNotReady = errors.New("not ready")

func TestRetryEndsOnSuccessOrTimeout(t *testing.T) {
	const successfulAttempt = 5
	for _, test := range []struct {
		timeout       time.Duration
		expectedCount int
		expectedErr   error
	}{{0, 1, errNotReady}, {2 * retryInterval, 3, errNotReady}, {time.Hour, successfulAttempt, nil}} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			err := Retry(t.Context(), test.timeout, func(context.Context) error {
				if attemptCount++; attemptCount < successfulAttempt {
					return errNotReady
				}
				return nil
			})
			if attemptCount != test.expectedCount || !errors.Is(err, test.expectedErr) {
				t.Errorf("%+v: error %v after %d attempts", test, err, attemptCount)
			}
		})
	}
}

func TestPollReportsTheErrorThatPrecededTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond) // It interrupts the second check.
		defer cancel()
		err := Poll(ctx, time.Second, func() error { return cmp.Or(Sleep(ctx, time.Second), errNotReady) })
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, errNotReady) {
			t.Errorf("error is %q, expected the deadline and %q", err, errNotReady)
		}
	})
}
