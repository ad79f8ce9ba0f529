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
	// ShortagePause is how long a processor must be punctual to show that it has CPU time. A starved one can be so for a moment.
	ShortagePause = 2 * time.Second
	// preemptionTimeout is how long a preemption outlasts the cards' reports, which a single echo interrupts.
	preemptionTimeout = HeartbeatTimeout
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

type preemptionState struct {
	// starvation is the argument of ReportStarvation, and isBusy that of SetBusy.
	starvation Starvation
	isBusy     bool
	// idleTime is the result of GetIdleTime.
	idleTime time.Duration
	// epoch is set by Preempt. That ends at the running time deadline, unless the cards renew their reports.
	epoch    fabric.Epoch
	deadline time.Duration
}

// SetBusy tells whether this processor has just used a fair part of a CPU. If it is late
// nevertheless, it has too much work, which the standby would have too.
func (m *Machine) SetBusy(isBusy bool) { m.preemption.isBusy = isBusy }

// recordLoad takes a new message, before sender reflects it.
func (m *Machine) recordLoad(sender *peer, message *Message) {
	if sender.busyDeadline = 0; message.Busy {
		sender.busyDeadline = m.now + busyTimeout
	}
	if sender != m.getIncumbent() || sender.echoTime == 0 || m.now-sender.echoTime > maxEchoAge || message.Busy {
		sender.idleStartTime = m.now
	} else if idleTime := sender.echoTime - ShortagePause; idleTime >= sender.idleStartTime {
		m.preemption.idleTime = idleTime
	}
}

// GetIdleTime returns the latest time after which the active processor was punctual and not busy for ShortagePause.
// It had CPU time to spare then, so it has finished all earlier work. An echo alone proves no such thing.
func (m *Machine) GetIdleTime() time.Duration { return m.preemption.idleTime }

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
func (m *Machine) ReportStarvation(starvation Starvation) { m.preemption.starvation = starvation }

// MayPreempt reports whether this standby should replace the active processor, provided that it has CPU time itself:
// a majority finds that processor starved or has lost it, a card has work for it, and no card prefers to wait.
func (m *Machine) MayPreempt() bool {
	return m.hasReport(StarvationWithWork) && m.canReplaceIncumbent() && m.hasMajority(firstRound, func(state State) bool {
		isStandby := state.HoldsConfig && state.Role == RoleVoter
		return hasWorkingDisk(state) && (isStandby || state.Starvation != StarvationNone || !state.HasIncumbent)
	})
}

func (m *Machine) canReplaceIncumbent() bool {
	isStandby := m.role == RoleVoter && m.record.Epoch.Holder() != m.self
	return isStandby && m.holdsConfig() && m.CheckCapability() == nil && !m.hasReport(StarvationTolerated)
}

func (m *Machine) hasReport(starvation Starvation) bool {
	for index := range m.peers {
		if card := &m.peers[index]; card.Starvation == starvation && card.Epoch == m.record.Epoch {
			return true
		}
	}
	return false
}

// Preempt unbinds every voter from the active processor, so that the usual election follows. That lasts until the epoch
// ends. Unless this processor is a candidate, it also ends once MayPreempt has been false for preemptionTimeout.
func (m *Machine) Preempt() { m.preemption.epoch, m.preemption.deadline = m.record.Epoch, 0 }

func (m *Machine) advancePreemption() {
	switch {
	case !m.preempts() || m.role == RoleCandidate:
	case m.MayPreempt():
		m.preemption.deadline = m.runningTime + preemptionTimeout
	case m.runningTime >= m.preemption.deadline || !m.canReplaceIncumbent():
		m.preemption.epoch = fabric.Epoch{}
	}
	if m.isPreempted() {
		m.cause = CauseStarved
	}
}

func (m *Machine) preempts() bool {
	return !m.preemption.epoch.IsZero() && m.preemption.epoch == m.record.Epoch
}

// isPreempted reports whether the standby asks this process to leave the processor of its epoch.
func (m *Machine) isPreempted() bool {
	standby := &m.peers[1-m.record.Epoch.Holder()]
	return m.role != RoleActive && (m.preempts() || standby.Preempts && standby.Epoch == m.record.Epoch)
}
