//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRestartDuringEvaluation restarts a neighbor while a commit that changes no route is evaluated.
func checkRestartDuringEvaluation(t *testing.T, termCount int) {
	r, observer, _ := startStalledCommitRouter(t, termCount)
	r.commitConfig()
	observer.disconnectSession()
	observer.setOffline(false)
	waitForValue(t, "the observer's OPEN count", observer.countOpens, 2)
	if termCount > 1 {
		r.requireUnfinishedCommit()
	}
	r.setPassStalled(false)
	time.Sleep(6 * time.Second)
	assertEqual(t, "the number of routes resent within the grace period", observer.countNonStaleRoutes(), costlyTableSize)
	assertEqual(t, "the End-of-RIB count", observer.countEndOfRIBs(), 2)
}

func TestNeighborRestartDuringEvaluation(t *testing.T)        { checkRestartDuringEvaluation(t, 3000) }
func TestNeighborRestartDuringEvaluationControl(t *testing.T) { checkRestartDuringEvaluation(t, 1) }
