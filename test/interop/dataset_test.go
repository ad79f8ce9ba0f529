//go:build interop

package interop

import (
	"flag"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/workload"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/mrt"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

var measureFullTable = flag.Bool("full-table", false, "measure a switchover with full-table helpers")

func TestSwitchoverWithFullTableHelper(t *testing.T) {
	if !*measureFullTable {
		t.Skip("this measurement runs only with -full-table")
	}
	prefixes, err := workload.ReadPrefixFile(testutil.FindDataset(t, "prefixes/full-table.txt.gz"))
	testbed.RequireNoError(t, err)
	for _, d := range []daemon{bird, frr} {
		t.Run(d.name, func(t *testing.T) {
			c := startChain(t, d, chainSettings{BFDFamily: "ipv4", sourcePrefixes: prefixes})
			c.waitForBFD()
			c.source.holdTransfer()
			c.source.releaseTransfer(vanishingCount)
			active, killTime := c.router.WaitUntilReady(), time.Now()
			c.router.SignalProcessor(active.Slot, syscall.SIGKILL)
			for _, event := range c.router.WaitForTakeover(active.Epoch).Recovery.Timeline {
				t.Logf("%s after %v", event.Name, event.Time.Sub(killTime))
			}
			c.checkHitless()
			for _, speaker := range c.monitor.speakers {
				observed := speaker.getObservation()
				t.Logf("monitor holds %d %s routes and saw the sweep after %v",
					observed.routeCount, speaker.family, observed.withdrawals[vanishingCount-1].time.Sub(killTime))
			}
		})
	}
}

func TestBestPathsMatchBIRD(t *testing.T) {
	t.Parallel()
	feeds, prefixCount := readFullFeeds(t, testutil.FindDataset(t, "rib/rrc07-20100101.mrt.gz"))
	if len(feeds) != 5 {
		t.Fatalf("the dump has %d full feeds, expected 5", len(feeds))
	}
	routerNamespace, birdNamespace := testbed.NewNamespace(t, "router"), testbed.NewNamespace(t, "bird")
	links, routerMonitor := attachFeeds(routerNamespace, feeds)
	_, birdMonitor := attachFeeds(birdNamespace, feeds)
	r := testbed.StartRouter(routerNamespace, renderTemplate(t, "best-paths-router.yaml", links))
	birdNamespace.WriteFile(bird.configFile, renderTemplate(t, "best-paths-bird.conf", links))
	birdNamespace.Start("bird.log", bird.getCommand(birdNamespace)...)

	waitForEqualPaths := func() {
		testbed.WaitForResult(r, "every session is synchronized", func(summary api.BGPSummary) bool {
			return len(slices.DeleteFunc(summary.Neighbors, isSynchronized)) == 0
		}, "show", "bgp", "summary")
		testbed.WaitUntil(t, "nsfr and BIRD export the same path for every prefix", func() bool {
			return routerMonitor.getObservation().routeCount == prefixCount && maps.Equal(routerMonitor.getRoutes(), birdMonitor.getRoutes())
		})
	}
	waitForEqualPaths()
	before := routerMonitor.getObservation()
	r.WaitForTakeover(r.SignalActive(syscall.SIGKILL))
	waitForEqualPaths()
	if after := routerMonitor.getObservation(); after.changeCount != before.changeCount || len(after.withdrawals) > 0 {
		t.Errorf("the switchover changed %d routes and withdrew %d", after.changeCount-before.changeCount, len(after.withdrawals))
	}
	t.Logf("%d best paths are equal before and after the switchover", prefixCount)
}

// recordedFeed is the IPv4 table of one peer of a route collector.
type recordedFeed struct {
	peer                 mrt.Peer
	routeCount           int
	prefixesByAttributes map[string][]route.Prefix
}

// readFullFeeds tags each route with a large community that names its feed, so
// that equal attributes imply the same best path.
func readFullFeeds(t *testing.T, path string) (feeds []*recordedFeed, prefixCount int) {
	const fullFeedSize = 300_000
	feedsByPeer := map[mrt.Peer]*recordedFeed{}
	_, err := mrt.ReadFile(path, func(entry *mrt.Entry) error {
		if entry.Prefix.Family != route.IPv4 {
			return nil
		}
		feed := feedsByPeer[entry.Peer]
		if feed == nil {
			feed = &recordedFeed{peer: entry.Peer, prefixesByAttributes: map[string][]route.Prefix{}}
			feedsByPeer[entry.Peer], feeds = feed, append(feeds, feed)
		}
		attributes, address := *entry.Attributes, entry.Peer.Address.As16()
		attributes.LargeCommunities = address[4:]
		block := string(attributes.Append(nil, true))
		feed.prefixesByAttributes[block] = append(feed.prefixesByAttributes[block], entry.Prefix)
		feed.routeCount++
		return nil
	})
	testbed.RequireNoError(t, err)
	feeds = slices.DeleteFunc(feeds, func(feed *recordedFeed) bool { return feed.routeCount < fullFeedSize })
	var prefixes []route.Prefix
	for _, feed := range feeds {
		for block, group := range feed.prefixesByAttributes {
			// Both routers treat a path with an AS_SET as withdrawn.
			if (&bgp.Parser{FourByteAS: true, LocalAS: routerAS}).ParseAttributes([]byte(block), false, new(bgp.Attributes)) == nil {
				prefixes = append(prefixes, group...)
			}
		}
	}
	slices.SortFunc(prefixes, route.Prefix.Compare)
	return feeds, len(slices.Compact(prefixes))
}

// attachFeeds connects a speaker for each feed to the router in n, and a monitor
// on the first link.
func attachFeeds(n *testbed.Namespace, feeds []*recordedFeed) (links []link, monitor *speaker) {
	neighbors := testbed.NewNamespace(n.T, "neighbors")
	links = []link{newLink(0, n, neighbors, monitorAS)}
	monitor = startSpeaker(neighbors, links[0], route.IPv4, links[0].Remote[route.IPv4], routerAS)
	monitor.releaseTransfer(nil)
	for _, feed := range feeds {
		l := newLink(len(links), n, neighbors, feed.peer.AS)
		var updates []byte
		for attributes, prefixes := range feed.prefixesByAttributes {
			updates = bgp.AppendAnnouncements(updates, l.Remote[route.IPv4], []byte(attributes), prefixes, bgp.MaxMessageLength)
		}
		startSpeaker(neighbors, l, route.IPv4, feed.peer.RouterID, routerAS).releaseTransfer(updates)
		links = append(links, l)
	}
	return links, monitor
}
