//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkFailedLinkAfterCardOutage restarts the card of a static route's failed link, with or without a takeover while it is down.
func checkFailedLinkAfterCardOutage(t *testing.T, hasTakeover bool) {
	r := newRouter(t)
	alternative, failed := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64501, speakerOptions{isOffline: true})
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4}}
	alternative.announcePrefixes(prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	bfd.setStopped(true)
	getPort := func() string { return r.getFIB()[prefix] }
	waitForValue(t, "the port after the failure", getPort, "port-1")
	r.setHeld(true, "card-1")
	r.killProcesses("card-1")
	if time.Sleep(time.Second); hasTakeover {
		previous := r.getRedundancy()
		r.killProcesses(processorNames[previous.Slot])
		r.waitForStandby(previous)
	}
	r.setHeld(false, "card-1")
	time.Sleep(5 * time.Second)
	waitForValue(t, "the port after the card's restart", getPort, "port-1")
}

func TestFailedLinkStaysDownAfterTakeoverWithoutCard(t *testing.T) {
	checkFailedLinkAfterCardOutage(t, true)
}

func TestFailedLinkStaysDownAfterTakeoverWithoutCardControl(t *testing.T) {
	checkFailedLinkAfterCardOutage(t, false)
}
