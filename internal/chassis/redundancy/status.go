package redundancy

import (
	"cmp"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

// GetStatus returns the local status without waiting for a socket or a disk. On the active processor, the
// silence timeout that it returns is in effect from then on.
func (n *Node) GetStatus() Status {
	epoch := n.GetView().Epoch
	protection, processError := n.checkProcess()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.view.Epoch != epoch {
		processError = cmp.Or(processError, errEpochChanged)
	}
	status := Status{View: n.view, Self: n.endpoint.Self(), StandbyReady: true, Protection: protection}
	for member := range fabric.Member(n.endpoint.MemberCount()) {
		status.Members = append(status.Members, n.getMemberStatus(member))
	}
	status.Role = status.Members[status.Self].Role
	if err := n.machine.CheckStandby(); err != nil {
		status.StandbyReady, status.StandbyReason = false, err.Error()
	}
	status.NonstopRoutingReady = status.StandbyReady && protection.Enabled && protection.check() == nil
	status.SwitchoverError = cmp.Or(n.machine.CheckSwitchover(), processError)
	if n.processorState == nil {
		return status
	}
	status.ConfigRevision = n.getEffectiveSnapshot().Revision
	status.Confirmation, status.Restore = n.rollback.confirmation, n.getRestoreStatus()
	status.Switchovers = n.history.list()
	if n.term != nil {
		status.SilenceTimeout = cmp.Or(n.updateSilenceTimeout(&status), consensus.HeartbeatTimeout)
	}
	status.CheckpointSequence = n.checkpoint.Sequence
	if n.term != nil && n.term.Epoch == n.checkpoint.Epoch {
		status.CheckpointLag = n.checkpoint.Sequence - min(n.checkpoint.Sequence, n.term.acknowledgedSequence)
	}
	return status
}

func (n *Node) getMemberStatus(member fabric.Member) MemberStatus {
	state, reachable := n.machine.GetMemberState(member)
	// The link to a silent processor outlasts its replacement.
	reachable = reachable && (state.Role != consensus.RoleActive || state.Epoch.Compare(n.view.Epoch) >= 0)
	status := MemberStatus{
		Member: member, Reachable: reachable, Role: state.Role.String(),
		Epoch: state.Epoch, ConfigRevision: state.Version.Snapshot.Revision, DiskFailed: state.DiskFailed,
	}
	switch {
	case !reachable:
		status.Role = "unreachable"
	case member.IsProcessor() && state.Role == consensus.RoleVoter:
		status.Role = "standby"
	}
	return status
}
