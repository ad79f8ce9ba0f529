package redundancy

import (
	"testing"
	"time"

	"nsfr/internal/chassis/consensus"
)

func TestOnlyLongGapsOfAnOpenLinkCountAsStarvation(t *testing.T) {
	var clock starvationClock
	now := time.Now()
	for _, step := range []struct {
		name          string
		delay         time.Duration
		event         func()
		expectedTotal time.Duration
	}{
		{"first message", time.Hour, func() { clock.recordMessage(1, now) }, 0},
		{"punctual message", consensus.HeartbeatInterval, func() { clock.recordMessage(2, now) }, 0},
		{"repetition", maxMessageGap, func() { clock.recordMessage(2, now) }, 0},
		{"open gap", maxMessageGap, func() {}, 2*maxMessageGap - minRunningTime},
		{"late message", maxMessageGap, func() { clock.recordMessage(3, now) }, 3*maxMessageGap - minRunningTime},
		{"close", 0, func() { clock.recordClose(now) }, 3*maxMessageGap - minRunningTime},
		{"no link", time.Hour, func() {}, 3*maxMessageGap - minRunningTime},
	} {
		now = now.Add(step.delay)
		if step.event(); clock.getTotal(now) != step.expectedTotal {
			t.Fatalf("%s: the total is %v, expected %v", step.name, clock.getTotal(now), step.expectedTotal)
		}
	}
}
