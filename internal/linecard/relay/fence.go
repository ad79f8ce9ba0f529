package relay

import (
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

// cutOffPollInterval is how often a connection checks that its processor is still live elsewhere.
const cutOffPollInterval = 100 * time.Millisecond

// silence is the state of a connection whose attached processor is not live. It is zero otherwise.
type silence struct {
	startTime time.Time
	// starvedTime is the reading of getStarvationClock at startTime.
	starvedTime time.Duration
	timer       *time.Timer
}

// SetLiveElsewhere tells whether another process has an active processor.
func (r *Relay) SetLiveElsewhere(isLive bool) {
	if wasLive := r.isLiveElsewhere.Swap(isLive); isLive || !wasLive {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, connection := range r.connections {
		connection.applyTerm(r.term.epoch, r.term.isLive)
	}
}

// applyTerm fences the processor of an earlier epoch. One that is merely silent stays
// attached, because it can become live again with no byte lost in either direction.
// A broken relay shows the exit of a silent processor, unless mayResumeInSilence.
func (c *connection) applyTerm(epoch fabric.Epoch, isLive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.attached == nil:
	case epoch != c.epoch, !isLive && c.attached.isBroken && !c.mayResumeInSilence():
		c.detach()
	case isLive:
		c.endSilence()
	case c.silence.timer == nil:
		c.silence = silence{time.Now(), c.getStarvationClock()(), time.AfterFunc(cardlink.ContinuationTimeout, c.expireSilence)}
	}
}

// mayResumeInSilence reports whether a broken relay waits for a processor that only other processes have. A neighbor that
// retains routes needs no such wait, which would start its restart timer later than the card's own. It requires mutex.
func (c *connection) mayResumeInSilence() bool {
	return c.isLiveElsewhere.Load() && c.parameters != nil && !c.parameters.GracefulRestart
}

// detach accepts no further message from the attached processor. A protected connection
// then waits for the next one, and any other is reset. It requires mutex and an attachment.
func (c *connection) detach() {
	if !c.isProtected() {
		c.endWithoutProcessor()
		return
	}
	c.startHandover(c.silence.startTime)
	c.dropAttachment()
	setLowWaterMark(c.neighborSide, 1) // The successor must not wait for a coalescer.
}

// getStarvationClock returns the clock for the processor of the latest attachment. It requires mutex.
func (c *connection) getStarvationClock() wait.StarvationClock {
	return c.endpoint.GetStarvationClock(c.epoch.Holder())
}

// endSilence requires mutex.
func (c *connection) endSilence() {
	if c.silence.timer != nil {
		c.silence.timer.Stop()
		c.silence = silence{}
	}
}

// expireSilence resets c, unless a handover has its own timer. If only this card has
// lost the processor, c lasts for as long as the card stays in service.
func (c *connection) expireSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	starvedTime := c.getStarvationClock()() - c.silence.starvedTime
	switch elapsed := time.Since(c.silence.startTime); {
	case c.silence.timer == nil || elapsed < cardlink.ContinuationTimeout:
	case !c.handover.lossTime.IsZero(), c.isLiveElsewhere.Load() && elapsed-starvedTime < cardlink.CutOffTimeout:
		c.silence.timer.Reset(cutOffPollInterval)
	case c.hasSuccessor(c.succession.Load()):
		c.detach()
	default:
		c.endWithoutProcessor()
	}
}
