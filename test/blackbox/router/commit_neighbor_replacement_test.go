//go:build blackbox

package router

import (
	"fmt"
	"maps"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// checkReplacementOfEveryNeighbor renumbers 997 idle dual-stack links, and replaces a feed, in one commit that afterCommit follows.
// All ports keep their IDs, but the new feed is the last of more new neighbors than there are free neighbor IDs.
func checkReplacementOfEveryNeighbor(t *testing.T, afterCommit func(r *router)) {
	const idleCount = 997
	r := newSerialRouter(t)
	observer, oldFeed, newFeed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{isOffline: true})
	prefixes, oldNeighbor, newNeighbor := generatePrefixes(0, 2), oldFeed.neighbor, newFeed.neighbor
	oldFeed.announcePrefixes(prefixes[0])
	newFeed.announcePrefixes(prefixes[1])
	numberLinks := func(firstLinkIndex int) {
		r.extraPorts, r.extraNeighbors = nil, nil
		for index := range idleCount {
			peerIPv4, subnet := r.getHost(byte(firstLinkIndex+index/250), byte(1+index%250)), fmt.Sprintf("2001:db8:%x:%x::", firstLinkIndex, index)
			r.extraPorts = append(r.extraPorts, fields{
				"name": fmt.Sprint("idle-", index), "disabled": true,
				"ipv4": fields{"address": r.getHost(100, 1), "peer": peerIPv4}, "ipv6": fields{"address": subnet + "1", "peer": subnet + "2"},
			})
			r.extraNeighbors = append(r.extraNeighbors, fields{"address": peerIPv4, "as": 64600}, fields{"address": subnet + "2", "as": 64600})
		}
	}
	numberLinks(101)
	newFeed.neighbor = nil
	r.startRouter()
	observer.waitForRoute(prefixes[0])
	r.waitUntilReady()

	numberLinks(111)
	oldFeed.neighbor, newFeed.neighbor = nil, newNeighbor
	newFeed.setOffline(false)
	r.commitConfig()
	afterCommit(r)
	expected := map[netip.Prefix]string{prefixes[1]: "port-3"}
	waitUntil(t, 30*time.Second, "the route of the new neighbor", func() bool { return maps.Equal(r.getFIB(), expected) })
	observer.waitForRoute(prefixes[1])
	observer.waitForWithdrawal(prefixes[0])
	r.waitUntilReady()
	r.forceTakeover()
	assertEqual(t, "whether the FIB is unchanged by a takeover", maps.Equal(r.getFIB(), expected), true)
	assertEqual(t, "whether the old feed is listed", strings.Contains(r.describeCommand("show", "bgp", "summary"), fmt.Sprint(oldNeighbor["address"])), false)
}

func TestReplacementOfEveryNeighbor(t *testing.T) {
	checkReplacementOfEveryNeighbor(t, func(*router) {})
}

func TestReplacementOfEveryNeighborWithCrash(t *testing.T) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) { checkReplacementOfEveryNeighbor(t, crash) })
}
