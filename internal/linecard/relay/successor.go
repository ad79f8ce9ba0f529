package relay

import (
	"net/netip"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

const (
	// maxRestartDelay is how much later than the card's a neighbor's grace period may
	// start. P2 allows 2 s, which include the neighbor's withdrawals.
	maxRestartDelay      = cardlink.ContinuationTimeout * 3 / 2
	handoverPollInterval = 50 * time.Millisecond
)

// succession is what the connections of a relay know about the processors. It is immutable.
type succession struct {
	epoch                fabric.Epoch
	isLive, hasCandidate bool
	timeout              time.Duration
	// configRevision is ahead of settingsRevision while a commit has yet to reach the card's settings.
	configRevision, settingsRevision uint64
	settingsHashes                   map[netip.Addr]uint64
	routerNeighbors                  []config.Neighbor
}

// handover is the state of a protected connection from the loss of its processor
// until a successor's first Retain. It is zero otherwise.
type handover struct {
	// lossTime is the first loss, at which the card's grace period started.
	lossTime time.Time
	// vacancy is for how long no successor has been alive. It excludes pauses of the card.
	vacancy time.Duration
	// lastCheckTime is the time up to which vacancy has been counted.
	lastCheckTime time.Time
	timer         *time.Timer
}

// SetSuccessorTimeout applies cardlink.Settings.SuccessorTimeout.
func (r *Relay) SetSuccessorTimeout(timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.editSuccession(func(edited *succession) { edited.timeout = timeout })
}

// SetCandidate tells whether a live processor could win the next epoch.
func (r *Relay) SetCandidate(hasCandidate bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.editSuccession(func(edited *succession) { edited.hasCandidate = hasCandidate })
}

// editSuccession requires mutex.
func (r *Relay) editSuccession(edit func(*succession)) {
	edited := *r.succession.Load()
	edit(&edited)
	r.succession.Store(&edited)
}

// startHandover requires mutex. The processor has been silent since silenceTime, unless that is zero.
func (c *connection) startHandover(silenceTime time.Time) {
	if c.handover.timer != nil {
		return
	}
	c.handover = handover{lossTime: time.Now(), lastCheckTime: time.Now(), timer: time.AfterFunc(handoverPollInterval, c.checkHandover)}
	if silenceTime.IsZero() {
		return
	}
	// The wait counts from the silence, unless the processor has been live elsewhere since.
	if c.handover.lossTime = silenceTime; time.Since(silenceTime) < cardlink.ContinuationTimeout {
		c.handover.vacancy = time.Since(silenceTime)
	}
}

// hasSuccessor reports whether a live processor may still finish the handover. It requires mutex.
func (c *connection) hasSuccessor(state *succession) bool {
	if state.isLive && state.epoch == c.epoch {
		return c.attached != nil
	}
	return state.timeout > cardlink.ContinuationTimeout && (state.isLive || state.hasCandidate)
}

// checkHandover resets the connection after ContinuationTimeout without a successor. A live
// one may take until the card's deadline, at which the neighbor must delete the routes too.
func (c *connection) checkHandover() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handover.timer == nil || c.isEnding {
		return
	}
	state, elapsed := c.succession.Load(), time.Since(c.handover.lossTime)
	c.handover.vacancy += min(time.Since(c.handover.lastCheckTime), 2*handoverPollInterval)
	c.handover.lastCheckTime = time.Now()
	// A successor that only other processes reach waits for this card for as long as it stays in service.
	isBrieflyCutOff := state.epoch != c.epoch && c.mayResumeInSilence() && elapsed < cardlink.CutOffTimeout
	if c.hasSuccessor(state) || isBrieflyCutOff {
		c.handover.vacancy = 0
	}
	hasDeadline := state.timeout > cardlink.ContinuationTimeout
	// After a late reset the neighbor would retain the routes for longer than the card.
	isTooLateForReset := hasDeadline && elapsed > maxRestartDelay && c.parameters != nil && c.parameters.GracefulRestart
	switch {
	case hasDeadline && elapsed >= state.timeout:
		go func() { c.terminate(c.getShutdownNotification()) }()
	case c.handover.vacancy >= cardlink.ContinuationTimeout && !isTooLateForReset:
		c.abortLocked()
	case c.handover.vacancy < cardlink.ContinuationTimeout:
		c.handover.timer.Reset(min(handoverPollInterval, cardlink.ContinuationTimeout-c.handover.vacancy))
	default:
		c.handover.timer.Reset(handoverPollInterval)
	}
}

// finishHandover requires mutex. It follows a Retain, before which the attached processor
// has ended the grace period of the neighbor's routes.
func (c *connection) finishHandover() {
	if c.attached != nil && c.handover.timer != nil {
		c.handover.timer.Stop()
		c.handover = handover{}
	}
}
