package fastpath

import (
	"time"

	"nsfr/internal/monotonic"
)

const (
	// elevatedShareDivisor limits a thread with elevated priority to an eighth of
	// a CPU, and so the eight cards of a router to one.
	elevatedShareDivisor = 8
	// elevatedBurst is the busy time by which the thread may exceed that share.
	elevatedBurst = 10 * time.Millisecond
)

// priorityBudget is a token bucket for the time spent at an elevated priority.
// Without it, a flood of packets would starve heartbeats and FIB programming.
type priorityBudget struct {
	// refilledAt is the time at which the bucket is full again.
	refilledAt monotonic.Time
	// isExhausted is set from when the bucket is empty until it is full.
	isExhausted bool
}

// charge accounts for work from start to end, and reports whether isExhausted has changed.
func (b *priorityBudget) charge(start, end monotonic.Time) (hasChanged bool) {
	wasExhausted, wasFull := b.isExhausted, b.refilledAt <= start
	limit := end.Add(elevatedBurst * elevatedShareDivisor)
	b.refilledAt = min(max(b.refilledAt, start).Add(end.Sub(start)*elevatedShareDivisor), limit)
	b.isExhausted = b.refilledAt == limit || wasExhausted && !wasFull
	return b.isExhausted != wasExhausted
}
