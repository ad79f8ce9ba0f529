//go:build blackbox

package router

import (
	"testing"
	"time"
)

// TestCommitDuringRecoveryDefersOnlyChangedReceiver prefers a late feed and opens the export to an observer in one
// commit. Neither config sends the observer a path of the installed feed, which the other receiver gets at once.
func TestCommitDuringRecoveryDefersOnlyChangedReceiver(t *testing.T) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	installed, late := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	unchanged, observer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	observer.neighbor["export"] = "reject"
	prefixes := append(generatePrefixes(0, 100), generateIPv6Prefixes(0, 100)...)
	for _, family := range [][2]int{{0, 100}, {100, 200}} {
		installed.announcePrefixes(prefixes[family[0]:family[1]]...)
		late.announcePrefixes(prefixes[family[0]:family[1]]...)
	}
	r.config["policies"] = fields{
		"low":  []fields{{"set": fields{"local_preference": 50}, "action": "accept"}},
		"high": []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
	}
	late.neighbor["import"] = "low"
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*len(prefixes))
	r.waitUntilReady()
	for _, feed := range []*speaker{installed, late} {
		feed.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && installed.countOpens() > 1 && installed.isEstablished() && late.countOpens() > 1 && late.isEstablished()
	})
	late.neighbor["import"], observer.neighbor["export"] = "high", "accept"
	r.commitConfig()
	installed.sendTable()
	waitForValue(t, "the number of resent routes", unchanged.countNonStaleRoutes, len(prefixes))
	time.Sleep(time.Second)
	assertEqual(t, "the other receiver's End-of-RIB count", unchanged.countEndOfRIBs(), 1)
	assertEqual(t, "the observer's route count before the late feed", observer.countRoutes(), 0)
	late.sendTable()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	waitForValue(t, "the observer's End-of-RIB count", observer.countEndOfRIBs, 2)
	assertEqual(t, "the observer's announcement count", readState(observer, func(state *speakerState) int { return state.announcedCount }), len(prefixes))
}
