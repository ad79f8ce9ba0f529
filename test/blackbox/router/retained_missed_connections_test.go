//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkMissedConnections lets a backup feed connect connectionCount times, withdraw one prefix each time and resend the others
// without End-of-RIB. With isStandbyCut, the standby misses all of that. The active processor then crashes while the feed is absent.
func checkMissedConnections(t *testing.T, options speakerOptions, connectionCount int, isStandbyCut bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	best, backup, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, options), r.addSpeaker(64503, speakerOptions{})
	prefixes, attributes := generatePrefixes(0, 200), backup.buildAttributes(1, 1, 2)
	best.announcePrefixes(prefixes...)
	backup.announceRoutes(attributes, prefixes...)
	proxy := r.addFabricProxy(0, 1)
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*len(prefixes))
	r.waitUntilReady()
	time.Sleep(500 * time.Millisecond)
	activeName := r.getActiveProcessorName()
	backup.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	proxy.isCut.Store(isStandbyCut)
	for index := range connectionCount {
		backup.disconnectSession()
		waitForValue(t, "the number of closed sessions", backup.countDisconnects, index+1)
		backup.setOffline(false)
		waitUntil(t, defaultTimeout, "the next connection", backup.isEstablished)
		backup.withdrawPrefixes(prefixes[index])
		backup.announceRoutes(attributes, prefixes[index+1:]...)
		time.Sleep(150 * time.Millisecond)
	}
	backup.disconnectSession()
	time.Sleep(150 * time.Millisecond)
	expectedCount := len(prefixes) - connectionCount
	assertEqual(t, "the path count before the crash", r.countPaths(), len(prefixes)+expectedCount)
	r.killProcesses(activeName)
	proxy.isCut.Store(false)
	time.Sleep(2 * time.Second)
	best.withdrawPrefixes(prefixes[connectionCount:]...)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of routes that the receiver deleted", receiver.countDeletions(), 0)
}

// P2: a restarting neighbor keeps its unchanged paths through a takeover by a standby that has missed two connections.
func TestTwoMissedConnections(t *testing.T) { checkMissedConnections(t, speakerOptions{}, 2, true) }
func TestTwoMissedConnectionsControl(t *testing.T) {
	checkMissedConnections(t, speakerOptions{}, 1, true)
}

// P2: so does one without the N bit, for the paths that it has resent on the one missed connection.
func TestMissedConnectionWithoutNotificationBit(t *testing.T) {
	checkMissedConnections(t, speakerOptions{noNotificationBit: true}, 1, true)
}
func TestMissedConnectionWithoutNotificationBitControl(t *testing.T) {
	checkMissedConnections(t, speakerOptions{noNotificationBit: true}, 1, false)
}
