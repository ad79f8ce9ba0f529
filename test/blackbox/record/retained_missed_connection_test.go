//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: a whole connection that the standby has missed does not cost a restarting neighbor its unchanged paths.
func TestMissedReconnection(t *testing.T)           { runMissedReconnection(t, true, false) }
func TestMissedReconnectionWithChange(t *testing.T) { runMissedReconnection(t, true, true) }
func TestMissedReconnectionControl(t *testing.T)    { runMissedReconnection(t, false, true) }

// TestMissedReconnectionWithManyChanges also adds more prefixes than the cards' directory can name.
func TestMissedReconnectionWithManyChanges(t *testing.T) {
	runMissedReconnectionWithAdditions(t, true, true, 3000, false)
}

func TestMissedReconnectionWithManyAdditions(t *testing.T) {
	runMissedReconnectionWithAdditions(t, true, false, 3000, false)
}

// TestMissedReconnectionWithManyReplacements changes the attributes of as many.
func TestMissedReconnectionWithManyReplacements(t *testing.T) {
	runMissedReconnectionWithAdditions(t, true, true, 3000, true)
}

func runMissedReconnection(t *testing.T, isLagging, changesOnePrefix bool) {
	runMissedReconnectionWithAdditions(t, isLagging, changesOnePrefix, 0, false)
}

func runMissedReconnectionWithAdditions(t *testing.T, isLagging, changesOnePrefix bool, addedCount int, replacesPaths bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000+addedCount)
	best, restarting, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 500, 1)
	restarting.addStableRoutes(0, 1000, 3)
	if replacesPaths {
		restarting.addStableRoutes(1000, addedCount, 4)
	}
	r.startConverged()
	slot, heal := r.findActive(), func() {}
	if isLagging {
		heal = r.cutFabric(slot, 1-slot)
	}
	best.addStableRoutes(500, 500, 1) // The successor imports these just before it adopts the other paths.
	restarting.closeSession(true, false)
	if time.Sleep(500 * time.Millisecond); changesOnePrefix {
		restarting.setRoute(0, route{})
	}
	if replacesPaths {
		for index := range addedCount {
			restarting.setRoute(1000+index, route{version: 1, pathLength: 3})
		}
	} else {
		restarting.addStableRoutes(1000, addedCount, 3)
	}
	time.Sleep(200 * time.Millisecond)
	restarting.goOffline(false)
	time.Sleep(200 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	for prefixIndex := range 1000 {
		best.setRoute(prefixIndex, route{})
	}
	r.waitUntil(2*time.Second, "the retained paths", func() bool { return receiver.countRoutesFrom(restarting.index) >= 999+addedCount })
	if changesOnePrefix && receiver.hasRoute(0) {
		t.Error("the withdrawn prefix is advertised")
	}
}
