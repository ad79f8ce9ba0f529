package fabric

import (
	"time"

	"nsfr/internal/platform/wait"
)

// SetStarvationClock takes redundancy.Node.GetStarvedTime. Without it, no member is ever starved.
func (e *Endpoint) SetStarvationClock(getStarvedTime func(Member) time.Duration) {
	e.getStarvedTime.Store(&getStarvedTime)
}

// GetStarvationClock returns the clock for the timeouts of work that needs both this process and member.
func (e *Endpoint) GetStarvationClock(member Member) wait.StarvationClock {
	return func() time.Duration {
		if getStarvedTime := e.getStarvedTime.Load(); getStarvedTime != nil {
			return (*getStarvedTime)(member)
		}
		return 0
	}
}
