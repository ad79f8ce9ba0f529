package redundancy

import (
	"context"
	"errors"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
)

var (
	errRollbackDue      = errors.New("the deadline of the unconfirmed revision has passed")
	errRollbackVolatile = errors.New("too few processes can write to their disks to store the automatic rollback")
)

// pendingRollback is the confirmation deadline of a committed snapshot on the
// monotonic clock. Each processor derives it when it learns of the commit, so that
// no later step of the wall clock moves it.
type pendingRollback struct {
	snapshotID configstore.SnapshotID
	// confirmation is nil if the snapshot has none.
	confirmation *configstore.Confirmation
	deadline     time.Time
	rollbackID   configstore.SnapshotID
	// wasOverdue is set if the deadline had passed when this processor learned of it. The
	// rollback may then have been visible before a restart, so reads wait for it.
	wasOverdue bool
}

// isRollbackVolatile reports whether an automatic rollback is in effect that no majority
// has fsynced. A restart that loses it derives it again from the passed deadline. It is
// called under the mutex only, like getEffectiveSnapshot.
func (n *Node) isRollbackVolatile() bool {
	return n.acceptedRollback.Revision > n.machine.GetCommitted().Snapshot.Revision
}

// getEffectiveSnapshot returns the snapshot that the router runs and reads return.
func (n *Node) getEffectiveSnapshot() configstore.SnapshotID {
	if n.isRollbackVolatile() {
		return n.acceptedRollback
	}
	return n.machine.GetCommitted().Snapshot
}

// findRollbackConfig returns nil unless an automatic rollback may follow the snapshot id.
func (n *Node) findRollbackConfig(id configstore.SnapshotID) *configstore.Config {
	if config, found := n.store.GetConfig(n.store.GetRollbackID(id)); found {
		return &config
	}
	return nil
}

// updateRollbackTime is called under the mutex only.
func (n *Node) updateRollbackTime() {
	if id := n.rollback.rollbackID; !id.IsZero() && n.machine.IsAccepted(id) {
		n.acceptedRollback = id
	}
	n.rollBackPastPublishedRequest()
	id := n.getEffectiveSnapshot()
	if id == n.rollback.snapshotID {
		return
	}
	n.rollback = pendingRollback{}
	if snapshot, err := n.store.Get(id); err == nil { // A standby may not have fetched it yet.
		n.rollback = pendingRollback{snapshotID: id, confirmation: snapshot.Confirmation}
		if now := time.Now(); snapshot.Confirmation != nil {
			n.rollback.deadline = now.Add(snapshot.GetTimeUntilRollback(now))
			n.rollback.rollbackID, n.rollback.wasOverdue = n.store.GetRollbackID(id), !n.rollback.deadline.After(now)
		}
	}
}

// rollBackPastPublishedRequest handles a request that was published before the deadline, but that no
// majority has fsynced. It may yet be committed or be lost, so the router rolls back as soon as both
// outcomes lead to the rollback's text. A confirmation never does. It is called under the mutex only.
func (n *Node) rollBackPastPublishedRequest() {
	id, now := n.machine.GetState().Version.Snapshot, time.Now()
	if n.rollback.confirmation == nil || now.Before(n.rollback.deadline) || id.Revision <= n.getEffectiveSnapshot().Revision {
		return
	}
	switch published, err := n.store.Get(id); {
	case err != nil:
	case published.GetLatest().TextHash == n.rollback.confirmation.Rollback.TextHash:
		if n.machine.IsAccepted(id) {
			n.acceptedRollback = id
		}
	case published.Confirmation != nil && published.GetTimeUntilRollback(now) <= 0:
		_ = n.machine.ProposeRollback(n.store.GetRollbackID(id)) // It fails on the standby, which follows the active processor.
	}
}

// limitContext returns a context that also ends when the rollback is due.
func (r pendingRollback) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.confirmation == nil {
		return context.WithCancel(ctx)
	}
	return context.WithDeadlineCause(ctx, r.deadline, errRollbackDue)
}

// enforceConfirmations rolls back each revision whose confirmation deadline passes
// during term. It needs no disk, and none of the callbacks.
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
	rollback := n.rollback
	n.mutex.Unlock()
	ctx, cancel := rollback.limitContext(term.ctx)
	defer cancel()
	return errors.Is(n.waitUntil(ctx, func() bool { return n.rollback.snapshotID != rollback.snapshotID }), errRollbackDue)
}

func (n *Node) rollBackExpired(point readPoint) error {
	confirmation := point.rollback.confirmation
	if confirmation == nil || time.Now().Before(point.rollback.deadline) {
		return nil
	}
	id := point.rollback.rollbackID
	n.logger.Warn("rolling back an unconfirmed config", "revision", id.Revision, "restored_revision", confirmation.Rollback.Revision)
	if err := n.proposeInTerm(point.term, id, n.machine.ProposeRollback); err != nil {
		return err
	}
	failpoint.CrashIfEnabled("commit-after-publish")
	return n.waitUntil(point.term.ctx, func() bool { return n.getEffectiveSnapshot() == id })
}
