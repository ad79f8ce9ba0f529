//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkExpiryDuringEvaluation lets the best feed miss its Restart Time of 1 s while a commit is evaluated.
func checkExpiryDuringEvaluation(t *testing.T, termCount int) {
	r, observer, feeds := startStalledCommitRouter(t, termCount)
	r.commitConfig()
	time.Sleep(2 * time.Second)
	if termCount > 1 {
		r.requireUnfinishedCommit()
	}
	feeds[0].disconnectSession()
	time.Sleep(8 * time.Second)
	advertisedCount, installedCount := r.countFeedRoutes(feeds[0], observer)
	assertEqual(t, "the number of expired routes advertised 7 s after the deadline", advertisedCount, 0)
	assertEqual(t, "the number of expired routes in the FIB 7 s after the deadline", installedCount, 0)
}

func (r *router) countFeedRoutes(feed, observer *speaker) (advertisedCount, installedCount int) {
	for _, prefix := range generatePrefixes(0, costlyTableSize) {
		if path, _ := wire.ParseASPath(4, observer.getRoute(prefix)[wire.AttributeASPath].Value); len(path) > 1 && path[1] == feed.as {
			advertisedCount++
		}
	}
	for _, port := range r.getFIB() {
		if port == feed.port["name"] {
			installedCount++
		}
	}
	return advertisedCount, installedCount
}

func TestExpiryDuringEvaluation(t *testing.T)        { checkExpiryDuringEvaluation(t, 3000) }
func TestExpiryDuringEvaluationControl(t *testing.T) { checkExpiryDuringEvaluation(t, 1) }

// checkEventsAfterChangedExport also makes the observer's export depend on a tag of the new import, so that a mix of
// the configs withdraws routes. The best feed then ends with a Cease, and the observer restarts.
func checkEventsAfterChangedExport(t *testing.T, termCount int) {
	r, observer, feeds := startStalledCommitRouter(t, termCount)
	policies := r.config["policies"].(fields)
	policies["from-transit"] = append([]fields{{"set": fields{"add_communities": []string{"64500:1"}}}}, policies["from-transit"].([]fields)...)
	policies["tagged"], observer.neighbor["export"] = []fields{{"match": fields{"communities": []string{"64500:1"}}, "action": "accept"}}, "tagged"
	r.commitConfig()
	if termCount > 1 {
		r.requireUnfinishedCommit()
	}
	feeds[0].setOffline(true)
	r.runCommand("clear", "bgp", feeds[0].link.peerIPv4.String(), "hard")
	time.Sleep(3 * time.Second)
	advertisedCount, installedCount := r.countFeedRoutes(feeds[0], observer)
	assertEqual(t, "the number of lost routes advertised after 3 s", advertisedCount, 0)
	assertEqual(t, "the number of lost routes in the FIB after 3 s", installedCount, 0)

	observer.disconnectSession()
	observer.setOffline(false)
	waitForValue(t, "the observer's OPEN count", observer.countOpens, 2)
	pollCondition(5*time.Second, func() bool { return observer.countEndOfRIBs() == 2 })
	assertEqual(t, "the number of routes resent within the grace period", observer.countNonStaleRoutes(), costlyTableSize)
	assertEqual(t, "the End-of-RIB count", observer.countEndOfRIBs(), 2)
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
}

func TestChangedExportDuringEvaluation(t *testing.T)        { checkEventsAfterChangedExport(t, 3000) }
func TestChangedExportDuringEvaluationControl(t *testing.T) { checkEventsAfterChangedExport(t, 1) }

// checkRoutesOfEndedFeed expects that none is forwarded or, with checksAdvertisement, advertised 4 s after endFeed.
func checkRoutesOfEndedFeed(t *testing.T, checksAdvertisement bool, endFeed func(*router, *speaker)) {
	r, observer, feeds := startStalledCommitRouter(t, 3000)
	endFeed(r, feeds[0])
	time.Sleep(4 * time.Second)
	if advertisedCount, installedCount := r.countFeedRoutes(feeds[0], observer); checksAdvertisement {
		assertEqual(t, "the number of its routes that are advertised", advertisedCount, 0)
	} else {
		assertEqual(t, "the number of its routes in the FIB", installedCount, 0)
	}
}

func removeFeed(r *router, feed *speaker) {
	feed.neighbor = nil
	r.commitConfig()
}

func TestRemovedFeedLeavesFIBDuringEvaluation(t *testing.T) {
	checkRoutesOfEndedFeed(t, false, removeFeed)
}
func TestRemovedFeedIsReplacedDuringEvaluation(t *testing.T) {
	checkRoutesOfEndedFeed(t, true, removeFeed)
}

func TestLostFeedIsReplacedDuringInheritedEvaluation(t *testing.T) {
	checkRoutesOfEndedFeed(t, true, func(r *router, feed *speaker) {
		activeName := r.getActiveProcessorName()
		r.commitConfig()
		r.killProcesses(activeName)
		waitUntil(t, defaultTimeout, "a successor", func() bool { return r.getActiveProcessorName() != activeName })
		r.requireUnfinishedCommit()
		feed.setOffline(true)
		r.runCommand("clear", "bgp", feed.link.peerIPv4.String(), "hard")
	})
}
