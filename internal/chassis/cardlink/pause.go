package cardlink

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fib"
)

// pauseCheckInterval is the period of pauseTracker.update. Twice that between two calls is a pause.
const pauseCheckInterval = 250 * time.Millisecond

// pauseTracker dates the loss of a processor. A card that did not run notices it late, so
// the loss may lie in any pause after which the processor has not answered.
// It is safe for concurrent use.
type pauseTracker struct {
	mutex sync.Mutex
	// updateTime is zero until the first update, which measures from attachTime if that is set.
	attachTime, updateTime time.Time
	// total is the duration of all pauses, and confirmed the total that the processor has echoed.
	total, confirmed time.Duration
	// pauseStart is zero, or the start of the first pause since the processor last confirmed one.
	pauseStart time.Time
}

// begin follows the attachment. The deadlines of the reconciliation are late by any pause from then on.
func (p *pauseTracker) begin(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.attachTime = now
}

// update returns the total duration of the pauses, and the part that is not confirmed.
func (p *pauseTracker) update(now time.Time) (total, unconfirmed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := cmp.Or(p.updateTime, p.attachTime)
	if gap := now.Sub(previous); !previous.IsZero() && gap > 2*pauseCheckInterval {
		p.total, p.pauseStart = p.total+gap, cmp.Or(p.pauseStart, previous)
	}
	p.updateTime = now
	return p.total, p.total - p.confirmed
}

func (p *pauseTracker) confirm(total time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if total > p.confirmed {
		p.pauseStart = time.Time{}
	}
	p.confirmed = min(total, p.total)
}

// repeatDeadlines follows the report of a pause. Deadlines travel as durations, so one that has waited
// in the paused card's socket is late there, and a replica keeps the earlier of two. The caller holds mutex.
func (p *Programmer) repeatDeadlines() {
	var batch fib.Batch
	for source, neighbor := range p.replica.GetDirectory().Neighbors {
		if slices.ContainsFunc(neighbor.Families[:], func(state fib.NeighborFamily) bool { return !state.GetNextDeadline().IsZero() }) {
			batch.Neighbors = append(batch.Neighbors, fib.NeighborUpdate{Source: source, State: neighbor})
		}
	}
	if len(batch.Neighbors) > 0 {
		p.sendDirectoryBatch(batch)
	}
}

// lossInterval bounds the time at which a card lost its processor.
type lossInterval struct {
	// End is when the card noticed the loss and started the grace period.
	End fib.Deadline `json:",omitzero"`
	// PauseDuration is the length of the interval.
	PauseDuration time.Duration
}

// getLossInterval dates a loss that is noticed at now. isTracked is false before the first update.
// The interval covers every unconfirmed pause, and the time in which the card has read its backlog since.
func (p *pauseTracker) getLossInterval(now time.Time) (loss lossInterval, isTracked bool) {
	p.mutex.Lock()
	isTracked, pauseStart := !p.updateTime.IsZero(), cmp.Or(p.pauseStart, now)
	p.mutex.Unlock()
	_, unconfirmed := p.update(now)
	return lossInterval{fib.Deadline{Time: now}, max(unconfirmed, now.Sub(pauseStart))}, isTracked
}

// getDetectionDelay returns by how much a pause has delayed the grace period of s: the time since the
// first other card noticed the loss during that pause. It is 0 if all cards resumed together.
func (s source) getDetectionDelay(sources []source) (delay time.Duration) {
	for _, other := range sources {
		delay = max(delay, s.Loss.getDelayAfter(other.Loss))
	}
	return delay
}

// getDelayAfter returns the time from other.End to l.End if other.End lies in the pause of l, and otherwise 0.
func (l lossInterval) getDelayAfter(other lossInterval) time.Duration {
	if gap := l.End.Sub(other.End.Time); gap > 2*pauseCheckInterval && gap <= l.PauseDuration {
		return gap
	}
	return 0
}
