package rib

import (
	"testing"
	"time"
)

func TestIntervalsFollowTheBacklog(t *testing.T) {
	p := pacer{isMachineShared: true}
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

func TestBurstOnSharedMachineHasFewerPublications(t *testing.T) {
	const burstDuration = 10 * time.Second
	countPublications := func(p *pacer, start time.Time) (count int, end time.Time) {
		for end = start; end.Sub(start) < burstDuration; count++ {
			end = end.Add(p.getPublishInterval(end))
			p.recordPublication(0, 0, end)
		}
		return count, end
	}
	count, _ := countPublications(new(pacer), time.Unix(1, 0))
	assertEqual(t, "publications on an own machine", count, int(burstDuration/minPublishInterval))

	shared := &pacer{isMachineShared: true}
	count, end := countPublications(shared, time.Unix(1, 0))
	if limit := int(burstDuration/sharedPublishInterval) + minBurstPublicationCount; count > limit {
		t.Errorf("a burst on a shared machine has %d publications, expected at most %d", count, limit)
	}
	assertEqual(t, "pass interval in the burst", shared.getPassInterval(end, minPassInterval), minPassInterval)
	assertEqual(t, "publish interval after a pause", shared.getPublishInterval(end.Add(time.Second)), minPublishInterval)
	shared.suspend(end)
	assertEqual(t, "publish interval after a suspension", shared.getPublishInterval(end.Add(pacingSuspension)), minPublishInterval)
}

func TestOnlyLastingOverloadDelaysTheFIBOnAnOwnMachine(t *testing.T) {
	var p pacer
	start := time.Unix(1, 0)
	now := start
	for ; now.Sub(start) < minOverloadDuration; now = now.Add(p.getPublishInterval(now)) {
		p.recordPublication(maxQueuedPassCount+1, 2*maxTimerDelay, now)
		assertEqual(t, "pass interval in a short overload", p.getPassInterval(now, minPassInterval), minPassInterval)
	}
	for range 2 {
		p.recordPublication(maxQueuedPassCount+1, 0, now)
	}
	assertEqual(t, "publish interval in a lasting overload", p.getPublishInterval(now), maxPublishInterval)
	assertEqual(t, "pass interval in a lasting overload", p.getPassInterval(now, minPassInterval), maxPassInterval)
}
