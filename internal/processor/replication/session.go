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
	// maxTransferBacklog is the sum above which a table transfer is not recorded. The
	// cards hold the backlog too, and a copy after the transfer is cheaper.
	maxTransferBacklog = 16 << 20

	// A session without End-of-RIB is copied once no read of bulkInputSize bytes
	// has been in import for transferPause, because a table transfer would overrun it.
	bulkInputSize = 16 << 10
	transferPause = 500 * time.Millisecond

	// A session that was dropped waits for a doubling delay before its next copy.
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 30 * time.Second
)

type sessionState uint8

const (
	stateAbsent sessionState = iota
	stateCopying
	// In stateLoaded the standby has the paths and gets the input. It has selected
	// them in stateHeld, which the end of the round sets.
	stateLoaded
	stateHeld
)

// Session is the active processor's record of one established connection.
type Session struct {
	sender   *Sender
	routes   *rib.Neighbor
	isSteady func() bool

	// The sender's mutex guards the remaining fields.
	Description
	lastBulkTime    time.Time
	isImportingBulk bool
	state           sessionState
	// Unless state is stateAbsent, the standby has the input up to acknowledged,
	// and backlog holds the rest. A feed may read its current bytes without the mutex.
	acknowledged session.InputState
	backlog      []byte

	dropReason string
	retryTime  time.Time
	retryDelay time.Duration
}

// AddSession registers a connection until Close. isSteady reports whether it has
// no stale routes and owes no End-of-RIB, which must then stay true.
func (s *Sender) AddSession(description Description, routes *rib.Neighbor, isSteady func() bool) *Session {
	added := &Session{sender: s, routes: routes, isSteady: isSteady, Description: description, lastBulkTime: time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addSession(added)
}

// AddContinuedSession is AddSession for a connection of the previous epoch, whose
// processor may return as the standby with the routes that it had.
func (s *Sender) AddContinuedSession(continued *Continued, isSteady func() bool) *Session {
	added := &Session{
		sender: s, routes: continued.Routes, isSteady: isSteady, Description: continued.Description,
		state: stateHeld, acknowledged: continued.start, backlog: continued.replayed,
	}
	continued.replayed = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlogSize += len(added.backlog)
	return s.addSession(added)
}

func (s *Sender) addSession(added *Session) *Session {
	s.sessions[added.ID] = added
	s.changed.Notify()
	return added
}

// AnnounceInput precedes the import of size bytes. On a saturated router that can
// wait for seconds, which is no pause of the neighbor's table transfer.
func (r *Session) AnnounceInput(size int) {
	if size >= bulkInputSize {
		r.sender.mutex.Lock()
		defer r.sender.mutex.Unlock()
		r.isImportingBulk = true
	}
}

// RecordInput queues messages, which the RIB has imported, for the standby.
func (r *Session) RecordInput(messages []byte, state session.InputState) {
	s := r.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.EndOfRIB != r.Input.EndOfRIB {
		s.changed.Notify()
	}
	if r.Input, r.isImportingBulk = state, false; len(messages) >= bulkInputSize {
		r.lastBulkTime = time.Now()
	}
	if r.state == stateAbsent {
		return
	}
	r.backlog, s.backlogSize = append(r.backlog, messages...), s.backlogSize+len(messages)
	s.changed.Notify()
	if len(r.backlog) > maxSessionBacklog || s.backlogSize > maxTransferBacklog && len(r.backlog) > maxTransferBacklog/64 && r.isTransferring() {
		r.drop("the standby is too far behind")
	} else if s.backlogSize > maxTotalBacklog {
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

func (s *Sender) findLargestBacklog() (largest *Session) {
	for _, candidate := range s.sessions {
		if largest == nil || len(candidate.backlog) > len(largest.backlog) {
			largest = candidate
		}
	}
	return largest
}

// acknowledge discards the backlog up to state, unless the session was dropped meanwhile.
func (r *Session) acknowledge(state session.InputState) {
	if r.state == stateAbsent {
		return
	}
	size := int(state.Offset - r.acknowledged.Offset)
	r.acknowledged, r.backlog, r.sender.backlogSize = state, r.backlog[size:], r.sender.backlogSize-size
	if len(r.backlog) == 0 {
		r.backlog = nil
	}
}

// forget stops recording the input.
func (r *Session) forget() {
	r.sender.backlogSize -= len(r.backlog)
	r.state, r.backlog, r.dropReason = stateAbsent, nil, ""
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
	r.forget()
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	r.dropReason, r.retryTime = reason, time.Now().Add(r.retryDelay)
	s.dropped = append(s.dropped, r.ID)
	s.changed.Notify()
}

func (r *Session) isCandidate() bool {
	// Only the first RecordInput tells the offset at which the handshake has ended.
	return r.state == stateAbsent && r.Input.Offset > 0 && !r.isTransferring() && !time.Now().Before(r.retryTime)
}

func (r *Session) isTransferring() bool {
	for family, isNegotiated := range r.Negotiated.Families {
		if isNegotiated && !r.Input.EndOfRIB[family] {
			return r.isImportingBulk || time.Since(r.lastBulkTime) < transferPause
		}
	}
	return false
}
