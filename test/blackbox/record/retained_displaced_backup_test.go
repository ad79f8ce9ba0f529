//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: a resending neighbor keeps its paths although another neighbor became their backup just before a crash.
func TestDisplacedBackupIsRetained(t *testing.T)        { runDisplacedBackup(t, true) }
func TestDisplacedBackupIsRetainedControl(t *testing.T) { runDisplacedBackup(t, false) }

func runDisplacedBackup(t *testing.T, isLagging bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	best, backup := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	restarting, receiver := r.addSpeaker(speakerOptions{card: 2}), r.addSpeaker(speakerOptions{card: 3})
	best.addStableRoutes(0, 1000, 1)
	restarting.addStableRoutes(0, 1000, 5)
	r.startConverged()
	setRoutes := func(s *speaker, next route) {
		for prefixIndex := range 1000 {
			s.setRoute(prefixIndex, next)
		}
	}
	restarting.sendPauseCount.Add(1)
	restarting.closeSession(true, false)
	time.Sleep(time.Second)
	slot, heal := r.findActive(), func() {}
	if isLagging {
		heal = r.cutFabric(slot, 1-slot)
	}
	setRoutes(backup, route{version: 5000, pathLength: 3})
	time.Sleep(300 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	setRoutes(best, route{})
	setRoutes(backup, route{})
	r.waitUntil(3*time.Second, "the retained paths", func() bool { return receiver.countRoutesFrom(restarting.index) == 1000 })
}
