//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// TestProcessorUpgrade follows "Upgrade" without pauses, and requires that no neighbor and no probe notices.
func TestProcessorUpgrade(t *testing.T) {
	r := newSerialRouter(t)
	source := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	receiver := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	prefixes := generatePrefixes(0, 100000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the route count", receiver.countRoutes, len(prefixes))
	stopProbes := startProbes(receiver, source, prefixes[5].Addr())
	for round := range 24 {
		r.waitUntilReady()
		previous := r.getRedundancy()
		standbyPID, _ := r.readPID(processorNames[1-previous.Slot])
		activePID, _ := r.readPID(processorNames[previous.Slot])
		if round%4 == 3 {
			syscall.Kill(activePID, syscall.SIGTERM)
			r.waitForTakeover(previous)
		} else {
			syscall.Kill(standbyPID, syscall.SIGTERM)
			if round%4 != 0 {
				r.waitUntilReady()
			}
			if _, err := r.tryCommand("switchover", "--wait"); err != nil {
				t.Log(round, err)
			} else {
				syscall.Kill(activePID, syscall.SIGTERM)
			}
		}
		time.Sleep(200 * time.Millisecond)
		source.requireFirstSession()
		receiver.requireFirstSession()
	}
	sentCount, receivedCount := stopProbes()
	assertEqual(t, "the received probe count", receivedCount, sentCount)
	assertEqual(t, "the deletion count", receiver.countDeletions(), 0)
}
