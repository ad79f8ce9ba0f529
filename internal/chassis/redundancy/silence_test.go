package redundancy

import (
	"slices"
	"testing"
	"time"
)

func TestSilenceTimeoutBacksOffAfterNeedlessTakeovers(t *testing.T) {
	now := time.Now()
	recent, old := Switchover{Time: now.Add(-time.Minute), Needless: true}, Switchover{Time: now.Add(-backoffDuration), Needless: true}
	for _, test := range []struct {
		configured  time.Duration
		isRealTime  bool
		switchovers []Switchover
		expected    time.Duration
	}{
		{0, true, nil, 30 * time.Millisecond},
		{0, false, nil, ordinarySilenceTimeout},
		{50 * time.Millisecond, false, nil, 50 * time.Millisecond},
		{time.Second, true, nil, 0},
		{0, true, []Switchover{old, {Time: now}}, 30 * time.Millisecond},
		{0, true, []Switchover{old, recent}, 120 * time.Millisecond},
		{0, true, []Switchover{recent, recent}, 480 * time.Millisecond},
		{0, true, slices.Repeat([]Switchover{recent}, historyLength), 0},
	} {
		if actual := selectSilenceTimeout(test.configured, test.isRealTime, test.switchovers, now); actual != test.expected {
			t.Errorf("the silence timeout is %s for %+v", actual, test)
		}
	}
}
