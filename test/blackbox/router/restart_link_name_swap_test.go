//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkFailedLinkAfterRenames stops the BFD of a static route's next hop, and then commits new names for its port and
// for an unused port. The route must keep using the alternative port.
func checkFailedLinkAfterRenames(t *testing.T, failedName, unusedName string) {
	r := newRouter(t)
	alternative := r.addSpeaker(64502, speakerOptions{})
	failed, unused := r.addSpeaker(64501, speakerOptions{isOffline: true}), r.addSpeaker(64503, speakerOptions{isOffline: true})
	unused.port["card"] = failed.port["card"]
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4}}
	alternative.announcePrefixes(prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	bfd.setStopped(true)
	getPort := func() string { return r.getFIB()[prefix] }
	waitForValue(t, "the port of the prefix before the commit", getPort, "port-1")
	failed.port["name"], unused.port["name"] = failedName, unusedName
	r.commitConfig()
	time.Sleep(2 * time.Second)
	waitForValue(t, "the port of the prefix", getPort, "port-1")
}

func TestFailedLinkStaysDownAfterNameSwap(t *testing.T) {
	checkFailedLinkAfterRenames(t, "port-3", "port-2")
}

func TestFailedLinkStaysDownAfterNameSwapControl(t *testing.T) {
	checkFailedLinkAfterRenames(t, "port-4", "port-5")
}
