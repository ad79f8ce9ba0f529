package bfd

import (
	"math"
	"math/rand/v2"
	"time"

	"nsfr/internal/monotonic"
)

// maxGroupCount is the number of distinct timers whose sessions transmit together.
// Sessions with further timers may need a cycle each.
const maxGroupCount = 8

// transmitTimer times the periodic packets of a session.
type transmitTimer struct {
	interval   time.Duration
	multiplier uint8
	dueAt      monotonic.Time
}

// transmitSchedule aligns the periodic packets. Sessions with equal timers form
// a group that shares its jitter, so that one wakeup serves them all.
type transmitSchedule struct {
	// groups holds each group's timer. One that is not due in the future is unused.
	groups [maxGroupCount]transmitTimer
	random rand.PCG
}

// advance reports whether a session with these settings transmits in the cycle at
// now, and then restarts its timer. An interval of 0 is never due. After a change
// of the settings, the session joins their group, or transmits at once if there is none.
func (s *transmitSchedule) advance(timer *transmitTimer, interval time.Duration, multiplier uint8, now monotonic.Time) (isDue bool) {
	if interval == 0 {
		*timer = transmitTimer{}
		return false
	}
	isUnchanged := timer.interval == interval && timer.multiplier == multiplier
	if isUnchanged && now < timer.dueAt {
		return false
	}
	unusedIndex := maxGroupCount - 1
	for index, group := range &s.groups {
		if group.dueAt <= now {
			unusedIndex = min(unusedIndex, index)
		} else if group.interval == interval && group.multiplier == multiplier {
			*timer = group
			return isUnchanged
		}
	}
	*timer = transmitTimer{interval, multiplier, now.Add(applyJitter(interval, multiplier, float64(s.random.Uint64())/math.MaxUint64))}
	s.groups[unusedIndex] = *timer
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
