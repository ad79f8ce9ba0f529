package consensus

import "nsfr/internal/chassis/fabric"

// Starvation is what a card reports about the active processor's shortage of CPU time.
type Starvation uint8

const (
	// StarvationNone means that the processor's messages are punctual.
	StarvationNone Starvation = iota
	// StarvationIdle means that they are late, but the card needs nothing from the processor.
	StarvationIdle
	// StarvationWithWork means that they are late, and the card has work for the processor.
	StarvationWithWork
	// StarvationTolerated means that they are late, but a takeover would cost the card more than the wait.
	StarvationTolerated
)

// ReportStarvation replaces this card's report.
func (m *Machine) ReportStarvation(starvation Starvation) { m.starvation = starvation }

// MayPreempt reports whether this standby should replace the active processor, provided that it has CPU time itself:
// a majority finds that processor starved or has lost it, a card has work for it, and no card prefers to wait.
func (m *Machine) MayPreempt() bool {
	if !m.hasReport(StarvationWithWork) || m.hasReport(StarvationTolerated) {
		return false
	}
	if m.role != RoleVoter || m.record.Epoch.Holder() == m.self || !m.holdsConfig() || m.CheckCapability() != nil {
		return false
	}
	return m.hasMajority(firstRound, func(state State) bool {
		isStandby := state.HoldsConfig && state.Role == RoleVoter
		return hasWorkingDisk(state) && (isStandby || state.Starvation != StarvationNone || !state.HasIncumbent)
	})
}

func (m *Machine) hasReport(starvation Starvation) bool {
	for index := range m.peers {
		if card := &m.peers[index]; card.Starvation == starvation && card.Epoch == m.record.Epoch {
			return true
		}
	}
	return false
}

// Preempt unbinds every voter from the active processor, so that the usual election follows.
// That lasts until the epoch ends, or until this processor is no candidate and MayPreempt is false.
func (m *Machine) Preempt() { m.preemptedEpoch = m.record.Epoch }

func (m *Machine) advancePreemption() {
	if m.preempts() && m.role != RoleCandidate && !m.MayPreempt() {
		m.preemptedEpoch = fabric.Epoch{}
	}
	if m.isPreempted() {
		m.cause = CauseStarved
	}
}

func (m *Machine) preempts() bool {
	return !m.preemptedEpoch.IsZero() && m.preemptedEpoch == m.record.Epoch
}

// isPreempted reports whether the standby asks this process to leave the processor of its epoch.
func (m *Machine) isPreempted() bool {
	standby := &m.peers[1-m.record.Epoch.Holder()]
	return m.role != RoleActive && (m.preempts() || standby.Preempts && standby.Epoch == m.record.Epoch)
}
