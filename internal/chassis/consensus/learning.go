package consensus

import "nsfr/internal/chassis/fabric"

type learningState struct {
	// round is 0 until the votes of the previous incarnation are void.
	round Round
}

// LearnRecord merges the record of another process, as a message from it would. It precedes the first Advance.
func (m *Machine) LearnRecord(record Record) { m.record = m.record.Merge(record) }

// advanceLearning ends the learning role once the record covers everything that
// this process may have promised before it lost its disk. Receive merges the
// records, so what remains is to count the processes that have contributed.
//
// A processor may still hold a vote of the previous incarnation, and complete a
// majority with it after the others have answered. Answers therefore count only
// from the moment when such votes are void: when both processors have heard
// from this incarnation, or when the votes are no longer fresh.
func (m *Machine) advanceLearning() {
	timedOut := m.runningTime >= HeartbeatTimeout
	if m.learning.round == 0 {
		if timedOut || m.isKnownToProcessors() {
			m.learning.round = m.StartRound()
		}
		return
	}
	comparedCount, learnedCount := 1, 0
	for index := range m.peers {
		if peer := &m.peers[index]; peer.hasAnswered(m.learning.round) {
			comparedCount++
			if peer.Role != RoleLearning {
				learnedCount++
			}
		}
	}
	// The boot quorum is the weaker guarantee, so it waits for late processes.
	if learnedCount >= m.quorums.Learning || comparedCount == len(m.peers) || timedOut && comparedCount >= m.quorums.Boot {
		m.role = RoleVoter
	}
}

func (m *Machine) isKnownToProcessors() bool {
	for member := range fabric.Member(fabric.ProcessorCount) {
		if member != m.self && !m.peers[member].hasAnswered(firstRound) {
			return false
		}
	}
	return true
}
