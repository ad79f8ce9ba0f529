//go:build blackbox

package record

import (
	"testing"
	"time"
)

// A prefix that both of its sources withdraw during a recovery does not wait for another neighbor's transfer of 10 s.
func TestWithdrawalByTwoSourcesDuringRecovery(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 5001)
	slow, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	best, backup := r.addSpeaker(speakerOptions{card: 2}), r.addSpeaker(speakerOptions{card: 3})
	slow.addStableRoutes(1, 5000, 1)
	best.addStableRoutes(0, 1, 1)
	backup.addStableRoutes(0, 1, 3)
	r.startConverged()
	slow.prefixesPerSecond.Store(500)
	r.killActive()
	time.Sleep(time.Second)
	best.setRoute(0, route{})
	backup.setRoute(0, route{})
	r.waitUntil(3*time.Second, "the withdrawal", func() bool { return !receiver.hasRoute(0) })
}
