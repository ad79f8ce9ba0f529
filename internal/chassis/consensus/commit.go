package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nsfr/internal/chassis/configstore"

	"nsfr/internal/chassis/fabric"
)

// SnapshotID names the config state that a Version publishes.
type SnapshotID = configstore.SnapshotID

// The reasons, beside those of CheckStandby, for which a proposal is rejected.
var (
	ErrStageFailed      = errors.New("the standby failed to store the config")
	ErrCommitInProgress = errors.New("the previous commit is still in progress")
	ErrEpochEnded       = errors.New("the epoch of this processor has ended")
)

// Phase is the progress of a proposal.
type Phase uint8

// A proposal is staged on the standby, then published to all voters.
const (
	// PhaseRejected is final: the proposal was never published and has no effect.
	PhaseRejected Phase = iota
	PhaseStaging
	PhasePublished
	// PhaseCommitted is final: the proposal survives every later election.
	PhaseCommitted
	// PhaseUnknown is final: the epoch ended, and the next election decides.
	PhaseUnknown
)

// Proposal is the latest attempt of this processor to commit a snapshot.
type Proposal struct {
	Snapshot SnapshotID
	Phase    Phase
	// Reason is set in PhaseRejected and PhaseUnknown.
	Reason error
}

type configState struct {
	stored    []SnapshotID
	initial   SnapshotID
	committed Version
	proposal  Proposal
	// storedRevisions holds, for each processor, the latest committed revision that its snapshot and vote files are known to include.
	storedRevisions [fabric.ProcessorCount]uint64

	fetching    bool
	failedFetch SnapshotID
}

// SetInitialSnapshot names the snapshot to commit if no process knows a version.
func (m *Machine) SetInitialSnapshot(id SnapshotID) { m.config.initial = id }

// SetSnapshots reports which snapshots are durable on this processor.
func (m *Machine) SetSnapshots(ids []SnapshotID) { m.config.stored = ids }

// FinishFetch reports the end of Actions.Fetch, after SetSnapshots.
func (m *Machine) FinishFetch(id SnapshotID) {
	m.config.fetching, m.config.failedFetch = false, SnapshotID{}
	if !m.holds(id) {
		m.config.failedFetch = id
	}
}

func (m *Machine) holds(id SnapshotID) bool { return slices.Contains(m.config.stored, id) }

func (m *Machine) getCurrentSnapshot() SnapshotID {
	if m.record.Version.Snapshot.IsZero() {
		return m.config.initial
	}
	return m.record.Version.Snapshot
}

func (m *Machine) holdsConfig() bool { return m.holds(m.getCurrentSnapshot()) }

// GetCommitted returns the latest version that this processor knows to be committed.
func (m *Machine) GetCommitted() Version { return m.config.committed }

// IsAccepted reports whether a majority holds id in memory, in the epoch that published
// it. Only a restart of the whole router before their fsyncs can then discard it.
func (m *Machine) IsAccepted(id SnapshotID) bool {
	return m.record.Version == Version{Epoch: m.record.Epoch, Snapshot: id} && m.role != RoleLearning &&
		m.hasMajority(firstRound, func(state State) bool { return state.Record == m.record })
}

// IsServing reports whether this processor is active and has committed the
// config under its own epoch. Only then may it answer a read or propose a change.
func (m *Machine) IsServing() bool {
	return m.role == RoleActive && m.config.committed.Epoch == m.record.Epoch
}

// MayRoute reports whether this processor is active and may apply GetCommitted. That
// needs no wait for IsServing if the latest version of its voters is one that it
// knows to be committed, because no later one can have been acknowledged.
func (m *Machine) MayRoute() bool {
	return m.IsServing() || m.role == RoleActive && m.config.committed.Snapshot == m.record.Version.Snapshot
}

// IsConfirmed reports whether this processor is serving, and no later epoch had
// been won when round started. GetCommitted is then a linearizable read.
func (m *Machine) IsConfirmed(round Round) bool {
	return m.IsServing() && m.hasMajority(round, func(state State) bool { return state.Epoch == m.record.Epoch })
}

// IsOtherProcessorCurrent reports whether the other processor has answered round
// or is unreachable, so that CheckStandby is not based on an earlier state.
func (m *Machine) IsOtherProcessorCurrent(round Round) bool {
	other := m.getOtherProcessor()
	return !other.reachable || other.hasAnswered(round)
}

// CheckProcessorVotes reports whether both processors have fsynced a vote and a snapshot that include the committed
// revision. Only then may it be acknowledged. The error names a processor that has not, and cannot at present.
func (m *Machine) CheckProcessorVotes(revision uint64) (isStored bool, err error) {
	isStored = true
	for member := range processors.All() {
		if m.config.storedRevisions[member] >= revision {
			continue
		}
		isStored = false
		switch state, isReachable := m.GetMemberState(member); {
		case !isReachable:
			return false, fmt.Errorf("%s is unreachable", member)
		case !hasWorkingDisk(state) || state.OutOfDescriptors:
			return false, fmt.Errorf("%s cannot write to its disk", member)
		}
	}
	return isStored, nil
}

