//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRemovalMissedByCard removes an unprotected neighbor, and kills the active processor once the standby has the
// commit. With cutsCard, the neighbor's card reaches no processor from before the commit until it has closed the connection.
func checkRemovalMissedByCard(t *testing.T, cutsCard bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	removed, source := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	proxy := r.addFabricProxy(len(processorNames), 0, 1)
	r.startRouter()
	waitForValue(t, "the route count", removed.countRoutes, 10)
	r.waitUntilReady()
	previous := r.getRedundancy()
	removed.neighbor = nil
	removed.setOffline(true)
	removed.acceptOneSession()
	proxy.isCut.Store(cutsCard)
	path := r.writeConfig()
	go r.tryCommand("config", "commit", path)
	waitUntil(t, defaultTimeout, "the commit", func() bool {
		var status redundancyStatus
		_, _ = r.callAPI(time.Second, previous.Slot, "/v1/redundancy", nil, &status)
		return status.ConfigRevision > previous.ConfigRevision
	})
	r.killProcesses(processorNames[previous.Slot])
	waitUntil(t, defaultTimeout, "the end of the session", func() bool { return removed.countDisconnects() > 0 })
	proxy.isCut.Store(false)
	waitForValue(t, "the removed neighbor's route count", removed.countRoutes, 0)
	waitForValue(t, "the removed neighbor's NOTIFICATION count", removed.countNotifications, 1)
}

func TestRemovalMissedByCardEndsWithCease(t *testing.T)        { checkRemovalMissedByCard(t, true) }
func TestRemovalMissedByCardEndsWithCeaseControl(t *testing.T) { checkRemovalMissedByCard(t, false) }
