// Package pacing spaces the selection passes and the publications of a RIB.
//
// Each selection pass costs a message to every card, and each publication a write to every session, however few changes it
// carries. The intervals between them therefore grow while passes queue up or wait for a CPU (journal/burst-pacing.md).
// A change after a pause is never delayed.
//
// The package reads no clock and starts no goroutine. The selector owns a PassSchedule, and shares a Pacer with the publisher.
package pacing

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// The bounds of the intervals.
const (
	MinPassInterval    = 4 * time.Millisecond
	MaxPassInterval    = 100 * time.Millisecond
	MinPublishInterval = 100 * time.Millisecond
	maxPublishInterval = 500 * time.Millisecond
	// Above middlePublishInterval the pass interval grows too.
	middlePublishInterval = (MinPublishInterval + maxPublishInterval) / 2
	// minInputDelay is the period at which the cards relay the input of a burst, all at the same instants. Its
	// import takes up to gatherTime, for which a pass waits, so that each period has one.
	minInputDelay = 10 * time.Millisecond
	gatherTime    = 2 * time.Millisecond
	// minBurstPassCount passes in a row, each within maxBurstGap of the last, are a burst.
	minBurstPassCount = 4
	maxBurstGap       = 2 * minInputDelay
	// StandbyPassInterval bounds the selection that a promotion has to catch up on.
	StandbyPassInterval = 20 * time.Millisecond

	// maxQueuedPassCount is the number of passes that may end during one publication,
	// and maxTimerDelay how much the interval after it may exceed its length. On a saturated machine passes are as slow as
	// publications, so only the delay shows. Each excess multiplies the publish interval by backoffFactor, and it halves
	// again in backoffHalfLife.
	maxQueuedPassCount = 1
	maxTimerDelay      = 4 * time.Millisecond
	backoffFactor      = 1.5
	backoffHalfLife    = 8 * time.Second
	// On a machine of its own, a router delays the FIB only after publications have been overdue for minOverloadDuration.
	// That outlasts the start of a standby, whose end would otherwise leave the FIB delayed for several seconds.
	minOverloadDuration = 3 * time.Second

	// Where routers share a machine, minBurstPublicationCount publications in a row raise the publish interval to
	// sharedPublishInterval. Each also wakes every neighbor on that machine, and a longer interval only enlarges a takeover's exports.
	sharedPublishInterval    = 250 * time.Millisecond
	minBurstPublicationCount = 4

	// For Suspension after a promotion or an expiry, the intervals are only
	// long enough to keep tiny turns from taking the CPU from the first ones.
	Suspension               = 300 * time.Millisecond
	suspendedPassInterval    = 2 * time.Millisecond
	suspendedPublishInterval = 5 * time.Millisecond
)

// PassSchedule decides when a requested selection pass starts. Its zero value delays nothing.
type PassSchedule struct {
	lastStart time.Time
	interval  time.Duration
	// burstCount counts the passes since the last gap above maxBurstGap.
	burstCount int
}

// RecordPass takes the start of a pass, and the least time from then until the next.
func (s *PassSchedule) RecordPass(start time.Time, interval time.Duration) {
	if start.Sub(s.lastStart) > maxBurstGap {
		s.burstCount = 0
	}
	s.lastStart, s.interval, s.burstCount = start, interval, s.burstCount+1
}

// GetDelay returns how long a pass that is requested at now waits. With isInputWhole, no further input is expected.
func (s *PassSchedule) GetDelay(now time.Time, isInputWhole bool) time.Duration {
	elapsed := now.Sub(s.lastStart)
	if !isInputWhole && s.burstCount >= minBurstPassCount && elapsed <= maxBurstGap {
		return max(s.interval-elapsed, gatherTime)
	}
	return max(s.interval-elapsed, 0)
}

// Pacer derives the intervals from the publisher's queue and delays. Its zero
// value gives the shortest ones, and it is safe for concurrent use.
type Pacer struct {
	// IsMachineShared is set if other routers use the same CPUs. It must not change after the first call.
	IsMachineShared bool

	mutex sync.Mutex
	// peakInterval was the publish interval at peakTime.
	peakInterval   time.Duration
	peakTime       time.Time
	suspendedUntil time.Time
	// overdueSince is zero unless the previous publication exceeded a limit. All since then have.
	overdueSince time.Time
	// burstCount counts the publications in a row. The interval after the last one ended at intervalEnd.
	burstCount  int
	intervalEnd time.Time
}

// RecordPublication takes the number of passes that queued up behind a publication,
// and the delay of the timer that ended its interval. Only two overdue ones in a row start
// to delay the FIB, because isolated ones add up on a host with other tenants.
func (p *Pacer) RecordPublication(passCount uint64, timerDelay time.Duration, now time.Time) {
	isOverdue := (passCount > maxQueuedPassCount || timerDelay > maxTimerDelay) && !p.IsSuspended(now)
	interval, maxInterval := p.GetPublishInterval(now), maxPublishInterval
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isOverloaded := !p.overdueSince.IsZero() && (p.IsMachineShared || now.Sub(p.overdueSince) >= minOverloadDuration)
	if !isOverloaded && interval <= middlePublishInterval {
		maxInterval = middlePublishInterval
	}
	if !isOverdue {
		p.overdueSince = time.Time{}
	} else {
		p.overdueSince = cmp.Or(p.overdueSince, now)
		p.peakInterval, p.peakTime = min(time.Duration(float64(interval)*backoffFactor), maxInterval), now
	}
	if now.Sub(p.intervalEnd) > interval+MinPublishInterval || now.Before(p.suspendedUntil) {
		p.burstCount = 0
	}
	p.burstCount, p.intervalEnd = p.burstCount+1, now
}

// Suspend shortens the intervals for Suspension, and forgets any backlog.
func (p *Pacer) Suspend(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakInterval, p.burstCount, p.suspendedUntil = 0, 0, now.Add(Suspension)
}

// IsSuspended reports whether now is within Suspension of the last Suspend.
func (p *Pacer) IsSuspended(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Before(p.suspendedUntil)
}

// GetPublishInterval returns the least time from the start of a publication at now until the next.
func (p *Pacer) GetPublishInterval(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.suspendedUntil) {
		return suspendedPublishInterval
	}
	decay := math.Exp2(-now.Sub(p.peakTime).Seconds() / backoffHalfLife.Seconds())
	minInterval := MinPublishInterval
	if p.IsMachineShared && p.burstCount >= minBurstPublicationCount && now.Sub(p.intervalEnd) <= sharedPublishInterval+MinPublishInterval {
		minInterval = sharedPublishInterval
	}
	return max(time.Duration(float64(p.peakInterval)*decay), minInterval)
}

// GetPassInterval returns at least minInterval unless pacing is suspended. It grows
// only in the upper half of the publish interval's range, so that a short backlog
// does not delay the FIB.
func (p *Pacer) GetPassInterval(now time.Time, minInterval time.Duration) time.Duration {
	if p.IsSuspended(now) {
		return suspendedPassInterval
	}
	return max((p.GetPublishInterval(now)-middlePublishInterval)*MaxPassInterval/(maxPublishInterval-middlePublishInterval), minInterval)
}

// GetInputDelay returns about half of passInterval, and at least enough for the
// sessions of a burst to share their wakeups. It has few distinct values, because
// each change is a message to every card.
func GetInputDelay(passInterval time.Duration) time.Duration {
	return max((passInterval / 2).Round(MaxPassInterval/4), minInputDelay)
}
