//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkProtectionAfterTrial lets the BFD of a neighbor without routes or graceful restart return, either
// during a trial connection or before one. Its session must become protected.
func checkProtectionAfterTrial(t *testing.T, hasTrial bool) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, isTableDeferred: true})
	bfd := neighbor.addBFDPeer(100 * time.Millisecond)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	bfd.setStopped(true)
	waitUntil(t, 20*time.Second, "the end of the session, and any trial", func() bool {
		return neighbor.countDisconnects() == 1 && neighbor.isEstablished() == hasTrial
	})
	bfd.setStopped(false)
	waitForValue(t, "the session's state", func() string { return r.getNeighbor(neighbor).State }, "Established")
	if !pollCondition(5*time.Second, func() bool { return r.getRedundancy().Ready }) {
		t.Errorf("the router is not ready 5 s after the session was established\n%s", r.describeCommand("show", "redundancy"))
	}
}

func TestSessionIsProtectedAfterTrial(t *testing.T)        { checkProtectionAfterTrial(t, true) }
func TestSessionIsProtectedAfterTrialControl(t *testing.T) { checkProtectionAfterTrial(t, false) }
