// Package monotonic provides a time value without a pointer, which the fast path
// of a line card can store. A time.Time points to its location.
package monotonic

import "time"

// Time is a reading of this process's monotonic clock. The zero value means none.
type Time int64

// origin is the zero Time. It precedes every result of Now.
var origin = time.Now().Add(-time.Second)

// Now returns the current time.
func Now() Time { return Time(time.Since(origin)) }

// FromTime converts a result of time.Now.
func FromTime(reading time.Time) Time { return Time(reading.Sub(origin)) }

// ToTime is the inverse of FromTime.
func (t Time) ToTime() time.Time { return origin.Add(time.Duration(t)) }

// Add returns the time that is duration after t.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// ToWallClock converts t with the present offset between the two clocks.
func (t Time) ToWallClock() time.Time {
	now := time.Now()
	return now.Add(t.Sub(FromTime(now)))
}

// GetEarlierDeadline returns the earlier of two deadlines, either of which may be none.
func GetEarlierDeadline(first, second Time) Time {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}
