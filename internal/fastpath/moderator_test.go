package fastpath

import (
	"testing"
	"time"

	"nsfr/internal/monotonic"
)

// simulateStream moderates one second of evenly spaced packets.
func simulateStream(packetsPerSecond int) (wakeupCount, maxPacketCount int, maxDelay time.Duration) {
	var moderator wakeupModerator
	now, spacing := monotonic.Time(time.Second), time.Second/time.Duration(packetsPerSecond)
	for arrival, end := now, now.Add(time.Second); now < end; wakeupCount++ {
		packetCount := 0
		for now = max(now, arrival); arrival <= now; arrival = arrival.Add(spacing) {
			packetCount++
		}
		delay := moderator.charge(packetCount, false, now)
		now, maxPacketCount, maxDelay = now.Add(delay), max(maxPacketCount, packetCount), max(maxDelay, delay)
	}
	return wakeupCount, maxPacketCount, maxDelay
}

func TestModeratorBoundsWakeupsAndDelay(t *testing.T) {
	const freeRate, sparseRate = int(time.Second / wakeupInterval), int(time.Second / sparsePacketInterval)
	if _, _, maxDelay := simulateStream(sparseRate); maxDelay != 0 {
		t.Errorf("%d packets a second are delayed by %s", sparseRate, maxDelay)
	}
	for _, rate := range []int{2 * sparseRate, 10 * freeRate, 30 * freeRate} {
		wakeupCount, maxPacketCount, maxDelay := simulateStream(rate)
		expectedCount := freeRate + rate/efficientPacketCount + rate/10 // The moderator starts within rateWindow.
		if wakeupCount > expectedCount || maxPacketCount > efficientPacketCount || maxDelay > wakeupInterval {
			t.Errorf("%d packets a second cause %d wakeups, batches of %d and a delay of %s", rate, wakeupCount, maxPacketCount, maxDelay)
		}
	}
}

func TestModeratorDoesNotDelayLargeBatches(t *testing.T) {
	var moderator wakeupModerator
	for now := monotonic.Time(time.Second); now < monotonic.Time(2*time.Second); now = now.Add(100 * time.Microsecond) {
		if delay := moderator.charge(efficientPacketCount, true, now) + moderator.charge(1, false, now); delay != 0 {
			t.Fatalf("a drained backlog is followed by a delay of %s", delay)
		}
	}
}
