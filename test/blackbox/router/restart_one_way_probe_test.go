//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkOneWayCutAfterOwnReset crashes the active processor. The neighbor of an unprotected session deletes its
// BFD session at the close. The link then fails toward the neighbor, which with restartsBFD starts a new BFD session.
func checkOneWayCutAfterOwnReset(t *testing.T, restartsBFD bool) {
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
	time.Sleep(time.Second)
	assertEqual(t, "the FIB size before the cut", r.countFIBEntries(), 10)
	table := fmt.Sprintf("one_way_cut_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip daddr %[2]v drop", table, source.link.speakerHost))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	bfd.setStopped(!restartsBFD)
	waitForValue(t, "the FIB size after the cut", r.countFIBEntries, 0)
}

func TestOneWayCutAfterOwnReset(t *testing.T)        { checkOneWayCutAfterOwnReset(t, true) }
func TestOneWayCutAfterOwnResetControl(t *testing.T) { checkOneWayCutAfterOwnReset(t, false) }
