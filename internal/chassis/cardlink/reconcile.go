package cardlink

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
)

// reconcile takes the card to the current position and starts queuing from
// there. It returns the number of bytes that this took.
func (l *link) reconcile(ctx context.Context, connection io.Writer, card summary) (int64, error) {
	var snapshot fib.Snapshot
	var retained *journal
	frameType := frameRebase
	for isRestoreDue := false; ; {
		var isStreaming bool
		l.update(func() {
			var isInJournal bool
			if snapshot, isInJournal = l.programmer.listMissingChanges(card.Status); !isInJournal {
				// The card may have enforced a deadline, which is final.
				deadline := fib.Deadline{Time: l.programmer.replica.GetNextDeadline()}
				l.Synchronized, l.awaitsSweep = false, deadline.HasExpired(time.Now())
				if l.awaitsSweep || !isRestoreDue {
					return
				}
				snapshot, frameType = l.programmer.replica.TakeSnapshot(), frameRestore
			} else if l.Lost {
				snapshot.Expired = l.programmer.replica.ListExpired() // The card may have missed the deadline.
			}
			if isInJournal {
				l.programmer.replica.AddRecords(&snapshot, card.Status.RecordDigest)
			}
			l.startStreaming(card)
			retained, isStreaming = l.copyRetainedBatches(), true
		})
		if isStreaming {
			break
		}
		delay := redialInterval
		if !isRestoreDue {
			delay, isRestoreDue = l.getRestoreDelay(), true
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return 0, err
		}
	}
	if frameType == frameRestore {
		l.programmer.logger.Info("restoring the FIB of a card", "card", l.member, "position", card.Status.Position)
		l.restoreTime = time.Now()
	}
	writer, journalSize := bufio.NewWriterSize(connection, streamBufferSize), 0
	var err error
	if retained != nil {
		journalSize = retained.size
		err = cmp.Or(fabric.WriteJSONFrame(writer, frameJournalStart, retained.start), writeRouteBatches(writer, retained.batches))
	}
	if err := cmp.Or(err, fabric.WriteFrame(writer, frameType, nil)); err != nil {
		return 0, err
	}
	snapshotSize, err := snapshot.WriteTo(writer)
	return int64(journalSize) + snapshotSize, cmp.Or(err, writer.Flush())
}

// copyRetainedBatches returns the journal that the card must hold, or nil. The
// reconciliation may take it further than every other card, and a successor then
// reads only this one. The caller holds the programmer's mutex.
func (l *link) copyRetainedBatches() *journal {
	if !l.keepsJournal {
		return nil
	}
	p := l.programmer
	retained := &journal{start: max(l.journalSequence, p.journal.start)}
	batches, _ := p.journal.listBetween(retained.start, p.sequence)
	for _, batch := range batches {
		retained.append(batch, maxCardJournalSize)
	}
	return retained
}

// listMissingChanges returns a snapshot whose routes are the changes that the table
// of card lacks. It reports false if the journal does not have them. The
// caller holds mutex.
func (p *Programmer) listMissingChanges(card fib.Status) (snapshot fib.Snapshot, isInJournal bool) {
	batches, isInJournal := p.journal.listAfterDigest(card.Digest, card.Position.Sequence)
	if !isInJournal {
		return snapshot, false
	}
	snapshot = fib.Snapshot{Position: p.replica.GetStatus().Position, Directory: p.replica.GetDirectory()}
	for _, batch := range batches {
		snapshot.Routes = append(snapshot.Routes, batch.GetRoutes()...)
		snapshot.Annotations = snapshot.Annotations.AppendAll(batch.GetAnnotations())
	}
	return snapshot, true
}

// getRestoreDelay grows while restores follow each other, since each costs both
// processes as much as a million changes.
func (l *link) getRestoreDelay() time.Duration {
	if time.Since(l.restoreTime) > restoreMemory {
		l.restoreDelay = 0
	} else {
		l.restoreDelay = min(max(2*l.restoreDelay, minRestoreDelay), maxRestoreDelay)
	}
	return time.Until(l.restoreTime.Add(l.restoreDelay))
}

// startStreaming requires the programmer's mutex.
func (l *link) startStreaming(card summary) {
	l.streaming, l.awaitsSweep, l.catchUpSequence, l.inputDelay = true, false, l.programmer.sequence, 0
	l.settingsDigest = card.SettingsDigest
	l.sendSettings()
	l.sendRetention()
	for _, pdu := range l.earlyPDUs {
		l.enqueue(frame{framePDU, pdu.encode()})
	}
	l.earlyPDUs = nil
}

// sendSettings omits those that the card has, as in most takeovers. It requires the programmer's mutex.
func (l *link) sendSettings() {
	if settings := l.programmer.settings; settings.payload != nil && settings.digest != l.settingsDigest {
		l.settingsDigest = settings.digest
		l.enqueue(frame{frameSettings, settings.payload})
	}
}

// progressWriter fails if the card reads nothing for stalledConnectionTimeout.
type progressWriter struct{ connection net.Conn }

func (w progressWriter) Write(data []byte) (total int, err error) {
	timer := wait.WatchConnection(w.connection, stalledConnectionTimeout)
	defer timer.Stop()
	for chunk := range slices.Chunk(data, streamBufferSize) {
		count, err := w.connection.Write(chunk)
		if total += count; err != nil {
			return total, err
		}
		timer.Reset(stalledConnectionTimeout)
	}
	return total, nil
}
