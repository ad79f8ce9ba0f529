//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkCommitAroundResend prefers a late feed and opens the export to an observer in one commit during a recovery.
// Neither config sends the observer a path of the installed feed, which resends before or after the commit.
func checkCommitAroundResend(t *testing.T, resendsBeforeCommit, changesInstalledImport bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	installed, late := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	unchanged, observer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	prefixes := generatePrefixes(0, 100)
	installed.announcePrefixes(prefixes...)
	late.announcePrefixes(prefixes...)
	r.config["policies"] = fields{
		"low":  []fields{{"set": fields{"local_preference": 50}, "action": "accept"}},
		"high": []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
	}
	late.neighbor["import"], observer.neighbor["export"] = "low", "reject"
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*len(prefixes))
	r.waitUntilReady()
	for _, feed := range []*speaker{installed, late} {
		feed.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && installed.countOpens() > 1 && installed.isEstablished() && unchanged.countOpens() > 1
	})
	if resendsBeforeCommit {
		installed.sendTable()
		waitForValue(t, "the number of resent routes", unchanged.countNonStaleRoutes, len(prefixes))
	}
	late.neighbor["import"], observer.neighbor["export"] = "high", "accept"
	if changesInstalledImport {
		installed.neighbor["import"] = "low"
	}
	r.commitConfig()
	if !resendsBeforeCommit {
		installed.sendTable()
	}
	time.Sleep(2 * time.Second)
	assertEqual(t, "the observer's route count before the late feed", observer.countRoutes(), 0)
}

func TestCommitAfterResendLeaksNoInstalledPath(t *testing.T) { checkCommitAroundResend(t, true, false) }
func TestCommitAfterResendLeaksNoInstalledPathControl(t *testing.T) {
	checkCommitAroundResend(t, false, false)
}

func TestImportCommitAfterResendLeaksNoInstalledPath(t *testing.T) {
	checkCommitAroundResend(t, true, true)
}
func TestImportCommitAfterResendLeaksNoInstalledPathControl(t *testing.T) {
	checkCommitAroundResend(t, false, true)
}
