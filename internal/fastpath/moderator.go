package fastpath

import (
	"time"

	"nsfr/internal/monotonic"
)

const (
	// wakeupInterval is the mean time between wakeups for single packets that the
	// moderator allows, and the longest delay that it causes.
	wakeupInterval = 2 * time.Millisecond
	// wakeupBurstCount is the number of wakeups by which the loop may exceed that rate.
	wakeupBurstCount = 32
	// efficientPacketCount is the number of packets for which a wakeup is free.
	// It bounds what a steady stream queues during a delay.
	efficientPacketCount = 64
	// sparsePacketInterval is the mean time between packets from which a delay would
	// gather too few. That mean is taken over about rateWindow.
	sparsePacketInterval = wakeupInterval / 4
	rateWindow           = 100 * time.Millisecond
)

// wakeupModerator is a token bucket that limits the rate of wakeups, as a network
// device moderates its interrupts. A wakeup costs as much CPU time as several
// packets, so a stream of single packets is cheaper to forward in batches. Neither
// light nor heavy traffic is delayed.
type wakeupModerator struct {
	// availableAt is the time from which the bucket has a token.
	availableAt monotonic.Time
	// drainedAt is when the packets so far would end, at one for each sparsePacketInterval.
	drainedAt monotonic.Time
}

// charge accounts for an iteration that ended at now, and returns the delay before the next.
func (m *wakeupModerator) charge(packetCount int, hasBacklog bool, now monotonic.Time) time.Duration {
	if packetCount == 0 {
		return 0
	}
	refund := wakeupInterval * time.Duration(packetCount) / efficientPacketCount
	m.availableAt = max(min(m.availableAt, now).Add(-refund), now.Add(-wakeupBurstCount*wakeupInterval))
	if m.countPackets(packetCount, now); hasBacklog || m.drainedAt.Sub(now) < rateWindow/2 {
		return 0
	}
	m.availableAt = m.availableAt.Add(wakeupInterval)
	return max(m.availableAt.Sub(now), 0)
}

func (m *wakeupModerator) countPackets(packetCount int, now monotonic.Time) {
	m.drainedAt = min(max(m.drainedAt, now).Add(time.Duration(packetCount)*sparsePacketInterval), now.Add(rateWindow))
}
