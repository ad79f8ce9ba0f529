package nonstop

import (
	"flag"
	"strings"
	"testing"
)

var isLong = flag.Bool("long", false, "explore larger bounds")

var (
	defaultBudget = inputBudget{changes: 1, takeovers: 2, ends: 1, overruns: 1, breaks: 1}
	longBudget    = inputBudget{changes: 2, takeovers: 3, ends: 2, overruns: 1, breaks: 1}
)

const differentPaths = "the successor's paths differ"

// Each mutation removes one rule.
var mutationCases = []struct{ name, expectedViolation, description string }{
	{"protectStaleRoutes", differentPaths, "a session with stale routes is copied"},
	{"protectOwedEndOfRIB", differentPaths, "a session that owes an End-of-RIB from a takeover is copied"},
	{"noConfirmation", differentPaths, "the standby keeps a copy without the confirmation that its session still existed"},
	{"offsetAfterCopy", "differ", "the replay starts at the offset at which the copy ended"},
	{"continuePartialCopy", differentPaths, "a successor continues a session whose copy is unfinished"},
	{"noGapCheck", differentPaths, "a successor continues although the card lacks part of the input"},
	{"noDirectoryCheck", differentPaths, "a successor continues a connection whose flush the cards have installed"},
	{"noDrain", differentPaths, "a successor selects before it has replayed the retained input"},
	{"trimAtActiveOffset", "protection ends", "the card discards what the active processor has imported"},
	{"keepEndedSession", "differ", "a demoted processor keeps a session that it has ended"},
}

// checkResult requires a violation that contains expectedViolation, or none if that is empty.
func checkResult(t *testing.T, r result, expectedViolation string) {
	t.Logf("%d states, violation %q, trace: %s", r.stateCount, r.violation, strings.Join(r.trace, "; "))
	if !strings.Contains(r.violation, expectedViolation) || expectedViolation == "" && r.violation != "" {
		t.Errorf("violation is %q, expected %q", r.violation, expectedViolation)
	}
}

func TestInputProtocolSatisfiesInvariants(t *testing.T) {
	t.Parallel()
	budget := defaultBudget
	if *isLong {
		budget = longBudget
	}
	checkResult(t, exploreAll(&inputModel{budget: budget}), "")
}

func TestEachMutationViolatesAnInvariant(t *testing.T) {
	t.Parallel()
	for _, c := range mutationCases {
		t.Run(c.name, func(t *testing.T) {
			t.Log(c.description)
			checkResult(t, exploreAll(&inputModel{mutations{c.name: true}, defaultBudget}), c.expectedViolation)
		})
	}
}
