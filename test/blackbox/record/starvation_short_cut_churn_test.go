//go:build blackbox

package record

import (
	"testing"
	"time"
)

// A cut of 1.5 s between a card and a processor that lacks CPU time costs no route, even if another neighbor's routes change.
func TestShortCutOfStarvedProcessorWithChurn(t *testing.T)        { runShortCutWithChurn(t, true) }
func TestShortCutOfStarvedProcessorWithChurnControl(t *testing.T) { runShortCutWithChurn(t, false) }

func runShortCutWithChurn(t *testing.T, isCut bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{card: 0, hasBFD: true})
	source.addStableRoutes(0, 500, 1)
	churning := r.addSpeaker(speakerOptions{card: 1})
	churning.addStableRoutes(500, 500, 1)
	r.startConverged()
	slot := r.findActive()
	stop := r.starveMember(slot, getIntegerVariable("RECORD_BUSY_NICE", -20), 30*time.Second)
	if time.Sleep(time.Second); isCut {
		time.AfterFunc(1500*time.Millisecond, r.cutFabric(2, slot))
	}
	for index := 500; index < 650; index++ {
		churning.setRoute(index, route{})
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	for _, failure := range source.bfd.takeFailures() {
		t.Errorf("BFD failed: %s", failure.cause)
	}
}
