//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkLinkFailureInTakeover cuts the link of an unprotected session when the active processor crashes.
func checkLinkFailureInTakeover(t *testing.T, hasCrash bool) {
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
	if source.setOffline(true); hasCrash {
		r.killProcesses(r.getActiveProcessorName())
	}
	bfd.setStopped(true)
	// A neighbor that still forwards has only stopped BFD, as in TestPassiveSessionReconnectsLate.
	table := fmt.Sprintf("link_cut_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip saddr %[2]v drop; add rule ip %[1]s input ip daddr %[2]v drop", table, source.link.speakerHost))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
}

func TestLinkFailureInTakeover(t *testing.T)        { checkLinkFailureInTakeover(t, true) }
func TestLinkFailureInTakeoverControl(t *testing.T) { checkLinkFailureInTakeover(t, false) }
