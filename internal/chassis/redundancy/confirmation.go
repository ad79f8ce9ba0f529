package redundancy

import (
	"context"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/wait"
)

// enforceConfirmations rolls back each revision whose confirmation deadline
// passes during term. The deadline is part of the committed snapshot, so a new
// term continues it.
func (n *Node) enforceConfirmations(term *activeTerm) {
	for term.ctx.Err() == nil {
		if !n.waitForExpiry(term) {
			continue
		}
		if err := n.runExclusive(term.ctx, n.rollBackExpired); err != nil && wait.Sleep(term.ctx, consensus.HeartbeatInterval) == nil {
			n.logger.Error("automatic rollback failed", "error", err)
		}
	}
}

// waitForExpiry returns false if another commit or the end of term comes first.
func (n *Node) waitForExpiry(term *activeTerm) bool {
	n.mutex.Lock()
	committed, confirmation := n.machine.GetCommitted(), n.getConfirmation()
	n.mutex.Unlock()
	ctx := term.ctx
	if confirmation != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, confirmation.Deadline)
		defer cancel()
	}
	return n.waitUntil(ctx, func() bool { return n.machine.GetCommitted() != committed }) != nil && term.ctx.Err() == nil
}

// getConfirmation is called under the mutex only.
func (n *Node) getConfirmation() *configstore.Confirmation {
	snapshot, _ := n.store.Get(n.machine.GetCommitted().Snapshot) // A standby may not have fetched it yet.
	return snapshot.Confirmation
}

func (n *Node) rollBackExpired(point readPoint) error {
	confirmation := point.snapshot.Confirmation
	if confirmation == nil || time.Now().Before(confirmation.Deadline) {
		return nil
	}
	id, _, err := point.snapshot.RollBack().Encode()
	if err != nil {
		return err
	}
	n.logger.Warn("rolling back an unconfirmed config", "revision", id.Revision, "restored_revision", confirmation.Rollback.Revision)
	return n.replicate(point.term.ctx, point.term, id, n.machine.ProposeRollback)
}
