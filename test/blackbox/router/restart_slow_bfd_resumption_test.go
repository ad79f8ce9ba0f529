//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkBFDResumption restarts the card of a working link whose BFD has interval at both ends.
// The BGP session must end only once, with the card.
func checkBFDResumption(t *testing.T, interval time.Duration) {
	r := newRouter(t)
	observer, source := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64501, speakerOptions{})
	bfd := source.addBFDPeer(interval)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitUntil(t, time.Minute, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	r.killProcesses("card-1")
	waitUntil(t, defaultTimeout, "the second session", func() bool {
		return source.countOpens() == 2 && observer.countDeletions() == 10 && observer.countRoutes() == 10
	})
	time.Sleep(8 * time.Second)
	if count := source.countDisconnects(); count != 1 {
		t.Errorf("%d sessions have ended and %d routes were withdrawn, expected 1 and 10\n%s",
			count, observer.countDeletions(), r.describeCommand("show", "bgp", "neighbor", source.link.peerIPv4.String()))
	}
}

func TestSlowBFDResumesAfterCardRestart(t *testing.T)        { checkBFDResumption(t, 10*time.Second) }
func TestSlowBFDResumesAfterCardRestartControl(t *testing.T) { checkBFDResumption(t, time.Second) }

// TestBFDWithLargeMultiplierResumesAfterCardRestart has a neighbor that, like BIRD and FRR, ignores the new
// BFD session for most of its detection time of 10 s.
func TestBFDWithLargeMultiplierResumesAfterCardRestart(t *testing.T) {
	r := newRouter(t)
	r.addSpeaker(64502, speakerOptions{})
	source := r.addSpeaker(64501, speakerOptions{})
	bfd := source.addBFDPeer(100 * time.Millisecond)
	source.port["bfd"].(fields)["multiplier"] = 100
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	r.killProcesses("card-1")
	bfd.setStopped(true)
	time.Sleep(7 * time.Second)
	bfd.setStopped(false)
	waitUntil(t, defaultTimeout, "BFD Up after the restart", bfd.isUp)
	assertEqual(t, "the number of closed sessions", source.countDisconnects(), 1)
}
