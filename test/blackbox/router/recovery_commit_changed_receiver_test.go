//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkChangedReceiverAfterResend commits, in a recovery, an export that filters one route of a receiver which needs 13 s for
// the table. With changesFeed, the commit also raises the local preference of a feed that has resent, and otherwise that of
// a neighbor without routes. Both configs give the receiver the same UPDATE for every other route.
func checkChangedReceiverAfterResend(t *testing.T, changesFeed bool) {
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
	r.config["prefix_lists"] = fields{"filtered": prefixes[:1]}
	r.config["policies"] = fields{
		"prefer": []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
		"filter": []fields{{"match": fields{"prefix_list": "filtered"}, "action": "reject"}, {"action": "accept"}},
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
	waitUntil(t, defaultTimeout, "the resent routes", func() bool { return other.countNonStaleRoutes() >= len(prefixes) })
	preferred := other
	if changesFeed {
		preferred = feed
	}
	preferred.neighbor["import"], receiver.neighbor["export"] = "prefer", "filter"
	r.commitConfig()
	time.Sleep(500 * time.Millisecond)
	receiver.setOffline(false)
	for start := 0; start < len(slowPrefixes); start += 100 {
		slow.announcePrefixes(slowPrefixes[start : start+100]...)
		time.Sleep(time.Second)
	}
	slow.sendTable()
	countMissing := func() int { return max(0, routeCount-1-receiver.countNonStaleRoutes()) }
	pollCondition(time.Until(deadline), func() bool { return countMissing() == 0 })
	assertEqual(t, "the number of routes that were not resent in the grace period", countMissing(), 0)
}

// P2: a route that both configs send unchanged is resent before the neighbor's stale timer expires.
func TestChangedReceiverAfterResendMeetsDeadline(t *testing.T) {
	checkChangedReceiverAfterResend(t, true)
}
func TestChangedReceiverAfterResendMeetsDeadlineControl(t *testing.T) {
	checkChangedReceiverAfterResend(t, false)
}
