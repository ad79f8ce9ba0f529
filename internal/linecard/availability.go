package linecard

import (
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/monotonic"
)

// The reasons for which a card keeps its ports down.
const (
	reasonStarting     = "waiting for the FIB of an active processor"
	reasonCutOff       = "cut off from the other cards"
	reasonBehind       = "cut off from the processor that programs the other cards"
	reasonUnprogrammed = "not programmed by the processor that programs the other cards"
	reasonNoPacketPath = "no other card answers its packets"
)

// A card may lack the FIB stream that others have for detachedTimeout while the processor
// has no connection to it. With one, a slow transfer may last for unprogrammedTimeout.
// Neither counts the time in which the card or the processor lacks a CPU.
const (
	detachedTimeout     = 5 * time.Second
	unprogrammedTimeout = 30 * time.Second
)

// cutOffDelay lets the probes show whether cards without heartbeats still forward.
const cutOffDelay = 400 * time.Millisecond

// availabilityInput is what a card knows about itself and the rest of the router.
type availabilityInput struct {
	view redundancy.View
	// isReconciled tells whether the card has a processor's FIB stream and settings.
	isReconciled bool
	// isAttached tells whether a processor is connected, perhaps to send those.
	isAttached bool
	// starvedTime is redundancy.Node.GetStarvedTime of the processor of view.Epoch, and ownStarvedTime that of the card.
	starvedTime, ownStarvedTime time.Duration
	// sequence is that of the last batch in the card's FIB.
	sequence uint64
	// liveCards holds the other cards with which it exchanges heartbeats, and silentCards the rest.
	liveCards, silentCards fabric.MemberSet
	probes                 dataplane.FabricStatus
}

// getCutCards returns the live cards to which packets take a detour.
func (i availabilityInput) getCutCards() fabric.MemberSet {
	return i.liveCards & i.probes.Cut
}

// getForwardingCards returns the cards to which packets can go.
func (i availabilityInput) getForwardingCards() fabric.MemberSet {
	return (i.liveCards | i.silentCards&i.probes.Answering) &^ i.probes.Cut
}

// isCutOff is view.CutOff, unless a majority of the cards forwards and some only lack CPU time.
func (i availabilityInput) isCutOff() bool {
	hasMajority := 2*(i.getForwardingCards().Len()+1) > (i.liveCards|i.silentCards).Len()+1
	return i.view.CutOff && (!hasMajority || i.silentCards&i.probes.Answering == 0)
}

// getProbeSettings polls every card while a reason to leave service may arise.
func (i availabilityInput) getProbeSettings() dataplane.ProbeSettings {
	settings := dataplane.ProbeSettings{IsProgrammed: i.isReconciled, Sequence: i.sequence, Silent: i.silentCards}
	if !i.isReconciled && (i.view.ProcessorLive || i.view.ProcessorLiveElsewhere) || i.getCutCards() != 0 {
		settings.Polled = i.liveCards
	}
	return settings
}

// availability decides whether the card may attract traffic. It is a pure state
// machine. Each reason to stop compares the card with the others. The loss or the
// slowness of all processors is none: a card must forward through that failure.
type availability struct {
	// reason is empty while the card is in service.
	reason string
	// Each deadline is set while its condition holds.
	cutOff, noPacketPath conditionDeadline
	// These three are on a clock that is behind by the starvedTime of epoch.
	behind, detached, unprogrammed conditionDeadline
	starvedTime, ownStarvedTime    time.Duration
	epoch                          fabric.Epoch
	// outdated is on a clock that is behind by ownStarvedTime.
	outdated conditionDeadline
}

// conditionDeadline is the time from which a lasting condition counts, or zero.
type conditionDeadline monotonic.Time

// update reports whether the condition has held for timeout.
func (d *conditionDeadline) update(holds bool, timeout time.Duration, now monotonic.Time) bool {
	if !holds {
		*d = 0
	} else if *d == 0 {
		*d = conditionDeadline(now.Add(timeout))
	}
	return holds && now >= monotonic.Time(*d)
}

func (a *availability) isInService() bool {
	return a.reason == ""
}

// update returns the time at which it must be called again, or zero.
func (a *availability) update(input availabilityInput, now monotonic.Time) (next monotonic.Time) {
	view := input.view
	if view.Epoch != a.epoch {
		a.epoch, a.detached, a.unprogrammed = view.Epoch, 0, 0
		if a.behind != 0 { // A cut can outlast an epoch. The previous clock has counted the card's own shortage since its last reading.
			a.behind += conditionDeadline(a.starvedTime + input.ownStarvedTime - a.ownStarvedTime - input.starvedTime)
		}
	}
	a.starvedTime, a.ownStarvedTime = input.starvedTime, input.ownStarvedTime
	runningTime := now.Add(-input.starvedTime)
	lacksProcessor := !view.ProcessorLive && view.ProcessorLiveElsewhere
	isBehind := a.behind.update(lacksProcessor, cardlink.CutOffTimeout, runningTime)
	// The heartbeats of a process that lacks CPU time repeat an outdated view.
	isBehind = isBehind && (input.probes.Programmed != 0 || input.getForwardingCards() == 0)
	// The processor's starvation extends the timeout only until it changes the FIB of another card.
	isOutdated := a.outdated.update(lacksProcessor && input.probes.Ahead != 0, cardlink.CutOffTimeout, now.Add(-input.ownStarvedTime))
	isCutOff := a.cutOff.update(input.isCutOff(), cutOffDelay, now) || input.isCutOff() && !a.isInService()
	lacksStream := !input.isReconciled && input.probes.Programmed != 0
	isDetached := a.detached.update(lacksStream && !input.isAttached, detachedTimeout, runningTime)
	isUnprogrammed := a.unprogrammed.update(lacksStream, unprogrammedTimeout, runningTime)
	// Of only two cards, neither can tell that the fault is its own.
	hasNoPacketPath := a.noPacketPath.update(input.liveCards.Len() > 1 && input.getForwardingCards() == 0, cardlink.CutOffTimeout, now)
	switch {
	case isCutOff:
		a.reason = reasonCutOff
	case hasNoPacketPath:
		a.reason = reasonNoPacketPath
	case input.isReconciled:
		a.reason = ""
	case isBehind, isOutdated:
		a.reason = reasonBehind
	case isDetached, isUnprogrammed:
		a.reason = reasonUnprogrammed
	case !a.isInService():
		a.reason = reasonStarting
	}
	for _, deadline := range [...]conditionDeadline{a.cutOff, a.noPacketPath} {
		if monotonic.Time(deadline) > now {
			next = monotonic.GetEarlierDeadline(next, monotonic.Time(deadline))
		}
	}
	if deadline := monotonic.Time(a.outdated).Add(input.ownStarvedTime); a.outdated != 0 && deadline > now {
		next = monotonic.GetEarlierDeadline(next, deadline)
	}
	for _, deadline := range [...]conditionDeadline{a.behind, a.detached, a.unprogrammed} {
		if monotonic.Time(deadline) > runningTime {
			next = monotonic.GetEarlierDeadline(next, monotonic.Time(deadline).Add(input.starvedTime))
		}
	}
	return next
}
