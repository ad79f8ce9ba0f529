package marker

import (
	"strings"
	"testing"
)

var checks = map[string]outputModel{
	"takeovers": {prefixCount: 1, receivers: []int{2}, budget: outputBudget{changes: 2, takeovers: 2, pauses: 1, restarts: 2}},
	"deadCard":  {prefixCount: 1, receivers: []int{2}, budget: outputBudget{changes: 2, takeovers: 2, restarts: 1, cardDeaths: 1}},
	"slowCard":  {prefixCount: 1, receivers: []int{2}, isSlow: [cardCount]bool{1: true}, budget: outputBudget{changes: 2, takeovers: 2, pauses: 1, restarts: 1}},
	"receivers": {prefixCount: 1, receivers: []int{2, 1, 0}, isSlow: [cardCount]bool{0: true}, budget: outputBudget{changes: 2, takeovers: 1, pauses: 1}},
	"prefixes":  {prefixCount: 2, receivers: []int{2}, budget: outputBudget{changes: 2, takeovers: 2}},
	"transfers": {prefixCount: 2, receivers: []int{2}, budget: outputBudget{changes: 1, takeovers: 1, restarts: 1, commits: 1, refreshes: 1}},
}

func checkModel(t *testing.T, m outputModel, isViolationExpected bool) {
	r := exploreAll(&m)
	t.Logf("%d states, violation %q, trace: %s", r.stateCount, r.violation, strings.Join(r.trace, "; "))
	if (r.violation != "") != isViolationExpected {
		t.Errorf("violation is %q, isViolationExpected is %t", r.violation, isViolationExpected)
	}
}

func TestMarkerRuleSatisfiesInvariants(t *testing.T) {
	for name, m := range checks {
		t.Run(name, func(t *testing.T) { t.Parallel(); checkModel(t, m, false) })
	}
}

func TestEachMutationViolatesAnInvariant(t *testing.T) {
	for _, name := range []string{"noStandbyChanges", "noJournaledChanges", "markerBeforeInstallation"} {
		m := checks["takeovers"]
		m.mutations = mutations{name: true}
		t.Run(name, func(t *testing.T) { t.Parallel(); checkModel(t, m, true) })
	}
}
