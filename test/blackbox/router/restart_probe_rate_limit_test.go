//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkProbeWithFirewall crashes the active processor. The neighbor of a passive, unprotected session runs BFD only
// while BGP is established, and dials again after 4 s. Its host applies the nftables statement to the router's SYNs.
// It also drops the packets that match any of droppedMatches.
func checkProbeWithFirewall(t *testing.T, statement string, droppedMatches ...string) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true}), r.addSpeaker(64502, speakerOptions{})
	bfd := source.addBFDPeer(50 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	table := fmt.Sprintf("syn_limit_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip daddr %[2]v tcp flags == syn %[3]s", table, source.link.speakerHost, statement))
	for _, match := range droppedMatches {
		runProgram(t, "nft", fmt.Sprintf("add rule ip %s input ip daddr %v %s drop", table, source.link.speakerHost, match))
	}
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	bfd.setStopped(true)
	time.Sleep(4 * time.Second)
	source.setOffline(false)
	bfd.setStopped(false)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestRateLimitedProbeKeepsRoutes(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 1/second burst 5 packets drop", datagramProbeMatch)
}

func TestRateLimitedProbeKeepsRoutesControl(t *testing.T) {
	checkProbeWithFirewall(t, "drop", datagramProbeMatch)
}

// The next two limits have a burst that the connections before the crash do not exhaust.
func TestRateLimitedProbeWithLargeBurst(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 1/second burst 12 packets drop")
}

func TestRateLimitedProbeWithSlowRefill(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 24/minute burst 12 packets drop")
}

// datagramProbeMatch selects the datagrams that a host answers with ICMP Port Unreachable.
const datagramProbeMatch = "udp dport 33434"

func TestRateLimitedProbeWithLargeBurstWithoutICMP(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 1/second burst 12 packets drop", datagramProbeMatch)
}

func TestRateLimitedProbeWithSlowRefillWithoutICMP(t *testing.T) {
	checkProbeWithFirewall(t, "limit rate over 24/minute burst 12 packets drop", datagramProbeMatch)
}
