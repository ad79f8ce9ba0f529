package session

import (
	"cmp"
	"time"

	"nsfr/internal/wire/bgp"
)

const (
	// The delay between attempts is a quarter of the time since the first one,
	// between minRetryDelay and a maximum that is short while routes are retained.
	minRetryDelay           = 100 * time.Millisecond
	maxRestartingRetryDelay = 500 * time.Millisecond
	maxRetryDelay           = 30 * time.Second
	// reconnectDelay lets a restarting neighbor connect first, which avoids a collision.
	reconnectDelay = 500 * time.Millisecond

	// dialTimeout is long because a canceled dial can close a connection before
	// its OPEN, and GoBGP then deletes the routes that it retains.
	dialTimeout = 30 * time.Second
	// linkDownDialTimeout keeps a lost SYN from delaying a link's return.
	linkDownDialTimeout = time.Second

	// The delay after an error doubles until a connection lasts for stableDuration.
	minErrorDelay  = time.Second
	maxErrorDelay  = time.Minute
	stableDuration = 2 * time.Minute
)

// retryState schedules outbound connections.
type retryState struct {
	isDialing        bool
	firstAttemptTime time.Time
	dialTime         time.Time
	// idleUntil also refuses inbound connections.
	idleUntil time.Time
	// isOverLimit is set if a limit has started the latest idle time.
	isOverLimit bool
	errorDelay  time.Duration
	// transientError is a value of LastError that an established connection clears.
	transientError string
}

// restart discards the history of errors and schedules a dial.
func (r *retryState) restart(dialTime time.Time) {
	r.idleUntil, r.errorDelay, r.isOverLimit = time.Time{}, 0, false
	r.resetBackoff(dialTime)
}

func (r *retryState) resetBackoff(dialTime time.Time) {
	r.firstAttemptTime, r.dialTime = dialTime, dialTime
}

func (r *retryState) scheduleAfterLoss(now time.Time, connectionDuration time.Duration) {
	if connectionDuration >= stableDuration {
		r.errorDelay = 0
	}
	r.resetBackoff(now.Add(reconnectDelay))
}

// countError returns the delay that follows one more error.
func (r *retryState) countError() time.Duration {
	r.errorDelay = min(max(2*r.errorDelay, minErrorDelay), maxErrorDelay)
	return r.errorDelay
}

// getDialTime returns the zero time if no dial is needed. A handshake in
// progress is never abandoned for a new one, however slow it is.
func (m *machine) getDialTime() time.Time {
	if m.config.Passive || m.retry.isDialing || len(m.handshakes) > 0 || m.isBlockedByLink() {
		return time.Time{}
	}
	if m.retry.idleUntil.After(m.retry.dialTime) {
		return m.retry.idleUntil
	}
	return m.retry.dialTime
}

func (m *machine) dialIfDue() {
	if !m.hasExpired(m.getDialTime()) {
		return
	}
	m.retry.isDialing = true
	if m.link == LinkUp || m.isUp() {
		m.emit(dial{dialTimeout})
	} else {
		m.emit(dial{linkDownDialTimeout})
	}
}

func (m *machine) failDial(err error) {
	m.retry.isDialing = false
	if len(m.handshakes) == 0 {
		m.recordFailedAttempt(termination{reason: err.Error()})
	}
}

// recordFailedAttempt schedules the next attempt. A transport error or a
// collision does not replace the reason for which the session ended.
func (m *machine) recordFailedAttempt(end termination) {
	notification := cmp.Or(end.sent, end.received)
	switch {
	case m.checkpoint.LastError == "" || m.hasNeverBeenUp():
		m.checkpoint.LastError, m.retry.transientError = end.reason, end.reason
	case notification != nil && notification.Code != bgp.ConnectionCollision:
		m.checkpoint.LastError = end.reason
	}
	maxDelay := maxRetryDelay
	if m.isUp() {
		maxDelay = maxRestartingRetryDelay
	}
	m.retry.dialTime = m.now.Add(min(max(m.now.Sub(m.retry.firstAttemptTime)/4, minRetryDelay), maxDelay))
}
