//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkReplacementOfRejectedFeed opens the export to an observer during a recovery, in a commit that changes the import
// of the installed feed to installedImport. No config sends the observer a path of the worst feed, which resends first.
func checkReplacementOfRejectedFeed(t *testing.T, installedImport string) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	installed, late, worst := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	observer := r.addSpeaker(64504, speakerOptions{})
	prefixes := generatePrefixes(0, 100)
	r.config["policies"] = fields{
		"low":    []fields{{"set": fields{"local_preference": 50}, "action": "accept"}},
		"lower":  []fields{{"set": fields{"local_preference": 20}, "action": "accept"}},
		"lowest": []fields{{"set": fields{"local_preference": 10}, "action": "accept"}},
	}
	late.neighbor["import"], worst.neighbor["import"], observer.neighbor["export"] = "low", "lowest", "reject"
	for _, feed := range []*speaker{installed, late, worst} {
		feed.announcePrefixes(prefixes...)
	}
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 3*len(prefixes))
	r.waitUntilReady()
	for _, feed := range []*speaker{installed, late} {
		feed.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && installed.countOpens() > 1 && installed.isEstablished() && late.countOpens() > 1 && late.isEstablished()
	})
	waitForValue(t, "the number of resent paths", r.countPaths, len(prefixes))
	installed.neighbor["import"], observer.neighbor["export"] = installedImport, "accept"
	r.commitConfig()
	installed.sendTable()
	time.Sleep(2 * time.Second)
	assertEqual(t, "the observer's route count before the late feed", observer.countRoutes(), 0)
	late.sendTable()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
}

func TestRejectedFeedLeaksNoWorsePath(t *testing.T) { checkReplacementOfRejectedFeed(t, "reject") }
func TestRejectedFeedLeaksNoWorsePathControl(t *testing.T) {
	checkReplacementOfRejectedFeed(t, "lower")
}
