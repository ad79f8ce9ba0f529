package fastpath

import (
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
)

func TestModeratorBatchesOnlyDenseStreams(t *testing.T) {
	for _, test := range []struct {
		packetsPerSecond, expectedBatchSize int
	}{{100, 1}, {1600, 1}, {5000, 10}, {10_000, 20}, {100_000, targetPacketCount}, {1_000_000, targetPacketCount}} {
		var moderator wakeupModerator
		now, spacing := monotonic.Time(time.Second), time.Second/time.Duration(test.packetsPerSecond)
		batchSize := 0
		for arrival, end := now, now.Add(time.Second); now < end; {
			if now = max(now, arrival); now.Sub(arrival) > maxWakeupInterval {
				t.Fatalf("%+v: a packet is delayed by %s", test, now.Sub(arrival))
			}
			for batchSize = 0; arrival <= now; arrival = arrival.Add(spacing) {
				batchSize++
			}
			now = moderator.recordIteration(now, batchSize)
		}
		if batchSize < test.expectedBatchSize-1 || batchSize > test.expectedBatchSize {
			t.Errorf("%+v: the last batch has %d packets", test, batchSize)
		}
	}
}
