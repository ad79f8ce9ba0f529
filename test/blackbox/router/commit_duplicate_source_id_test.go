//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkSessionAfterWaitForPortID commits during a recovery. The commit replaces idleCount ports, removes one neighbor,
// and moves a feed to a new port. Once the feed is back, disturb must leave its session and its route alone.
func checkSessionAfterWaitForPortID(t *testing.T, idleCount int, disturb func(r *router)) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	observer, absent := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	removed, feed := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	prefixes := generatePrefixes(0, 2)
	absent.announcePrefixes(prefixes[1])
	setIdlePorts := func(firstLinkIndex int) {
		r.extraPorts = nil
		for index := range idleCount {
			addresses := fields{"address": r.getHost(100, 1), "peer": r.getHost(byte(firstLinkIndex+index/250), byte(1+index%250))}
			r.extraPorts = append(r.extraPorts, fields{"name": fmt.Sprintf("idle-%d-%d", firstLinkIndex, index), "ipv4": addresses, "disabled": true})
		}
	}
	setIdlePorts(101)
	r.startRouter()
	observer.waitForRoute(prefixes[1])
	r.waitUntilReady()
	absent.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	time.Sleep(3 * time.Second)

	setIdlePorts(111)
	removed.isPortOmitted = true
	feed.port["name"] = "moved"
	delete(feed.port, "ipv6")
	feed.neighbor["families"] = []string{"ipv4"}
	waitUntil(t, readinessTimeout, "the commit", func() bool { _, err := r.tryCommand("config", "commit", r.writeConfig()); return err == nil })
	time.Sleep(3 * time.Second)
	waitUntil(t, defaultTimeout, "the feed's session", feed.isEstablished)
	feed.announcePrefixes(prefixes[0])
	observer.waitForRoute(prefixes[0])
	time.Sleep(time.Second)

	notificationCount := feed.countNotifications()
	disturb(r)
	time.Sleep(5 * time.Second)
	if count, deletedCount := feed.countNotifications()-notificationCount, observer.countDeletions(); count != 0 || deletedCount != 0 {
		t.Errorf("the feed got %d NOTIFICATIONs and the observer deleted %d routes, expected 0 and 0", count, deletedCount)
	}
	assertEqual(t, "the port of the feed's prefix", r.getFIB()[prefixes[0]], "moved")
}

func commitDiscardRoute(r *router) {
	r.config["routes"] = []fields{{"prefix": generatePrefixes(9, 1)[0], "discard": true}}
	r.commitConfig()
}

func TestCommitKeepsSessionAfterWaitForPortID(t *testing.T) {
	checkSessionAfterWaitForPortID(t, 600, commitDiscardRoute)
}

func TestCommitKeepsSessionAfterWaitForPortIDControl(t *testing.T) {
	checkSessionAfterWaitForPortID(t, 400, commitDiscardRoute)
}

func TestTakeoverKeepsRoutesAfterWaitForPortID(t *testing.T) {
	checkSessionAfterWaitForPortID(t, 600, (*router).killActive)
}

func TestTakeoverKeepsRoutesAfterWaitForPortIDControl(t *testing.T) {
	checkSessionAfterWaitForPortID(t, 400, (*router).killActive)
}
