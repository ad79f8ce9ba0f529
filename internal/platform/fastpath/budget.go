package fastpath

import (
	"time"

	"nsfr/internal/platform/monotonic"
)

const (
	// elevatedPacketRate is the highest sustained rate at an elevated priority, in
	// packets per second. It takes about a quarter of a virtual CPU.
	elevatedPacketRate = 32_000
	// elevatedBurstCount is the number of packets by which input may exceed that
	// rate. It covers the backlog after a stall of the machine.
	elevatedBurstCount = 8192
	tokenInterval      = time.Second / elevatedPacketRate
)

// priorityBudget is a token bucket for the packets handled at an elevated priority.
// Without it, a flood would starve FIB programming and the processors.
//
// It does not count time, because a stall of the virtual CPU would then lower the
// priority when the thread is already late.
type priorityBudget struct {
	// refilledAt is the time at which the bucket is full again.
	refilledAt monotonic.Time
	// isExhausted is set from when the bucket is empty until it is full.
	isExhausted bool
}

// charge takes packetCount tokens at now, and reports whether isExhausted has changed.
func (b *priorityBudget) charge(now monotonic.Time, packetCount int) (hasChanged bool) {
	wasExhausted, wasFull := b.isExhausted, b.refilledAt <= now
	limit := now.Add(elevatedBurstCount * tokenInterval)
	b.refilledAt = min(max(b.refilledAt, now).Add(time.Duration(packetCount)*tokenInterval), limit)
	b.isExhausted = b.refilledAt == limit || wasExhausted && !wasFull
	return b.isExhausted != wasExhausted
}
