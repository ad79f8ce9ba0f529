//go:build blackbox

package router

import (
	"testing"
	"time"
)

// startHeldTrial fails BFD twice, and returns when a trial connection has sent its table
// and BFD is Up, at the start of a hold of 8 s.
func startHeldTrial(t *testing.T, gracePeriod time.Duration) (r *router, source, observer *speaker) {
	r = newRouter(t)
	r.setGracePeriod(gracePeriod)
	source, observer = r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	bfd := source.addBFDPeer(100 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	for index := range 2 {
		if index > 0 {
			bfd.setStopped(false)
		}
		waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
		waitForValue(t, "the observer's route count", observer.countRoutes, 10)
		time.Sleep(500 * time.Millisecond)
		bfd.setStopped(true)
		waitForValue(t, "the observer's route count", observer.countRoutes, 0)
		waitUntil(t, defaultTimeout, "the end of the session", func() bool { return !source.isEstablished() })
	}
	waitUntil(t, 15*time.Second, "the trial connection", source.isEstablished)
	bfd.setStopped(false)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(300 * time.Millisecond)
	return r, source, observer
}

// checkTrialClosedDuringHold closes the trial connection closeDelay into the hold. The routes
// of that connection must be gone 2 s after the grace period that the close starts.
func checkTrialClosedDuringHold(t *testing.T, closeDelay time.Duration) {
	const gracePeriod = 5 * time.Second
	r, source, observer := startHeldTrial(t, gracePeriod)
	time.Sleep(closeDelay)
	source.disconnectSession()
	closeTime := time.Now()
	for time.Sleep(gracePeriod + 2*time.Second); time.Since(closeTime) < 11*time.Second; time.Sleep(100 * time.Millisecond) {
		if count := observer.countRoutes(); count > 0 {
			pollCondition(defaultTimeout, func() bool { return observer.countRoutes() == 0 })
			t.Fatalf("%d routes were advertised until %v after the close, with a grace period of %v\n%s", count, time.Since(closeTime), gracePeriod,
				r.describeCommand("show", "bgp", "neighbor", source.link.peerIPv4.String()))
		}
	}
}

func TestTrialClosedDuringHold(t *testing.T)        { checkTrialClosedDuringHold(t, 0) }
func TestTrialClosedDuringHoldControl(t *testing.T) { checkTrialClosedDuringHold(t, 9*time.Second) }
