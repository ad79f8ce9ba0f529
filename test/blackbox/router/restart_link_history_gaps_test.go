//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkFailedLinkStaysUnused runs scenario, which calls failLink to stop the BFD of a static route's next hop.
// The route must then use the alternative port.
func checkFailedLinkStaysUnused(t *testing.T, scenario func(r *router, failed *speaker, failLink func())) {
	r := newRouter(t)
	alternative, failed := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64501, speakerOptions{isOffline: true})
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4}}
	alternative.announcePrefixes(prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	scenario(r, failed, func() { bfd.setStopped(true); time.Sleep(time.Second) })
	time.Sleep(4 * time.Second)
	waitForValue(t, "the port of the prefix", func() string { return r.getFIB()[prefix] }, "port-1")
}

func TestLinkFailsWhileCardRestarts(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, _ *speaker, failLink func()) { r.killProcesses("card-1"); failLink() })
}

func TestLinkFailsWhileCardRestartsControl(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, _ *speaker, failLink func()) { failLink(); r.killProcesses("card-1") })
}

func TestLinkFailsWithoutProcessorBeforeCardRestart(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, _ *speaker, failLink func()) {
		r.setHeld(true, processorNames[:]...)
		r.killBothProcessors()
		failLink()
		r.killProcesses("card-1")
		r.setHeld(false, processorNames[:]...)
	})
}

func TestFailedLinkStaysDownAfterRename(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, failed *speaker, failLink func()) {
		failLink()
		failed.port["name"] = "renamed"
		r.commitConfig()
	})
}

func TestFailedLinkStaysDownAfterRestartOfAllCards(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, _ *speaker, failLink func()) {
		failLink()
		r.killProcesses("card-0", "card-1", "card-2")
	})
}

func TestFailedLinkStaysDownOnAnotherCard(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, failed *speaker, failLink func()) {
		failLink()
		failed.port["card"] = 2
		r.commitConfig()
	})
}

// TestFailedLinkStaysDownLongAfterMove outlasts the time for which the previous card keeps the BFD endpoint bound.
func TestFailedLinkStaysDownLongAfterMove(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, failed *speaker, failLink func()) {
		failLink()
		failed.port["card"], failed.port["name"] = 2, "renamed"
		r.commitConfig()
		time.Sleep(4 * time.Second)
	})
}

func TestFailedLinkStaysDownAfterRestartOfAllButStandby(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, _ *speaker, failLink func()) {
		failLink()
		time.Sleep(time.Second)
		r.killProcesses("card-0", "card-1", "card-2", r.getActiveProcessorName())
	})
}
