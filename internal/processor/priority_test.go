package processor

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/platform/scheduling"
)

func TestRankIsHighestDuringACopyAndLowestAfterTheFirst(t *testing.T) {
	t.Setenv(scheduling.SharedMachineVariable, "")
	p := priority{state: priorityState{isConverged: true, awaitsCopy: true}}
	for index, step := range []struct {
		isCopying    bool
		expectedRank int
	}{{false, recoveryNice}, {true, copyNice}, {false, scheduling.BulkNice}, {true, copyNice}, {false, scheduling.BulkNice}} {
		if p.setCopying(step.isCopying); p.state.getRank() != step.expectedRank {
			t.Errorf("the rank after step %d is %d, expected %d", index, p.state.getRank(), step.expectedRank)
		}
	}
}

func TestExpiryRankLastsUntilTheLastWithdrawalsAreDue(t *testing.T) {
	t.Setenv(scheduling.SharedMachineVariable, "")
	synctest.Test(t, func(t *testing.T) {
		p := priority{state: priorityState{isConverged: true, isCopying: true}}
		p.prioritizeExpiry(time.Now().Add(time.Second))
		p.prioritizeExpiry(time.Now())
		for index, expectedRank := range []int{expiryNice, expiryNice, expiryNice, copyNice} {
			time.Sleep(900 * time.Millisecond)
			p.update(func(state *priorityState) {
				if rank := state.getRank(); rank != expectedRank {
					t.Errorf("the rank at step %d is %d, expected %d", index, rank, expectedRank)
				}
			})
		}
	})
}
