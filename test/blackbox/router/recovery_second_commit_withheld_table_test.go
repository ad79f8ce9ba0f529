//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkTableAfterRecoveryCommits changes the import and export of a third neighbor, and the import of a feed that has resent its
// table, in one commit or with isSplit in two. Another feed's transfer advances. A receiver that needs 13 s for the table then reconnects.
func checkTableAfterRecoveryCommits(t *testing.T, isSplit bool) {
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
	if other.neighbor["import"], other.neighbor["export"] = "prefer", "set-med"; isSplit {
		r.commitConfig()
		time.Sleep(500 * time.Millisecond)
	}
	feed.neighbor["import"] = "prefer"
	r.commitConfig()
	time.Sleep(500 * time.Millisecond)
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
func TestTableAfterTwoRecoveryCommitsMeetsDeadline(t *testing.T) {
	checkTableAfterRecoveryCommits(t, true)
}
func TestTableAfterTwoRecoveryCommitsMeetsDeadlineControl(t *testing.T) {
	checkTableAfterRecoveryCommits(t, false)
}
