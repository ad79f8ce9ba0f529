//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkLinkWithOnlyTCP crashes the active processor, and drops all UDP on the link of an unprotected
// session, so both BFD and the forwarded packets. The neighbor dials again only with reconnects.
func checkLinkWithOnlyTCP(t *testing.T, reconnects bool) {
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
	table := fmt.Sprintf("udp_cut_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip saddr %[2]v meta l4proto udp drop; add rule ip %[1]s input ip daddr %[2]v meta l4proto udp drop", table, source.link.speakerHost))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	time.Sleep(time.Second)
	source.setOffline(!reconnects)
	waitForValue(t, "the FIB size after the cut", r.countFIBEntries, 0)
}

func TestLinkWithOnlyTCPAfterTakeover(t *testing.T)        { checkLinkWithOnlyTCP(t, false) }
func TestLinkWithOnlyTCPAfterTakeoverControl(t *testing.T) { checkLinkWithOnlyTCP(t, true) }
