package replication

import (
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const (
	// maxSessionBacklog is below what a card retains, so that the active processor
	// knows of an overrun first. maxTotalBacklog bounds the sum over all sessions.
	maxSessionBacklog = cardlink.MaxRetainedInput * 3 / 4
	maxTotalBacklog   = 96 << 20
	// maxTransferBacklog is the sum above which a table transfer is not recorded. The
	// cards hold the backlog too, and a copy after the transfer is cheaper.
	maxTransferBacklog = 16 << 20

	// A session without End-of-RIB is copied once no read of bulkInputSize bytes that extends
	// its table has been in import for transferPause, because a table transfer would overrun it.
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

// RouteState describes a neighbor's paths in the active RIB.
type RouteState uint8

const (
	// RoutesIncomplete means that a takeover awaits paths that the RIB lacks, or that the end of a connection has yet to take effect.
	RoutesIncomplete RouteState = iota
	// RoutesStale means that the RIB has every path, but some await a sweep.
	RoutesStale
	// RoutesAdopted is RoutesStale while a takeover awaits the neighbor's End-of-RIB.
	RoutesAdopted
	// RoutesSteady means that the paths depend only on the input of the established
	// connection. It lasts as long as that connection.
	RoutesSteady
)

// RouteStateFunc returns the state of a neighbor's paths and, with RoutesAdopted, the families that the takeover awaits.
type RouteStateFunc func() (state RouteState, awaited route.FamilySet)

// Session is the active processor's record of a neighbor's latest established connection.
type Session struct {
	sender        *Sender
	routes        *rib.Neighbor
	getRouteState RouteStateFunc

	// The sender's mutex guards the remaining fields.
	Description
	lastBulkTime    time.Time
	isImportingBulk bool
	// isChurning means that the last bulk read did not raise peakPathCount, so it was no table transfer.
	isChurning    bool
	peakPathCount int
	// hasHiddenPaths is the last argument of SetPathsHidden.
	hasHiddenPaths bool
	// wasProtected means that a standby has loaded the session in PhaseSteady, and no drop has followed.
	wasProtected bool
	state        sessionState
	// Unless state is stateAbsent, the standby has the input up to acknowledged,
	// and backlog holds the rest. A feed may read its current bytes without the mutex.
	acknowledged session.InputState
	backlog      []byte
	// earlierOffset, unless 0, is the input that an earlier copy of this connection has. The
	// standby keeps that copy, and the card the later input, until another is loaded.
	earlierOffset uint64

	dropReason string
	retryTime  time.Time
	retryDelay time.Duration
}

// AddSession registers a connection until FlushNeighbor or the neighbor's next one.
func (s *Sender) AddSession(description Description, routes *rib.Neighbor, getRouteState RouteStateFunc) *Session {
	added := &Session{sender: s, routes: routes, getRouteState: getRouteState, Description: description, lastBulkTime: time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addSession(added)
}

// AddContinuedSession is AddSession for a connection of the previous epoch, whose
// processor may return as the standby with the routes that it had.
func (s *Sender) AddContinuedSession(continued *Continued, getRouteState RouteStateFunc) *Session {
	added := &Session{
		sender: s, routes: continued.Routes, getRouteState: getRouteState, Description: continued.Description,
		state: stateHeld, acknowledged: continued.start, backlog: continued.replayed,
	}
	continued.replayed = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlogSize += len(added.backlog)
	return s.addSession(added)
}

// AddRetained is AddSession for the adopted paths of a neighbor without a connection.
func (s *Sender) AddRetained(retained Retained, getRouteState RouteStateFunc) {
	retained.Phase = PhaseClosed
	s.AddSession(retained.Description, retained.Routes, getRouteState)
}

// FlushNeighbor makes the standby delete the paths of a neighbor whose session is down.
func (s *Sender) FlushNeighbor(neighbor netip.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSession(neighbor)
	s.queueFlush(neighbor)
}

func (s *Sender) addSession(added *Session) *Session {
	s.removeSession(added.Neighbor)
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
		r.isImportingBulk = !r.isChurning
	}
}

// SetPathsHidden defers the copy while isHidden is true, because a successor would select the hidden paths.
func (r *Session) SetPathsHidden(isHidden bool) {
	r.sender.mutex.Lock()
	defer r.sender.mutex.Unlock()
	r.hasHiddenPaths = isHidden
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
		r.classifyBulkInput()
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

// Close follows the end of the connection. The standby keeps its paths, and getRouteState describes them from now on.
func (r *Session) Close(getRouteState RouteStateFunc) {
	r.sender.mutex.Lock()
	defer r.sender.mutex.Unlock()
	closed := &Session{sender: r.sender, routes: r.routes, getRouteState: getRouteState, Description: r.Description}
	closed.Phase = PhaseClosed
	r.sender.addSession(closed)
	closed.earlierOffset = r.earlierOffset
}

// The remaining functions require the sender's mutex.

// classifyBulkInput follows the import of a bulk read. A table transfer adds paths, or replaces stale or unresolved ones.
func (r *Session) classifyBulkInput() {
	pathCount, awaitedCount := 0, 0
	if r.routes != nil {
		for _, counters := range r.routes.GetCounters().Families {
			pathCount, awaitedCount = pathCount+counters.Received, awaitedCount+counters.Stale+counters.Unresolved
		}
	}
	r.isChurning, r.peakPathCount = pathCount <= r.peakPathCount && awaitedCount == 0, max(r.peakPathCount, pathCount)
	if !r.isChurning {
		r.lastBulkTime = time.Now()
	}
}

func (s *Sender) removeSession(neighbor netip.Addr) {
	for id, session := range s.sessions {
		if session.Neighbor == neighbor {
			session.release()
			delete(s.sessions, id)
		}
	}
}

func (s *Sender) queueFlush(neighbor netip.Addr) {
	if !slices.Contains(s.flushed, neighbor) {
		s.flushed = append(s.flushed, neighbor)
	}
	s.changed.Notify()
}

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
	if r.state >= stateLoaded && r.Phase != PhaseClosed {
		r.earlierOffset, r.wasProtected = r.acknowledged.Offset, r.Phase == PhaseSteady
	}
	r.sender.backlogSize -= len(r.backlog)
	r.state, r.backlog, r.dropReason = stateAbsent, nil, ""
}

// release makes the standby stop following the session. It keeps the paths.
func (r *Session) release() {
	if s := r.sender; r.state != stateAbsent {
		r.forget()
		s.dropped = append(s.dropped, r.ID)
		s.changed.Notify()
	}
}

// drop is release after a failure. The standby keeps only a restarting neighbor's
// paths, because any other would resend them to a successor at once.
func (r *Session) drop(reason string) {
	if r.state == stateAbsent {
		return
	}
	if r.Phase == PhaseSteady {
		r.sender.logger.Warn("session is no longer protected", "neighbor", r.Neighbor, "reason", reason)
		r.sender.queueFlush(r.Neighbor)
	}
	if time.Since(r.retryTime) > 2*maxRetryDelay {
		r.retryDelay = 0
	}
	r.release()
	r.earlierOffset = 0 // The input would only fill the card's log.
	r.wasProtected = false
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	r.dropReason, r.retryTime = reason, time.Now().Add(r.retryDelay)
}

// mayNeedCopy reports whether the standby lacks the session, or will need another copy after a sweep.
func (r *Session) mayNeedCopy() bool {
	return r.state == stateAbsent || r.Phase == PhaseResending || r.HasUnmarkedStalePaths != route.FamilySet{}
}

// getRetainedOffset returns the offset from which a successor needs the card's input, or 0 if it needs none.
func (r *Session) getRetainedOffset() uint64 {
	if r.earlierOffset == 0 && r.state != stateAbsent && r.Phase != PhaseClosed {
		return r.acknowledged.Offset
	}
	return r.earlierOffset
}

func (r *Session) isCandidate() bool {
	// Only the first RecordInput tells the offset at which the handshake has ended.
	return r.mayNeedCopy() && !r.hasHiddenPaths && (r.Input.Offset > 0 || r.Phase == PhaseClosed) && !time.Now().Before(r.retryTime)
}

// choosePhase returns the phase in which a candidate with routeState is copied, or reports false if it must wait.
func (r *Session) choosePhase(routeState RouteState, awaited route.FamilySet) (phase Phase, isDue bool) {
	// The standby cannot repeat the sweep of paths that its copy has not marked.
	needsCopy := r.state == stateAbsent || r.HasUnmarkedStalePaths != awaited
	switch {
	case r.Phase == PhaseClosed:
		return PhaseClosed, needsCopy && (routeState == RoutesStale || routeState == RoutesAdopted)
	case routeState == RoutesStale:
		return PhaseResending, needsCopy
	case routeState == RoutesAdopted: // Every neighbor may be resending its table.
		return PhaseResending, needsCopy && !r.isTransferring()
	default:
		return PhaseSteady, routeState == RoutesSteady && (r.wasProtected || !r.isTransferring())
	}
}

// lacksSweep reports whether the neighbor has finished a family in which the copy has unmarked stale paths.
func (r *Session) lacksSweep() bool {
	return slices.ContainsFunc(route.Families[:], func(family route.Family) bool { return r.HasUnmarkedStalePaths[family] && r.Input.EndOfRIB[family] })
}

func (r *Session) isTransferring() bool {
	for family, isNegotiated := range r.Negotiated.Families {
		if isNegotiated && !r.Input.EndOfRIB[family] {
			return r.isImportingBulk || time.Since(r.lastBulkTime) < transferPause
		}
	}
	return false
}
