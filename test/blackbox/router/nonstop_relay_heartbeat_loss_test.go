//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkFabricReset resets all connections between a card and both processors, and refuses new ones for 1.5 s.
// The card's neighbor lacks graceful restart, and must keep its connection and the router's routes.
func checkFabricReset(t *testing.T, hasNonstopRouting, resetsConnections bool) {
	r := newRouter(t)
	r.setNonstopRouting(hasNonstopRouting)
	neighbor, other := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{})
	other.announcePrefixes(generatePrefixes(0, 10)...)
	proxy := r.addFabricProxy(len(processorNames), 0, 1)
	r.startRouter()
	waitForValue(t, "the neighbor's route count", neighbor.countRoutes, 10)
	r.waitUntilReady()
	time.Sleep(time.Second) // The cards redial each other every 200 ms, and no status shows those connections.
	table := fmt.Sprintf("fabric_reset_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input ip daddr %[2]v tcp dport %[3]d-%[4]d tcp flags == syn reject with tcp reset", table, r.getHost(0, 1), firstProxyPort, firstProxyPort+3))
	if resetsConnections {
		proxy.closeConnections()
	}
	other.announcePrefixes(generatePrefixes(10, 10)...)
	neighbor.announcePrefixes(generatePrefixes(1000, 10)...)
	time.Sleep(1500 * time.Millisecond)
	runProgram(t, "nft", "delete", "table", "ip", table)
	time.Sleep(3 * time.Second)
	waitForValue(t, "the neighbor's route count", neighbor.countRoutes, 20)
	waitForValue(t, "the other neighbor's route count", other.countRoutes, 10)
	assertEqual(t, "the number of routes that the neighbor deleted", neighbor.countDeletions(), 0)
	assertEqual(t, "the number of closed sessions", neighbor.countDisconnects(), 0)
}

func TestRelayBreaksWithHeartbeats(t *testing.T)        { checkFabricReset(t, true, true) }
func TestRelayBreaksWithHeartbeatsControl(t *testing.T) { checkFabricReset(t, true, false) }
func TestRelayBreaksWithHeartbeatsWithoutNonstopRouting(t *testing.T) {
	checkFabricReset(t, false, true)
}
