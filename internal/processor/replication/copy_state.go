package replication

import (
	"slices"
	"time"
)

const (
	// After a takeover every neighbor resends its table, and a standby that followed that would slow the recovery. So the
	// copy of an awaited neighbor waits until no read of bulkInputSize bytes has been in import for transferPause,
	// unless it would protect the connection.
	// So does, for up to maxRetryDelay, the copy of a transfer that the standby has failed to follow.
	bulkInputSize = 16 << 10
	transferPause = 500 * time.Millisecond

	// A log that was dropped waits for a doubling delay before its next copy.
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 30 * time.Second
)

type logState uint8

const (
	stateAbsent logState = iota
	stateCopying
	// In stateLoaded the standby has the paths and gets the log. It has selected
	// them in stateHeld, which the end of the round sets.
	stateLoaded
	stateHeld
)

// copyState tells whether the standby follows a Log, and when it may start to.
// Every method in this file requires the sender's mutex.
type copyState struct {
	state           logState
	lastBulkTime    time.Time
	isImportingBulk bool

	dropReason string
	retryTime  time.Time
	retryDelay time.Duration
}

// isFollowed reports whether the standby has acknowledged a position in the log, and has selected the paths.
func (l *Log) isFollowed() bool {
	return l.state == stateHeld && (len(l.entries) == 0 || !l.entries[0].isStart)
}

func (l *Log) canStart() bool {
	return l.state == stateAbsent && l.routeState != RoutesIncomplete && l.applyingCount == 0 && !l.hasHiddenPaths
}

// startIfEmpty makes the standby follow the log without a copy if the neighbor has no paths, and can send none yet.
func (l *Log) startIfEmpty() {
	if !l.sender.hasStandby || !l.canStart() || l.head.IsEstablished {
		return
	}
	if hasAny, _ := l.hasPaths(); !hasAny {
		l.start(stateHeld)
		l.appendEntry(entry{isStart: true})
	}
}

func (l *Log) start(state logState) {
	l.state, l.acknowledged, l.dropReason, l.pendingState = state, l.head, "", pendingState{}
	l.sender.retentionChanged.Notify()
}

// isCopyDue also requires that the copy reflects no record that the cards lack, and that no flush will follow it.
func (l *Log) isCopyDue() bool {
	hasBulkInput := l.isImportingBulk || time.Since(l.lastBulkTime) < transferPause
	wouldOverflow := l.dropReason != "" && l.head.Input.EndOfRIB != l.head.Negotiated.Families && time.Since(l.retryTime) < maxRetryDelay
	awaitsTransfer := l.head.IsEstablished && hasBulkInput && (l.routeState == RoutesAdopted && !l.mayContinue() || wouldOverflow)
	return l.canStart() && !awaitsTransfer && l.installedCount == l.head.RecordCount && !time.Now().Before(l.retryTime) &&
		!slices.Contains(l.sender.flushed, l.head.Log)
}

// forget stops the backlog. The standby keeps its paths and their position.
func (l *Log) forget() {
	l.clearBacklog()
	l.state, l.dropReason = stateAbsent, ""
}

// drop is forget after a failure. The standby keeps only a restarting neighbor's
// paths, because any other would resend them to a successor at once.
func (l *Log) drop(reason string) {
	if l.state == stateAbsent {
		return
	}
	if _, hasStale := l.hasPaths(); l.head.IsEstablished && !hasStale {
		l.sender.logger.Warn("session is no longer protected", "neighbor", l.head.Neighbor, "reason", reason)
		l.queueFlush()
	}
	l.forget()
	if !l.sender.hasMirror { // The standby has had no chance to follow, so its first round has this log too.
		return
	}
	if time.Since(l.retryTime) > 2*maxRetryDelay {
		l.retryDelay = 0
	}
	l.retryDelay = min(max(2*l.retryDelay, minRetryDelay), maxRetryDelay)
	l.dropReason, l.retryTime = reason, time.Now().Add(l.retryDelay)
}

// queueFlush makes the standby delete the neighbor's paths.
func (l *Log) queueFlush() {
	if s := l.sender; s.hasStandby && !slices.Contains(s.flushed, l.head.Log) {
		s.flushed = append(s.flushed, l.head.Log)
		s.changed.Notify()
	}
}
