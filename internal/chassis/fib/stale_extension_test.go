package fib

import (
	"testing"
	"time"
)

func TestStaleDeadlineMovesOnlyWithinItsExtension(t *testing.T) {
	start := time.Now()
	newNeighbor := func(deadline, extension time.Duration) (neighbor Neighbor) {
		neighbor.Families[0] = NeighborFamily{StaleDeadline: Deadline{start.Add(deadline)}, StaleExtension: extension}
		return neighbor
	}
	for name, test := range map[string]struct{ previous, requested, expected Neighbor }{
		"reconnection":        {newNeighbor(5, 115), newNeighbor(120, 0), newNeighbor(120, 0)},
		"late reconnection":   {newNeighbor(5, 115), newNeighbor(121, 0), newNeighbor(120, 0)},
		"repeated update":     {newNeighbor(5, 115), newNeighbor(6, 115), newNeighbor(5, 115)},
		"loss after a return": {newNeighbor(120, 0), newNeighbor(66, 55), newNeighbor(65, 55)},
	} {
		if actual := test.requested.keepEarlierDeadlines(test.previous); actual != test.expected {
			t.Errorf("%s: the entry is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
