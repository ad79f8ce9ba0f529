package fastpath

import (
	"time"

	"nsfr/internal/platform/monotonic"
)

const (
	// maxWakeupInterval is the longest delay that moderation causes.
	maxWakeupInterval = 2 * time.Millisecond
	// An interval lasts until targetPacketCount packets are expected. If fewer than
	// minPacketCount are expected in maxWakeupInterval, waiting saves too little.
	targetPacketCount = 32
	minPacketCount    = 4
	// rateWindow is the time over which the packet rate is measured.
	rateWindow = 20 * time.Millisecond
)

// wakeupModerator spaces the wakeups of a loop, as a network device moderates its
// interrupts. A wakeup costs as much CPU time as several packets, so a dense stream
// of single packets is cheaper to forward in batches (journal/fast-path.md).
type wakeupModerator struct {
	windowStart monotonic.Time
	packetCount int
	// interval follows from the rate in the previous window, and may be 0.
	interval    time.Duration
	intervalEnd monotonic.Time
}

// recordIteration accounts for an iteration that began at start, and returns the
// earliest time for the next one, unless input has a backlog.
func (m *wakeupModerator) recordIteration(start monotonic.Time, packetCount int) (next monotonic.Time) {
	if packetCount == 0 {
		return m.intervalEnd
	}
	m.packetCount += packetCount
	if elapsed := start.Sub(m.windowStart); elapsed >= rateWindow {
		m.interval = selectInterval(elapsed / time.Duration(m.packetCount))
		m.windowStart, m.packetCount = start, 0
	}
	if start >= m.intervalEnd {
		m.intervalEnd = start.Add(m.interval)
	}
	return m.intervalEnd
}

func selectInterval(packetSpacing time.Duration) time.Duration {
	if packetSpacing*minPacketCount > maxWakeupInterval {
		return 0
	}
	return min(packetSpacing*targetPacketCount, maxWakeupInterval)
}
