//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkPassiveReconnection crashes the active processor. The neighbor of a passive, unprotected session
// runs BFD only while BGP is established, and dials again after dialDelay.
func checkPassiveReconnection(t *testing.T, dialDelay time.Duration) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true}), r.addSpeaker(64502, speakerOptions{})
	source.neighbor["passive"] = true
	bfd := source.addBFDPeer(50 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	bfd.setStopped(true)
	time.Sleep(dialDelay)
	source.setOffline(false)
	bfd.setStopped(false)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestPassiveSessionReconnectsLate(t *testing.T) { checkPassiveReconnection(t, 10*time.Second) }
func TestPassiveSessionReconnectsLateControl(t *testing.T) {
	checkPassiveReconnection(t, 3*time.Second)
}
