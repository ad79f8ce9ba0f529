// Package bandwidth limits the total rate of several byte streams.
package bandwidth

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nsfr/internal/config"
)

const (
	// burstBytes is about one write of a table transfer.
	burstBytes     = 128 << 10
	turnsPerSecond = 200
)

// Limiter is safe for concurrent use, and its copies share one limit.
type Limiter struct{ current *atomic.Pointer[tokenBucket] }

// tokenBucket has one limit for its whole life. A rate.Limiter fixes the end of each
// wait at its start, so a new limit needs a new bucket, to which the waiters move.
type tokenBucket struct {
	*rate.Limiter
	// lifetime ends when the bucket is replaced.
	lifetime context.Context
	cancel   context.CancelFunc
}

func newTokenBucket(limit rate.Limit) *tokenBucket {
	lifetime, cancel := context.WithCancel(context.Background())
	return &tokenBucket{rate.NewLimiter(limit, burstBytes), lifetime, cancel}
}

// waitForTokens fails if ctx ends or the bucket is replaced.
func (b *tokenBucket) waitForTokens(ctx context.Context, tokenCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.lifetime, cancel)()
	return b.WaitN(ctx, tokenCount)
}

// NewLimiter returns a Limiter without a limit.
func NewLimiter() Limiter {
	l := Limiter{new(atomic.Pointer[tokenBucket])}
	l.current.Store(newTokenBucket(rate.Inf))
	return l
}

// SetMbps changes the limit, also for the callers that are waiting. 0 is unlimited.
func (l Limiter) SetMbps(mbps float64) {
	limit := rate.Inf
	if mbps > 0 {
		limit = rate.Limit(mbps * config.BytesPerMegabit)
	}
	if l.current.Load().Limit() != limit {
		l.replaceBucket(limit)
	}
}

// RestartWaits makes the callers of WaitWhileLimited test their condition again.
// It must not run concurrently with SetMbps.
func (l Limiter) RestartWaits() { l.replaceBucket(l.current.Load().Limit()) }

func (l Limiter) replaceBucket(limit rate.Limit) {
	next := newTokenBucket(limit)
	if previous := l.current.Load(); previous.Limit() != rate.Inf { // A change grants no further burst.
		next.AllowN(time.Now(), burstBytes-max(0, int(previous.Tokens())))
	}
	l.current.Swap(next).cancel()
}

// HasLimit reports whether a limit is set.
func (l Limiter) HasLimit() bool { return l.current.Load().Limit() != rate.Inf }

// GetTurnSize returns a byte count, from 1 to maxSize, for which a caller delays the others only briefly.
func (l Limiter) GetTurnSize(maxSize int) int {
	return int(max(1, min(l.current.Load().Limit()/turnsPerSecond, rate.Limit(maxSize))))
}

// WaitForBytes serves its callers in turn, a burst at a time.
func (l Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	return l.WaitWhileLimited(ctx, byteCount, func() bool { return true })
}

// WaitWhileLimited is WaitForBytes for a caller to which the limit applies only while isLimited returns true.
func (l Limiter) WaitWhileLimited(ctx context.Context, byteCount int, isLimited func() bool) error {
	for byteCount > 0 {
		bucket := l.current.Load()
		if !isLimited() {
			return nil
		}
		if err := bucket.waitForTokens(ctx, min(byteCount, burstBytes)); err == nil {
			byteCount -= burstBytes
		} else if bucket.lifetime.Err() == nil {
			return err
		}
	}
	return nil
}
