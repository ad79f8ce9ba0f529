//go:build blackbox

package router

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"
	"time"
)

// checkReplacementOfEveryPort replaces 998 idle ports and a feed's port in one commit, which afterCommit follows.
// The feed's successor has the last of the new ports, for which no ID is free at first. One neighbor stays.
func checkReplacementOfEveryPort(t *testing.T, hasNonstopRouting bool, afterCommit func(r *router)) {
	r := newSerialRouter(t)
	r.setNonstopRouting(hasNonstopRouting)
	observer, oldFeed, newFeed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{isOffline: true})
	prefixes := generatePrefixes(0, 3)
	oldFeed.announcePrefixes(prefixes[0])
	newFeed.announcePrefixes(prefixes[1])
	selectFeed := func(feed *speaker, firstLinkIndex int) {
		oldFeed.isPortOmitted, newFeed.isPortOmitted, r.extraPorts = feed != oldFeed, feed != newFeed, nil
		r.config["routes"] = []fields{{"prefix": prefixes[2], "next_hop": feed.link.peerIPv4}}
		for index := range 998 {
			addresses := fields{"address": r.getHost(100, 1), "peer": r.getHost(byte(firstLinkIndex+index/250), byte(1+index%250))}
			r.extraPorts = append(r.extraPorts, fields{"name": fmt.Sprintf("idle-%d-%d", firstLinkIndex, index), "ipv4": addresses, "disabled": true})
		}
	}
	selectFeed(oldFeed, 101)
	r.startRouter()
	observer.waitForRoute(prefixes[0])
	r.waitUntilReady()

	selectFeed(newFeed, 111)
	newFeed.setOffline(false)
	r.commitConfig()
	afterCommit(r)
	expected := map[netip.Prefix]string{prefixes[1]: "port-3", prefixes[2]: "port-3"}
	waitUntil(t, 30*time.Second, "the routes through the new port", func() bool { return maps.Equal(r.getFIB(), expected) })
	observer.waitForRoute(prefixes[1])
	observer.waitForWithdrawal(prefixes[0])
	r.waitUntilReady()
	r.forceTakeover()
	assertEqual(t, "whether the FIB is unchanged by a takeover", maps.Equal(r.getFIB(), expected), true)
}

func TestReplacementOfEveryPort(t *testing.T) { checkReplacementOfEveryPort(t, true, func(*router) {}) }

func TestReplacementOfEveryPortWithCrash(t *testing.T) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) { checkReplacementOfEveryPort(t, true, crash) })
}
