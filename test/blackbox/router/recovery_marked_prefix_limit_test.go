//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLimitOfMarkedEntries commits a limit of 10 for an absent source with 100 routes, after the loss of both
// processors. With hasReconnected, the source had begun a second connection, so its FIB entries have stale marks.
func checkLimitOfMarkedEntries(t *testing.T, hasReconnected bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, target := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 100)...)
	r.startRouter()
	waitForValue(t, "the route count", target.countRoutes, 100)
	r.waitUntilReady()
	source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	source.disconnectSession()
	waitForValue(t, "the neighbor's state", func() string { return r.getNeighbor(source).State }, "Restarting")
	if hasReconnected {
		source.setOffline(false)
		waitUntil(t, defaultTimeout, "the second connection", source.isEstablished)
		source.setOffline(true)
	}
	time.Sleep(time.Second)
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
	source.neighbor["maximum_prefixes"] = 10
	r.commitConfig()
	waitForValue(t, "the FIB size", r.countFIBEntries, 0)
}

// With stale routes, the limit is twice maximum_prefixes.
func TestLowerPrefixLimitCountsMarkedEntries(t *testing.T) { checkLimitOfMarkedEntries(t, true) }
func TestLowerPrefixLimitCountsMarkedEntriesControl(t *testing.T) {
	checkLimitOfMarkedEntries(t, false)
}
