//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkFilteredPathAfterCommit moves, in a recovery, the filter of the community 1:1 from a feed's import to a receiver's
// export, which otherwise removes that community. The feed then adds 1:1 to a route, so neither config exports it.
// The receiver connects afterwards, without routes. If movesFilter is false, the import keeps its filter too.
func checkFilteredPathAfterCommit(t *testing.T, movesFilter bool) {
	r := newRouter(t)
	r.setGracePeriod(60 * time.Second)
	feed, slow := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	receiver, other := r.addSpeaker(64503, speakerOptions{isOffline: true}), r.addSpeaker(64504, speakerOptions{})
	prefixes, slowPrefixes := generatePrefixes(0, 10), generatePrefixes(10, 1000)
	feed.announcePrefixes(prefixes...)
	slow.announcePrefixes(slowPrefixes...)
	r.config["policies"] = fields{
		"filter": []fields{{"match": fields{"communities": []string{"1:1"}}, "action": "reject"}, {"action": "accept"}},
		"remove": []fields{{"set": fields{"remove_communities": []string{"1:1"}}, "action": "accept"}},
	}
	feed.neighbor["import"], receiver.neighbor["export"] = "filter", "remove"
	r.startRouter()
	waitForValue(t, "the other neighbor's route count", other.countRoutes, len(prefixes)+len(slowPrefixes))
	r.waitUntilReady()
	slow.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && slow.countOpens() > 1 && slow.isEstablished() && other.countOpens() > 1
	})
	waitUntil(t, defaultTimeout, "the resent routes", func() bool { return other.countNonStaleRoutes() >= len(prefixes) })
	resendSlowly := func(start int) {
		for index := start; index < start+10; index++ {
			slow.announcePrefixes(slowPrefixes[index*20 : index*20+20]...)
			time.Sleep(200 * time.Millisecond)
		}
	}
	if receiver.neighbor["export"] = "filter"; movesFilter {
		feed.neighbor["import"] = "accept"
	}
	r.commitConfig()
	attributes := feed.buildAttributes(wire.AFIIPv4)
	attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(1<<16 | 1)}
	resendSlowly(0)
	feed.announceRoutes(attributes, prefixes[0])
	resendSlowly(10)
	receiver.setOffline(false)
	resendSlowly(20)
	assertEqual(t, "the receiver has a session", receiver.isEstablished(), true)
	assertEqual(t, "the receiver has the filtered route", receiver.getRoute(prefixes[0]) != nil, false)
	slow.sendTable()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(prefixes)+len(slowPrefixes)-1)
}

// A route that both configs filter is not announced to a new session.
func TestFilteredPathAfterCommitInRecovery(t *testing.T) { checkFilteredPathAfterCommit(t, true) }
func TestFilteredPathAfterCommitInRecoveryControl(t *testing.T) {
	checkFilteredPathAfterCommit(t, false)
}
