package replication

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
)

// RouteState describes a neighbor's paths in the active RIB. Within an epoch it only increases.
type RouteState uint8

const (
	// RoutesIncomplete means that a takeover awaits paths that the RIB lacks, so a copy is worthless.
	RoutesIncomplete RouteState = iota
	// RoutesAdopted means that the RIB has every path, but a takeover awaits the neighbor's End-of-RIB.
	// From here on a successor can continue its connection.
	RoutesAdopted
	// RoutesRecovered means that no takeover awaits the neighbor.
	RoutesRecovered
)

// Log is the active processor's end of one neighbor's log. Every change of the neighbor's
// paths passes through it, as input or as a Record. It is safe for concurrent use.
type Log struct {
	sender *Sender
	routes *rib.Neighbor
	// publish is LogOptions.Publish.
	publish func()
	// applyMutex makes the paths change in the order of the records.
	applyMutex sync.Mutex

	// The sender's mutex guards the remaining fields. head is the end of the log.
	head       Description
	routeState RouteState
	// applyingCount counts the records whose change of the paths has not finished.
	applyingCount  int
	hasHiddenPaths bool
	// termination is zero unless a card has yet to take a NOTIFICATION.
	termination termination

	// described is the result of Describe. The first publishedCount records are in the FIB
	// stream up to publishedSequence, and the cards have installed the first installedCount.
	described                                         fib.PathLog
	publishedCount, publishedSequence, installedCount uint64

	backlog
	copyState
	pendingState
}

// LogOptions configure a new Log.
type LogOptions struct {
	Neighbor netip.Addr
	Routes   *rib.Neighbor
	// Publish puts the result of Describe into the cards' directory, and calls SetPublished.
	Publish func()
	// At most one of these is set, by a takeover. The processor that had a continued
	// connection may return as the standby with its paths.
	Continued *Continued
	Retained  *Retained
}

// AddLog starts the log of a neighbor, which lasts until Remove. SetLayout must have named the neighbor.
func (s *Sender) AddLog(options LogOptions) *Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastLogID++
	l := &Log{sender: s, routes: options.Routes, publish: options.Publish, head: Description{Neighbor: options.Neighbor, Log: s.lastLogID}}
	if options.Retained != nil {
		l.head.LastNegotiated = options.Retained.LastNegotiated
	}
	if continued := options.Continued; continued != nil {
		l.head.Connection, l.head.LastNegotiated = continued.Connection, continued.Negotiated
		l.head.Input = continued.start
		l.state, l.acknowledged = stateHeld, l.head
		l.appendInput(continued.replayed, continued.Input)
		continued.replayed = nil
	}
	l.updateDescribed()
	s.logs[l.head.Log] = l
	return l
}

// Remove makes the standby delete the paths of a neighbor that the config no longer has.
func (l *Log) Remove() {
	s := l.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.forget()
	l.queueFlush()
	delete(s.logs, l.head.Log)
}

// Describe returns what the cards' directory must hold of the log.
func (l *Log) Describe() fib.PathLog {
	l.sender.mutex.Lock()
	defer l.sender.mutex.Unlock()
	return l.described
}

// SetPublished states that the FIB batch sequence has published, which Describe has returned.
func (l *Log) SetPublished(published fib.PathLog, sequence uint64) {
	s := l.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if published.RecordCount > l.publishedCount {
		l.publishedCount, l.publishedSequence = published.RecordCount, sequence
		s.changed.Notify()
	}
}

// SetRouteState must precede the first connection.
func (l *Log) SetRouteState(state RouteState) {
	s := l.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state != l.routeState {
		l.routeState = state
		s.changed.Notify()
		s.retentionChanged.Notify()
	}
}

// SetPathsHidden ends the standby's copy while isHidden is true, because a successor would select the hidden paths.
func (l *Log) SetPathsHidden(isHidden bool) {
	l.sender.mutex.Lock()
	defer l.sender.mutex.Unlock()
	if l.hasHiddenPaths = isHidden; isHidden {
		l.forget()
		l.queueFlush()
	}
}

// Apply logs record and then changes the paths, so no FIB batch with that change precedes the
// record. publish takes the place of LogOptions.Publish, and may add to the directory's change.
func (l *Log) Apply(record Record, publish func()) {
	if record.Kind < RecordPublishStaleMarks { // Marks change no path, and wait for a selection pass.
		l.applyMutex.Lock()
		defer l.applyMutex.Unlock()
	}
	s := l.sender
	s.mutex.Lock()
	if l.state == stateCopying {
		l.forget() // Unlike input, a record cannot be applied to a copy that already reflects later ones.
	}
	l.applyingCount++
	l.appendRecord(record)
	s.mutex.Unlock()

	publish()
	record.applyTo(l.routes)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.applyingCount--
	if l.needsPendingPrefixes() { // The standby has acknowledged the record meanwhile.
		s.changed.Notify()
	}
}

// RecordInput logs whole messages that the RIB has imported. state includes them.
func (l *Log) RecordInput(messages []byte, state session.InputState) {
	l.sender.mutex.Lock()
	defer l.sender.mutex.Unlock()
	if l.isImportingBulk {
		l.isImportingBulk, l.lastBulkTime = false, time.Now()
	}
	l.appendInput(messages, state)
}

// RecordFailedInput logs the UPDATEs of an import that has ended the connection with importError, unless
// that deletes the paths anyway. The standby may get further in them than this processor has.
func (l *Log) RecordFailedInput(updates []byte, importError error) {
	if errors.Is(importError, rib.ErrClosed) || isMalformedInput(importError) {
		l.sender.mutex.Lock()
		defer l.sender.mutex.Unlock()
		l.appendFinalInput(updates)
	}
}

// updateDescribed requires the sender's mutex.
func (l *Log) updateDescribed() {
	l.described = fib.PathLog{ID: uint64(l.head.Log), RecordCount: l.head.RecordCount}
	if records := l.listRecords(); len(records) > 0 {
		l.described.Records = encodeText(records)
	}
	if l.termination.ID != 0 {
		l.described.Termination = encodeText(l.termination)
	}
}

// updateInstalledCount follows the cards' installation of the FIB stream up to sequence. It requires the sender's mutex.
func (l *Log) updateInstalledCount(sequence uint64) {
	if l.publishedSequence <= sequence {
		l.installedCount = l.publishedCount
	}
}

// hasPaths takes no lock.
func (l *Log) hasPaths() (hasAny, hasStale bool) {
	for _, counters := range l.routes.GetCounters().Families {
		hasAny, hasStale = hasAny || counters.Received > 0, hasStale || counters.Stale > 0
	}
	return hasAny, hasStale
}
