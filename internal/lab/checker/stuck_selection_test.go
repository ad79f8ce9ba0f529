package checker

import (
	"strings"
	"testing"

	"nsfr/internal/lab/emulator"
)

// The processor resigns at 100 s, and the successor repeats a route just before its End-of-RIB at 102 s.
func TestResignationExcusesNoDuplicateOfAnOldChange(t *testing.T) {
	for changeSecond, expected := range map[float64]string{80: "Advertisements", 99: ""} {
		f := newFixture(t)
		f.addTakeover()
		f.Faults[0].IsResignation = true
		f.addWithdrawal(changeSecond)
		f.addRouteEvent(101.9, emulator.RouteRepeated)
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != expected {
			t.Errorf("violated verdicts are %q for a change at %g s, expected %q", violated, changeSecond, expected)
		}
	}
}
