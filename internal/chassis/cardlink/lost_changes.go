package cardlink

import (
	"context"
	"fmt"
	"net"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// An epoch starts from the FIB of the furthest card that has answered in time. A late card can be further. Its last batches are
// then lost: the reconciliation undoes them. Its own neighbors, and no others, may have been sent them (Programmer.WaitForCard).

// lostChanges is the result of reading those batches.
type lostChanges struct {
	changes []route.Change
	err     error
}

// GetEpoch returns the epoch of the stream.
func (p *Programmer) GetEpoch() fabric.Epoch { return p.epoch }

// HasLostChanges follows ReadTail and the card's answer. It reports whether the card was further than the start of this epoch.
func (c *Continuation) HasLostChanges() bool {
	return c.position.Compare(c.link.programmer.inheritedPosition) > 0
}

// ReadLostChanges follows the card's answer, and precedes Release. It returns the changes that only this card had.
func (c *Continuation) ReadLostChanges(ctx context.Context) ([]route.Change, error) {
	if !c.HasLostChanges() {
		return nil, nil
	}
	p := c.link.programmer
	defer context.AfterFunc(ctx, p.wakeWaiters)()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForLinks(ctx, func(*link) bool { return c.link.lost == nil }, func(*link) bool { return false }); err != nil {
		return nil, err
	}
	return c.link.lost.changes, c.link.lost.err
}

// Ended is closed once the relay has failed or been closed.
func (c *Continuation) Ended() <-chan struct{} { return c.socket.ctx.Done() }

// saveLostChanges precedes the reconciliation of the card. It fails only if connection does, and the next one then tries again.
func (l *link) saveLostChanges(connection net.Conn, card summary) error {
	start, position := l.programmer.inheritedPosition, card.Status.Position
	var isNeeded bool
	l.update(func() {
		isNeeded = l.continuationCount > 0 && l.lost == nil && l.fencedPosition != nil && l.fencedPosition.Compare(start) > 0
	})
	if !isNeeded {
		return nil
	}
	var tail Tail
	var lost lostChanges
	if position.Epoch != start.Epoch || !card.HasJournal || card.JournalStart > start.Sequence {
		lost.err = fmt.Errorf("%s had reached %v, and has not retained the batches after %v", l.member, position, start)
	} else if err := readTail(connection, start.Sequence, &tail); err != nil {
		return err
	}
	for index := 0; index < len(tail.Batches) && lost.err == nil; index++ {
		lost.changes, lost.err = tail.Batches[index].AppendChanges(lost.changes)
	}
	l.programmer.logger.Warn("the card was further than the start of the epoch", "card", l.member, "change_count", len(lost.changes))
	l.update(func() { l.lost = &lost })
	return nil
}