// Propose starts to commit id, a stored successor of the committed snapshot. It
// is published only after the standby has stored it too.
func (m *Machine) Propose(id SnapshotID) error {
	if err := m.checkIdle(); err != nil {
		return err
	}
	m.config.proposal = Proposal{Snapshot: id, Phase: PhaseStaging}
	return nil
}

// ProposeRollback is Propose for the rollback of the latest published snapshot, which need
// not be committed yet. Every processor stores the two together, so it needs no standby.
func (m *Machine) ProposeRollback(id SnapshotID) error {
	pending := m.config.proposal
	followsPending := m.IsServing() && pending.Phase == PhasePublished && id.Revision == pending.Snapshot.Revision+1
	if err := m.checkIdle(); err != nil && !followsPending {
		return err
	}
	m.publish(id)
	return nil
}

func (m *Machine) checkIdle() error {
	switch phase := m.config.proposal.Phase; {
	case !m.IsServing():
		return ErrEpochEnded
	case phase == PhaseStaging || phase == PhasePublished:
		return ErrCommitInProgress
	}
	return nil
}

// GetProposal returns the latest proposal.
func (m *Machine) GetProposal() Proposal { return m.config.proposal }

// RejectProposal ends the proposal, unless it has been published.
func (m *Machine) RejectProposal(reason error) {
	if proposal := &m.config.proposal; proposal.Phase == PhaseStaging {
		proposal.Phase, proposal.Reason = PhaseRejected, reason
	}
}

func (m *Machine) abandonProposal() {
	m.RejectProposal(ErrEpochEnded)
	if proposal := &m.config.proposal; proposal.Phase == PhasePublished {
		proposal.Phase, proposal.Reason = PhaseUnknown, ErrEpochEnded
	}
}

// recommitConfig publishes the highest version of the voters under the new
// epoch. That supersedes any proposal of an earlier epoch that no voter had.
func (m *Machine) recommitConfig() { m.publish(m.getCurrentSnapshot()) }

func (m *Machine) publish(id SnapshotID) {
	m.record.Version = Version{Epoch: m.record.Epoch, Snapshot: id}
	m.config.proposal = Proposal{Snapshot: id, Phase: PhasePublished}
}

func (m *Machine) advanceCommit() {
	if incumbent := m.getIncumbent(); incumbent != nil && incumbent.Committed {
		m.config.committed = incumbent.Version
	}
	if m.config.proposal.Phase == PhaseStaging {
		m.advanceStaging()
	}
	if m.config.proposal.Phase == PhasePublished &&
		m.hasMajority(firstRound, func(state State) bool { return state.Record == m.record && state.VersionDurable }) {
		m.config.proposal.Phase, m.config.committed = PhaseCommitted, m.record.Version
	}
	m.updateStoredRevisions()
}

// updateStoredRevisions compares versions, because an earlier epoch may have published another snapshot with the same revision.
func (m *Machine) updateStoredRevisions() {
	committed := m.config.committed
	for member := range processors.All() {
		if m.config.storedRevisions[member] >= committed.Snapshot.Revision {
			continue
		}
		if state, _ := m.GetMemberState(member); state.VersionDurable && state.HoldsConfig && state.Version.Compare(committed) >= 0 {
			m.config.storedRevisions[member] = committed.Snapshot.Revision
		}
	}
}

func (m *Machine) advanceStaging() {
	standby, id := m.getOtherProcessor(), m.config.proposal.Snapshot
	// A version that is published but cannot be stored would block a pending rollback.
	switch err := cmp.Or(m.CheckStandby(), m.CheckDisks()); {
	case err != nil:
		m.RejectProposal(err)
	case standby.Staged == id && standby.StageFailed:
		m.RejectProposal(ErrStageFailed)
	case standby.Staged == id:
		m.publish(id)
	}
}

// selectFetch returns a snapshot that this processor lacks and can obtain.
// A failed fetch is repeated only if mayRetry is set.
func (m *Machine) selectFetch(mayRetry bool) SnapshotID {
	source := m.getOtherProcessor()
	var id SnapshotID
	switch {
	case !m.holdsConfig() && m.getCurrentSnapshot() == m.config.initial:
		id = m.config.initial
	case !m.holdsConfig() && source.HoldsConfig && source.Version == m.record.Version:
		id = m.record.Version.Snapshot
	case source == m.getIncumbent() && !m.holds(source.Staged):
		id = source.Staged
	}
	if id.IsZero() || m.config.fetching || id == m.config.failedFetch && !mayRetry {
		return SnapshotID{}
	}
	m.config.fetching = true
	return id
}

func (m *Machine) describeConfig(state *State) {
	state.HoldsConfig, state.Routing = m.holdsConfig(), m.MayRoute()
	state.Committed = m.role == RoleActive && m.config.committed == m.record.Version
	if m.config.proposal.Phase == PhaseStaging {
		state.Staged = m.config.proposal.Snapshot
	}
	if incumbent := m.getIncumbent(); incumbent != nil && !incumbent.Staged.IsZero() {
		if stored := m.holds(incumbent.Staged); stored || incumbent.Staged == m.config.failedFetch {
			state.Staged, state.StageFailed = incumbent.Staged, !stored
		}
	}
}
