//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// A successor undoes no input of a late card that the previous processor has applied and the standby lacks.
func TestLateCardWithLaggingStandby(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	const withdrawnIndex, addedIndex = 1, 1000
	r := newRouter(t, true, 120*time.Second, addedIndex+1)
	source := r.addSpeaker(speakerOptions{card: 0, noGracefulRestart: true})
	receiver := r.addSpeaker(speakerOptions{card: 1})
	source.addStableRoutes(0, addedIndex, 1)
	r.startConverged()
	slot := r.findActive()
	resumeStandby := r.pauseMember(1 - slot)
	// The standby is sent one batch at a time, so it gets only the first change.
	source.setRoute(0, route{})
	r.waitUntil(5*time.Second, "the first withdrawal", func() bool { return !receiver.hasRoute(0) })
	source.setRoute(withdrawnIndex, route{})
	source.addStableRoutes(addedIndex, 1, 1)
	isCurrent := func() bool { return !receiver.hasRoute(withdrawnIndex) && receiver.hasRoute(addedIndex) }
	r.waitUntil(5*time.Second, "the later changes", isCurrent)
	stop := r.starveFirstCard(20 * time.Second)
	defer stop()
	time.Sleep(300 * time.Millisecond)
	r.signalMember(slot, syscall.SIGKILL)
	resumeStandby()
	if pollCondition(5*time.Second, func() bool { return !isCurrent() }) {
		t.Error("the receiver has an older route while the card is late")
	}
	stop()
	r.requireConvergence("the takeover")
	for _, s := range r.speakers {
		if routeEvents, disconnects := s.takeEvents(); len(routeEvents) > 2 || len(disconnects) > 0 {
			t.Errorf("speaker %d has the route events %v and the disconnects %v, expected 2 and none", s.index, routeEvents, disconnects)
		}
	}
}

// A starved processor with work is replaced without a trace, but not by a standby that shares the shortage.
func TestStarvedProcessorYields(t *testing.T)            { runStarvationWithWork(t, false) }
func TestStarvedStandbyReplacesNoProcessor(t *testing.T) { runStarvationWithWork(t, true) }

func runStarvationWithWork(t *testing.T, starvesStandby bool) {
	if !runInNamespace(t) {
		return
	}
	const stableCount, changeCount = 1000, 80
	r := newRouter(t, true, 120*time.Second, stableCount+changeCount)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1, noGracefulRestart: true})
	source.addStableRoutes(0, stableCount, 1)
	r.startConverged()
	expectedEpoch := r.getRedundancy().Epoch
	stops := []func(){r.starveMember(expectedEpoch.Slot, -20, 20*time.Second)}
	if starvesStandby {
		stops = append(stops, r.starveMember(1-expectedEpoch.Slot, 0, 20*time.Second))
	} else {
		expectedEpoch.Counter, expectedEpoch.Slot = expectedEpoch.Counter+1, 1-expectedEpoch.Slot
	}
	for index := range changeCount {
		source.addStableRoutes(stableCount+index, 1, 1)
		time.Sleep(100 * time.Millisecond)
	}
	if !starvesStandby && !receiver.hasRoute(stableCount+changeCount-20) {
		t.Error("a route has not arrived after 2 s, 8 s into the starvation")
	}
	for _, stop := range stops {
		stop()
	}
	r.requireConvergence("the starvation")
	r.waitUntil(20*time.Second, "readiness", r.isReady)
	if epoch := r.getRedundancy().Epoch; epoch != expectedEpoch {
		t.Errorf("the epoch is %v, expected %v", epoch, expectedEpoch)
	}
	r.assertHitless()
}
