package redundancy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/failpoint"
)

// readPoint is a linearizable observation of the active processor.
type readPoint struct {
	term     *activeTerm
	snapshot configstore.Snapshot
	rollback pendingRollback
	// standbyError is nil if the standby is ready, and a new snapshot may be stored.
	standbyError error
}

// read confirms with a majority that this processor is still active, and waits
// for isSettled, which runs under the mutex. Every error matches ErrNotActive.
func (n *Node) read(ctx context.Context, isSettled func(consensus.Round) bool) (readPoint, error) {
	var round consensus.Round
	n.update(func() { round = n.machine.StartRound() })
	var point readPoint
	var storeError error
	err := n.waitUntil(ctx, func() bool {
		if n.machine.GetState().Role != consensus.RoleActive {
			return true
		}
		if !n.machine.IsConfirmed(round) || !isSettled(round) {
			return false
		}
		point.term, point.rollback, point.standbyError = n.term, n.rollback, n.machine.CheckStandby()
		if n.isRollbackVolatile() {
			// Storing a successor would delete the snapshot that the votes on the disks still name.
			point.standbyError = errRollbackVolatile
		}
		point.snapshot, storeError = n.store.Get(n.getEffectiveSnapshot())
		return true
	})
	if err = errors.Join(err, storeError); err != nil {
		return point, fmt.Errorf("%w: cannot confirm its epoch: %w", ErrNotActive, err)
	}
	if point.term == nil {
		return point, ErrNotActive
	}
	return point, nil
}

func (n *Node) readSnapshot(ctx context.Context) (configstore.Snapshot, error) {
	point, err := n.read(ctx, func(consensus.Round) bool { return !n.rollback.wasOverdue })
	return point.snapshot, err
}

// runExclusive calls change with no other change in progress, so that the
// snapshot of its readPoint stays the committed one while the term lasts.
func (n *Node) runExclusive(ctx context.Context, change func(readPoint) error) error {
	select {
	case n.commitSemaphore <- struct{}{}:
		defer func() { <-n.commitSemaphore }()
	case <-ctx.Done():
		return refuse(fmt.Errorf("%w: %w", consensus.ErrCommitInProgress, context.Cause(ctx)))
	}
	point, err := n.read(ctx, func(round consensus.Round) bool {
		lacksDisks := n.isRollbackVolatile() && n.machine.CheckDisks() != nil
		return (n.machine.GetProposal().Phase != consensus.PhasePublished || lacksDisks) && n.machine.IsOtherProcessorCurrent(round)
	})
	if err != nil {
		return err
	}
	return change(point)
}

func refuse(reason error) error { return fmt.Errorf("%w: %w", ErrRefused, reason) }

// ReadConfig returns the committed config. It is linearizable with Commit.
func (n *Node) ReadConfig(ctx context.Context) (configstore.Config, error) {
	snapshot, err := n.readSnapshot(ctx)
	if err != nil {
		return configstore.Config{}, err
	}
	return n.store.ReadConfig(snapshot.GetLatest())
}

// GetRevision returns a committed revision, or configstore.ErrUnknownRevision.
func (n *Node) GetRevision(ctx context.Context, revision uint64) (configstore.Config, error) {
	snapshot, err := n.readSnapshot(ctx)
	if err != nil {
		return configstore.Config{}, err
	}
	entry, err := snapshot.FindRetained(revision)
	if err != nil {
		return configstore.Config{}, err
	}
	return n.store.ReadConfig(entry)
}

// GetHistory returns the latest committed revisions, oldest first.
func (n *Node) GetHistory(ctx context.Context) ([]configstore.Entry, error) {
	snapshot, err := n.readSnapshot(ctx)
	return slices.Clone(snapshot.History), err
}

// FindAttempt is configstore.FindAttempt on the history. It returns ErrOutcomeUnknown for
// an attempt that is in effect as part of a rollback, but that no majority has fsynced.
func (n *Node) FindAttempt(ctx context.Context, request configstore.Request) (earlier configstore.Entry, found bool, err error) {
	history, err := n.GetHistory(ctx)
	if err == nil {
		earlier, found, err = configstore.FindAttempt(history, request)
	}
	if !found || err != nil {
		return earlier, found, err
	}
	if err := n.WaitUntilStored(ctx, earlier.Revision); err != nil {
		return configstore.Entry{}, false, err
	}
	return earlier, true, nil
}

// WaitUntilStored returns nil once revision, which is in effect, may be acknowledged. Every error matches ErrOutcomeUnknown.
func (n *Node) WaitUntilStored(ctx context.Context, revision uint64) error {
	n.mutex.Lock()
	isVolatile := revision > n.machine.GetCommitted().Snapshot.Revision
	n.mutex.Unlock()
	if isVolatile {
		return fmt.Errorf("%w: revision %d: %w", ErrOutcomeUnknown, revision, errRollbackVolatile)
	}
	return n.waitForProcessorVotes(ctx, revision)
}

// waitForProcessorVotes precedes every acknowledgment. A majority need not include the processors, but a backup
// of either one restores the revision that its vote names, and either one may be the only intact machine.
func (n *Node) waitForProcessorVotes(ctx context.Context, revision uint64) error {
	var voteError error
	err := n.waitUntil(ctx, func() (isStored bool) {
		isStored, voteError = n.machine.CheckProcessorVotes(revision)
		return isStored || voteError != nil
	})
	if err = cmp.Or(err, voteError); err != nil {
		return fmt.Errorf("%w: revision %d is in effect, but both processors must store it: %w", ErrOutcomeUnknown, revision, err)
	}
	return nil
}

