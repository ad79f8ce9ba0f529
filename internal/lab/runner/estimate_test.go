package runner

import (
	"fmt"
	"strings"
	"testing"
)

func TestEstimateNamesEveryShortage(t *testing.T) {
	estimate := EstimateResources(expandCarrier(t), 0, 1_000_000)
	if err := estimate.checkAgainst(capacity{estimate.MemoryBytes, estimate.DescriptorCount, estimate.ThreadCount, int(estimate.IdleCores) + 1}); err != nil {
		t.Errorf("an exact fit is refused: %v", err)
	}
	message := fmt.Sprint(estimate.checkAgainst(capacity{}))
	for _, expected := range []string{"GiB of memory", "ulimit -n", "kernel.pid_max", "cores while idle"} {
		if !strings.Contains(message, expected) {
			t.Errorf("refusal %q lacks %q", message, expected)
		}
	}
}
