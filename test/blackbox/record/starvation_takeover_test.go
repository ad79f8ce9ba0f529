//go:build blackbox

package record

import (
	"testing"
	"time"
)

// A protected session without graceful restart survives a crash while its card lacks CPU time.
func TestTakeoverWithStarvedCard(t *testing.T)        { runTakeoverWithStarvedCard(t, true) }
func TestTakeoverWithStarvedCardControl(t *testing.T) { runTakeoverWithStarvedCard(t, false) }

func runTakeoverWithStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	r.addSpeaker(speakerOptions{card: 0, noGracefulRestart: true})
	r.addSpeaker(speakerOptions{card: 1}).addStableRoutes(0, 1000, 1)
	r.startConverged()
	stop := func() {}
	if isStarved {
		stop = r.starveMember(2, getIntegerVariable("RECORD_BUSY_NICE", -20), 20*time.Second)
	}
	time.Sleep(time.Second)
	t.Logf("ready is %t", r.getRedundancy().Ready)
	r.killActive()
	time.Sleep(9 * time.Second)
	stop()
	r.requireConvergence("the takeover")
	r.assertHitless()
}

// A long shortage of CPU time is not taken for a hung disk.
func TestLongStarvationKeepsEpoch(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, 1000, 1)
	r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	time.Sleep(idleDuration)
	expectedEpoch := r.getRedundancy().Epoch
	stop := r.starveMember(expectedEpoch.Slot, getIntegerVariable("RECORD_BUSY_NICE", -20), time.Minute)
	time.Sleep(45 * time.Second)
	stop()
	time.Sleep(time.Second)
	r.waitUntil(20*time.Second, "readiness", r.isReady)
	if epoch := r.getRedundancy().Epoch; epoch != expectedEpoch {
		t.Errorf("the epoch is %v, expected %v", epoch, expectedEpoch)
	}
	r.assertHitless()
}
