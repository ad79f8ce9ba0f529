package rib

import (
	"testing"
	"time"
)

func TestIntervalsFollowTheBacklog(t *testing.T) {
	var p pacer
	now := time.Now()
	assertIntervals := func(publishInterval, passInterval time.Duration) {
		t.Helper()
		assertEqual(t, "publish interval", p.getPublishInterval(now), publishInterval)
		assertEqual(t, "pass interval", p.getPassInterval(now, minPassInterval), passInterval)
	}
	p.recordPublication(maxQueuedPassCount, maxTimerDelay, now)
	assertIntervals(minPublishInterval, minPassInterval)
	for range 2 {
		p.recordPublication(maxQueuedPassCount+1, 0, now)
		p.recordPublication(0, 2*maxTimerDelay, now)
	}
	assertIntervals(maxPublishInterval, maxPassInterval)
	now = now.Add(backoffHalfLife)
	assertIntervals(maxPublishInterval/2, minPassInterval)
	p.suspend(now)
	assertIntervals(suspendedPublishInterval, suspendedPassInterval)
	now = now.Add(pacingSuspension)
	assertIntervals(minPublishInterval, minPassInterval)
	for range 5 {
		p.recordPublication(0, 0, now)
		p.recordPublication(0, 2*maxTimerDelay, now)
	}
	assertIntervals(middlePublishInterval, minPassInterval)
}
