package isis

import "time"

const (
	minThrottleGap = 10 * time.Millisecond
	// maxThrottleGap leaves time for both origination and SPF within a repair of 1 s.
	maxThrottleGap = 320 * time.Millisecond
	// throttleResetTime without work restores the shortest gap.
	throttleResetTime = time.Second
)

// throttle lets isolated work run at once, and doubles the gap between the runs of a series.
type throttle struct {
	isRequested bool
	lastRunAt   time.Time
	gap         time.Duration
}

// admit reports whether requested work may run at now, and then clears the request.
func (t *throttle) admit(now time.Time) bool {
	elapsed := now.Sub(t.lastRunAt)
	if !t.isRequested || elapsed < t.gap {
		return false
	}
	t.isRequested, t.lastRunAt, t.gap = false, now, min(2*t.gap, maxThrottleGap)
	if elapsed >= throttleResetTime {
		t.gap = minThrottleGap
	}
	return true
}

// getDeadline returns the time at which requested work may run, or zero without a request.
func (t *throttle) getDeadline() time.Time {
	if !t.isRequested {
		return time.Time{}
	}
	return t.lastRunAt.Add(t.gap)
}
