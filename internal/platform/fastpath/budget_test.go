package fastpath

import (
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
)

func TestPriorityBudgetFollowsTheLoad(t *testing.T) {
	var budget priorityBudget
	now := monotonic.Time(time.Second)
	for _, phase := range []struct {
		packetsPerMillisecond, milliseconds int
		expectedExhausted                   bool
	}{
		{30, 1000, false},
		{0, 200, false}, {300, 20, false}, // A stall and its backlog.
		{300, 20, true}, {35, 1000, true}, {1, 100, true}, {1, 200, false},
	} {
		for range phase.milliseconds {
			budget.charge(now, phase.packetsPerMillisecond)
			now = now.Add(time.Millisecond)
		}
		if budget.isExhausted != phase.expectedExhausted {
			t.Errorf("after %+v, isExhausted is %t", phase, budget.isExhausted)
		}
	}
}
