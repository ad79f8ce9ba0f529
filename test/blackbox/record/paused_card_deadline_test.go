//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: a deadline that starts while a card is paused is not late on that card.
func TestDeadlineStartsDuringCardPause(t *testing.T) {
	runDeadlineInPause(t, 700*time.Millisecond, 3*time.Second)
}
func TestDeadlineAndOutageStartDuringCardPause(t *testing.T) {
	runDeadlineInPause(t, 2*time.Second, 500*time.Millisecond)
}
func TestDeadlineStartsDuringCardPauseControl(t *testing.T) { runDeadlineInPause(t, 0, 3*time.Second) }

func runDeadlineInPause(t *testing.T, pauseDuration, crashDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	const pausedCard = 7
	r := newRouter(t, true, 120*time.Second, 1000)
	expiring := r.addSpeaker(speakerOptions{restartSeconds: 4})
	expiring.addStableRoutes(0, 1000, 1)
	r.startConverged()
	time.AfterFunc(pauseDuration, r.pauseMember(2+pausedCard))
	expiring.goOffline(false)
	deadline := time.Now().Add(4 * time.Second)
	time.Sleep(crashDelay)
	r.killBothProcessors()
	time.Sleep(time.Until(deadline) + 350*time.Millisecond)
	if entryCount := r.countFIBEntries(pausedCard, expiring); entryCount > 0 {
		t.Errorf("card %d has %d stale routes 0.35 s after the deadline, expected 0", pausedCard, entryCount)
	}
}
