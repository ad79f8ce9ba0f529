//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: the successor knows the paths that an unprotected neighbor announced and withdrew after the
// standby's last batch. With nonstop routing, that neighbor is unprotected because it is resending its table.
func TestMissedInputIsAdopted(t *testing.T)                    { runMissedInput(t, false) }
func TestMissedInputOfResendingNeighborIsAdopted(t *testing.T) { runMissedInput(t, true) }

func runMissedInput(t *testing.T, isNonstop bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, isNonstop, 120*time.Second, 1000)
	best, silent, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	silent.addStableRoutes(0, 400, 3)
	if r.startConverged(); isNonstop {
		silent.markerPauseCount.Add(1)
		silent.closeSession(true, false)
		time.Sleep(2 * time.Second)
	}
	slot := r.findActive()
	heal := r.cutFabric(slot, 1-slot)
	for prefixIndex := range 400 {
		silent.setRoute(prefixIndex, route{})
	}
	silent.addStableRoutes(400, 600, 3)
	time.Sleep(200 * time.Millisecond)
	silent.sendPauseCount.Add(1)
	r.signalMember(slot, syscall.SIGKILL)
	heal()
	time.Sleep(time.Second)
	for prefixIndex := range 1000 {
		best.setRoute(prefixIndex, route{})
	}
	r.waitUntil(2*time.Second, "the withdrawals and replacements", func() bool {
		return receiver.countRoutesFrom(best.index) == 0 && receiver.countRoutesFrom(silent.index) >= 600
	})
	if routeCount := receiver.countRoutesFrom(silent.index); routeCount != 600 || receiver.hasRoute(0) {
		t.Errorf("%d paths of the silent neighbor are advertised, expected only its 600 new ones", routeCount)
	}
}

// P2: a neighbor that holds the routes of the previous processor is sent a withdrawal before
// the end of its table transfer, which takes 10 s.
func TestWithdrawalOvertakesTransferOfAdoptedPaths(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 200_000
	r := newRouter(t, false, 120*time.Second, prefixCount)
	bulk, source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	bulk.addStableRoutes(1, prefixCount-1, 1)
	source.addStableRoutes(0, 1, 1)
	r.startConverged()
	receiver.readBytesPerSecond.Store(1_000_000)
	receiver.offlineCount.Add(1)
	r.forceTakeover()
	source.setRoute(0, route{})
	r.waitUntil(5*time.Second, "the withdrawal", func() bool { return r.countFIBEntries(2, source) == 0 })
	receiver.offlineCount.Add(-1)
	r.waitUntil(3*time.Second, "the withdrawal at the receiver", func() bool { return !receiver.hasRoute(0) })
}
