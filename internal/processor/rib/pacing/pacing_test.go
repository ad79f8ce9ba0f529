package pacing

import (
	"testing"
	"time"

	"nsfr/internal/testutil"
)

func TestIntervalsFollowTheBacklog(t *testing.T) {
	p := Pacer{IsMachineShared: true}
	now := time.Now()
	assertIntervals := func(publishInterval, passInterval time.Duration) {
		t.Helper()
		testutil.AssertEqual(t, "publish interval", p.GetPublishInterval(now), publishInterval)
		testutil.AssertEqual(t, "pass interval", p.GetPassInterval(now, MinPassInterval), passInterval)
	}
	p.RecordPublication(maxQueuedPassCount, maxTimerDelay, now)
	assertIntervals(MinPublishInterval, MinPassInterval)
	for range 2 {
		p.RecordPublication(maxQueuedPassCount+1, 0, now)
		p.RecordPublication(0, 2*maxTimerDelay, now)
	}
	assertIntervals(maxPublishInterval, MaxPassInterval)
	now = now.Add(backoffHalfLife)
	assertIntervals(maxPublishInterval/2, MinPassInterval)
	p.Suspend(now)
	assertIntervals(suspendedPublishInterval, suspendedPassInterval)
	now = now.Add(Suspension)
	assertIntervals(MinPublishInterval, MinPassInterval)
	for range 5 {
		p.RecordPublication(0, 0, now)
		p.RecordPublication(0, 2*maxTimerDelay, now)
	}
	assertIntervals(middlePublishInterval, MinPassInterval)
}

func TestEachInputPeriodOfABurstHasOnePass(t *testing.T) {
	const periodCount, cardCount = 100, 8
	var schedule PassSchedule
	start, passCount := time.Unix(1, 0), 0
	for period := range time.Duration(periodCount) {
		for card := range time.Duration(cardCount) {
			// A pass serves the input that has arrived until its start.
			if arrival := start.Add(period*minInputDelay + card*gatherTime/cardCount); arrival.After(schedule.lastStart) {
				schedule.RecordPass(arrival.Add(schedule.GetDelay(arrival, false)), MinPassInterval)
				passCount++
			}
		}
	}
	if passCount < periodCount || passCount > periodCount+minBurstPassCount {
		t.Errorf("%d periods have %d passes, expected one each", periodCount, passCount)
	}
	testutil.AssertEqual(t, "the delay of whole input", schedule.GetDelay(schedule.lastStart.Add(minInputDelay), true), 0)
	testutil.AssertEqual(t, "the delay after a pause", schedule.GetDelay(schedule.lastStart.Add(2*maxBurstGap), false), 0)
}

func TestBurstOnSharedMachineHasFewerPublications(t *testing.T) {
	const burstDuration = 10 * time.Second
	countPublications := func(p *Pacer, start time.Time) (count int, end time.Time) {
		for end = start; end.Sub(start) < burstDuration; count++ {
			end = end.Add(p.GetPublishInterval(end))
			p.RecordPublication(0, 0, end)
		}
		return count, end
	}
	count, _ := countPublications(new(Pacer), time.Unix(1, 0))
	testutil.AssertEqual(t, "publications on an own machine", count, int(burstDuration/MinPublishInterval))

	shared := &Pacer{IsMachineShared: true}
	count, end := countPublications(shared, time.Unix(1, 0))
	if limit := int(burstDuration/sharedPublishInterval) + minBurstPublicationCount; count > limit {
		t.Errorf("a burst on a shared machine has %d publications, expected at most %d", count, limit)
	}
	testutil.AssertEqual(t, "pass interval in the burst", shared.GetPassInterval(end, MinPassInterval), MinPassInterval)
	testutil.AssertEqual(t, "publish interval after a pause", shared.GetPublishInterval(end.Add(time.Second)), MinPublishInterval)
	shared.Suspend(end)
	testutil.AssertEqual(t, "publish interval after a suspension", shared.GetPublishInterval(end.Add(Suspension)), MinPublishInterval)
}

func TestOnlyLastingOverloadDelaysTheFIBOnAnOwnMachine(t *testing.T) {
	var p Pacer
	start := time.Unix(1, 0)
	now := start
	for ; now.Sub(start) < minOverloadDuration; now = now.Add(p.GetPublishInterval(now)) {
		p.RecordPublication(maxQueuedPassCount+1, 2*maxTimerDelay, now)
		testutil.AssertEqual(t, "pass interval in a short overload", p.GetPassInterval(now, MinPassInterval), MinPassInterval)
	}
	for range 2 {
		p.RecordPublication(maxQueuedPassCount+1, 0, now)
	}
	testutil.AssertEqual(t, "publish interval in a lasting overload", p.GetPublishInterval(now), maxPublishInterval)
	testutil.AssertEqual(t, "pass interval in a lasting overload", p.GetPassInterval(now, MinPassInterval), MaxPassInterval)
}
