package consensus

import (
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
)

// leaseHoldDown is how long a process that lost the active processor must be
// reconnected before it counts toward the lease. Without it, a processor that
// every card has timed out could replace its connections one by one and never
// observe that it lost the majority.
const leaseHoldDown = 2 * HeartbeatInterval

type electionState struct {
	// While a majority is unbound, vacant is set and vacantSince is the running
	// time at which that began.
	vacant       bool
	vacantSince  time.Duration
	preVoteRound Round
	claim        fabric.Epoch

	// interruptedIncarnations holds, for each member, the incarnation that lost
	// its connection to this processor while it was active.
	interruptedIncarnations []uint64
}

// getIncumbent returns the peer that is active in this process's epoch, or nil.
func (m *Machine) getIncumbent() *peer {
	if holder := &m.peers[m.record.Epoch.Holder()]; holder.Role == RoleActive && holder.Epoch == m.record.Epoch {
		return holder
	}
	return nil
}

func (m *Machine) hasIncumbent() bool { return m.role == RoleActive || m.getIncumbent() != nil }

// isUnbound is also false while the granted candidate is still collecting votes,
// or two processors that cannot reach each other would outbid each other forever.
func (m *Machine) isUnbound() bool {
	holder := &m.peers[m.record.Epoch.Holder()]
	followsCandidate := holder.Role == RoleCandidate && holder.Claim == m.record.Epoch
	return m.role != RoleLearning && !m.hasIncumbent() && !followsCandidate
}

// grantClaim adopts the epoch of a candidate that has the latest config. The
// vote follows when the epoch is durable.
func (m *Machine) grantClaim() {
	for index := range fabric.ProcessorCount {
		candidate := &m.peers[index]
		if candidate.Claim.Compare(m.record.Epoch) > 0 && candidate.Version == m.record.Version && m.isUnbound() && !m.diskFailed {
			m.record.Epoch = candidate.Claim
		}
	}
}

func (m *Machine) advanceElection() {
	switch m.role {
	case RoleLearning:
	case RoleVoter:
		m.advancePreVote()
	case RoleCandidate:
		m.advanceCandidacy()
	case RoleActive:
		if !m.hasLease() {
			m.stepDown(CauseLeaseLost)
		}
	}
}

func canVote(state State) bool { return state.Unbound && !state.DiskFailed }

// advancePreVote claims an epoch only after a round has confirmed that a
// majority would grant it, so a failed candidacy fences no healthy incumbent.
func (m *Machine) advancePreVote() {
	election := &m.election
	if !m.isUnbound() || !m.holdsConfig() || !m.hasMajority(firstRound, canVote) {
		*election = electionState{}
		return
	}
	if !election.vacant {
		election.vacant, election.vacantSince = true, m.runningTime
	}
	waitsForOther := m.runningTime-election.vacantSince < HeartbeatTimeout
	switch {
	case waitsForOther && m.isOtherProcessorPreferred():
	case election.preVoteRound == 0:
		election.preVoteRound = m.StartRound()
	case waitsForOther && !m.IsOtherProcessorCurrent(election.preVoteRound):
		// Its claim may have reached only a few cards so far.
	case m.hasMajority(election.preVoteRound, canVote):
		m.role = RoleCandidate
		election.claim = fabric.Epoch{Counter: m.record.Epoch.Counter + 1, Slot: uint8(m.self)}
	}
}

// isOtherProcessorPreferred reports whether the other processor gets the first attempt:
// slot 0 at the first boot, and afterwards the one that did not hold the last epoch.
func (m *Machine) isOtherProcessorPreferred() bool {
	preferred := 1 - m.record.Epoch.Holder()
	if m.record.Epoch.IsZero() {
		preferred = 0
	}
	other := m.getOtherProcessor()
	return preferred != m.self && other.reachable && other.HoldsConfig
}

// advanceCandidacy has no timeout, because a slow fsync must not restart it. It
// ends when the candidate has won or can no longer win.
func (m *Machine) advanceCandidacy() {
	claim := m.election.claim
	hasVoted := func(state State) bool { return state.Epoch == claim && state.EpochDurable }
	mayVote := func(state State) bool {
		return hasVoted(state) || canVote(state) || state.Epoch == claim && !state.DiskFailed
	}
	switch {
	case m.record.Epoch.Compare(claim) > 0 || !m.holdsConfig() || !m.hasMajority(firstRound, mayVote):
		m.role, m.election = RoleVoter, electionState{}
	case m.hasMajority(firstRound, hasVoted):
		m.role, m.cause = RoleActive, m.getCommonCause()
		m.election = electionState{interruptedIncarnations: make([]uint64, len(m.peers))}
		m.recommitConfig()
	}
}

// getCommonCause returns the cause that most processes report. Restarted
// processes know none.
func (m *Machine) getCommonCause() Cause {
	var counts [len(causeNames)]int
	counts[m.cause]++
	for index := range m.peers {
		counts[m.peers[index].Cause]++
	}
	counts[CauseStart] = 0
	return Cause(slices.Index(counts[:], slices.Max(counts[:])))
}

// hasLease only tells the active processor when to stop. Safety does not depend
// on it: cards fence by epoch, and commits and reads each consult a majority.
func (m *Machine) hasLease() bool {
	count := 1
	for index := range m.peers {
		peer := &m.peers[index]
		established := peer.stamp.Incarnation != m.election.interruptedIncarnations[index] || peer.age >= leaseHoldDown
		if established && peer.Role != RoleLearning && peer.Epoch == m.record.Epoch {
			count++
		}
	}
	return count >= m.quorums.Majority
}

// Resign ends this processor's epoch, if it is active, in favor of the standby.
func (m *Machine) Resign(cause Cause) {
	if m.role == RoleActive {
		m.stepDown(cause)
	}
}

func (m *Machine) stepDown(cause Cause) {
	m.role, m.cause, m.election = RoleVoter, cause, electionState{}
	m.abandonProposal()
}
