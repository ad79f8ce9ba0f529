package scheduling

import (
	"testing"
	"time"
)

func TestProcessIsNarrowOnlyUnderALightSteadyLoad(t *testing.T) {
	var policy parallelismPolicy
	for _, step := range []struct {
		name        string
		sampleCount int
		load        float64
		delay       time.Duration
		isNarrow    bool
	}{
		{"idle", 3, 0.02, 0, false},
		{"table transfer", 3, 6, 0, false},
		{"burst", 1, 0.5, 0, true},
		{"pause of the burst", 10, 0, 0, true},
		{"peak of the burst", 1, 1.2, 0, true},
		{"both threads busy", 1, 1.9, 0, false},
		{"light load from a lack of CPU time", 1, 0.5, 2 * maxCheckDelay, false},
		{"second burst", 1, 0.5, 0, true},
		{"late check", 1, 0.5, 2 * maxCheckDelay, false},
		{"third burst", 1, 0.5, 0, true},
		{"idle again", int(wideCheckInterval / narrowCheckInterval), 0.02, 0, false},
	} {
		for range step.sampleCount {
			elapsed := policy.getInterval() + step.delay
			policy.addSample(elapsed, time.Duration(step.load*float64(elapsed)))
		}
		if policy.isNarrow != step.isNarrow {
			t.Fatalf("%s: isNarrow is %t", step.name, policy.isNarrow)
		}
	}
}
