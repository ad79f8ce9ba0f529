//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runRecoveryAfterCacheRemoval has two feeds. The first one is best only while the cache makes its routes valid, and the second
// one's routes have a shorter path. One commit removes the cache and lets the observer have the first feed's routes,
// which are then no longer best. So neither revision sends the observer anything. Both processors die after crashDelay,
// and the second feed resends its table 2 s after the first.
func runRecoveryAfterCacheRemoval(t *testing.T, crashDelay time.Duration) {
	const prefixCount, validAS = 300_000, 64999
	r := newSerialRouter(t)
	r.setGracePeriod(2 * time.Minute)
	cache := r.addScriptedCache()
	validFeed, shortFeed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	observer := r.addSpeaker(64503, speakerOptions{})
	policies := r.config["policies"].(fields)
	policies["prefer-valid"] = []fields{
		{
			"match": fields{"rpki": "valid"}, "action": "accept",
			"set": fields{"local_preference": 200, "add_communities": []string{"64500:1"}},
		},
		{"set": fields{"add_communities": []string{"64500:1"}}, "action": "accept"},
	}
	policies["first-feed"] = []fields{{"match": fields{"communities": []string{"64500:1"}}, "action": "accept"}}
	validFeed.neighbor["import"], validFeed.neighbor["export"], shortFeed.neighbor["export"] = "prefer-valid", "reject", "reject"
	observer.neighbor["export"] = "reject"
	prefixes := generatePrefixes(0, prefixCount)
	validFeed.announceRoutes(validFeed.buildAttributes(wire.AFIIPv4, validAS), prefixes...)
	shortFeed.announcePrefixes(prefixes...)
	cache.addRecords(validAS, prefixes...)
	r.startRouter()
	r.waitForRPKIRecordCount(prefixCount)
	time.Sleep(3 * time.Second)
	r.waitUntilReady()
	assertEqual(t, "the port of the last prefix", r.getFIB()[prefixes[prefixCount-1]], "port-1")

	shortFeed.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	delete(r.config, "rpki")
	observer.neighbor["export"] = "first-feed"
	r.commitConfig()
	time.Sleep(crashDelay)
	r.killBothProcessors()
	for _, s := range r.speakers {
		waitUntil(t, defaultTimeout, "a second session", func() bool { return s.countDisconnects() > 0 && s.isEstablished() })
	}
	time.Sleep(2 * time.Second)
	shortFeed.sendTable()
	waitUntil(t, defaultTimeout, "the second End-of-RIB", func() bool { return observer.countEndOfRIBs() > 1 })
	announcedCount := readState(observer, func(state *speakerState) int { return state.announcedCount })
	assertEqual(t, "the number of routes announced to the observer", announcedCount, 0)
}

// TestRecoveryAfterCacheRemovalDoesNotLeak checks that the caches count as a part of a revision's import rules.
func TestRecoveryAfterCacheRemovalDoesNotLeak(t *testing.T) { runRecoveryAfterCacheRemoval(t, 0) }

// TestRecoveryAfterCacheRemovalDoesNotLeakControl lets the cards get the result of the commit.
func TestRecoveryAfterCacheRemovalDoesNotLeakControl(t *testing.T) {
	runRecoveryAfterCacheRemoval(t, 5*time.Second)
}
