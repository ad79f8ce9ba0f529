//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: 2 s after its deadline, an expired path is withdrawn or replaced at every neighbor.
func TestExpiredPathIsNotAdvertised(t *testing.T) { runExpiredAdvertisement(t, (*router).killActive) }
func TestExpiredPathIsNotAdvertisedWithoutTables(t *testing.T) {
	runExpiredAdvertisement(t, (*router).forceTakeoverWithoutTables)
}
func TestExpiredPathIsNotAdvertisedControl(t *testing.T) {
	runExpiredAdvertisement(t, func(*router) {})
}

func runExpiredAdvertisement(t *testing.T, injectFault func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 4000)
	expiring, alternative, receiver := r.addSpeaker(speakerOptions{card: 0, restartSeconds: 3}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	expiring.addStableRoutes(0, 4000, 1)
	alternative.addStableRoutes(0, 4000, 3)
	r.startConverged()
	alternative.prefixesPerSecond.Store(300)
	expiring.goOffline(false)
	deadline := time.Now().Add(3 * time.Second)
	time.Sleep(2 * time.Second)
	injectFault(r)
	time.Sleep(time.Until(deadline) + 2*time.Second)
	if routeCount := receiver.countRoutesFrom(expiring.index); routeCount > 0 {
		pollCondition(20*time.Second, func() bool { return receiver.countRoutesFrom(expiring.index) == 0 })
		t.Errorf("the receiver has %d expired paths 2 s after the deadline, expected 0; the last one left after %v", routeCount, time.Since(deadline))
	}
}
