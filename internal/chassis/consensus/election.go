package consensus

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
)

// leaseHoldDown is how long a process that lost the active processor must be
// reconnected before it counts toward the lease. Without it, a processor that
// every card has timed out could replace its connections one by one and never
// observe that it lost the majority.
const leaseHoldDown = 2 * HeartbeatInterval

// yieldDelay is how long an active processor must be incapable, and the standby
// capable, before it resigns.
const yieldDelay = 2 * HeartbeatTimeout

type electionState struct {
	// While a majority is unbound, vacant is set and vacantSince is the running
	// time at which that began.
	vacant       bool
	vacantSince  time.Duration
	preVoteRound Round
	claim        fabric.Epoch
	// claimRound is answered by the processes that have received claim.
	claimRound Round

	// interruptedIncarnations holds, for each member, the incarnation that lost
	// its connection to this processor while it was active.
	interruptedIncarnations []uint64
	// yieldTime is the running time at which the active processor resigns, unless the reason ends.
	yieldTime time.Duration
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
	return m.role != RoleLearning && (!m.hasIncumbent() || m.isPreempted() || m.isIncumbentSilent()) && !followsCandidate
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
		m.advanceTerm()
	}
}

func (m *Machine) advanceTerm() {
	switch {
	case !m.hasLease():
		m.stepDown(CauseLeaseLost)
	case !m.isOnlyOtherProcessorCapable():
		m.election.yieldTime = m.runningTime + yieldDelay
	case m.runningTime >= m.election.yieldTime:
		m.stepDown(CauseResigned)
	}
}

func canVote(state State) bool { return state.Unbound && !state.DiskFailed }

// advancePreVote claims an epoch only after a round has confirmed that a
// majority would grant it, so a failed candidacy fences no healthy incumbent.
// After the incumbent's exit there is none, and the claim waits for no message.
func (m *Machine) advancePreVote() {
	election := &m.election
	if !m.isUnbound() || !m.holdsConfig() || !m.hasMajority(firstRound, m.willBeAbleToVote) {
		*election = electionState{}
		return
	}
	if !election.vacant {
		election.vacant, election.vacantSince = true, m.runningTime
	}
	waitsForOther := m.runningTime-election.vacantSince < HeartbeatTimeout && !m.preempts() && !m.isIncumbentSilent()
	switch {
	case waitsForOther && m.isOtherProcessorPreferred(), m.waitsForStandby():
	case m.hasIncumbentExited() && m.record.Epoch == m.vacancy.exitedEpoch:
		m.claimEpoch()
	case election.preVoteRound == 0:
		election.preVoteRound = m.StartRound()
	case waitsForOther && !m.IsOtherProcessorCurrent(election.preVoteRound):
		// Its claim may have reached only a few cards so far.
	case m.hasMajority(election.preVoteRound, canVote):
		m.claimEpoch()
	}
}

// SetStandbyTimeout sets for how long a processor in the slot of the last epoch leaves
// the election to a live standby, which may lack CPU time but has the sessions.
// The cards report it, because a new processor has no config before its election.
func (m *Machine) SetStandbyTimeout(timeout time.Duration) { m.standbyTimeout = timeout }

// waitsForStandby goes by the reports of the cards, since a standby that lacks CPU time
// does not answer the handshake of a new process.
func (m *Machine) waitsForStandby() bool {
	isWaiting := func(card peer) bool { return m.runningTime-m.election.vacantSince < card.StandbyTimeout }
	if m.record.Epoch.IsZero() || !slices.ContainsFunc(m.peers, isWaiting) {
		return false
	}
	other := m.getOtherProcessor()
	if m.record.Epoch.Holder() != m.self {
		// A new process has followed no epoch, so this one may be a failed claim of the standby.
		return m.cause == CauseStart && (!other.reachable || other.Cause != CauseStart) && m.isOtherProcessorCapable()
	}
	return m.isOtherProcessorCapable() && (!other.reachable || m.isOtherProcessorPreferred())
}

// hasIncumbentExited reports whether the holder of exitedEpoch has just exited, and
// no successor has appeared in its slot.
func (m *Machine) hasIncumbentExited() bool {
	return m.cause == CauseProcessExited && m.getVacancy() < HeartbeatInterval && !m.getOtherProcessor().connected
}

// willBeAbleToVote includes a process that has yet to notice the incumbent's exit.
func (m *Machine) willBeAbleToVote(state State) bool {
	return canVote(state) || m.hasIncumbentExited() && state.Epoch == m.vacancy.exitedEpoch && !state.DiskFailed
}

func (m *Machine) claimEpoch() {
	m.role = RoleCandidate
	m.election.claim = fabric.Epoch{Counter: m.record.Epoch.Counter + 1, Slot: uint8(m.self)}
	m.election.claimRound = Round(m.lastStampTime + 1)
}

// isOtherProcessorPreferred reports whether the other processor gets the first
// attempt. That is slot 0 at the first boot, and the standby after a resignation.
// Otherwise it is the one that can serve more cards, or else the previous standby.
func (m *Machine) isOtherProcessorPreferred() bool {
	other, wasActive := m.getOtherProcessor(), m.record.Epoch.Holder() == m.self
	switch {
	case !other.reachable:
		return m.isOnlyOtherProcessorCapable()
	case !other.HoldsConfig:
		return false
	case m.record.Epoch.IsZero():
		return m.self != 0
	}
	holder, _ := m.GetMemberState(m.record.Epoch.Holder())
	if holder.Cause == CausePlanned || holder.Cause == CauseResigned || other.Role == RoleLearning {
		return wasActive
	}
	order := cmp.Compare(countServableCards(other.State), countServableCards(m.GetState()))
	return order > 0 || order == 0 && wasActive
}

// advanceCandidacy has no timeout, because a slow fsync or a wait for a CPU must not
// restart it. It ends when the candidate has won or can no longer win.
func (m *Machine) advanceCandidacy() {
	claim := m.election.claim
	hasVoted := func(state State) bool { return state.Epoch == claim && state.EpochDurable }
	mayVote := func(state State) bool {
		return hasVoted(state) || m.willBeAbleToVote(state) || state.Epoch == claim && !state.DiskFailed
	}
	switch {
	case m.record.Epoch.Compare(claim) > 0 || !m.holdsConfig() || !m.mayReachMajority(m.election.claimRound, mayVote):
		m.role, m.election = RoleVoter, electionState{}
	case m.hasMajority(firstRound, hasVoted):
		m.role, m.cause = RoleActive, m.getCommonCause()
		m.election = electionState{interruptedIncarnations: make([]uint64, len(m.peers)), yieldTime: m.runningTime + yieldDelay}
		m.vacancy = vacancyState{last: m.getMedianVacancy(), endTime: m.runningTime}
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
