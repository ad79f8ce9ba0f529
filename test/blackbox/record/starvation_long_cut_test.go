//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// A card that stays cut off leaves service, if the processor has enough CPU time to change the routes of the other cards.
func TestLongCutOfSlowProcessor(t *testing.T)        { runLongCutOfSlowProcessor(t, true, true) }
func TestLongCutOfSlowProcessorControl(t *testing.T) { runLongCutOfSlowProcessor(t, false, true) }

// The cut spares the connections that the card opens.
func TestBlockedDialsOfSlowProcessor(t *testing.T) { runLongCutOfSlowProcessor(t, true, false) }

func runLongCutOfSlowProcessor(t *testing.T, isStarved, cutsBothPaths bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	isolated := r.addSpeaker(speakerOptions{card: 0, hasBFD: true})
	source := r.addSpeaker(speakerOptions{card: 1})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	slot := r.findActive()
	// A standby would replace the starved processor, and program card 0 too.
	r.holdMember(1 - slot)
	r.signalMember(1-slot, syscall.SIGKILL)
	if isStarved {
		defer r.starveMember(slot, getIntegerVariable("RECORD_BUSY_NICE", -20), 70*time.Second)()
	}
	time.Sleep(time.Second)
	getChangeCount := func() int {
		status, err := getValue[cardStatus](r, 3, "/v1/card")
		if err != nil {
			t.Fatal(err)
		}
		return status.FIBChangeCount
	}
	changeCount := getChangeCount()
	if cutsBothPaths {
		r.cutFabric(2, slot)
	} else {
		r.cutAddresses(getPathAddress(slot, 2))
	}
	source.setRoute(0, route{})
	r.waitUntil(80*time.Second, "the change of card 1's FIB", func() bool { return getChangeCount() != changeCount })
	delay := measureDelay(30*time.Second, isolated.bfd.hasFailed)
	if t.Logf("card 0 signalled Down %v after the change", delay); delay > 6*time.Second {
		t.Errorf("card 0 stayed in service with an outdated FIB for %v, expected about 3 s", delay)
	}
}
