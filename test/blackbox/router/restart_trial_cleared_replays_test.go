//go:build blackbox

package router

import (
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkClearedReplays lets each of several neighbors announce a prefix, send other UPDATEs and withdraw the prefix on a trial
// connection. With isCleared, a graceful clear interrupts the import of that buffered input. No such prefix may be advertised.
func checkClearedReplays(t *testing.T, isCleared bool) {
	const neighborCount, roundCount = 24, 150
	r := newSerialRouter(t)
	withdrawn, prefixes := generatePrefixes(0, neighborCount), generatePrefixes(neighborCount, 5000)
	announcementCount := 0 // The observer's mutex guards it.
	observer := r.addSpeaker(64501, speakerOptions{onUpdate: func(update wire.UpdateMessage) {
		for _, prefix := range update.Announced {
			if slices.Contains(withdrawn, prefix) {
				announcementCount++
			}
		}
	}})
	var bfdPeers []*bfdPeer
	for index := range neighborCount {
		neighbor := r.addSpeaker(uint32(64600+index), speakerOptions{})
		neighbor.neighbor["export"], bfdPeers = "reject", append(bfdPeers, neighbor.addBFDPeer(300*time.Millisecond))
	}
	neighbors := r.speakers[1:]
	setBFDStopped := func(isStopped bool) {
		for _, peer := range bfdPeers {
			peer.setStopped(isStopped)
		}
	}
	r.startRouter()
	for range 2 {
		setBFDStopped(false)
		for index, neighbor := range neighbors {
			waitUntil(t, defaultTimeout, "BFD Up and the session", func() bool { return bfdPeers[index].isUp() && neighbor.isEstablished() })
		}
		time.Sleep(1500 * time.Millisecond)
		setBFDStopped(true)
		for _, neighbor := range neighbors {
			waitForValue(t, "whether the session is established", neighbor.isEstablished, false)
		}
	}
	for _, neighbor := range neighbors {
		waitUntil(t, 30*time.Second, "the trial connection", neighbor.isEstablished)
		neighbor.setOffline(true)
	}
	setBFDStopped(false)
	var senders sync.WaitGroup
	for index, neighbor := range neighbors {
		senders.Go(func() {
			neighbor.announcePrefixes(withdrawn[index])
			for range roundCount {
				neighbor.sendFullFeed(prefixes)
				time.Sleep(5 * time.Millisecond)
			}
			neighbor.withdrawPrefixes(withdrawn[index])
		})
	}
	senders.Wait()
	time.Sleep(500 * time.Millisecond)
	for _, neighbor := range neighbors {
		if state := r.getNeighbor(neighbor).State; state != "OpenConfirm" {
			t.Fatalf("a session is %s after the end of its input, expected OpenConfirm", state)
		}
	}
	waitUntil(t, 30*time.Second, "the end of the holds", func() bool { return r.getNeighbor(neighbors[neighborCount/2]).State == "Established" })
	if isCleared {
		r.tryCommand("clear", "bgp", "all", "graceful") // It fails for the sessions that are still on trial, and clears the others.
	}
	time.Sleep(5 * time.Second)
	assertEqual(t, "whether the observer was cleared", observer.countDisconnects() > 0, isCleared)
	assertEqual(t, "the number of announcements of withdrawn prefixes", readState(observer, func(*speakerState) int { return announcementCount }), 0)
}

// P3: an interrupted replay advertises no route that its neighbor has withdrawn.
func TestClearedReplays(t *testing.T)        { checkClearedReplays(t, true) }
func TestClearedReplaysControl(t *testing.T) { checkClearedReplays(t, false) }
