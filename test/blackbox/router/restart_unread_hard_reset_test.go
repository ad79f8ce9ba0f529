//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkUnreadHardReset pauses and then kills both processors. In between, a neighbor sends updateCount
// UPDATEs and a Hard Reset, and closes its connection if isClosed is set.
func checkUnreadHardReset(t *testing.T, updateCount int, isClosed bool) {
	r := newRouter(t)
	r.useHeartbeatTimeout()
	r.setGracePeriod(120 * time.Second)
	source, prefixes := r.addSpeaker(64501, speakerOptions{}), generatePrefixes(0, 10)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, len(prefixes))
	r.waitUntilReady()
	source.setOffline(true)
	r.signalProcesses(syscall.SIGSTOP, processorNames[:]...)
	for range updateCount {
		source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv4), prefixes))
	}
	if source.sendMessage(wire.EncodeMessage(wire.MessageNotification, []byte{6, 9, 6, 2})); isClosed {
		source.disconnectSession()
	}
	time.Sleep(100 * time.Millisecond)
	r.signalProcesses(syscall.SIGKILL, processorNames[:]...)
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
}

func TestUnreadHardResetOnOpenConnection(t *testing.T)        { checkUnreadHardReset(t, 0, false) }
func TestUnreadHardResetOnOpenConnectionControl(t *testing.T) { checkUnreadHardReset(t, 1000, true) }
