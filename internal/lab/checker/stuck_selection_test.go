package checker

import (
	"strings"
	"testing"

	"nsfr/internal/lab/emulator"
)

// The takeover is at 100 s, and the successor's End-of-RIB at 102 s. Times are in seconds, and 0 omits the event.
func TestStuckSelectionExcusesOnlyDuplicatesOfItsChangesInTheNextTable(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		stallStart, changeTime, duplicateTime float64
		violated                              string
	}{
		{"a change during the stall", 75, 80, 101.9, ""},
		{"a takeover without a stall", 0, 80, 101.9, "Advertisements"},
		{"a change before the stall", 75, 60, 101.9, "Advertisements"},
		{"an unchanged prefix", 75, 0, 101.9, "Advertisements"},
		{"a duplicate during the stall", 75, 80, 99, "Advertisements"},
		{"a duplicate after End-of-RIB", 75, 80, 104, "Advertisements"},
	} {
		f := newFixture(t)
		f.addTakeover()
		if test.stallStart > 0 {
			f.Faults[0].IsResignation, f.Faults[0].SelectionStallStart = true, getTime(test.stallStart)
		}
		if test.changeTime > 0 {
			f.addWithdrawal(test.changeTime)
		}
		f.addRouteEvent(test.duplicateTime, emulator.RouteRepeated)
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != test.violated {
			t.Errorf("%s: violated verdicts are %q, expected %q", test.name, violated, test.violated)
		}
	}
}
