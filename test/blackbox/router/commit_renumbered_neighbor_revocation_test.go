//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRenumberedNeighbor changes the address of a neighbor, but not its transport, while the neighbor is absent.
// With hasTakeover, a takeover has reset its connection. Its new session must get no Cease once it listens again.
func checkRenumberedNeighbor(t *testing.T, hasTakeover bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	neighbor, source := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the route count", neighbor.countRoutes, 10)
	r.waitUntilReady()
	neighbor.setOffline(true)
	if hasTakeover {
		previous := r.getRedundancy()
		r.killProcesses(processorNames[previous.Slot])
		time.Sleep(3 * time.Second)
	} else {
		neighbor.disconnectSession()
	}
	neighbor.neighbor["address"] = neighbor.link.peerIPv6
	waitUntil(t, readinessTimeout, "the commit", func() bool { _, err := r.tryCommand("config", "commit", r.writeConfig()); return err == nil })
	neighbor.setOffline(false)
	waitUntil(t, defaultTimeout, "the new session", func() bool { return neighbor.isEstablished() && neighbor.countNonStaleRoutes() == 10 })
	neighbor.acceptOneSession()
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of NOTIFICATIONs", neighbor.countNotifications(), 0)
	assertEqual(t, "the route count", neighbor.countRoutes(), 10)
}

func TestRenumberedNeighborGetsNoLateCease(t *testing.T)        { checkRenumberedNeighbor(t, true) }
func TestRenumberedNeighborGetsNoLateCeaseControl(t *testing.T) { checkRenumberedNeighbor(t, false) }
