//go:build blackbox

package router

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"
)

var staticPrefix = netip.MustParsePrefix("198.51.100.0/24")

func (r *router) addDiscardRoute() {
	r.config["routes"] = []fields{{"prefix": staticPrefix, "discard": true, "originate": true}}
}

// runConfirmation requires that a confirmation which is answered with 200 cancels the rollback.
func runConfirmation(t *testing.T, commitID, confirmID string) {
	r := newFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	_, committed := r.callActive("/v1/config/commit", fields{"request_id": commitID, "text": r.getConfigText(), "confirm_seconds": 3})
	receiver.waitForRoute(staticPrefix)
	status, confirmed := r.callActive("/v1/config/confirm", fields{"request_id": confirmID, "revision": committed.Revision})
	if status != http.StatusOK {
		t.Logf("the confirmation was refused, which is correct too: %s", confirmed.Message)
		return
	}
	time.Sleep(5 * time.Second)
	if receiver.getRoute(staticPrefix) == nil {
		t.Errorf("revision %d was rolled back after its confirmation was answered with 200\n%s", committed.Revision, r.describeCommand("config", "history"))
	}
}

func TestConfirmWithRequestIDOfCommit(t *testing.T) { runConfirmation(t, "change-17", "change-17") }

func TestConfirmWithRequestIDOfCommitControl(t *testing.T) {
	runConfirmation(t, "change-17", "change-17-confirm")
}

// runRollbackRetry repeats a rollback with the same request ID after laterCommitCount other commits.
func runRollbackRetry(t *testing.T, laterCommitCount int) {
	r := newFullRouter(t)
	r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.config["name"] = "second"
	r.commitConfig()
	request := fields{"request_id": "rollback-1", "rollback_to": 1}
	_, first := r.callActive("/v1/config/commit", request)
	for index := range laterCommitCount {
		r.config["name"] = fmt.Sprintf("name-%d", index)
		r.commitConfig()
	}
	if status, retry := r.callActive("/v1/config/commit", request); status != http.StatusOK || retry.Revision != first.Revision {
		t.Errorf("the retry has status %d (%s), expected 200 with revision %d", status, retry.Message, first.Revision)
	}
}

func TestRetryOfRollback(t *testing.T)        { runRollbackRetry(t, 48) }
func TestRetryOfRollbackControl(t *testing.T) { runRollbackRetry(t, 40) }

// runRedactedRetry repeats a commit that has a redacted password, after another commit has set laterPassword.
func runRedactedRetry(t *testing.T, laterPassword string) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{isOffline: true})
	s.neighbor["password"] = "first"
	r.startRouter()
	r.config["name"], s.neighbor["password"] = "second", "REDACTED"
	request := fields{"request_id": "edit-1", "text": strings.ReplaceAll(r.getConfigText(), "REDACTED", "<redacted>")}
	_, first := r.callActive("/v1/config/commit", request)
	s.neighbor["description"], s.neighbor["password"] = "changed", laterPassword
	r.commitConfig()
	if status, retry := r.callActive("/v1/config/commit", request); status != http.StatusOK || retry.Revision != first.Revision {
		t.Errorf("the retry has status %d (%s), expected 200 with revision %d", status, retry.Message, first.Revision)
	}
}

func TestRetryWithRedactedPassword(t *testing.T)        { runRedactedRetry(t, "rotated") }
func TestRetryWithRedactedPasswordControl(t *testing.T) { runRedactedRetry(t, "first") }

// runCommitDuringRollback changes a password with a confirmation timeout, and never confirms it. After
// startDelay, a client commits another change with a redacted password, and repeats that on each conflict.
// It can succeed only after the rollback, so it must keep the restored password.
func runCommitDuringRollback(t *testing.T, startDelay time.Duration) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{password: "correct"})
	s.neighbor["password"] = "correct"
	r.config["prefix_lists"] = fields{"customers": generatePrefixList(5000)}
	r.startRouter()
	s.neighbor["password"] = "wrong"
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "2s")
	r.config["name"], s.neighbor["password"] = "second", "REDACTED"
	request := fields{"text": strings.ReplaceAll(r.getConfigText(), "REDACTED", "<redacted>")}
	time.Sleep(startDelay)
	var result revisionResponse
	for status, deadline := 0, time.Now().Add(defaultTimeout); status != http.StatusOK; {
		if status, _ = r.callAPI(defaultTimeout, 0, "/v1/config/commit", request, &result); time.Now().After(deadline) {
			t.Fatalf("the commit still has status %d: %s", status, result.Message)
		}
	}
	time.Sleep(5 * time.Second)
	if !s.isEstablished() {
		t.Errorf("the session is down after a commit that lists %d resets\n%sA rollback to revision 3 would change:\n%s",
			len(result.Resets), r.describeCommand("config", "history"), r.describeCommand("config", "diff", "--revision", "3"))
	}
}

func TestCommitDuringRollback(t *testing.T)        { runCommitDuringRollback(t, 0) }
func TestCommitDuringRollbackControl(t *testing.T) { runCommitDuringRollback(t, 3*time.Second) }
