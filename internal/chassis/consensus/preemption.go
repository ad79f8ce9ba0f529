package consensus

import (
	"time"

	"nsfr/internal/chassis/fabric"
)

const (
	// maxEchoAge is one interval for a card's next message, one for the processor's echo, and one of slack.
	maxEchoAge = 3 * HeartbeatInterval
	// busyTimeout is how long a processor that was busy may be silent before it counts as starved.
	busyTimeout = HeartbeatTimeout
)

// Starvation is what a card reports about the active processor's shortage of CPU time.
type Starvation uint8

const (
	// StarvationNone means that the processor answers the card's messages in time.
	StarvationNone Starvation = iota
	// StarvationIdle means that it is late, but the card needs nothing from the processor.
	StarvationIdle
	// StarvationWithWork means that it is late, and the card has work for the processor.
	StarvationWithWork
	// StarvationTolerated means that it is late, but a takeover would cost the card more than the wait.
	StarvationTolerated
)

// SetBusy tells whether this processor has just used a fair part of a CPU. If it is late
// nevertheless, it has too much work, which the standby would have too.
func (m *Machine) SetBusy(isBusy bool) { m.isBusy = isBusy }

func (m *Machine) getBusyDeadline(message *Message) time.Duration {
	if !message.Busy {
		return 0
	}
	return m.now + busyTimeout
}

// GetUnreadDuration returns 0 unless the active processor is late with the echo of this card's messages, and is not
// busy. It then returns for how long the first of them has waited. A starved processor may send in time, but reads late.
func (m *Machine) GetUnreadDuration() time.Duration {
	incumbent := m.getIncumbent()
	if incumbent == nil || incumbent.echoTime == 0 || m.now-incumbent.echoTime <= maxEchoAge || m.now < incumbent.busyDeadline {
		return 0
	}
	return m.now - incumbent.echoTime - HeartbeatInterval
}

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
