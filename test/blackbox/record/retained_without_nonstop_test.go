//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: without nonstop routing, an unforced switchover is refused or keeps a restarting neighbor's paths.
func TestRetainedPathsWithoutNonstopRouting(t *testing.T) {
	runTakeoverInRestart(t, false, (*router).requestSwitchover)
}
func TestRetainedPathsWithoutNonstopRoutingControl(t *testing.T) {
	runTakeoverInRestart(t, true, (*router).requestSwitchover)
}

func TestNewSessionAfterCrashWithoutNonstopRouting(t *testing.T) {
	runTakeoverInRestart(t, false, (*router).forceTakeover)
}

func runTakeoverInRestart(t *testing.T, isNonstop bool, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, isNonstop, 120*time.Second, 1000)
	restarting, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	restarting.addStableRoutes(0, 1000, 1)
	r.startConverged()
	restarting.goOffline(false)
	time.Sleep(500 * time.Millisecond)
	replaceActive(r)
	time.Sleep(time.Second)
	resume := receiver.goOffline(true)
	r.waitUntil(5*time.Second, "the reset", func() bool { return !receiver.hasRoute(0) })
	resume()
	r.waitUntil(5*time.Second, "the table of a new session", func() bool { return receiver.countRoutesFrom(restarting.index) == 1000 })
}
