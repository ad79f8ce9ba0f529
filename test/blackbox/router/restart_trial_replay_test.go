//go:build blackbox

package router

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkReplayOfTrial lets a neighbor announce a prefix, send tableSize other routes and withdraw the prefix, all on a trial
// connection whose port is held down for several seconds more. The prefix must never be advertised.
func checkReplayOfTrial(t *testing.T, tableSize int) {
	r := newSerialRouter(t)
	var announcementCount atomic.Int64
	withdrawn := generatePrefixes(tableSize+1, 1)[0]
	observer := r.addSpeaker(64502, speakerOptions{onUpdate: func(update wire.UpdateMessage) {
		if slices.Contains(update.Announced, withdrawn) {
			announcementCount.Add(1)
		}
	}})
	neighbor := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, isTableDeferred: true})
	bfd := neighbor.addBFDPeer(100 * time.Millisecond)
	r.startRouter()
	for failureCount := 1; failureCount <= 2; failureCount++ {
		if failureCount > 1 {
			bfd.setStopped(false)
		}
		waitUntil(t, defaultTimeout, "BFD Up and the session", func() bool { return bfd.isUp() && r.getNeighbor(neighbor).State == "Established" })
		time.Sleep(time.Second)
		bfd.setStopped(true)
		waitForValue(t, "the number of closed sessions", neighbor.countDisconnects, failureCount)
	}
	waitUntil(t, 30*time.Second, "the trial connection", func() bool { return neighbor.isEstablished() && r.getNeighbor(neighbor).State == "OpenConfirm" })
	bfd.setStopped(false)
	neighbor.announcePrefixes(withdrawn)
	neighbor.sendFullFeed(generatePrefixes(0, tableSize))
	neighbor.withdrawPrefixes(withdrawn)
	neighbor.announcePrefixes(generatePrefixes(tableSize, 1)...)
	if state := r.getNeighbor(neighbor).State; state == "Established" {
		t.Fatalf("the session is %s before the end of its input, expected a hold of the port", state)
	}
	waitUntil(t, time.Minute, "the table", func() bool { return observer.countRoutes() == tableSize+1 && observer.getRoute(withdrawn) == nil })
	assertEqual(t, "the number of announcements of the withdrawn prefix", announcementCount.Load(), 0)
}

func TestTrialReplaysNoWithdrawnRoute(t *testing.T)        { checkReplayOfTrial(t, 500_000) }
func TestTrialReplaysNoWithdrawnRouteControl(t *testing.T) { checkReplayOfTrial(t, 0) }
