//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkTableOfAddedSession adds a neighbor in the commit of an import policy with termCount terms.
func checkTableOfAddedSession(t *testing.T, termCount int) {
	r, _, _ := startStalledCommitRouter(t, termCount)
	added := r.addSpeaker(64503, speakerOptions{})
	r.commitConfig()
	go added.runConnectLoop(t.Context())
	waitUntil(t, defaultTimeout, "the added session", added.isEstablished)
	if termCount > 1 {
		r.requireUnfinishedCommit()
	}
	r.setPassStalled(false)
	pollCondition(5*time.Second, func() bool { return added.countEndOfRIBs() > 0 })
	assertEqual(t, "the added neighbor's route count after 5 s", added.countRoutes(), costlyTableSize)
	assertEqual(t, "the added neighbor has End-of-RIB after 5 s", added.countEndOfRIBs() > 0, true)
}

func TestAddedSessionDuringEvaluation(t *testing.T)        { checkTableOfAddedSession(t, 3000) }
func TestAddedSessionDuringEvaluationControl(t *testing.T) { checkTableOfAddedSession(t, 1) }