// Commit returns nil once both processors have fsynced the config, they and a majority
// have fsynced its version, and OnConfig has returned. The caller validates the text.
//
//	Step                                               Error if it fails         Failpoints
//	1. A majority confirms the epoch, and the          ErrNotActive, ErrRefused  commit-before-store
//	   standby that it is synchronized.
//	2. This processor fsyncs the snapshot.             ErrRefused                commit-after-store
//	3. The standby fsyncs and compiles it, and a       ErrRefused                standby-before-store, standby-after-store,
//	   majority reports working disks.                                           commit-after-standby
//	4. The version is published, and a majority        ErrOutcomeUnknown         commit-after-publish, vote-before-store,
//	   fsyncs it.                                                                vote-after-store
//	5. OnConfig runs, and both processors fsync        ErrOutcomeUnknown         commit-before-acknowledge
//	   the version.
func (n *Node) Commit(ctx context.Context, request configstore.Request) (configstore.Result, error) {
	var result configstore.Result
	err := n.runExclusive(ctx, func(point readPoint) (err error) {
		var next configstore.Snapshot
		next, result, err = point.snapshot.Apply(request, time.Now())
		switch {
		case err != nil:
			return refuse(err)
		case failpoint.IsEnabled("acknowledge-before-standby"):
			return nil
		case point.standbyError != nil && result.Duplicate:
			// Refusing would claim that the request has had no effect.
			return fmt.Errorf("%w: revision %d cannot be acknowledged: %w", ErrOutcomeUnknown, result.Revision, point.standbyError)
		case point.standbyError != nil:
			return refuse(point.standbyError)
		case result.Duplicate || result.Unchanged:
			return n.waitForDelivery(ctx, result.Revision)
		case request.ConfirmTimeout > 0:
			n.prepareStandby(ctx, point.rollback, request)
			if next, result, err = point.snapshot.Apply(request, time.Now()); err != nil {
				return refuse(err)
			}
		case len(request.Text) >= LargeTextSize:
			go n.prepareStandby(ctx, point.rollback, request)
		}
		return n.commitSnapshot(ctx, point, next, request.Text)
	})
	if err == nil && !failpoint.IsEnabled("acknowledge-before-standby") {
		err = n.waitForProcessorVotes(ctx, result.Revision) // No rollback waits for this.
	}
	if err != nil {
		return configstore.Result{}, err
	}
	return result, nil
}

// commitSnapshot gives up before the publication if a disk hangs or a rollback is due.
func (n *Node) commitSnapshot(ctx context.Context, point readPoint, snapshot configstore.Snapshot, text []byte) error {
	stagingContext, cancel := point.rollback.limitContext(ctx)
	defer cancel()
	stagingContext, cancel = context.WithTimeoutCause(stagingContext, transferTimeout, fmt.Errorf("the config was not stored in %s", transferTimeout))
	defer cancel()
	id, _, err := snapshot.Encode()
	if err = cmp.Or(err, context.Cause(stagingContext)); err == nil {
		failpoint.CrashIfEnabled("commit-before-store")
		err = n.changeStore(stagingContext, func() error {
			defer n.excludeBackups()()
			defer n.renewGeneration()
			_, err := n.store.Put(snapshot, configstore.NewLocalSource(text))
			return err
		})
	}
	if err != nil {
		return refuse(err)
	}
	failpoint.CrashIfEnabled("commit-after-store")
	if err := n.replicate(ctx, stagingContext, point.term, id, n.machine.Propose); err != nil {
		if errors.Is(err, ErrRefused) {
			// A snapshot that stays has no effect, and a later commit removes it.
			_ = n.changeStore(stagingContext, func() error {
				defer n.excludeBackups()()
				n.store.Remove(id)
				return nil
			})
		}
		return err
	}
	n.logger.Info("config committed", "revision", id.Revision, "request_id", snapshot.GetLatest().RequestID)
	failpoint.CrashIfEnabled("commit-before-acknowledge")
	return n.waitForDelivery(ctx, id.Revision)
}

func (n *Node) proposeInTerm(term *activeTerm, id configstore.SnapshotID, propose func(configstore.SnapshotID) error) error {
	err := consensus.ErrEpochEnded
	n.update(func() {
		if n.term == term {
			err = propose(id)
		}
	})
	return err
}

// replicate proposes the stored snapshot id and waits for the outcome. The wait
// for the standby also ends with stagingContext, which derives from ctx.
func (n *Node) replicate(ctx, stagingContext context.Context, term *activeTerm, id configstore.SnapshotID, propose func(configstore.SnapshotID) error) error {
	err := n.proposeInTerm(term, id, propose)
	if err != nil {
		return refuse(err)
	}
	waitWhile := func(ctx context.Context, phase consensus.Phase) error {
		return n.waitUntil(ctx, func() bool { return term.proposal.Phase != phase })
	}
	if err = waitWhile(stagingContext, consensus.PhaseStaging); err == nil {
		failpoint.CrashIfEnabled("commit-after-publish")
		err = waitWhile(ctx, consensus.PhasePublished)
	}
	var proposal consensus.Proposal
	n.update(func() {
		if proposal = term.proposal; n.term == term {
			n.machine.RejectProposal(err) // It is still staging only if the wait failed.
			proposal = n.machine.GetProposal()
		}
	})
	switch proposal.Phase {
	case consensus.PhaseCommitted:
		return nil
	case consensus.PhaseRejected:
		return refuse(proposal.Reason)
	default:
		return fmt.Errorf("%w: revision %d: %w", ErrOutcomeUnknown, id.Revision, cmp.Or(proposal.Reason, err))
	}
}

func (n *Node) waitForDelivery(ctx context.Context, revision uint64) error {
	if err := n.waitUntil(ctx, func() bool { return n.deliveredID.Revision >= revision }); err != nil {
		return fmt.Errorf("%w: revision %d is not applied yet: %w", ErrOutcomeUnknown, revision, err)
	}
	return nil
}
