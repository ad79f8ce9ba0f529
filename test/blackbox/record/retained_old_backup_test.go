//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// F1: a backup path that its neighbor replaced before a restart does not return from a lagging standby.
func TestReplacedBackupIsNotRetained(t *testing.T)        { runReplacedBackup(t, true) }
func TestReplacedBackupIsNotRetainedControl(t *testing.T) { runReplacedBackup(t, false) }

func runReplacedBackup(t *testing.T, isLagging bool) {
	if !runInNamespace(t) {
		return
	}
	const newVersion = 5000
	r := newRouter(t, true, 120*time.Second, 1000)
	best, restarting, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	restarting.addStableRoutes(0, 1000, 3)
	r.startConverged()
	setRoutes := func(s *speaker, next route) {
		for prefixIndex := range 1000 {
			s.setRoute(prefixIndex, next)
		}
		time.Sleep(150 * time.Millisecond)
	}
	slot, heal := r.findActive(), func() {}
	if isLagging {
		heal = r.cutFabric(slot, 1-slot)
	}
	setRoutes(restarting, route{version: newVersion, pathLength: 5})
	restarting.goOffline(false)
	time.Sleep(100 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	setRoutes(best, route{})
	time.Sleep(2 * time.Second)
	routeCount := receiver.countRoutesFrom(restarting.index)
	receiver.Mutex.Lock()
	defer receiver.Mutex.Unlock()
	if first := receiver.received.Routes[0]; routeCount > 0 && first.version != newVersion {
		t.Errorf("%d paths of the restarting neighbor are advertised, the first as %+v, expected version %d or none", routeCount, first, newVersion)
	}
}
