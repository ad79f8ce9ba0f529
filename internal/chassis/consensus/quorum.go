package consensus

import "time"

// Quorums holds the quorum sizes of a router. With ten processes they are 6, 5 and 7.
type Quorums struct {
	// Majority elects a processor, renews its lease and commits a config.
	Majority int
	// Learning is the number of other processes, themselves done learning, that
	// intersects every majority even if the learner was part of it.
	Learning int
	// Boot is the number of processes, in any role and including the learner,
	// that compare state when Learning is not available. It tolerates
	// Boot-Learning bad disks.
	Boot int
}

// GetQuorums derives the quorums from the number of processes. Below six
// processes Boot tolerates one bad disk instead of two, so that a router of
// four or five still boots with one process dead.
func GetQuorums(memberCount int) Quorums {
	majority := memberCount/2 + 1
	learning := memberCount - majority + 1
	return Quorums{Majority: majority, Learning: learning, Boot: max(learning+1, min(learning+2, memberCount-1))}
}

// firstRound is answered by every peer that has heard from this incarnation.
const firstRound Round = 1

func (p *peer) hasAnswered(round Round) bool { return p.echoTime >= time.Duration(round) }

// hasMajority reports whether condition holds for a majority of the processes,
// counting only states that are learned, later than round, and fresh. Learning
// relies on the last requirement: see advanceLearning.
func (m *Machine) hasMajority(round Round, condition func(State) bool) bool {
	return m.countVoters(round, condition) >= m.quorums.Majority
}

// mayReachMajority reports whether a majority remains of the reachable voters that
// satisfy condition or have not answered round. An old state is no refusal, nor is a handover.
func (m *Machine) mayReachMajority(round Round, condition func(State) bool) bool {
	count := m.getReturning().Len()
	for member := range m.getReachable().All() {
		state, _ := m.GetMemberState(member)
		if state.Role != RoleLearning && (condition(state) || member != m.self && !m.peers[member].hasAnswered(round)) {
			count++
		}
	}
	return count >= m.quorums.Majority
}

func (m *Machine) countVoters(round Round, condition func(State) bool) (count int) {
	if condition(m.GetState()) {
		count++
	}
	for index := range m.peers {
		peer := &m.peers[index]
		if peer.Role != RoleLearning && peer.hasAnswered(round) && m.now-peer.echoTime < HeartbeatTimeout && condition(peer.State) {
			count++
		}
	}
	return count
}
