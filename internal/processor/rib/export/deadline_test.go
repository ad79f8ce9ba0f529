package export

import (
	"testing"
	"time"
)

func TestWorkDeadlineCountsOnlyCPUTime(t *testing.T) {
	deadline := workDeadline{timeout: 20 * time.Millisecond}
	defer deadline.stop()
	for step := range 4 * stepsPerReading {
		if step%stepsPerReading == 0 {
			time.Sleep(deadline.timeout)
		}
		if deadline.hasPassed() {
			t.Fatalf("the deadline has passed at step %d, without any work", step)
		}
	}
	for start := getThreadCPUTime(); !deadline.hasPassed(); {
		if used := getThreadCPUTime() - start; used > time.Minute {
			t.Fatalf("the deadline has not passed after %v of CPU time, expected %v", used, deadline.timeout)
		}
	}
}
