//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkSignedListenerWithRateLimit crashes the active processor. The neighbor of an unprotected session, which listens with
// a password, then stops BFD and does not dial for 30 s. Its host admits synsPerSecond and answers no datagram, and its link works throughout.
func checkSignedListenerWithRateLimit(t *testing.T, synsPerSecond int) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true, password: "secret"}), r.addSpeaker(64502, speakerOptions{})
	source.neighbor["password"] = source.options.password
	source.openListener() // It accepts no connection.
	bfd := source.addBFDPeer(200 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	table := fmt.Sprintf("syn_limit_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip daddr %[2]v tcp flags == syn limit rate over %[3]d/second burst 12 packets drop;"+
		"add rule ip %[1]s input ip daddr %[2]v udp dport 33434 drop", table, source.link.speakerHost, synsPerSecond))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(3 * time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	bfd.setStopped(true)
	if startTime := time.Now(); pollCondition(30*time.Second, func() bool { return observer.countDeletions() > 0 }) {
		t.Errorf("the observer deleted routes %v after the takeover, expected no deletion", time.Since(startTime).Round(time.Second))
	}
}

// F3, P2: a working link does not count as dead.
func TestSignedListenerWithRateLimit(t *testing.T)        { checkSignedListenerWithRateLimit(t, 1) }
func TestSignedListenerWithRateLimitControl(t *testing.T) { checkSignedListenerWithRateLimit(t, 100) }
