package linecard

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/monotonic"
)

func TestAvailability(t *testing.T) {
	live := availabilityInput{view: redundancy.View{ProcessorLive: true, ProcessorLiveElsewhere: true}}
	oneCard := fabric.MemberSet(0).With(fabric.CardMember(1))
	twoCards := oneCard.With(fabric.CardMember(2))
	unconfirmed := availabilityInput{view: redundancy.View{ProcessorLiveElsewhere: true}, liveCards: oneCard}
	behind := availabilityInput{view: unconfirmed.view, liveCards: oneCard, probes: dataplane.FabricStatus{Programmed: oneCard}}
	cutOff := availabilityInput{view: redundancy.View{ProcessorLive: true, CutOff: true}, isReconciled: true, silentCards: twoCards}
	starvedOthers := cutOff
	starvedOthers.probes.Answering = oneCard
	reconciled := availabilityInput{view: live.view, isReconciled: true}
	unprogrammed := availabilityInput{view: live.view, probes: dataplane.FabricStatus{Programmed: oneCard}}
	restoring := availabilityInput{view: live.view, isAttached: true, probes: unprogrammed.probes}
	newCut := func(liveCards, cut fabric.MemberSet) availabilityInput {
		return availabilityInput{view: live.view, isReconciled: true, liveCards: liveCards, probes: dataplane.FabricStatus{Cut: cut}}
	}
	starved, nextEpoch := unprogrammed, unprogrammed
	starved.starvedTime, nextEpoch.view.Epoch.Counter = time.Hour, 2
	starvedBehind, behindInNextEpoch := behind, behind
	starvedBehind.starvedTime, behindInNextEpoch.view.Epoch.Counter = time.Hour, 2
	outdated := starvedBehind
	outdated.probes.Ahead = oneCard
	starvedOutdated := outdated
	starvedOutdated.starvedTime, starvedOutdated.ownStarvedTime = 2*time.Hour, time.Minute
	machine, now := availability{reason: reasonStarting}, monotonic.Time(1)
	for _, step := range []struct {
		name           string
		delay          time.Duration
		input          availabilityInput
		expectedReason string
		expectsTimer   bool
	}{
		{"start", 0, live, reasonStarting, false},
		{"first FIB", 0, reconciled, "", false},
		{"processor crashes, and this card notices first", 0, behind, "", true},
		{"both processors stay dead", time.Hour, availabilityInput{}, "", false},
		{"slow takeover", time.Hour, live, "", false},
		{"a starved card still claims a processor", 0, unconfirmed, "", true},
		{"it never confirms that", time.Hour, unconfirmed, "", false},
		{"the processor returns", 0, live, "", false},
		{"cut from the processor", 0, behind, "", true},
		{"just before the timeout", cardlink.CutOffTimeout - 1, behind, "", true},
		{"timeout", 1, behind, reasonBehind, true},
		{"cut heals", 0, live, reasonStarting, false},
		{"reconciled", 0, reconciled, "", false},
		{"cut again", 0, behind, "", true},
		{"either end lacks CPU time", time.Hour + cardlink.CutOffTimeout - 1, starvedBehind, "", true},
		{"the cut outlasts the epoch", 0, behindInNextEpoch, "", true},
		{"its timeout is unchanged", 1, behindInNextEpoch, reasonBehind, true},
		{"the cut heals", 0, reconciled, "", false},
		{"a cut from a starved processor that has changed another card's FIB", 0, outdated, "", true},
		{"the card's own starvation does not count", time.Minute + cardlink.CutOffTimeout - 1, starvedOutdated, "", true},
		{"the processor's starvation counts", 1, starvedOutdated, reasonBehind, true},
		{"the card has the FIB again", 0, reconciled, "", false},
		{"only this card loses the FIB stream", 0, unprogrammed, "", true},
		{"the stream stays lost", detachedTimeout, unprogrammed, reasonUnprogrammed, true},
		{"the stream returns", 0, reconciled, "", false},
		{"it is lost again", 0, unprogrammed, "", true},
		{"the processor lacks CPU time", time.Hour + detachedTimeout - 1, starved, "", true},
		{"it has had enough", 1, starved, reasonUnprogrammed, true},
		{"the stream returns", 0, reconciled, "", false},
		{"it is lost under a starved processor", 0, starved, "", true},
		{"a successor has another clock", 0, nextEpoch, "", true},
		{"the stream returns", 0, reconciled, "", false},
		{"a slow restore begins", 0, restoring, "", true},
		{"it lasts", unprogrammedTimeout - 1, restoring, "", true},
		{"it never ends", 1, restoring, reasonUnprogrammed, false},
		{"the stream returns", 0, reconciled, "", false},
		{"the only other card answers no packet", 0, newCut(oneCard, oneCard), "", false},
		{"one of two cards answers no packet", 0, newCut(twoCards, oneCard), "", false},
		{"neither card answers", 0, newCut(twoCards, twoCards), "", true},
		{"that lasts", cardlink.CutOffTimeout, newCut(twoCards, twoCards), reasonNoPacketPath, false},
		{"the packets return", 0, reconciled, "", false},
		{"the heartbeats of the cards stop", 0, cutOff, "", true},
		{"most of them still forward", time.Hour, starvedOthers, "", false},
		{"cut from the cards", 0, cutOff, "", true},
		{"no probe is answered", cutOffDelay, cutOff, reasonCutOff, false},
		{"cut heals without a processor", 0, availabilityInput{}, reasonStarting, false},
	} {
		now = now.Add(step.delay)
		deadline := machine.update(step.input, now)
		if machine.reason != step.expectedReason || (deadline == 0) == step.expectsTimer {
			t.Fatalf("%s: reason is %q and deadline is %v", step.name, machine.reason, deadline)
		}
	}
}
