//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// F1: a path that a neighbor withdrew before its restart does not return from a lagging standby.
func TestWithdrawnPathIsNotRetained(t *testing.T)        { runWithdrawnPath(t, true) }
func TestWithdrawnPathIsNotRetainedControl(t *testing.T) { runWithdrawnPath(t, false) }

func runWithdrawnPath(t *testing.T, isLagging bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	best, backup := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	restarting, receiver := r.addSpeaker(speakerOptions{card: 2}), r.addSpeaker(speakerOptions{card: 3})
	best.addStableRoutes(0, 1000, 1)
	backup.addStableRoutes(0, 1000, 3)
	restarting.addStableRoutes(0, 1000, 5)
	r.startConverged()
	withdrawRoutes := func(s *speaker) {
		for prefixIndex := range 1000 {
			s.setRoute(prefixIndex, route{})
		}
		time.Sleep(150 * time.Millisecond)
	}
	slot, heal := r.findActive(), func() {}
	if isLagging {
		heal = r.cutFabric(slot, 1-slot)
	}
	withdrawRoutes(restarting)
	restarting.goOffline(false)
	time.Sleep(100 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	withdrawRoutes(best)
	withdrawRoutes(backup)
	time.Sleep(2 * time.Second)
	if routeCount := receiver.countRoutesFrom(restarting.index); routeCount > 0 {
		t.Errorf("%d withdrawn paths are advertised and %d installed, expected 0", routeCount, r.countFIBEntries(3, restarting))
	}
}
