//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: a second crash does not extend the life of routes that have been stale since the first, although their
// neighbor has left again in between. It has finished its other family, or it reconnects after the second crash.
func TestSecondCrashKeepsDeadlineOfOneFamily(t *testing.T) { runDeadlineWithRestart(t, true, false) }
func TestSecondCrashKeepsDeadlineOfOneFamilyControl(t *testing.T) {
	runDeadlineWithRestart(t, false, false)
}
func TestSecondCrashKeepsDeadlineAfterReturn(t *testing.T) { runDeadlineWithRestart(t, true, true) }
func TestSecondCrashKeepsDeadlineAfterReturnControl(t *testing.T) {
	runDeadlineWithRestart(t, false, true)
}

func runDeadlineWithRestart(t *testing.T, hasSecondCrash, reconnects bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 10*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.forceTakeover()
	if time.Sleep(time.Until(deadline) - 4*time.Second); !reconnects {
		source.sendMessage(encodeWithdrawal(familyIPv4, nil))
	}
	time.Sleep(time.Second)
	resume := source.goOffline(false)
	if time.Sleep(time.Second); hasSecondCrash {
		r.forceTakeover()
	}
	if reconnects {
		resume()
	}
	time.Sleep(time.Until(deadline) + 2*time.Second)
	if entryCount, routeCount := r.countFIBEntries(1, source), receiver.countRoutesFrom(source.index); entryCount+routeCount > 0 {
		pollCondition(r.gracePeriod, func() bool { return r.countFIBEntries(1, source) == 0 })
		t.Errorf("2 s after the deadline the FIB has %d stale routes and the receiver %d, expected 0; they left %v after it", entryCount, routeCount, time.Since(deadline))
	}
}
