package rib

import (
	"testing"
	"time"
)

func TestIntervalsGrowOnlyWhileTimersAreLate(t *testing.T) {
	var p pacer
	now := time.Now()
	observeTimers := func(count int, delay time.Duration) {
		for range count {
			deadline := now.Add(p.getPublishInterval(now))
			now = deadline.Add(delay)
			p.observeTimer(deadline, now)
		}
	}
	observeTimers(50, time.Millisecond)
	assertEqual(t, "publish interval with punctual timers", p.getPublishInterval(now), minPublishInterval)
	observeTimers(2, 20*time.Millisecond)
	assertEqual(t, "pass interval after two late timers", p.getPassInterval(now), minPassInterval)
	observeTimers(4, 20*time.Millisecond)
	assertEqual(t, "publish interval after six", p.getPublishInterval(now), maxPublishInterval)
	assertEqual(t, "pass interval after six", p.getPassInterval(now), maxPassInterval)
	assertEqual(t, "publish interval 20 s later", p.getPublishInterval(now.Add(20*time.Second)), minPublishInterval)
}
