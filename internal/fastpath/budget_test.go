package fastpath

import (
	"testing"
	"time"

	"nsfr/internal/monotonic"
)

func TestPriorityBudgetFollowsTheLoad(t *testing.T) {
	var budget priorityBudget
	now := monotonic.Time(time.Second)
	for _, phase := range []struct {
		busyPercent, milliseconds int
		expectedExhausted         bool
	}{
		{10, 1000, false}, {100, 8, false}, {100, 8, true}, {15, 1000, true}, {1, 10, true}, {1, 100, false},
	} {
		for range phase.milliseconds {
			budget.charge(now, now.Add(time.Millisecond*time.Duration(phase.busyPercent)/100))
			now = now.Add(time.Millisecond)
		}
		if budget.isExhausted != phase.expectedExhausted {
			t.Errorf("after %+v, isExhausted is %t", phase, budget.isExhausted)
		}
	}
}
