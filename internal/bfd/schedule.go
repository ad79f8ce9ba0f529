package bfd

import (
	"slices"
	"time"

	"nsfr/internal/wait"
)

// transmitSchedule times the periodic packets. Sessions with equal timers form
// a group that shares its jitter, so that one wakeup serves them all.
type transmitSchedule struct {
	groups []transmitGroup
	// drawRandom returns a number in [0, 1).
	drawRandom func() float64
}

type transmitGroup struct {
	interval   time.Duration
	multiplier uint8
	dueAt      time.Time
	isUsed     bool
}

// isDue reports whether a session with these timers transmits in the cycle at
// now. An interval of 0 is never due. A new group is due at once.
func (s *transmitSchedule) isDue(interval time.Duration, multiplier uint8, now time.Time) bool {
	if interval == 0 {
		return false
	}
	for index := range s.groups {
		if group := &s.groups[index]; group.interval == interval && group.multiplier == multiplier {
			group.isUsed = true
			return !now.Before(group.dueAt)
		}
	}
	s.groups = append(s.groups, transmitGroup{interval: interval, multiplier: multiplier, dueAt: now, isUsed: true})
	return true
}

// advance ends the cycle at now. It removes the groups that no session asked
// for, and returns the time at which the next one is due, or the zero time.
func (s *transmitSchedule) advance(now time.Time) (next time.Time) {
	s.groups = slices.DeleteFunc(s.groups, func(group transmitGroup) bool { return !group.isUsed })
	for index := range s.groups {
		group := &s.groups[index]
		if !now.Before(group.dueAt) {
			group.dueAt = now.Add(s.applyJitter(group.interval, group.multiplier))
		}
		group.isUsed = false
		next = wait.GetEarlierDeadline(next, group.dueAt)
	}
	return next
}

// applyJitter returns 75% to 100% of interval, or 75% to 90% if multiplier is 1
// (RFC 5880 section 6.8.7).
func (s *transmitSchedule) applyJitter(interval time.Duration, multiplier uint8) time.Duration {
	spread := 0.25
	if multiplier == 1 {
		spread = 0.15
	}
	return time.Duration(float64(interval) * (0.75 + spread*s.drawRandom()))
}
