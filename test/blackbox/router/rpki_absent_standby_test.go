//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// runRecoveryByFormerStandby adds a record that makes every route invalid, and stops the cache. The active
// processor then dies, and the other one starts from its disk. With missesRecord it was down when the record came.
// The result is the number of routes that the observer has been sent since, and the number that it has in the end.
func runRecoveryByFormerStandby(t *testing.T, missesRecord bool) (announcedCount, routeCount int) {
	const otherAS = 64998
	r := newRouter(t)
	cache := r.addScriptedCache()
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.neighbor["import"] = "reject-invalid"
	prefixes := generatePrefixes(0, 100)
	source.announcePrefixes(prefixes...)
	cache.addRecords(otherAS, netip.MustParsePrefix("198.51.100.0/24"))
	r.startRouter()
	r.waitForRPKIRecordCount(1)
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilReady()
	previous := r.getRedundancy()
	active, standby := processorNames[previous.Slot], processorNames[1-previous.Slot]

	r.setHeld(true, active, standby)
	if missesRecord {
		r.killProcesses(standby)
	}
	cache.addRecords(otherAS, netip.MustParsePrefix("10.0.0.0/8"))
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)
	cache.stopCache()
	countAnnouncements := func() int { return readState(observer, func(state *speakerState) int { return state.announcedCount }) }
	previousCount := countAnnouncements()
	if !missesRecord {
		r.killProcesses(standby)
	}
	r.killProcesses(active)
	r.setHeld(false, standby)
	waitUntil(t, defaultTimeout, "the observer's second session", func() bool {
		return observer.countDisconnects() > 0 && observer.isEstablished()
	})
	time.Sleep(time.Second)
	r.setHeld(false, active)
	r.waitUntilReady()
	time.Sleep(time.Second)
	return countAnnouncements() - previousCount, observer.countRoutes()
}

// TestReturningProcessorRestoresNewerRPKIRecords checks that the records of an absent standby replace no newer ones.
func TestReturningProcessorRestoresNewerRPKIRecords(t *testing.T) {
	_, routeCount := runRecoveryByFormerStandby(t, true)
	assertEqual(t, "the number of RPKI-invalid routes at the observer", routeCount, 0)
}

// TestProcessorWithOlderRPKIRecordsAnnouncesNoInvalidRoute also covers the time until the other processor returns.
func TestProcessorWithOlderRPKIRecordsAnnouncesNoInvalidRoute(t *testing.T) {
	announcedCount, _ := runRecoveryByFormerStandby(t, true)
	assertEqual(t, "the number of announced RPKI-invalid routes", announcedCount, 0)
}

func TestProcessorWithOlderRPKIRecordsAnnouncesNoInvalidRouteControl(t *testing.T) {
	announcedCount, _ := runRecoveryByFormerStandby(t, false)
	assertEqual(t, "the number of announced RPKI-invalid routes", announcedCount, 0)
}
