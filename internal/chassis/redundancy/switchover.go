package redundancy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

// ErrUnprotectedSessions means that a takeover would interrupt BGP sessions.
var ErrUnprotectedSessions = errors.New("the standby does not protect every session")

// Switchover resigns in favor of the standby, and returns the standby's epoch
// once it has won it. It refuses, with the reason, unless the standby is ready
// and, without force, unless the standby protects every session.
func (n *Node) Switchover(ctx context.Context, force bool) (fabric.Epoch, error) {
	var resigned fabric.Epoch
	err := n.runExclusive(ctx, func(point readPoint) error {
		if point.standbyError != nil {
			return refuse(point.standbyError)
		}
		if err := n.getProtection().Check(); err != nil && !force {
			return refuse(err)
		}
		resigned = point.term.Epoch
		n.update(func() { n.machine.Resign(consensus.CausePlanned) })
		return nil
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

// Resign ends epoch, if this processor is still active in it, because it cannot
// do its work. The other processor gets the first attempt at the next epoch.
// Resign does not block, and may be called from RunActive.
func (n *Node) Resign(epoch fabric.Epoch, reason error) {
	n.update(func() {
		if n.term == nil || n.term.Epoch != epoch {
			return
		}
		n.logger.Error("resigning", "epoch", epoch.String(), "reason", reason)
		n.amendSwitchover(epoch, func(record *Switchover) { record.ResignationReason = reason.Error() })
		n.machine.Resign(consensus.CauseResigned)
	})
}

// RecordSessions replaces the sessions in the record of the switchover that began
// epoch. It does not block, and takes ownership of the slices.
func (n *Node) RecordSessions(epoch fabric.Epoch, sessions TakeoverSessions) {
	n.update(func() {
		n.amendSwitchover(epoch, func(record *Switchover) { record.Sessions = sessions })
	})
}

// RecordRecoveryEnd records that the recovery at the start of epoch has just ended.
func (n *Node) RecordRecoveryEnd(epoch fabric.Epoch) {
	n.update(func() {
		n.amendSwitchover(epoch, func(record *Switchover) { record.RecoveryDuration = time.Since(record.Time) })
	})
}

// amendSwitchover is called under the mutex only.
func (n *Node) amendSwitchover(epoch fabric.Epoch, change func(*Switchover)) {
	if n.ctx.Err() == nil {
		n.history.amend(epoch, change)
		n.tasks.Go(n.history.save)
	}
}

func (n *Node) getProtection() Protection {
	if n.options.GetProtection == nil {
		return Protection{}
	}
	return n.options.GetProtection()
}

// Check returns ErrUnprotectedSessions, with the neighbors and reasons, if nonstop
// routing is enabled and would not continue every session.
func (p Protection) Check() error {
	if !p.Enabled || len(p.Unprotected) == 0 {
		return nil
	}
	var reasons []string
	neighbors := map[string][]string{}
	for _, session := range p.Unprotected {
		if neighbors[session.Reason] == nil {
			reasons = append(reasons, session.Reason)
		}
		neighbors[session.Reason] = append(neighbors[session.Reason], session.Neighbor.String())
	}
	for index, reason := range reasons {
		reasons[index] = fmt.Sprintf("%s (%s)", strings.Join(neighbors[reason], ", "), reason)
	}
	return fmt.Errorf("%w: %s", ErrUnprotectedSessions, strings.Join(reasons, "; "))
}
