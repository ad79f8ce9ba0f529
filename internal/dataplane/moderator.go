package dataplane

import "time"

const (
	// A socket is busy from 1,000 datagrams a second.
	moderationWindow  = 50 * time.Millisecond
	busyDatagramCount = 50
	// coalescingDelay is the latency that a busy socket trades for larger batches.
	coalescingDelay = time.Millisecond
)

// moderator decides whether a socket coalesces its input. A wakeup costs as much
// as forwarding ten packets, and preempts a processor that shares the core
// (journal/card-scheduling.md). Sparse traffic and a backlog are never delayed.
type moderator struct {
	windowStart   time.Time
	datagramCount int
	delay         time.Duration
}

// selectDelay counts a batch and returns the delay after the next wakeup.
func (m *moderator) selectDelay(datagramCount int, now time.Time) time.Duration {
	m.datagramCount += datagramCount
	if elapsed := now.Sub(m.windowStart); elapsed >= moderationWindow {
		isBusy := m.datagramCount/int(elapsed/moderationWindow) >= busyDatagramCount
		if *m = (moderator{windowStart: now}); isBusy {
			m.delay = coalescingDelay
		}
	}
	return m.delay
}
