package scheduling

import (
	"testing"
	"time"
)

func TestThrottlePausesInProportionToTheWait(t *testing.T) {
	var throttle Throttle
	for _, step := range []struct{ wait, expected time.Duration }{
		{0, 0},
		{200 * time.Microsecond, 0},
		{-time.Second, 0}, // Other threads have used more CPU time than has elapsed.
		{200 * time.Microsecond, 3200 * time.Microsecond},
		{time.Minute, maxPause}, // The process was stopped.
		{0, 0},
	} {
		if pause := throttle.addWait(step.wait); pause != step.expected {
			t.Fatalf("a wait of %s gave a pause of %s, expected %s", step.wait, pause, step.expected)
		}
	}
}
