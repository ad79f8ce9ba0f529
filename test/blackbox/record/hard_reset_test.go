//go:build blackbox

package record

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// A Hard Reset that arrives while no processor reads deletes the neighbor's routes.
func TestHardResetWithoutProcessor(t *testing.T) {
	runHardReset(t, true, func(r *router) { time.AfterFunc(500*time.Millisecond, r.killBothProcessors()) })
}
func TestHardResetWithoutProcessorControl(t *testing.T) { runHardReset(t, true, func(*router) {}) }
func TestHardResetDuringPause(t *testing.T) {
	runHardReset(t, false, func(r *router) { r.pauseMember(r.findActive()) })
}
func TestHardResetDuringPauseControl(t *testing.T) {
	runHardReset(t, true, func(r *router) { r.pauseMember(r.findActive()) })
}

func runHardReset(t *testing.T, isNonstop bool, injectFault func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, isNonstop, 120*time.Second, 1010)
	r.initialSettings.UsesHeartbeatTimeout = true
	best, alternative, receiver := r.addSpeaker(speakerOptions{}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	alternative.addStableRoutes(0, 1001, 3)
	r.startConverged()
	injectFault(r)
	time.Sleep(200 * time.Millisecond)
	if _, disconnects := best.takeEvents(); len(disconnects) > 0 {
		t.Fatalf("the connection closed before the Hard Reset: %v", disconnects)
	}
	best.offlineCount.Add(1)
	best.sendMessage(wire.EncodeMessage(wire.MessageNotification, []byte{6, 9, 6, 2}))
	best.closeSession(false, true)
	delay := measureDelay(20*time.Second, func() bool { return r.countFIBEntries(2, best)+receiver.countRoutesFrom(best.index) == 0 })
	if t.Logf("delay: %v", delay); delay > 10*time.Second {
		t.Errorf("%v after the Hard Reset, card 2 has %d and the receiver %d routes of that neighbor, expected 0", delay, r.countFIBEntries(2, best), receiver.countRoutesFrom(best.index))
	}
}

func TestHardResetWithoutProcessorWithSilenceTimeout(t *testing.T) {
	TestHardResetWithoutProcessor(t)
}
