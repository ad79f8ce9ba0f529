//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P2: a second takeover keeps the backup paths of a family that the neighbor has completely resent,
// although its End-of-RIB of the other family is pending.
func TestSecondTakeoverKeepsResentFamily(t *testing.T)        { runSecondTakeover(t, true) }
func TestSecondTakeoverKeepsResentFamilyControl(t *testing.T) { runSecondTakeover(t, false) }

func runSecondTakeover(t *testing.T, sendsEndOfRIB bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 1000
	r := newRouter(t, false, 120*time.Second, prefixCount)
	best, backup, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, prefixCount, 1)
	backup.addStableRoutes(0, prefixCount, 3)
	r.startConverged()
	backup.markerPauseCount.Add(1)
	r.forceTakeover()
	r.waitUntil(10*time.Second, "the standby", func() bool { return r.getRedundancy().StandbySynchronized })
	if time.Sleep(2 * time.Second); sendsEndOfRIB {
		backup.sendMessage(encodeWithdrawal(familyIPv4, nil))
	}
	time.Sleep(2 * time.Second)
	backup.sendPauseCount.Add(1)
	r.forceTakeover()
	time.Sleep(time.Second)
	for prefixIndex := range prefixCount {
		best.setRoute(prefixIndex, route{})
	}
	time.Sleep(2 * time.Second)
	if routeCount := receiver.countRoutesFrom(backup.index); routeCount != prefixCount {
		t.Errorf("the receiver has %d backup paths 2 s after the withdrawal of the best ones, expected %d", routeCount, prefixCount)
	}
}
