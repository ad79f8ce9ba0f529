//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: routes that ended at a recovery deadline do not return with the next takeover,
// although the later deadline of their neighbor's own restart still runs.
func TestSweptRoutesStayDeletedAfterCrash(t *testing.T) {
	runTakeoverAfterSweep(t, (*router).killActive)
}
func TestSweptRoutesStayDeletedAfterSwitchover(t *testing.T) {
	runTakeoverAfterSweep(t, func(r *router) {
		if status, body, _ := r.sendRequest(r.findActive(), "/v1/switchover", fields{}, 3*time.Second); status != 200 {
			r.t.Fatalf("the switchover has status %d, expected 200: %s", status, body)
		}
	})
}
func TestSweptRoutesStayDeletedControl(t *testing.T) { runTakeoverAfterSweep(t, func(*router) {}) }

func runTakeoverAfterSweep(t *testing.T, replaceActive func(*router)) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 8*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	source.sendPauseCount.Add(1)
	deadline := time.Now().Add(r.gracePeriod)
	r.forceTakeover()
	time.Sleep(time.Until(deadline) - 2*time.Second)
	source.goOffline(false)
	time.Sleep(time.Until(deadline) + 2*time.Second)
	if routeCount := receiver.countRoutesFrom(source.index); routeCount > 0 {
		t.Fatalf("the receiver has %d stale routes 2 s after the deadline, expected 0", routeCount)
	}
	replaceActive(r)
	time.Sleep(1500 * time.Millisecond)
	if entryCount, routeCount := r.countFIBEntries(1, source), receiver.countRoutesFrom(source.index); entryCount+routeCount > 0 {
		t.Errorf("%d expired routes have returned to the FIB and %d to the receiver, expected 0", entryCount, routeCount)
	}
}
