//go:build blackbox

package record

import (
	"testing"
	"time"
)

// Without nonstop routing, the first switchover that is accepted after a neighbor's deadline is hitless.
func TestSwitchoverAfterExpiry(t *testing.T)        { runSwitchoverAfterExpiry(t, 0) }
func TestSwitchoverAfterExpiryControl(t *testing.T) { runSwitchoverAfterExpiry(t, 4*time.Second) }

func runSwitchoverAfterExpiry(t *testing.T, delay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 40_000
	r := newRouter(t, false, 120*time.Second, prefixCount)
	expiring, alternative, receiver := r.addSpeaker(speakerOptions{card: 0, restartSeconds: 3}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	expiring.addStableRoutes(0, prefixCount, 1)
	alternative.addStableRoutes(0, prefixCount, 3)
	r.startConverged()
	alternative.prefixesPerSecond.Store(20_000)
	expiring.goOffline(false)
	time.Sleep(2500*time.Millisecond + delay)
	slot := r.findActive()
	for status, deadline := 0, time.Now().Add(10*time.Second); status != 200; time.Sleep(time.Millisecond) {
		if status, _, _ = r.sendRequest(slot, "/v1/switchover", fields{}, 3*time.Second); time.Now().After(deadline) {
			t.Fatalf("the switchover has status %d after 10 s, expected 200", status)
		}
	}
	time.Sleep(3 * time.Second)
	events, _ := receiver.takeEvents()
	deletionCount := 0
	for _, event := range events {
		if !event.next.isPresent {
			deletionCount++
		}
	}
	if deletionCount > 0 {
		t.Errorf("the receiver deleted %d prefixes that have a live path, expected 0", deletionCount)
	}
}
