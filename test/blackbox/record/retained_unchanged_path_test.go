//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: one change that the standby has missed does not cost a restarting neighbor its unchanged paths.
func TestUnchangedThirdPathIsRetained(t *testing.T)        { runUnchangedThirdPath(t, true) }
func TestUnchangedThirdPathIsRetainedControl(t *testing.T) { runUnchangedThirdPath(t, false) }

func runUnchangedThirdPath(t *testing.T, changesOnePrefix bool) {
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
	slot := r.findActive()
	heal := r.cutFabric(slot, 1-slot)
	if changesOnePrefix {
		restarting.setRoute(0, route{})
	}
	time.Sleep(150 * time.Millisecond)
	restarting.goOffline(false)
	time.Sleep(100 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	for prefixIndex := range 1000 {
		best.setRoute(prefixIndex, route{})
		backup.setRoute(prefixIndex, route{})
	}
	time.Sleep(2 * time.Second)
	if routeCount := receiver.countRoutesFrom(restarting.index); routeCount < 999 {
		t.Errorf("%d retained paths are advertised and %d installed, expected at least 999", routeCount, r.countFIBEntries(3, restarting))
	}
}
