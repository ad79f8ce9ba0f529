package bfd

import (
	"math"
	"math/rand/v2"
	"time"

	"nsfr/internal/platform/monotonic"
)

// transmitTimer times the periodic packets of a session.
type transmitTimer struct {
	interval   time.Duration
	multiplier uint8
	dueAt      monotonic.Time
}

// transmitSchedule aligns the periodic packets. Sessions with equal timers form
// a group that shares its jitter, so that one wakeup serves them all.
type transmitSchedule struct {
	random rand.PCG
}

// advance reports whether a session with these settings transmits in the cycle at
// now, and then restarts its timer. An interval of 0 is never due. After a change
// of the settings, the session joins their group. It also transmits at once, because the
// group's next packet may be later than the neighbor expects.
func (s *transmitSchedule) advance(
	timer *transmitTimer, allTimers []*transmitTimer, interval time.Duration, multiplier uint8, now monotonic.Time,
) (isDue bool) {
	if interval == 0 {
		*timer = transmitTimer{}
		return false
	}
	isUnchanged := timer.interval == interval && timer.multiplier == multiplier
	if isUnchanged && now < timer.dueAt {
		return false
	}
	for _, other := range allTimers {
		if other.interval == interval && other.multiplier == multiplier && now < other.dueAt {
			isDue, *timer = timer.interval != 0, *other
			return isDue
		}
	}
	*timer = transmitTimer{interval, multiplier, now.Add(applyJitter(interval, multiplier, float64(s.random.Uint64())/math.MaxUint64))}
	return true
}

// applyJitter returns 75% to 100% of interval, or 75% to 90% if multiplier is 1
// (RFC 5880 section 6.8.7), for a fraction from 0 to 1.
func applyJitter(interval time.Duration, multiplier uint8, fraction float64) time.Duration {
	spread := 0.25
	if multiplier == 1 {
		spread = 0.15
	}
	return time.Duration(float64(interval) * (0.75 + spread*fraction))
}
