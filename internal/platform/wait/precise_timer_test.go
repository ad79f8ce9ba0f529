package wait

import (
	"testing"
	"time"
)

func TestPreciseTimerSleepsRepeatedlyWithoutAllocating(t *testing.T) {
	timer, err := NewPreciseTimer()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	const sleepCount, duration = 20, time.Millisecond
	start := time.Now()
	allocationCount := testing.AllocsPerRun(sleepCount, func() { timer.Sleep(duration) })
	// A single sleep may return early.
	if elapsed := time.Since(start); elapsed < sleepCount*duration/2 || allocationCount != 0 {
		t.Errorf("%d sleeps of %s took %s and %v allocations each", sleepCount, duration, elapsed, allocationCount)
	}
}
