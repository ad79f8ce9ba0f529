//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkSignedProbeWithRateLimit crashes the active processor. The neighbor of an unprotected session then stops
// BFD, and dials again after 15 s. Its host admits one SYN a second, and its link works throughout.
func checkSignedProbeWithRateLimit(t *testing.T, password string) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true, password: password}), r.addSpeaker(64502, speakerOptions{})
	if password != "" {
		source.neighbor["password"] = password
	}
	bfd := source.addBFDPeer(100 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	table := fmt.Sprintf("syn_limit_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip daddr %[2]v tcp flags == syn limit rate over 1/second burst 20 packets drop", table, source.link.speakerHost))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(2 * time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	bfd.setStopped(true)
	time.Sleep(15 * time.Second)
	source.setOffline(false)
	bfd.setStopped(false)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestSignedProbeWithRateLimit(t *testing.T)        { checkSignedProbeWithRateLimit(t, "secret") }
func TestSignedProbeWithRateLimitControl(t *testing.T) { checkSignedProbeWithRateLimit(t, "") }
