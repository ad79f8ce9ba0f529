package rib

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// Each selection pass costs a message to every card, and each publication a
// write to every session, however few changes it carries. The intervals between
// them therefore grow while passes queue up or wait for a CPU (journal/burst-pacing.md). A change
// after a pause is never delayed.
const (
	minPassInterval    = 4 * time.Millisecond
	maxPassInterval    = 100 * time.Millisecond
	minPublishInterval = 100 * time.Millisecond
	maxPublishInterval = 500 * time.Millisecond
	// Above middlePublishInterval the pass interval grows too.
	middlePublishInterval = (minPublishInterval + maxPublishInterval) / 2
	// minInputDelay is the period at which the cards relay the input of a burst, all at the same instants. Its
	// import takes up to gatherTime, for which a pass waits, so that each period has one.
	minInputDelay = 10 * time.Millisecond
	gatherTime    = 2 * time.Millisecond
	// minBurstPassCount passes in a row, each within maxBurstGap of the last, are a burst.
	minBurstPassCount = 4
	maxBurstGap       = 2 * minInputDelay
	// standbyPassInterval bounds the selection that a promotion has to catch up on.
	standbyPassInterval = 20 * time.Millisecond
	// promotionTimeout is how long a standby's passes wait for an expected promotion.
	promotionTimeout = 200 * time.Millisecond

	// maxQueuedPassCount is the number of passes that may end during one publication,
	// and maxTimerDelay how late the interval after it may end. On a saturated machine
	// passes are as slow as publications, so only the delay shows. Each excess multiplies the publish interval by backoffFactor, and it halves
	// again in backoffHalfLife.
	maxQueuedPassCount = 1
	maxTimerDelay      = 4 * time.Millisecond
	backoffFactor      = 1.5
	backoffHalfLife    = 8 * time.Second
	// On a machine of its own, a router delays the FIB only after publications have been late for minOverloadDuration.
	// That outlasts the start of a standby, whose end would otherwise leave the FIB delayed for several seconds.
	minOverloadDuration = 3 * time.Second

	// Where routers share a machine, minBurstPublicationCount publications in a row raise the publish interval to sharedPublishInterval.
	// Each publication also wakes every neighbor on that machine, and a longer interval only enlarges a takeover's exports.
	sharedPublishInterval    = 250 * time.Millisecond
	minBurstPublicationCount = 4

	// For pacingSuspension after a promotion or an expiry, the intervals are only
	// long enough to keep tiny turns from taking the CPU from the first ones.
	pacingSuspension         = 300 * time.Millisecond
	suspendedPassInterval    = 2 * time.Millisecond
	suspendedPublishInterval = 5 * time.Millisecond
)

// passSchedule decides when a requested selection pass starts. Its zero value delays nothing.
type passSchedule struct {
	lastStart time.Time
	interval  time.Duration
	// burstCount counts the passes since the last gap above maxBurstGap.
	burstCount int
}

// recordPass takes the start of a pass, and the least time from then until the next.
func (s *passSchedule) recordPass(start time.Time, interval time.Duration) {
	if start.Sub(s.lastStart) > maxBurstGap {
		s.burstCount = 0
	}
	s.lastStart, s.interval, s.burstCount = start, interval, s.burstCount+1
}

// getDelay returns how long a pass that is requested at now waits. With isInputWhole, no further input is expected.
func (s *passSchedule) getDelay(now time.Time, isInputWhole bool) time.Duration {
	elapsed := now.Sub(s.lastStart)
	if !isInputWhole && s.burstCount >= minBurstPassCount && elapsed <= maxBurstGap {
		return max(s.interval-elapsed, gatherTime)
	}
	return max(s.interval-elapsed, 0)
}

// pacer derives the intervals from the publisher's queue and delays. Its zero
// value gives the shortest ones, and it is safe for concurrent use.
type pacer struct {
	// isMachineShared is that of Options.
	isMachineShared bool

	mutex sync.Mutex
	// peakInterval was the publish interval at peakTime.
	peakInterval   time.Duration
	peakTime       time.Time
	suspendedUntil time.Time
	// lateSince is zero unless the previous publication exceeded a limit. All since then have.
	lateSince time.Time
	// burstCount counts the publications in a row. The interval after the last one ended at intervalEnd.
	burstCount  int
	intervalEnd time.Time
}

// recordPublication takes the number of passes that queued up behind a publication,
// and the delay of the timer that ended its interval. Only two late ones in a row start
// to delay the FIB, because isolated ones add up on a host with other tenants.
func (p *pacer) recordPublication(passCount uint64, timerDelay time.Duration, now time.Time) {
	isLate := (passCount > maxQueuedPassCount || timerDelay > maxTimerDelay) && !p.isSuspended(now)
	interval, maxInterval := p.getPublishInterval(now), maxPublishInterval
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isOverloaded := !p.lateSince.IsZero() && (p.isMachineShared || now.Sub(p.lateSince) >= minOverloadDuration)
	if !isOverloaded && interval <= middlePublishInterval {
		maxInterval = middlePublishInterval
	}
	if !isLate {
		p.lateSince = time.Time{}
	} else {
		p.lateSince = cmp.Or(p.lateSince, now)
		p.peakInterval, p.peakTime = min(time.Duration(float64(interval)*backoffFactor), maxInterval), now
	}
	if now.Sub(p.intervalEnd) > interval+minPublishInterval || now.Before(p.suspendedUntil) {
		p.burstCount = 0
	}
	p.burstCount, p.intervalEnd = p.burstCount+1, now
}

// suspend shortens the intervals for pacingSuspension, and forgets any backlog.
func (p *pacer) suspend(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakInterval, p.burstCount, p.suspendedUntil = 0, 0, now.Add(pacingSuspension)
}

func (p *pacer) isSuspended(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Before(p.suspendedUntil)
}

func (p *pacer) getPublishInterval(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.suspendedUntil) {
		return suspendedPublishInterval
	}
	decay := math.Exp2(-now.Sub(p.peakTime).Seconds() / backoffHalfLife.Seconds())
	minInterval := minPublishInterval
	if p.isMachineShared && p.burstCount >= minBurstPublicationCount && now.Sub(p.intervalEnd) <= sharedPublishInterval+minPublishInterval {
		minInterval = sharedPublishInterval
	}
	return max(time.Duration(float64(p.peakInterval)*decay), minInterval)
}

// getPassInterval returns at least minInterval unless pacing is suspended. It grows
// only in the upper half of the publish interval's range, so that a short backlog
// does not delay the FIB.
func (p *pacer) getPassInterval(now time.Time, minInterval time.Duration) time.Duration {
	if p.isSuspended(now) {
		return suspendedPassInterval
	}
	return max((p.getPublishInterval(now)-middlePublishInterval)*maxPassInterval/(maxPublishInterval-middlePublishInterval), minInterval)
}

// getInputDelay returns about half of passInterval, and at least enough for the
// sessions of a burst to share their wakeups. It has few distinct values, because
// each change is a message to every card.
func getInputDelay(passInterval time.Duration) time.Duration {
	return max((passInterval / 2).Round(maxPassInterval/4), minInputDelay)
}

// suspendPacing also ends the running intervals.
func (r *RIB) suspendPacing() {
	r.pacer.suspend(time.Now())
	r.selector.expedite.Notify()
	r.publisher.expedite.Notify()
}
