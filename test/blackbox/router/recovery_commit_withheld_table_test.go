//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkTableAfterRecoveryCommit changes the import of a feed that has resent its table, and with changesExport the
// export of a third neighbor, while another feed's transfer advances. A receiver that needs 13 s for the table then reconnects.
func checkTableAfterRecoveryCommit(t *testing.T, changesExport bool) {
	const gracePeriod = 20 * time.Second
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	feed, slow := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	receiver, other := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	prefixes, slowPrefixes := generatePrefixes(0, 20_000), generatePrefixes(20_000, 1300)
	feed.sendRoutes = func() {
		feed.sendGroups(prefixes, 1, func(index int) wire.AttributeSet { return feed.buildAttributes(wire.AFIIPv4, uint32(100_000+index)) })
	}
	slow.announcePrefixes(slowPrefixes...)
	r.config["policies"] = fields{
		"prefer":  []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
		"set-med": []fields{{"set": fields{"med": 5}, "action": "accept"}},
	}
	r.startRouter()
	routeCount := len(prefixes) + len(slowPrefixes)
	waitForValue(t, "the receiver's route count", receiver.countRoutes, routeCount)
	r.waitUntilReady()
	slow.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	receiver.setOptions(func(options *speakerOptions) { options.isOffline, options.readBytesPerSecond = true, 85_000 })
	deadline := time.Now().Add(gracePeriod)
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && slow.countOpens() > 1 && slow.isEstablished() && other.countOpens() > 1
	})
	waitForValue(t, "the number of resent routes", other.countNonStaleRoutes, len(prefixes))
	if feed.neighbor["import"] = "prefer"; changesExport {
		other.neighbor["export"] = "set-med"
	}
	r.commitConfig()
	time.Sleep(time.Second)
	receiver.setOffline(false)
	for start := 0; start < len(slowPrefixes); start += 100 {
		slow.announcePrefixes(slowPrefixes[start : start+100]...)
		time.Sleep(time.Second)
	}
	slow.sendTable()
	pollCondition(time.Until(deadline), func() bool { return receiver.countNonStaleRoutes() == routeCount })
	assertEqual(t, "the number of routes that were not resent in the grace period", routeCount-receiver.countNonStaleRoutes(), 0)
}

// P2: a neighbor whose export is unchanged is sent the resent prefixes before its stale timer expires.
func TestTableAfterRecoveryCommitMeetsDeadline(t *testing.T) { checkTableAfterRecoveryCommit(t, true) }
func TestTableAfterRecoveryCommitMeetsDeadlineControl(t *testing.T) {
	checkTableAfterRecoveryCommit(t, false)
}
