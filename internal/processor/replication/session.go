package replication

import (
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
)

const (
	// maxSessionBacklog is below what a card retains, so that the active processor
	// knows of an overrun first. maxTotalBacklog bounds the sum over all sessions.
	maxSessionBacklog = cardlink.MaxRetainedInput * 3 / 4
	maxTotalBacklog   = 96 << 20

	// A session without End-of-RIB is copied once no read of bulkInputSize bytes
	// has arrived for transferPause, because a table transfer would overrun it.
	bulkInputSize = 16 << 10
	transferPause = 500 * time.Millisecond

	// A session that was dropped waits for a doubling delay before its next copy.
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 30 * time.Second
)

type sessionState uint8

const (
	stateAbsent sessionState = iota
	stateCopying
	stateHeld
)

// Session is the active processor's record of one established connection.
type Session struct {
	sender   *Sender
	routes   *rib.Neighbor
	isSteady func() bool

	// The sender's mutex guards the remaining fields.
	Description
	lastBulkTime time.Time
	state        sessionState
	// Unless state is stateAbsent, the standby has the input up to acknowledged,
	// and unsent is the payload of the next frameInput.
	acknowledged session.InputState
	unsent       []byte

	dropReason string
	retryTime  time.Time
	retryDelay time.Duration
}

// AddSession registers a connection until Close. isSteady reports whether it has
// no stale routes and owes no End-of-RIB, which must then stay true.
func (s *Sender) AddSession(description Description, routes *rib.Neighbor, isSteady func() bool) *Session {
	added := &Session{sender: s, routes: routes, isSteady: isSteady, Description: description, lastBulkTime: time.Now()}
	if description.Input.Offset > 0 {
		added.lastBulkTime = time.Time{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[description.ID] = added
	s.changed.Notify()
	return added
}

// RecordInput queues messages, which the RIB has imported, for the standby.
func (r *Session) RecordInput(messages []byte, state session.InputState) {
	s := r.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.EndOfRIB != r.Input.EndOfRIB {
		s.changed.Notify()
	}
	if r.Input = state; len(messages) >= bulkInputSize {
		r.lastBulkTime = time.Now()
	}
	if r.state == stateAbsent {
		return
	}
	if len(r.unsent) == 0 {
		r.unsent = appendConnectionID(r.unsent, r.ID)
	}
	r.unsent, s.unsentSize = append(r.unsent, messages...), s.unsentSize+len(messages)
	s.changed.Notify()
	if r.getBacklog() > maxSessionBacklog {
		r.drop("the standby is too far behind")
	} else if s.unsentSize > maxTotalBacklog {
		s.findLargestBacklog().drop("the standby is too far behind")
	}
}

// Close ends the record, and makes the standby drop the session's routes.
func (r *Session) Close() {
	r.sender.mutex.Lock()
	defer r.sender.mutex.Unlock()
	r.drop("")
	delete(r.sender.sessions, r.ID)
}

// The remaining functions require the sender's mutex.

func (r *Session) getBacklog() uint64 { return r.Input.Offset - r.acknowledged.Offset }

func (s *Sender) findLargestBacklog() (largest *Session) {
	for _, candidate := range s.sessions {
		if largest == nil || len(candidate.unsent) > len(largest.unsent) {
			largest = candidate
		}
	}
	return largest
}

// takeUnsent returns the payload of a frameInput, or nothing.
func (r *Session) takeUnsent() (payload []byte) {
	payload, r.unsent = r.unsent, nil
	r.sender.unsentSize -= max(len(payload)-connectionIDSize, 0)
	return payload
}

func (r *Session) drop(reason string) {
	if r.state == stateAbsent {
		return
	}
	s := r.sender
	if reason != "" {
		s.logger.Warn("session is no longer protected", "neighbor", r.Neighbor, "reason", reason)
	}
	if time.Since(r.retryTime) > 2*maxRetryDelay {
		r.retryDelay = 0
	}
	r.takeUnsent()
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	r.state, r.dropReason, r.retryTime = stateAbsent, reason, time.Now().Add(r.retryDelay)
	s.dropped = append(s.dropped, r.ID)
	s.changed.Notify()
}

func (r *Session) isTransferring() bool {
	for family, isNegotiated := range r.Negotiated.Families {
		if isNegotiated && !r.Input.EndOfRIB[family] {
			return time.Since(r.lastBulkTime) < transferPause
		}
	}
	return false
}
