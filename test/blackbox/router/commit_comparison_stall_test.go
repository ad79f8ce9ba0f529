//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkWithdrawalDuringExportCommit commits a costly export policy for one neighbor. With hasBetterFeed, another feed
// then takes over the best paths. An unrelated withdrawal must reach a neighbor whose export policy is `accept`.
func checkWithdrawalDuringExportCommit(t *testing.T, hasBetterFeed bool) {
	const tableSize = 20_000
	r := newUnindexedRouter(t)
	observer, filtered := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	better, feed, customer := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{}), r.addSpeaker(64501, speakerOptions{})
	prefixes, withdrawn := generatePrefixes(0, tableSize), generatePrefixes(tableSize, 1)[0]
	feed.sendRoutes = func() { feed.sendFullFeed(prefixes) }
	customer.announcePrefixes(withdrawn)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize+1)
	r.waitUntilReady()

	r.config["policies"] = fields{"costly": append(buildCostlyTerms(getIntegerSetting("TERM_COUNT", 2000)), fields{"action": "accept"})}
	filtered.neighbor["export"] = "costly"
	r.commitConfig()
	time.Sleep(500 * time.Millisecond)
	if hasBetterFeed {
		better.sendFullFeed(prefixes)
	}
	time.Sleep(time.Second)
	startTime := time.Now()
	customer.withdrawPrefixes(withdrawn)
	pollCondition(time.Minute, func() bool { return observer.getRoute(withdrawn) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the withdrawal took %v, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
}

func TestWithdrawalDuringExportCommitWithNewFeed(t *testing.T) {
	checkWithdrawalDuringExportCommit(t, true)
}

func TestWithdrawalDuringExportCommitWithNewFeedControl(t *testing.T) {
	checkWithdrawalDuringExportCommit(t, false)
}
