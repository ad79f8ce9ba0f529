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

func TestEachInputPeriodOfABurstHasOnePass(t *testing.T) {
	const periodCount, cardCount = 100, 8
	var schedule passSchedule
	start, passCount := time.Unix(1, 0), 0
	for period := range time.Duration(periodCount) {
		for card := range time.Duration(cardCount) {
			// A pass serves the input that has arrived until its start.
			if arrival := start.Add(period*minInputDelay + card*gatherTime/cardCount); arrival.After(schedule.lastStart) {
				schedule.recordPass(arrival.Add(schedule.getDelay(arrival, false)), minPassInterval)
				passCount++
			}
		}
	}
	if passCount < periodCount || passCount > periodCount+minBurstPassCount {
		t.Errorf("%d periods have %d passes, expected one each", periodCount, passCount)
	}
	assertEqual(t, "the delay of whole input", schedule.getDelay(schedule.lastStart.Add(minInputDelay), true), 0)
	assertEqual(t, "the delay after a pause", schedule.getDelay(schedule.lastStart.Add(2*maxBurstGap), false), 0)
}
