package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitFollowsAChangedLimit(t *testing.T) {
	const byteCount, changeDelay = burstBytes + 1_000_000, time.Second
	for _, test := range []struct {
		firstMbps, secondMbps float64
		expected              time.Duration
	}{
		{0.01, 0, changeDelay},
		{0.01, 8, changeDelay + time.Second},
		{1, 1, 8 * time.Second},
		{4, 0.4, changeDelay + 12*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := NewLimiter(), time.Now()
			limiter.SetMbps(test.firstMbps)
			time.AfterFunc(changeDelay, func() { limiter.SetMbps(test.secondMbps) })
			err := limiter.WaitForBytes(t.Context(), byteCount)
			if elapsed := time.Since(start).Round(time.Second); err != nil || elapsed != test.expected {
				t.Errorf("from %v to %v Mbit/s: the wait took %v with the error %v, expected %v", test.firstMbps, test.secondMbps, elapsed, err, test.expected)
			}
		})
	}
}
