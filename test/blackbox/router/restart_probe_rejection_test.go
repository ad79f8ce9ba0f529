//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkFilteredLinkAfterOwnReset clears the session of a BIRD whose host then applies verdict to every
// packet from the router, and sends nothing but ICMP. The link carries no BGP, BFD or forwarded packet.
func checkFilteredLinkAfterOwnReset(t *testing.T, verdict string, isPassive bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	s := bfdSetup{observer: r.addSpeaker(64501, speakerOptions{}), daemon: r.addForwardingDaemon(), isBIRD: true}
	s.neighbors[0]["passive"] = isPassive
	s.startBIRD(generatePrefixes(0, daemonRouteCount), "bfd on;", "")
	r.startRouter()
	s.waitUntilConverged(30 * time.Second)
	time.Sleep(2 * time.Second)
	s.runInNamespace("sh", "-c", "echo 0 > /proc/sys/net/ipv4/icmp_ratelimit") // The host answers every rejected packet.
	s.runInNamespace("nft", "add table ip cut; add chain ip cut output { type filter hook output priority 0; };"+
		"add chain ip cut input { type filter hook input priority 0; };"+
		"add chain ip cut forward { type filter hook forward priority 0; };"+
		"add rule ip cut output tcp flags == syn drop; add rule ip cut input tcp flags == syn "+verdict)
	r.runCommand("clear", "bgp", s.peerIPv4.String(), "graceful")
	s.runInNamespace("nft", "add rule ip cut output meta l4proto != icmp drop; add rule ip cut input "+verdict+
		"; add rule ip cut forward "+verdict)
	cutTime := time.Now()
	waitUntil(t, 20*time.Second, "the withdrawal after the cut", func() bool { return s.observer.countRoutes() == 0 })
	t.Logf("the routes were withdrawn %v after the cut", time.Since(cutTime))
}

func TestRejectingLinkAfterOwnReset(t *testing.T) { checkFilteredLinkAfterOwnReset(t, "reject", false) }
func TestRejectingLinkAfterOwnResetControl(t *testing.T) {
	checkFilteredLinkAfterOwnReset(t, "drop", false)
}

func TestRejectingPassiveLinkAfterOwnReset(t *testing.T) {
	checkFilteredLinkAfterOwnReset(t, "reject", true)
}
func TestRejectingPassiveLinkAfterOwnResetControl(t *testing.T) {
	checkFilteredLinkAfterOwnReset(t, "drop", true)
}

// checkFilteredLinkInTakeover applies verdict at hook to all TCP and UDP of an unprotected session's link when the active processor crashes.
func checkFilteredLinkInTakeover(t *testing.T, hook, verdict string) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source := r.addSpeaker(64501, speakerOptions{noBFDCBit: true})
	bfd := source.addBFDPeer(50 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	bfd.setStopped(true)
	runProgram(t, "nft", "add table ip filtered_link; add chain ip filtered_link cut { type filter hook "+hook+" priority 0; };"+
		"add rule ip filtered_link cut ip daddr "+source.link.speakerHost.String()+" "+verdict)
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", "filtered_link") })
	cutTime := time.Now()
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
	t.Logf("the routes were deleted %v after the cut", time.Since(cutTime))
}

func TestRejectingLinkInTakeover(t *testing.T) { checkFilteredLinkInTakeover(t, "input", "reject") }
func TestRejectingLinkInTakeoverControl(t *testing.T) {
	checkFilteredLinkInTakeover(t, "input", "drop")
}
func TestLocalRejectionInTakeover(t *testing.T) { checkFilteredLinkInTakeover(t, "output", "reject") }
