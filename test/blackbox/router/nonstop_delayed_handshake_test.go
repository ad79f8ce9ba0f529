//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkQuietSessionProtection uses a receiver without graceful restart that announces no route, so it sends
// nothing after its handshake until its next KEEPALIVE. With dropsDial, its firewall discards the router's SYN.
// The pending dial then delays the router's KEEPALIVE until after that of the receiver. Otherwise the router
// does not dial, because even a refused dial can be pending during the handshake.
func checkQuietSessionProtection(t *testing.T, dropsDial bool) {
	requireNamespace(t)
	r := newRouter(t)
	source := r.addSpeaker(64501, speakerOptions{})
	receiver := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true, isTableDeferred: true})
	if dropsDial {
		receiver.neighbor["passive"] = false
		runProgram(t, "nft", fmt.Sprintf("add table inet firewall; add chain inet firewall input { type filter hook input priority 0; }; "+
			"add rule inet firewall input ip daddr %v tcp dport %d drop", receiver.link.speakerHost, bgpPort))
	}
	prefixes := generatePrefixes(0, 100)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(prefixes))

	if !pollCondition(5*time.Second, func() bool { return r.getRedundancy().Ready }) {
		t.Errorf("ready is false 5 s after the table transfer: %s", r.getRedundancy().Reason)
	}
	previous := r.getRedundancy()
	r.killProcesses(processorNames[previous.Slot])
	r.waitForStandby(previous)
	assertEqual(t, "the receiver's number of closed sessions", receiver.countDisconnects(), 0)
	assertEqual(t, "the receiver's number of deleted routes", receiver.countDeletions(), 0)
}

func TestQuietSessionIsProtectedAfterPendingDial(t *testing.T) {
	checkQuietSessionProtection(t, true)
}

func TestQuietSessionIsProtectedAfterPendingDialControl(t *testing.T) {
	checkQuietSessionProtection(t, false)
}
