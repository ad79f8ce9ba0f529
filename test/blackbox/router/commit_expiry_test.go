//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkExpiryDuringEvaluation lets the best feed miss its Restart Time of 1 s while a commit is evaluated.
func checkExpiryDuringEvaluation(t *testing.T, termCount int) {
	r, observer, feeds := startCostlyPolicyRouter(t, termCount)
	r.startCommit()
	feeds[0].disconnectSession()
	time.Sleep(8 * time.Second)
	advertisedCount, installedCount := 0, 0
	for _, prefix := range generatePrefixes(0, costlyTableSize) {
		if path, _ := parseASPath(4, observer.getRoute(prefix)[attributeASPath].value); len(path) > 1 && path[1] == feeds[0].as {
			advertisedCount++
		}
	}
	for _, port := range r.getFIB() {
		if port == feeds[0].port["name"] {
			installedCount++
		}
	}
	assertEqual(t, "the number of expired routes advertised 7 s after the deadline", advertisedCount, 0)
	assertEqual(t, "the number of expired routes in the FIB 7 s after the deadline", installedCount, 0)
}

func TestExpiryDuringEvaluation(t *testing.T)        { checkExpiryDuringEvaluation(t, 3000) }
func TestExpiryDuringEvaluationControl(t *testing.T) { checkExpiryDuringEvaluation(t, 1) }
