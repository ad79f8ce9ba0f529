package wait

import "time"

// GetEarlierDeadline returns the earlier of two deadlines. The zero time means none.
func GetEarlierDeadline(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
