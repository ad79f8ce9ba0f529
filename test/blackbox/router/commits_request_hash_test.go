//go:build blackbox

package router

import (
	"net/http"
	"testing"
)

// runCommitAfterAutomaticRollback lets a commit with confirm_seconds roll back, and then commits
// the same text without confirm_seconds. That must take effect or be a conflict.
func runCommitAfterAutomaticRollback(t *testing.T, requestID string) {
	r := newRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	r.callActive("/v1/config/commit", fields{"request_id": "change-1", "text": r.getConfigText(), "confirm_seconds": 1})
	waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, 3)
	receiver.waitForWithdrawal(staticPrefix)
	status, response := r.callActive("/v1/config/commit", fields{"request_id": requestID, "text": r.getConfigText(), "expected_revision": 3})
	if status != http.StatusPreconditionFailed && !pollCondition(defaultTimeout, func() bool { return receiver.getRoute(staticPrefix) != nil }) {
		t.Errorf("the commit has status %d and no effect: %+v", status, response)
	}
}

func TestRequestIDWithOtherConfirmTimeout(t *testing.T) {
	runCommitAfterAutomaticRollback(t, "change-1")
}
func TestRequestIDWithOtherConfirmTimeoutControl(t *testing.T) {
	runCommitAfterAutomaticRollback(t, "change-2")
}
