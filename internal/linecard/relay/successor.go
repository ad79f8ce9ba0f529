package relay

import (
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
)

// maxRestartDelay is how much later than the card's a neighbor's grace period may
// start. P2 allows 2 s, which include the neighbor's withdrawals.
const maxRestartDelay = cardlink.ContinuationTimeout * 3 / 2

// handover is the state of a protected connection from the loss of its processor
// until a successor's first Retain.
type handover struct {
	// lossTime is the first loss, at which the card's grace period started. It is
	// zero outside a handover.
	lossTime time.Time
	// gracePeriod is the relay's successor timeout at the last change of the epoch.
	gracePeriod  time.Duration
	hasSuccessor bool
	timer        *time.Timer
}

// SetSuccessorTimeout applies cardlink.Settings.SuccessorTimeout.
func (r *Relay) SetSuccessorTimeout(timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.successorTimeout = timeout
}

// setSuccessor keeps a connection in handover for up to gracePeriod while a later
// epoch is live, however long that processor needs to continue it.
func (c *connection) setSuccessor(epoch fabric.Epoch, isLive bool, gracePeriod time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handover.lossTime.IsZero() || gracePeriod <= cardlink.ContinuationTimeout {
		return
	}
	c.handover.gracePeriod = gracePeriod
	if isLive && epoch != c.epoch {
		c.handover.hasSuccessor = true
		c.waitForGraceDeadline()
	} else if c.handover.hasSuccessor {
		c.waitForElection()
	}
}

// The remaining methods require mutex.

// waitForElection resets the connection unless a successor is elected within
// ContinuationTimeout. A neighbor that would then retain the routes for longer than
// the card does keeps its connection until the card's deadline instead.
func (c *connection) waitForElection() {
	now := time.Now()
	if c.handover.hasSuccessor = false; c.handover.lossTime.IsZero() {
		c.handover.lossTime = now
	}
	resetTime := now.Add(cardlink.ContinuationTimeout)
	if c.parameters != nil && c.parameters.GracefulRestart && resetTime.Sub(c.handover.lossTime) > maxRestartDelay {
		c.waitForGraceDeadline()
	} else {
		c.setHandoverTimer(resetTime, c.abortLocked)
	}
}

// waitForGraceDeadline makes the neighbor delete the routes when the card does.
func (c *connection) waitForGraceDeadline() {
	c.setHandoverTimer(c.handover.lossTime.Add(c.handover.gracePeriod), func() {
		go func() { c.terminate(c.getShutdownNotification()) }()
	})
}

// setHandoverTimer replaces the timer. expire runs with mutex held.
func (c *connection) setHandoverTimer(deadline time.Time, expire func()) {
	if c.handover.timer != nil {
		c.handover.timer.Stop()
	}
	var timer *time.Timer
	timer = time.AfterFunc(time.Until(deadline), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.handover.timer == timer && !c.isEnding {
			expire()
		}
	})
	c.handover.timer = timer
}

// finishHandover follows a Retain, before which the attached processor has ended the
// grace period of the neighbor's routes.
func (c *connection) finishHandover() {
	if c.attached != nil && c.handover.timer != nil {
		c.handover.timer.Stop()
		c.handover = handover{}
	}
}
