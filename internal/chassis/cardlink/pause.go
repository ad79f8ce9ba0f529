package cardlink

import (
	"sync"
	"time"
)

// pauseCheckInterval is the period of pauseTracker.update. Twice that between two calls is a pause.
const pauseCheckInterval = 250 * time.Millisecond

// pauseTracker dates the loss of a processor. A card that did not run notices it late, so
// a pause counts toward the grace period until the processor has answered after it.
// It is safe for concurrent use.
type pauseTracker struct {
	mutex sync.Mutex
	// updateTime is zero until the first update.
	updateTime time.Time
	// total is the duration of all pauses, and confirmed the total that the processor has echoed.
	total, confirmed time.Duration
}

// update returns the total duration of the pauses, and the part that is not confirmed.
func (p *pauseTracker) update(now time.Time) (total, unconfirmed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if gap := now.Sub(p.updateTime); !p.updateTime.IsZero() && gap > 2*pauseCheckInterval {
		p.total += gap
	}
	p.updateTime = now
	return p.total, p.total - p.confirmed
}

func (p *pauseTracker) confirm(total time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.confirmed = min(total, p.total)
}
