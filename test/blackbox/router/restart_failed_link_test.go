//go:build blackbox

package router

import (
	"testing"
	"time"
)

func TestFailedLinkStaysDownAfterCardRestart(t *testing.T) {
	r := newRouter(t)
	failed, alternative := r.addSpeaker(64501, speakerOptions{isOffline: true}), r.addSpeaker(64502, speakerOptions{})
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4}}
	alternative.announcePrefixes(prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	bfd.setStopped(true)
	getPort := func() string { return r.getFIB()[prefix] }
	waitForValue(t, "the port after the failure", getPort, "port-2")
	r.killProcesses("card-0")
	time.Sleep(4 * time.Second)
	waitForValue(t, "the port after the card's restart", getPort, "port-2")
	bfd.setStopped(false)
	waitForValue(t, "the port after the repair", getPort, "port-1")
}
