//go:build blackbox

package router

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	filterTermCount = flag.Int("filter-terms", 300, "AS-path terms in TestImportPolicyCommitStallsSelection")
	filterFeedCount = flag.Int("filter-feeds", 60, "full tables in TestImportPolicyCommitStallsSelection")
)

// TestImportPolicyCommitStallsSelection commits an import policy of AS-path terms, which is within
// the documented budget and rejects one prefix, for several full tables. Until the commit has succeeded and
// that prefix is withdrawn, a neighbor whose policy is unchanged announces and withdraws another prefix.
func TestImportPolicyCommitStallsSelection(t *testing.T) { runFilterCommit(t, *filterTermCount) }

// TestImportPolicyCommitStallsSelectionControl commits a policy with one such term.
func TestImportPolicyCommitStallsSelectionControl(t *testing.T) { runFilterCommit(t, 1) }

func buildPathFilter(termCount int) (terms []fields) {
	for index := range termCount {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+index)}, "action": "reject"})
	}
	return append(terms, fields{"action": "accept"})
}

func (r *router) getProcessorPIDs() (pids [2]int) {
	for slot, name := range processorNames {
		pids[slot], _ = r.readPID(name)
	}
	return pids
}

// measurePropagation returns the longer time that an announcement and its withdrawal take, at most timeout.
func measurePropagation(sender, observer *speaker, timeout time.Duration) time.Duration {
	prefix, start := netip.MustParsePrefix("198.51.100.0/24"), time.Now()
	sender.announcePrefixes(prefix)
	pollCondition(timeout, func() bool { return observer.getRoute(prefix) != nil })
	announcementDelay, start := time.Since(start), time.Now()
	sender.withdrawPrefixes(prefix)
	pollCondition(timeout, func() bool { return observer.getRoute(prefix) == nil })
	return max(announcementDelay, time.Since(start))
}

// exportOnlyProbePrefix gives observer an export policy that passes only the prefix of measurePropagation and extraPrefixes.
func (r *router) exportOnlyProbePrefix(observer *speaker, extraPrefixes ...netip.Prefix) {
	r.config["prefix_lists"] = fields{"probe": append([]netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}, extraPrefixes...)}
	r.config["policies"] = fields{"probe": []fields{{"match": fields{"prefix_list": "probe"}, "action": "accept"}}}
	observer.neighbor["export"] = "probe"
}

func runFilterCommit(t *testing.T, termCount int) {
	const prefixCount, delayLimit, policyTimeout = 1_000_000, 5 * time.Second, 8 * time.Minute
	rejectedPrefix := netip.MustParsePrefix("203.0.113.0/24")
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	prefixes := generatePrefixes(0, prefixCount)
	var feeds []*speaker
	for index := range *filterFeedCount {
		feed := r.addSpeaker(uint32(64510+index), speakerOptions{})
		feed.neighbor["export"], feed.sendRoutes = "reject", func() { feed.sendFullTable(prefixes) }
		feed.announceRoutes(feed.buildAttributes(wire.AFIIPv4, uint32(200_000+termCount)), rejectedPrefix) // matches the last AS-path term
		feeds = append(feeds, feed)
	}
	sender, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	sender.neighbor["export"] = "reject"
	r.exportOnlyProbePrefix(observer, rejectedPrefix)
	r.startRouter()
	r.waitForPathCount(2*time.Minute, len(feeds)*(prefixCount+1))
	observer.waitForRoute(rejectedPrefix)
	r.waitUntilIdle()
	r.waitUntilReady()
	pids := r.getProcessorPIDs()

	r.config["policies"].(fields)["filter"] = buildPathFilter(termCount)
	for _, feed := range feeds {
		feed.neighbor["import"] = "filter"
	}
	start, committed := time.Now(), make(chan error, 1)
	go func() {
		_, err := r.tryCommand("config", "commit", r.writeConfig(), "--timeout", policyTimeout.String())
		committed <- err
	}()
	isApplied := func() bool { return observer.getRoute(rejectedPrefix) == nil }
	var maxDelay time.Duration
	for (len(committed) == 0 || !isApplied() || time.Since(start) < 10*time.Second) && time.Since(start) < policyTimeout && maxDelay <= delayLimit {
		maxDelay = max(maxDelay, measurePropagation(sender, observer, 2*time.Minute))
	}
	t.Logf("the longest propagation in %v took %v", time.Since(start), maxDelay)
	if maxDelay > delayLimit {
		t.Errorf("a change of an unrelated neighbor took %v, expected at most %v", maxDelay, delayLimit)
	} else if !isApplied() {
		t.Errorf("the observer has %v after %v, expected the new policy to reject it", rejectedPrefix, policyTimeout)
	}
	if err := <-committed; err != nil {
		t.Errorf("the commit failed, expected success: %v", err)
	}
	assertEqual(t, "the pids of the processors", r.getProcessorPIDs(), pids)
	assertEqual(t, "the number of the observer's closed sessions", observer.countDisconnects(), 0)
	if t.Failed() {
		r.logWarnings(3)
	}
}

// TestLongSelectionKillsStandby flushes the preferred one of two full tables. The other has an import
// policy of 1,000 AS-path terms, and groups its prefixes differently.
func TestLongSelectionKillsStandby(t *testing.T) { runFlushWithFilter(t, 1000) }

// TestLongSelectionKillsStandbyControl has 100 terms.
func TestLongSelectionKillsStandbyControl(t *testing.T) { runFlushWithFilter(t, 100) }

func runFlushWithFilter(t *testing.T, termCount int) {
	const prefixCount = 1_000_000
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	preferred, other := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{})
	r.config["policies"] = fields{"filter": buildPathFilter(termCount), "prefer": []fields{{"set": fields{"local_preference": 200}, "action": "accept"}}}
	preferred.neighbor["import"], other.neighbor["import"] = "prefer", "filter"
	preferred.neighbor["export"], other.neighbor["export"] = "reject", "reject"
	r.startRouter()
	prefixes := generatePrefixes(0, prefixCount)
	preferred.sendFullTable(prefixes)
	r.waitForPathCount(time.Minute, prefixCount)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(prefixes), func(a, b int) { prefixes[a], prefixes[b] = prefixes[b], prefixes[a] })
	other.sendFullTable(prefixes)
	r.waitForPathCount(time.Minute, 2*prefixCount)
	r.waitUntilIdle()
	r.waitUntilReady()
	pids, start := r.getProcessorPIDs(), time.Now()
	preferred.disconnectSession()
	r.waitForPathCount(time.Minute, prefixCount)
	r.waitUntilIdle()
	t.Logf("the active processor was idle after %v", time.Since(start))
	if pollCondition(time.Until(start.Add(35*time.Second)), func() bool { return r.getProcessorPIDs() != pids }) {
		t.Errorf("after %v the pids of the processors are %v, expected %v", time.Since(start), r.getProcessorPIDs(), pids)
		r.logWarnings(5)
	}
}
