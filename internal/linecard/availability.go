package linecard

import (
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/redundancy"
)

// The reasons for which a card keeps its ports down.
const (
	reasonStarting = "waiting for the FIB of an active processor"
	reasonCutOff   = "cut off from the other cards"
	reasonBehind   = "cut off from the processor that programs the other cards"
)

// availability decides whether the card may attract traffic. It is a pure state
// machine. The loss of all processors is no reason to stop: that is the failure
// through which a card must keep forwarding.
type availability struct {
	// reason is empty while the card is in service.
	reason string
	// behindDeadline is set while other processes have a processor and this card has none.
	behindDeadline time.Time
}

func (a *availability) isInService() bool {
	return a.reason == ""
}

// update returns the time at which it must be called again, or the zero time.
// isReconciled tells whether the card has a processor's FIB stream and settings.
func (a *availability) update(view redundancy.View, isReconciled bool, now time.Time) time.Time {
	if view.ProcessorLive || !view.ProcessorLiveElsewhere {
		a.behindDeadline = time.Time{}
	} else if a.behindDeadline.IsZero() {
		a.behindDeadline = now.Add(cardlink.CutOffTimeout)
	}
	switch {
	case isReconciled && !view.CutOff:
		a.reason = ""
	case view.CutOff:
		a.reason = reasonCutOff
	case !a.behindDeadline.IsZero() && !now.Before(a.behindDeadline):
		a.reason = reasonBehind
	case !a.isInService():
		a.reason = reasonStarting
	}
	if a.behindDeadline.After(now) {
		return a.behindDeadline
	}
	return time.Time{}
}
