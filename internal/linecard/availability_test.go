package linecard

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/redundancy"
)

func TestAvailability(t *testing.T) {
	live, behind := redundancy.View{ProcessorLive: true, ProcessorLiveElsewhere: true}, redundancy.View{ProcessorLiveElsewhere: true}
	machine, now := availability{reason: reasonStarting}, time.Unix(1, 0)
	for _, step := range []struct {
		name           string
		delay          time.Duration
		view           redundancy.View
		isReconciled   bool
		expectedReason string
		expectsTimer   bool
	}{
		{"start", 0, live, false, reasonStarting, false},
		{"first FIB", 0, live, true, "", false},
		{"processor crashes, and this card notices first", 0, behind, false, "", true},
		{"both processors stay dead", time.Hour, redundancy.View{}, false, "", false},
		{"slow takeover", time.Hour, live, false, "", false},
		{"cut from the processor", 0, behind, false, "", true},
		{"just before the timeout", cardlink.CutOffTimeout - 1, behind, false, "", true},
		{"timeout", 1, behind, false, reasonBehind, false},
		{"cut heals", 0, live, false, reasonStarting, false},
		{"reconciled", 0, live, true, "", false},
		{"cut from the cards", 0, redundancy.View{ProcessorLive: true, CutOff: true}, true, reasonCutOff, false},
		{"cut heals without a processor", 0, redundancy.View{}, false, reasonStarting, false},
	} {
		now = now.Add(step.delay)
		deadline := machine.update(step.view, step.isReconciled, now)
		if machine.reason != step.expectedReason || deadline.IsZero() == step.expectsTimer {
			t.Fatalf("%s: reason is %q and deadline is %v", step.name, machine.reason, deadline)
		}
	}
}
