package linecard

import (
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/monotonic"
)

const (
	// A path that fails within stableTime of its return is held down until BFD has been
	// Up for the hold time, which doubles each time (journal/unstable-links.md).
	minHoldTime = 8 * time.Second
	maxHoldTime = time.Minute
	stableTime  = 2 * time.Minute
	// attributionTimeout is how long after a failure without the C bit the end of the BGP
	// session is attributed to it, and attributionPollInterval how often the card checks.
	attributionTimeout      = time.Second
	attributionPollInterval = 50 * time.Millisecond
)

// pathEvent is the input of a pathDamper.
type pathEvent struct {
	status        bfd.Status
	hasNewFailure bool
	// hasBGPSession tells whether a session that depends on the path is established or restarting.
	// It can wait for the FIB's lock.
	hasBGPSession func() bool
	// isLocalFault is set while the card is out of service, which is no fault of the link.
	isLocalFault bool
}

// pathDamper decides whether the path of a BFD session is in use. It is a pure state machine.
//
// A failure takes the path down at once. Without the neighbor's C bit, it may be a mere
// restart, and does so only once the processor has ended the BGP session.
type pathDamper struct {
	isDown   bool
	holdTime time.Duration
	// returnTime is when the path last returned from a fault of the link.
	returnTime          monotonic.Time
	isLinkFault         bool
	attributionDeadline monotonic.Time
}

// update returns the time at which it must be called again, or zero.
func (d *pathDamper) update(event pathEvent, now monotonic.Time) (next monotonic.Time) {
	if event.hasNewFailure && !d.isDown {
		d.attributionDeadline = now.Add(attributionTimeout)
	}
	if !d.isDown && (event.status.Failed || now < d.attributionDeadline) {
		if !event.status.ExcludesRestart() && event.hasBGPSession() {
			return now.Add(attributionPollInterval)
		}
		d.takeDown(!event.isLocalFault && !event.status.IsFailurePlanned, now)
	}
	if !d.isDown || event.status.Failed {
		return 0
	}
	// AdminDown ends the hold, since BFD then says nothing (RFC 5882 section 4.1).
	if releaseTime := event.status.ChangedAt.Add(d.getHoldTime()); event.status.State == bfd.Up && now < releaseTime {
		return releaseTime
	}
	if d.isDown = false; d.isLinkFault {
		d.returnTime = now
	}
	return 0
}

func (d *pathDamper) takeDown(isLinkFault bool, now monotonic.Time) {
	d.isDown, d.isLinkFault, d.attributionDeadline = true, isLinkFault, 0
	switch {
	case !isLinkFault:
	case d.returnTime != 0 && now.Sub(d.returnTime) < stableTime:
		d.holdTime = min(max(2*d.holdTime, minHoldTime), maxHoldTime)
	default:
		d.holdTime = 0
	}
}

// getHoldTime returns how long BFD must be Up before a path that is down returns.
func (d *pathDamper) getHoldTime() time.Duration {
	if !d.isLinkFault {
		return 0
	}
	return d.holdTime
}
