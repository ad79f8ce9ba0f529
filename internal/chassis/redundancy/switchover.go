package redundancy

import (
	"context"
	"fmt"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

// Switchover resigns in favor of the standby, and returns the standby's epoch once
// it has won it. It refuses, with the reason, if Status.SwitchoverError is set. With
// force it refuses only if the standby could not be elected.
func (n *Node) Switchover(ctx context.Context, force bool) (fabric.Epoch, error) {
	var resigned fabric.Epoch
	err := n.runExclusive(ctx, func(point readPoint) (err error) {
		if n.options.PauseRouting != nil {
			defer n.options.PauseRouting()()
		}
		if force {
			n.update(func() { err = n.machine.CheckSuccessor() })
		} else {
			err = n.GetStatus().SwitchoverError
		}
		if err != nil {
			return refuse(err)
		}
		resigned = point.term.Epoch
		n.update(func() {
			if n.term == point.term {
				n.machine.Resign(consensus.CausePlanned)
			} else {
				err = ErrNotActive
			}
		})
		return err
	})
	if err != nil {
		return fabric.Epoch{}, err
	}
	var next fabric.Epoch
	err = n.waitUntil(ctx, func() bool {
		next = n.view.Epoch
		return n.view.ProcessorLive && next != resigned
	})
	switch {
	case err != nil:
		return fabric.Epoch{}, fmt.Errorf("%w: no processor has succeeded epoch %s yet: %w", ErrOutcomeUnknown, resigned, err)
	case next.Holder() == n.endpoint.Self():
		return next, fmt.Errorf("%w: the standby failed to take over, and this processor won epoch %s", ErrOutcomeUnknown, next)
	}
	return next, nil
}

// SetStandbyTimeout calls consensus.Machine.SetStandbyTimeout.
func (n *Node) SetStandbyTimeout(timeout time.Duration) {
	n.update(func() { n.machine.SetStandbyTimeout(timeout) })
}

// Resign ends epoch, if this processor is still active in it, because it cannot
// do its work. The other processor gets the first attempt at the next epoch.
// Resign does not block, and may be called from RunActive.
func (n *Node) Resign(epoch fabric.Epoch, reason error) {
	n.update(func() {
		if n.term != nil && n.term.Epoch == epoch {
			n.term.resignation = reason
			n.machine.Resign(consensus.CauseResigned)
		}
	})
}

func (n *Node) recordResignation(epoch fabric.Epoch, reason error) {
	n.logger.Error("resigned", "epoch", epoch.String(), "reason", reason)
	n.history.amend(epoch, func(record *Switchover) { record.ResignationReason = fmt.Sprint(reason) })
}

// RecordSessions replaces the sessions in the record of the switchover that began
// epoch. It does not block, and takes ownership of the slices.
func (n *Node) RecordSessions(epoch fabric.Epoch, sessions TakeoverSessions) {
	n.update(func() { n.history.amend(epoch, func(record *Switchover) { record.Sessions = sessions }) })
}

// RecordRecoveryEnd records that the recovery at the start of epoch has just ended.
func (n *Node) RecordRecoveryEnd(epoch fabric.Epoch) {
	n.update(func() {
		n.history.amend(epoch, func(record *Switchover) { record.RecoveryDuration = time.Since(record.Time) })
	})
}
