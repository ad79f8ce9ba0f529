//go:build blackbox

package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var costlyTableSize = getIntegerSetting("COSTLY_TABLE_SIZE", 100_000)

// startCostlyPolicyRouter is loadFeeds for a router without the policy index, whose commit of 3,000 terms takes a minute.
func startCostlyPolicyRouter(t *testing.T, termCount int) (r *router, observer *speaker, feeds []*speaker) {
	r = newUnindexedRouter(t)
	observer, feeds = r.loadFeeds(termCount)
	return r, observer, feeds
}

// startStalledCommitRouter is loadFeeds for a test that bounds a delay. Unless termCount is 1, the policy is also
// the costliest that a commit admits, and the commit's background pass stands still until setPassStalled.
func startStalledCommitRouter(t *testing.T, termCount int) (r *router, observer *speaker, feeds []*speaker) {
	r = newSerialRouter(t)
	r.useFailpointsBinary()
	observer, feeds = r.loadFeeds(termCount)
	if termCount > 1 {
		r.extendPolicyToCostLimit()
		r.setPassStalled(true)
	}
	return r, observer, feeds
}

// extendPolicyToCostLimit adds terms to the policy of loadFeeds, against which every route of a feed is tested, and which
// match none. It leaves one unit for a term of the test, and fails if the router admits a costlier policy.
func (r *router) extendPolicyToCostLimit() {
	const (
		maximumPolicyCost, maximumRouteCost = 64, 128
		// The limit assumes a route through 10 ASes. Nine of them select one term of loadFeeds each, and the tenth is AS 174.
		otherASCost = 9
	)
	buildTerms := func(format string, count int) (terms []fields) {
		for index := range count {
			terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf(format, 900_001+index)}, "action": "reject"})
		}
		return terms
	}
	policies := r.config["policies"].(fields)
	terms := slices.Concat(
		buildTerms("%d", maximumPolicyCost-2), // The last term costs 1, and a test may add one.
		buildTerms("_174_.*%d", maximumRouteCost-maximumPolicyCost-otherASCost),
		policies["from-transit"].([]fields))
	policies["from-transit"] = append(buildTerms("_174_.*%d$", 2), terms...)
	expected := fmt.Sprintf("cost %d units, but the limit is %d", maximumRouteCost+1, maximumRouteCost)
	if _, err := r.tryCommand("config", "check", r.writeConfig()); err == nil || !strings.Contains(err.Error(), expected) {
		r.t.Fatalf("the check of the policy with two more terms returns %v, expected %q", err, expected)
	}
	policies["from-transit"] = terms
}

// loadFeeds starts r with 20 feeds of the same prefixes, of which the first is the best. It then edits
// r.config so that they import through a policy of termCount as_path terms, which changes no route.
func (r *router) loadFeeds(termCount int) (observer *speaker, feeds []*speaker) {
	t := r.t
	r.setGracePeriod(5 * time.Second)
	observer = r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, costlyTableSize)
	for index := range 20 {
		feed := r.addSpeaker(uint32(64600+index), speakerOptions{restartTime: time.Second})
		feed.neighbor["export"], feed.sendRoutes = "reject", func() { feed.sendFullFeed(prefixes) }
		feeds = append(feeds, feed)
	}
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, costlyTableSize*len(feeds))
	waitForValue(t, "the observer's route count", observer.countRoutes, costlyTableSize)
	r.waitUntilReady()
	var terms []fields
	for index := range termCount {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+index)}, "action": "reject"})
	}
	r.config["policies"] = fields{"from-transit": append(terms, fields{"action": "accept"})}
	for _, feed := range feeds {
		feed.neighbor["import"] = "from-transit"
	}
	return observer, feeds
}

// startCommit commits r.config without waiting for the command, and returns after 2 s.
func (r *router) startCommit(options ...string) {
	go r.tryCommand(append([]string{"config", "commit", r.writeConfig()}, options...)...)
	time.Sleep(2 * time.Second)
}
