//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: a card whose pause outlasts a neighbor's whole restart keeps and restores none of its routes.
func TestDeadlinePassesDuringCardPause(t *testing.T)        { runWholeRestartInPause(t, true) }
func TestDeadlinePassesDuringCardPauseControl(t *testing.T) { runWholeRestartInPause(t, false) }

func runWholeRestartInPause(t *testing.T, isPaused bool) {
	if !runInNamespace(t) {
		return
	}
	const pausedCard = 7
	resume := func() {}
	r := newRouter(t, true, 120*time.Second, 1000)
	expiring := r.addSpeaker(speakerOptions{card: 2, restartSeconds: 4})
	expiring.addStableRoutes(0, 1000, 1)
	if r.startConverged(); isPaused {
		resume = r.pauseMember(2 + pausedCard)
	}
	expiring.goOffline(false)
	deadline := time.Now().Add(4 * time.Second)
	time.Sleep(500 * time.Millisecond)
	release := r.killBothProcessors()
	time.Sleep(time.Until(deadline) + 1500*time.Millisecond)
	resume()
	time.Sleep(2 * time.Second)
	if entryCount := r.countFIBEntries(pausedCard, expiring); entryCount > 0 {
		t.Errorf("card %d has %d stale routes 2 s after its pause and 3.5 s after the deadline, expected 0", pausedCard, entryCount)
	}
	release()
	r.waitUntil(10*time.Second, "the takeover", func() bool { return r.findActive() >= 0 })
	time.Sleep(time.Second)
	for card := range cardCount {
		if entryCount := r.countFIBEntries(card, expiring); entryCount > 0 {
			t.Errorf("card %d has %d expired routes after the takeover, expected 0", card, entryCount)
		}
	}
}
