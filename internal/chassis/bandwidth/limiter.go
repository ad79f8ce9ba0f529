// Package bandwidth limits the total rate of several byte streams.
package bandwidth

import (
	"context"

	"golang.org/x/time/rate"

	"nsfr/internal/config"
)

const (
	// burstBytes is about one write of a table transfer.
	burstBytes     = 128 << 10
	turnsPerSecond = 200
)

// Limiter is safe for concurrent use, and its copies share one limit.
type Limiter struct{ limiter *rate.Limiter }

// NewLimiter returns a Limiter without a limit.
func NewLimiter() Limiter {
	return Limiter{rate.NewLimiter(rate.Inf, burstBytes)}
}

// SetMbps changes the limit. 0 is unlimited.
func (l Limiter) SetMbps(mbps float64) {
	limit := rate.Inf
	if mbps > 0 {
		limit = rate.Limit(mbps * config.BytesPerMegabit)
	}
	l.limiter.SetLimit(limit)
}

// HasLimit reports whether a limit is set.
func (l Limiter) HasLimit() bool { return l.limiter.Limit() != rate.Inf }

// GetTurnSize returns a byte count, from 1 to maxSize, for which a caller delays the others only briefly.
func (l Limiter) GetTurnSize(maxSize int) int {
	return int(max(1, min(l.limiter.Limit()/turnsPerSecond, rate.Limit(maxSize))))
}

// WaitForBytes serves its callers in turn, a burst at a time.
func (l Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= burstBytes {
		if err := l.limiter.WaitN(ctx, min(byteCount, burstBytes)); err != nil {
			return err
		}
	}
	return nil
}
