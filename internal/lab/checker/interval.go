package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/lab/record"
)

// The bounds of time. Their difference fits in a time.Duration.
const (
	minTime record.Time = 0
	maxTime record.Time = 1 << 52
)

// interval includes both of its ends.
type interval struct{ start, end record.Time }

func newInstant(instant record.Time) interval { return interval{instant, instant} }

func (i interval) intersects(other interval) bool {
	return i.start <= other.end && other.start <= i.end
}

func (i interval) contains(other interval) bool { return i.start <= other.start && other.end <= i.end }

func (i interval) getOverlap(other interval) time.Duration {
	return max(min(i.end, other.end).Sub(max(i.start, other.start)), 0)
}

func (i interval) widen(margin time.Duration) interval {
	return interval{i.start.Add(-margin), i.end.Add(margin)}
}

// intervalSet is a union of intervals, kept sorted and disjoint.
type intervalSet []interval

// search returns the index of the first member that ends at or after instant.
func (s intervalSet) search(instant record.Time) int {
	index, _ := slices.BinarySearchFunc(s, instant, func(member interval, instant record.Time) int { return cmp.Compare(member.end, instant) })
	return index
}

// add ignores an interval that ends before it starts.
func (s *intervalSet) add(start, end record.Time) {
	if end < start {
		return
	}
	first := s.search(start)
	last := first
	for ; last < len(*s) && (*s)[last].start <= end; last++ {
		start, end = min(start, (*s)[last].start), max(end, (*s)[last].end)
	}
	*s = slices.Replace(*s, first, last, interval{start, end})
}

// find returns the first member that intersects window.
func (s intervalSet) find(window interval) (interval, bool) {
	if index := s.search(window.start); index < len(s) && s[index].intersects(window) {
		return s[index], true
	}
	return interval{}, false
}

func (s intervalSet) intersects(window interval) bool {
	_, found := s.find(window)
	return found
}

func (s intervalSet) includes(instant record.Time) bool { return s.intersects(newInstant(instant)) }

func (s intervalSet) contains(window interval) bool {
	member, found := s.find(window)
	return found && member.contains(window)
}

func (s intervalSet) getOverlap(window interval) (total time.Duration) {
	for _, member := range s[s.search(window.start):] {
		if member.start > window.end {
			break
		}
		total += member.getOverlap(window)
	}
	return total
}
