//go:build blackbox

package record

import (
	"testing"
	"time"
)

// runRetainedPaths checks the paths of a neighbor that is absent after injectFaults. It has the best
// path of the first 1,000 prefixes, and the second best of the other 1,000.
func runRetainedPaths(t *testing.T, injectFaults func(r *router, restarting *speaker)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 2000)
	r.initialSettings.UsesHeartbeatTimeout = true
	restarting, other, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	restarting.addStableRoutes(0, 1000, 1)
	restarting.addStableRoutes(1000, 1000, 5)
	other.addStableRoutes(0, 2000, 3)
	r.startConverged()
	injectFaults(r, restarting)
	time.Sleep(500 * time.Millisecond)
	r.assertNoRouteEvents(other, receiver)

	for prefixIndex := range 2000 {
		other.setRoute(prefixIndex, route{})
	}
	hasAllRoutes := func() bool { return receiver.countRoutesFrom(restarting.index) == 2000 }
	r.waitUntil(5*time.Second, "the second best paths", hasAllRoutes)
	resume := receiver.goOffline(true)
	r.waitUntil(5*time.Second, "the reset", func() bool { return !receiver.hasRoute(0) })
	resume()
	r.waitUntil(5*time.Second, "the table of a new session", hasAllRoutes)
}

// Each new standby gets the paths of a neighbor that is already absent.
func TestRetainedPathsSurviveRepeatedTakeovers(t *testing.T) {
	runRetainedPaths(t, func(r *router, restarting *speaker) {
		restarting.goOffline(false)
		time.Sleep(200 * time.Millisecond)
		for _, replaceActive := range []func(){r.forceTakeover, r.requestSwitchover, r.forceTakeover} {
			r.waitUntil(20*time.Second, "readiness", r.isReady)
			replaceActive()
		}
	})
}

// P2: the neighbor has resent a part of its table at the takeover, and does not reconnect.
func TestRetainedPathsSurviveTakeoverDuringResend(t *testing.T) {
	runRetainedPaths(t, func(r *router, restarting *speaker) {
		restarting.prefixesPerSecond.Store(500)
		restarting.closeSession(true, false)
		time.Sleep(1500 * time.Millisecond)
		restarting.offlineCount.Add(1)
		r.forceTakeover()
	})
}

func TestRetainedPathsSurviveRepeatedTakeoversWithSilenceTimeout(t *testing.T) {
	TestRetainedPathsSurviveRepeatedTakeovers(t)
}

func TestRetainedPathsSurviveTakeoverDuringResendWithSilenceTimeout(t *testing.T) {
	TestRetainedPathsSurviveTakeoverDuringResend(t)
}
