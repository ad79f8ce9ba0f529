package rib

import (
	"math"
	"sync"
	"time"
)

// Each selection pass costs a message to every card, and each publication a
// write to every session, however few changes it carries. The intervals between
// them therefore grow while the CPU is short (journal/burst-pacing.md). A change
// after a pause is never delayed.
const (
	minPassInterval    = 4 * time.Millisecond
	maxPassInterval    = 100 * time.Millisecond
	minPublishInterval = 100 * time.Millisecond
	maxPublishInterval = 500 * time.Millisecond

	// maxTimerDelay is the delay of a timer above which the CPU counts as short.
	maxTimerDelay = 3 * time.Millisecond
	// Each such delay multiplies the publish interval by backoffFactor, and it
	// halves again in backoffHalfLife.
	backoffFactor   = 1.5
	backoffHalfLife = 8 * time.Second
)

// pacer derives the intervals from the delays of timers. Its zero value gives
// the shortest ones, and it is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	// peakInterval was the publish interval at peakTime.
	peakInterval time.Duration
	peakTime     time.Time
}

// observeTimer records that a timer for deadline was received at now.
func (p *pacer) observeTimer(deadline, now time.Time) {
	if now.Sub(deadline) <= maxTimerDelay {
		return
	}
	interval := min(time.Duration(float64(p.getPublishInterval(now))*backoffFactor), maxPublishInterval)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakInterval, p.peakTime = interval, now
}

// reset returns to the shortest intervals.
func (p *pacer) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakInterval = 0
}

func (p *pacer) getPublishInterval(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	decay := math.Exp2(-now.Sub(p.peakTime).Seconds() / backoffHalfLife.Seconds())
	return max(time.Duration(float64(p.peakInterval)*decay), minPublishInterval)
}

// getPassInterval grows only in the upper half of the publish interval's range,
// so that a few late timers do not delay the FIB.
func (p *pacer) getPassInterval(now time.Time) time.Duration {
	const middle = (minPublishInterval + maxPublishInterval) / 2
	return max((p.getPublishInterval(now)-middle)*maxPassInterval/(maxPublishInterval-middle), minPassInterval)
}

// getInputDelay returns about half of passInterval. It has few distinct values,
// because each change is a message to every card.
func getInputDelay(passInterval time.Duration) time.Duration {
	return (passInterval / 2).Round(maxPassInterval / 4)
}
