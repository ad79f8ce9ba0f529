package backbonebench

import (
	"slices"
	"testing"
	"time"
)

func TestOutageSpansEveryLossAfterTheFault(t *testing.T) {
	start := time.Unix(1000, 0)
	getTime := func(index int) time.Time { return start.Add(time.Duration(index) * packetInterval) }
	for _, test := range []struct {
		lost     []int
		expected outage
	}{
		{nil, outage{hasEnded: true}},
		{[]int{999, 1000, 1040}, outage{duration: 42 * packetInterval, hasEnded: true}},
		{[]int{10, 1000}, outage{duration: packetInterval, hasEnded: true, earlierLossCount: 1}},
		{[]int{1000, 3499, 3999}, outage{duration: 2500 * packetInterval}},
	} {
		packets := make([]packetRecord, 4000)
		for index := range packets {
			packets[index] = packetRecord{getTime(index), !slices.Contains(test.lost, index)}
		}
		if actual := findOutage(packets, getTime(1000), getTime(3900)); actual != test.expected {
			t.Errorf("the loss of %v gives %+v, expected %+v", test.lost, actual, test.expected)
		}
	}
}
