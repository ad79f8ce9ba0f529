//go:build blackbox

package record

import (
	"slices"
	"testing"
	"time"
)

// P3: a card that is cut off during a switchover keeps no connection without a processor after its return.
// The window is a few milliseconds, so each round cuts three cards at other times.
func TestCardCutDuringSwitchover(t *testing.T) { runCutDuringSwitchover(t, 0) }
func TestCardCutDuringSwitchoverControl(t *testing.T) {
	runCutDuringSwitchover(t, 500*time.Millisecond)
}

func runCutDuringSwitchover(t *testing.T, minDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 60*time.Second, 9000)
	source := r.addSpeaker(speakerOptions{card: 7})
	source.addStableRoutes(100, 8900, 1)
	for card := range 3 {
		r.addSpeaker(speakerOptions{card: card, holdSeconds: 90})
	}
	r.startConverged()
	for round := range 6 {
		r.waitUntil(30*time.Second, "readiness", r.isReady)
		go r.sendRequest(r.findActive(), "/v1/switchover", fields{}, 3*time.Second)
		for card := range 3 {
			time.AfterFunc(minDelay+time.Duration(round+4*card)*time.Millisecond, func() {
				peers := slices.Delete([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 2+card, 3+card)
				time.AfterFunc(6300*time.Millisecond, r.cutFabric(2+card, peers...))
			})
		}
		time.Sleep(minDelay + 6500*time.Millisecond)
		source.addStableRoutes(round, 1, 1)
		for _, s := range r.speakers[1:] {
			if delay := measureDelay(70*time.Second, func() bool { return s.hasRoute(round) }); delay > 10*time.Second {
				t.Fatalf("round %d: speaker %d got a new route %v after its card's return, expected at most 10 s", round, s.index, delay)
			}
		}
	}
}
