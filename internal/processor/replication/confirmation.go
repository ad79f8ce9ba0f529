package replication

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/session"
)

// A handshake waits at most protectionTimeout for its card and the standby.
const protectionTimeout, protectionPollInterval = 500 * time.Millisecond, time.Millisecond

var errNotProtected = errors.New("a successor could not continue the connection yet")

// confirmation is the session.Confirmation of one connection.
type confirmation struct {
	log        *Log
	connection Connection
}

// Confirm logs a connection whose OPEN the router is about to confirm. The previous one must have been closed.
func (l *Log) Confirm(connection Connection) session.Confirmation {
	l.logConnection(func() Record {
		l.startIfEmpty()
		return Record{Kind: recordConfirm, Connection: &connection}
	})
	return confirmation{l, connection}
}

// logConnection calls prepare with the sender's mutex held, and then appends and publishes its result.
func (l *Log) logConnection(prepare func() Record) {
	s := l.sender
	s.mutex.Lock()
	l.appendRecord(prepare())
	s.mutex.Unlock()
	l.publish()
	s.retentionChanged.Notify()
}

// Protect writes an empty watermark, without which a card keeps no connection for a successor.
// It follows the router's OPEN, so a successor that continues the handshake never lacks that.
func (c confirmation) Protect(ctx context.Context, writer io.Writer) {
	_, _ = writer.Write(cardlink.AppendWatermark(nil, nil)) // The session's reader reports a failed connection.
	ctx, cancel := context.WithTimeout(ctx, protectionTimeout)
	defer cancel()
	_ = wait.Poll(ctx, protectionPollInterval, c.checkProtected) // After the timeout the session starts unprotected.
}

// checkProtected also succeeds if no standby follows the log. During a copy it waits only for the card, which would
// otherwise discard the start of the neighbor's table.
func (c confirmation) checkProtected() error {
	l, s := c.log, c.log.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasMirror || l.state == stateAbsent {
		return nil
	}
	if s.isConnected && l.state == stateHeld && !l.isFollowed() {
		s.batchNeeded.Notify()
		return errNotProtected
	}
	card := s.programmer.GetCards()[c.connection.Card-fabric.ProcessorCount]
	isOwn := func(status cardlink.RelayStatus) bool { return status.ID == c.connection.ID }
	if !slices.ContainsFunc(card.Retained.Connections, isOwn) || card.Sequence < l.publishedSequence {
		return errNotProtected
	}
	return nil
}

func (c confirmation) Establish(inputOffset uint64) {
	c.log.logConnection(func() Record {
		c.log.lastBulkTime = time.Now()
		return Record{Kind: recordEstablish, InputOffset: inputOffset}
	})
}

// Close leaves notification in the cards' directory until finish is called, so that a successor can send it.
func (c confirmation) Close(notification []byte) (finish func()) {
	l, pending := c.log, termination{}
	if len(notification) > 0 {
		pending = termination{c.connection.ID, c.connection.Card, notification}
	}
	l.logConnection(func() Record {
		l.termination, l.hasHiddenPaths, l.isImportingBulk = pending, false, false
		if len(l.entries) > 0 && l.entries[len(l.entries)-1].isFinal { // No offset covers that input.
			return Record{Kind: recordClose}
		}
		return Record{Kind: recordClose, InputOffset: l.head.Input.Offset}
	})
	return func() {
		l.sender.mutex.Lock()
		if l.termination.ID == c.connection.ID {
			l.termination = termination{}
			l.updateDescribed()
		}
		l.sender.mutex.Unlock()
		l.publish()
	}
}

// GetConfirmation returns that of LogOptions.Continued, until its connection is closed.
func (l *Log) GetConfirmation() session.Confirmation {
	l.sender.mutex.Lock()
	defer l.sender.mutex.Unlock()
	return confirmation{l, l.head.Connection}
}

// WaitForRecords precedes the export of a new connection, which a successor must not take for a
// handshake. It returns once the cards have installed the records so far, or no standby needs them.
func (l *Log) WaitForRecords(ctx context.Context) error {
	l.sender.mutex.Lock()
	sequence, isNeeded := l.publishedSequence, l.state != stateAbsent && l.installedCount < l.publishedCount
	l.sender.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	return l.sender.programmer.WaitInstalled(ctx, sequence)
}
