package processor

import (
	"testing"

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
