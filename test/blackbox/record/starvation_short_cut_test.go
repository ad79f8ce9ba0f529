//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// A cut of 1.5 s between the active processor and a card costs no route, even if either lacks CPU time.
func TestShortCutOfStarvedCard(t *testing.T)             { runShortCut(t, false, true, true) }
func TestShortCutOfStarvedCardControl(t *testing.T)      { runShortCut(t, false, true, false) }
func TestShortCutOfStarvedProcessor(t *testing.T)        { runShortCut(t, true, true, true) }
func TestShortCutOfStarvedProcessorControl(t *testing.T) { runShortCut(t, true, false, true) }

func runShortCut(t *testing.T, starvesProcessor, isStarved, isCut bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{card: 0, hasBFD: true})
	source.addStableRoutes(0, 1000, 1)
	r.addSpeaker(speakerOptions{card: 1})
	r.startConverged()
	slot, starvedMember, stop := r.findActive(), 2, func() {}
	if starvesProcessor {
		starvedMember = slot
	}
	if isStarved {
		stop = r.starveMember(starvedMember, getIntegerVariable("RECORD_BUSY_NICE", -20), 20*time.Second)
	}
	if time.Sleep(time.Second); isCut {
		time.AfterFunc(1500*time.Millisecond, r.cutFabric(2, slot))
	}
	time.Sleep(9 * time.Second)
	stop()
	r.requireConvergence("the starvation")
	for _, failure := range source.bfd.takeFailures() {
		t.Errorf("BFD failed: %s", failure.cause)
	}
	r.assertNoRouteEvents(r.speakers...)
}

// A card whose cut outlasts a shortage of CPU time leaves service. Only the other cards report the shortage.
func TestLongCutOutlastsStarvation(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	slot := r.findActive()
	r.holdMember(1 - slot)
	r.signalMember(1-slot, syscall.SIGKILL)
	stop := r.starveMember(2, getIntegerVariable("RECORD_BUSY_NICE", -20), 20*time.Second)
	r.cutFabric(2, slot)
	time.Sleep(6 * time.Second)
	r.assertNoRouteEvents(receiver)
	stop()
	r.waitUntil(8*time.Second, "the loss of the card", func() bool {
		status, err := getValue[cardStatus](r, 2, "/v1/card")
		return err == nil && !status.Ready && !receiver.hasRoute(0)
	})
}
