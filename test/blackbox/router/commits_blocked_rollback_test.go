//go:build blackbox

package router

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// runRequestWithoutCardDisks sends a config request while a revision awaits confirmation, and
// five of the eight cards cannot write a vote. With isReported, the router already knows that.
func runRequestWithoutCardDisks(t *testing.T, isReported bool, arguments ...string) {
	r := newFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "6s")
	deadline := time.Now().Add(6 * time.Second)
	receiver.waitForRoute(staticPrefix)
	for index := range 5 {
		makeReadOnly(t, r.getStatePath(fmt.Sprint("card-", index)))
	}
	waitUntil(t, defaultTimeout, "the report of the failed disks", func() bool {
		return !isReported || strings.Contains(r.getRedundancy().Reason, "card-0 card-1 card-2 card-3 card-4")
	})
	if len(arguments) > 0 {
		t.Log(r.describeCommand(append(arguments, "--timeout", "1s")...))
	}
	if !pollCondition(time.Until(deadline)+maxRollbackDelay, func() bool { return receiver.getRoute(staticPrefix) == nil }) {
		t.Errorf("the unconfirmed route is still announced %v after the deadline\n%s", maxRollbackDelay, r.describeCommand("config", "history"))
	}
}

func TestManualRollbackWithoutCardDisks(t *testing.T) {
	runRequestWithoutCardDisks(t, true, "config", "rollback", "1")
}

func TestManualRollbackWithoutCardDisksControl(t *testing.T) { runRequestWithoutCardDisks(t, true) }

func TestRequestPublishedToFailedCardDisks(t *testing.T) {
	runRequestWithoutCardDisks(t, false, "config", "rollback", "1")
}

func TestRequestPublishedToFailedCardDisksControl(t *testing.T) { runRequestWithoutCardDisks(t, false) }
