//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkProtectionDuringBurst replaces the standby while a protected neighbor without graceful restart changes
// the attributes of its 1,000 routes, at 10,000 changes a second. Its table transfer has ended before that.
func checkProtectionDuringBurst(t *testing.T, sendsEndOfRIB bool) {
	const burstInterval = 100 * time.Millisecond
	r := newRouter(t)
	feed := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, isTableDeferred: !sendsEndOfRIB})
	other := r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	other.announcePrefixes(generatePrefixes(len(prefixes), 100)...)
	r.startRouter()
	feed.announcePrefixes(prefixes...)
	waitForValue(t, "the feed's route count", feed.countRoutes, 100)
	waitForValue(t, "the other neighbor's route count", other.countRoutes, len(prefixes))
	r.waitUntilReady()
	go func() {
		for round := uint32(1); t.Context().Err() == nil; round++ {
			feed.sendGroups(prefixes, 1, func(int) wire.AttributeSet { return feed.buildAttributes(wire.AFIIPv4, 1000+round%2) })
			time.Sleep(burstInterval)
		}
	}()
	time.Sleep(time.Second)

	previous := r.getRedundancy()
	r.killProcesses(processorNames[1-previous.Slot])
	time.Sleep(time.Second)
	if !pollCondition(defaultTimeout, func() bool { return r.getRedundancy().Ready }) {
		t.Errorf("ready is false %v after the standby's restart: %s", defaultTimeout, r.getRedundancy().Reason)
	}
	r.killProcesses(processorNames[previous.Slot])
	r.waitForTakeoverEpoch(previous)
	assertEqual(t, "the feed's number of closed sessions", feed.countDisconnects(), 0)
	assertEqual(t, "the feed's number of deleted routes", feed.countDeletions(), 0)
}

// waitForTakeoverEpoch waits for an active processor in a later epoch than that of previous.
func (r *router) waitForTakeoverEpoch(previous redundancyStatus) {
	r.t.Helper()
	waitUntil(r.t, defaultTimeout, "a takeover", func() bool { return r.findActive().Epoch.Counter > previous.Epoch.Counter })
}

func TestBurstWithoutEndOfRIBIsProtected(t *testing.T)        { checkProtectionDuringBurst(t, false) }
func TestBurstWithoutEndOfRIBIsProtectedControl(t *testing.T) { checkProtectionDuringBurst(t, true) }
